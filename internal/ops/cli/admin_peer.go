package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func (a *app) peerAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add PEER", Short: "Register a ledger of the network file, with its trust root and terms",
		Args: Arguments(1, 1),
	}
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		peer, err := findLedger(s.network, args[0])
		if err != nil {
			return err
		}
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		ledgers = without(ledgers, peer.Name)
		if len(ledgers) == 0 {
			return s.noAdminKey()
		}
		return s.onEach(ledgers, "add peer "+peer.Name, func(client *admin.Admin) (uint64, error) {
			return client.AddPeer(ctx, peer, nil)
		})
	})
}

func (a *app) peerRaiseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "raise LEDGER PEER",
		Short: "Raise the terms with a peer",
		Long: `Raise the terms with a peer. Terms are never lowered.

The receiving ledger raises --accept, and the sender follows by itself. Use --send only for a
window of over 16 times the default. It is refused until the receiving ledger's nodes say that
they accept as much.`,
		Example: "  ferry admin peer raise customs port --accept pair_calls=500000",
		Args:    Arguments(2, 2),
	}
	accept := cmd.Flags().StringToInt64("accept", nil, "`term=value` that LEDGER accepts from PEER")
	send := cmd.Flags().StringToInt64("send", nil, "`term=value` that PEER already accepts from LEDGER")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if len(*accept)+len(*send) == 0 {
			return usageError{errors.New("give --accept or --send")}
		}
		return s.on(args[0], "raise terms with "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.EditPeer(ctx, args[1], func(peer *registry.Peer) error {
				if err := errors.Join(setTerms(&peer.Accept, *accept), setTerms(&peer.Send, *send)); err != nil {
					return err
				}
				if err := checkOrderable(ctx, client, (*accept)["delivery_bytes"]); err != nil {
					return err
				}
				return s.checkAccepted(ctx, args[0], args[1], *send)
			})
		})
	})
}

// checkOrderable refuses a size of delivery that an attached ledger's chain would never take.
func checkOrderable(ctx context.Context, client *admin.Admin, deliveryBytes int64) error {
	if deliveryBytes == 0 || !client.Ledger.Traits().Attached {
		return nil
	}
	info, err := client.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return err
	}
	if limit := info.GetMaxTransactionBytes(); uint64(deliveryBytes) > limit {
		return hint.Next(fmt.Errorf("the chain of %s takes no transaction over %d bytes", client.Ledger.Name, limit),
			"keep delivery_bytes within that")
	}
	return nil
}

// checkAccepted refuses terms for sending that would get a ledger frozen (R15). Terms are never lowered, so one
// honest node of the peer is enough, however far behind it is.
func (s *session) checkAccepted(ctx context.Context, sender, peer string, send map[string]int64) error {
	if len(send) == 0 {
		return nil
	}
	theirs, err := findLedger(s.inquiry(s.network, sender).Trusting(ctx), peer)
	if err != nil {
		return err
	}
	answers, err := new(directory.Of(s.network, theirs)).Seek(ctx, s.network, nil,
		&memberv1.ExchangeRequest{Sender: sender, Held: directory.Held(s.network)})
	if err != nil {
		return hint.Next(fmt.Errorf("ask %s what it accepts: %w", peer, err),
			"nothing was sent: run this again when its nodes answer")
	}
	for term, value := range send {
		if !answers.Agree(func(answer *memberv1.ExchangeResponse) bool { return answer.GetAccepts()[term] >= value }) {
			return hint.Next(fmt.Errorf("%s does not say that it accepts %s=%d from %s, and might freeze it for that",
				peer, term, value, sender),
				"its admin first runs `ferry admin peer raise%s %s %s --accept %s=%d`, with its nodes on this release",
				s.pathFlags(), peer, sender, term, value)
		}
	}
	return nil
}

// setTerms sets terms by the names that they have in files and in JSON.
func setTerms(terms *registry.Terms, values map[string]int64) error {
	encoded, _ := json.Marshal(values) // a map of numbers
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(terms); err != nil {
		return usageError{fmt.Errorf("want the terms of the network file, with positive values: %w", err)}
	}
	return nil
}

func (a *app) peerTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust LEDGER PEER {--validators KEY,... | --root DATA}",
		Short: "Replace a peer's trust root by hand",
		Long: `Replace a peer's trust root by hand, when it was registered wrongly, has expired, or
its keys were stolen.

A planned rotation needs none of this: it travels on the route.`,
		Args: Arguments(2, 2),
	}
	texts := cmd.Flags().StringSlice("validators", nil, "the public `keys` that attest the peer's next segment")
	data := cmd.Flags().BytesBase64("root", nil,
		"in their place, the `data` of an attached ledger's trust root, in base64")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		peer, err := findLedger(s.network, args[1])
		if err != nil {
			return err
		}
		root, err := trustRootOf(s.network, peer, *texts, *data)
		if err != nil {
			return err
		}
		if a.verifiers().CheckExpiry(root, time.Now().UnixMilli()) != nil {
			return hint.Next(errors.New("that trust root has expired"), "ask the member of %s for its present one",
				peer.Name)
		}
		s.result.Next = fmt.Sprintf("if %[1]s has rotated, its admin runs `ferry admin peer reseal %[1]s %[2]s`",
			peer.Name, args[0])
		return s.on(args[0], "replace the trust root of "+peer.Name, func(client *admin.Admin) (uint64, error) {
			return client.Trust(ctx, registry.Trust{Peer: peer.Name, Root: root})
		})
	})
}

func trustRootOf(network *netfile.Network, l *netfile.Ledger, keys []string, data []byte) (route.TrustRoot, error) {
	if l.Traits().Attached {
		if len(data) == 0 || len(keys) > 0 {
			return route.TrustRoot{},
				usageError{fmt.Errorf("%s is a %s ledger: give its --root, and no --validators", l.Name, l.Engine)}
		}
		return route.TrustRoot{Kind: l.TrustRoot.Kind, Data: data}, nil
	}
	if len(data) > 0 {
		return route.TrustRoot{},
			usageError{fmt.Errorf("%s is a %s ledger: give its --validators, and no --root", l.Name, l.Engine)}
	}
	validators, err := parseKeys(keys)
	return network.TrustRoot(l, validators), err
}

func (a *app) peerResealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reseal LEDGER PEER",
		Short: "Have the present validators attest all that waits for a peer",
		Long: `Have the present validators attest all that waits for a peer.

Run it once that peer has named them with "peer trust". It no longer takes what the former validators attested,
and until it names the present ones it takes nothing that is resealed.`,
		Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.on(args[0], "reseal the route to "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.Reseal(ctx, args[1])
		})
	})
}

func parseKeys(texts []string) ([]identity.PublicKey, error) {
	if len(texts) == 0 {
		return nil, usageError{errors.New("give the keys of the --validators")}
	}
	keys := make([]identity.PublicKey, len(texts))
	for i, text := range texts {
		if err := keys[i].UnmarshalText([]byte(text)); err != nil {
			return nil, usageError{err}
		}
	}
	return keys, nil
}

// joinKeys writes what parseKeys reads.
func joinKeys(keys []identity.PublicKey) string {
	texts := make([]string, len(keys))
	for i, key := range keys {
		texts[i] = key.String()
	}
	return strings.Join(texts, ",")
}
