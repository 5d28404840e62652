package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
)

func (a *app) memberRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire NAME",
		Short: "Leave the network, once every open call has settled",
		Long: `Stop new calls to and from your ledger, wait until the open ones have settled, and
then close your routes and relays.

Keep your processes running until it ends. If it runs out of --wait, run it again.
Your name stays yours, with its counters.`,
		Args: Arguments(1, 1),
	}
	gone := cmd.Flags().StringSlice("without", nil, "do not wait for these `peers`; calls with them stay open")
	undo := cmd.Flags().Bool("undo", false, "take part again")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		name := args[0]
		if s.network.Member(name) == nil {
			return hint.Next(fmt.Errorf("%.80q has no record in this network", name),
				"see `ferry member publish --help`")
		}
		if *undo {
			if err := s.enterDepartures(ctx, name, s.network.Ledgers...); err != nil {
				return err
			}
			return s.publish(ctx, name, "take new calls", func(next *draftRecord) error {
				next.Standing = member.Active
				return nil
			})
		}
		if err := s.publish(ctx, name, "stop new calls", func(next *draftRecord) error {
			next.Standing = max(next.Standing, member.Retiring)
			return nil
		}); err != nil {
			return err
		}
		if s.network.Record(name).Standing == member.Retiring {
			if err := until(ctx, func() error { return s.drained(ctx, name, *gone) }); err != nil {
				return hint.Next(err,
					"run this again; for a peer that is gone for good, keep the list from `ferry admin peer calls%s "+
						"%s PEER` and give --without PEER", a.pathFlags(), name)
			}
			if err := s.checkUnendorsed(ctx, name, *gone); err != nil {
				return err
			}
		}
		s.result.Next = "stop your processes, and keep the ledger's data: it holds your outcomes and their proofs"
		return s.publish(ctx, name, "close the routes", func(next *draftRecord) error {
			next.Standing, next.Relays = member.Retired, nil
			return nil
		})
	})
}

// drained returns nil once nothing between a retiring member and its peers is open or on its way, and nothing can be.
func (s *session) drained(ctx context.Context, name string, without []string) error {
	key, err := signer.Load(s.layout().RecordKey(name))
	if err != nil {
		return err
	}
	gone, err := s.withSettled(ctx, name, without)
	if err != nil {
		return err
	}
	network := s.inquiry(s.network, name).Trusting(ctx)
	isGone := func(peer string) bool { return slices.Contains(gone, peer) }
	request := &memberv1.ExchangeRequest{Offers: [][]byte{s.network.Record(name).Encode()}, Retiring: name}
	askPeers := func() error {
		if peers := slices.DeleteFunc(directory.Survey(ctx, network, name, key, request,
			(*memberv1.ExchangeResponse).GetDrained), isGone); len(peers) > 0 {
			return fmt.Errorf("these peers cannot be reached, have open calls, deals or documents on their way with "+
				"%s, or have not taken its record, as one that has suspended it may not: %s", name, hint.Some(peers))
		}
		return nil
	}
	if err := askPeers(); err != nil || s.network.Ledger(name) == nil {
		return err
	}
	if err := s.asAdmin(name, func(client *admin.Admin) error {
		open, err := client.Unsettled(ctx)
		if peers := slices.DeleteFunc(slices.Sorted(maps.Keys(open)), isGone); len(peers) > 0 {
			return fmt.Errorf("%s has unsettled calls to %s", name, hint.Some(peers))
		} else if err != nil {
			return err
		}
		documents, err := client.Documents(ctx, &ledgerv1.DocumentsRequest{Transferring: true})
		if peers := slices.DeleteFunc(documents.GetTransferring(), isGone); len(peers) > 0 {
			return fmt.Errorf("results' documents are still on their way between %s and %s", name, hint.Some(peers))
		} else if err != nil {
			return err
		}
		return checkLegsEnded(ctx, client, without)
	}); err != nil {
		return err
	}
	// A leg of this member's last deal may have reached its ledger only since that was asked.
	return askPeers()
}

// checkLegsEnded fails while the ledger has a leg, unless the admin has given up on a ledger of its deal.
// A settlement excuses none: the leg then ends without that peer, but only while the routes to the others are open.
func checkLegsEnded(ctx context.Context, client *admin.Admin, without []string) error {
	settled, err := client.Gone(ctx)
	if err != nil {
		return err
	}
	isGivenUp := func(address string) bool {
		peer, _, _ := strings.Cut(address, "/")
		return slices.Contains(without, peer) && !slices.Contains(settled, peer)
	}
	legs, err := client.OpenLegs(ctx)
	isLost := func(other *ferryv1.LegStatus) bool { return isGivenUp(other.GetPair().GetTo()) }
	for _, leg := range legs {
		if pair := leg.GetPair(); !isGivenUp(pair.GetFrom()) && !slices.ContainsFunc(leg.GetDeal().GetLegs(), isLost) {
			return fmt.Errorf("%s has an open leg of a deal from %s, which `ferry pending` lists", pair.GetTo(),
				pair.GetFrom())
		}
	}
	return err
}

// withSettled adds the peers whose routes a settlement has closed. It fails if this machine cannot ask any other peer
// of the ledger, which may have been approved elsewhere.
func (s *session) withSettled(ctx context.Context, name string, gone []string) ([]string, error) {
	if s.network.Ledger(name) == nil {
		return gone, nil
	}
	err := s.asAdmin(name, func(client *admin.Admin) error {
		routes, err := client.Routes(ctx, &ledgerv1.RoutesRequest{})
		for _, route := range routes.GetRoutes() {
			if peer := route.GetPeer(); route.GetGone() {
				gone = append(slices.Clip(gone), peer)
			} else if s.network.Ledger(peer) == nil && !slices.Contains(gone, peer) {
				return fmt.Errorf("this machine cannot ask the peer %s, whose nodes it does not know: fetch them with "+
					"`ferry member approve`", peer)
			}
		}
		return err
	})
	return gone, err
}
