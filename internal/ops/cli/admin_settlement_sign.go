package cli

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/transport/dial"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/wire/member"
)

// stillRunsWithin is how long a ledger that is said to be gone is given to answer.
const stillRunsWithin = 3 * time.Second

func (a *app) settlementSignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign GONE FILE",
		Short: "As the gone member, give each of a draft's calls its outcome, and sign it",
		Long: `Give each call in FILE the verdict that a copy of the gone ledger has for it, and sign the file. The
ledger's archive is read, and each backup that --from names. If you know that another call was executed, first change
its outcome in the file to "executed", and say with --written how many you have changed. Any other call is rolled back
only if the archive is known to have the ledger's last block, or with --roll-back-rest.

A fenced ledger's validators are stopped for good. If they cannot be, no call is rolled back before its deadline has
passed, both on this machine and at the survivor.

This takes the member's record key, or in a network without records the ledger's admin key.`,
		Args: Arguments(2, 2),
	}
	from := cmd.Flags().StringArray("from", nil, "also read the backup or the data `directory`; may be repeated")
	lost := cmd.Flags().Bool("no-archive", false, "the ledger had no archive, or that is lost too")
	rest := cmd.Flags().Bool("roll-back-rest", false,
		"give your word that the calls left open, and the deals that no copy shows as committed, were never executed")
	committed := cmd.Flags().StringSlice("committed", nil, "your records show that these locked `deals` committed")
	written := cmd.Flags().Int("written", 0, "you have yourself written the outcomes of this `number` of calls")
	omit := cmd.Flags().Bool("omit-documents", false,
		"list the results' documents and leave them out of the file, for a survivor that must stay under rules 7")
	reused := cmd.Flags().StringSlice("without", nil,
		"these `nodes` are gone, though their addresses take connections; or the survivor, if it is out of reach")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		gone, s, err := readSettlement(network, args, func(s *admin.Settlement) string { return s.Gone })
		if err != nil {
			return err
		}
		path := a.layout().AdminKey(gone.Name)
		if network.Member(gone.Name) != nil {
			path = a.layout().RecordKey(gone.Name)
		}
		key, err := signer.Load(path)
		if err != nil {
			return hint.Next(err, "put that key there from its backup, or name its directory with --keys")
		}
		if err := checkGone(cmd.Context(), network, gone, s.Ledger, *reused); err != nil {
			return err
		}
		hasArchive := process.HasArchive(a.layout(), gone)
		if !hasArchive && len(*from) == 0 && !*lost {
			return hint.Next(errors.New("no copy of the ledger is named, so the settlement could contradict it"),
				"if it had a bucket, unpack a node's latest kit here; or else name its latest backup with --from, "+
					"or if there is none add --no-archive")
		}
		if hasArchive && !*lost {
			*from = append(*from, "archive")
		}
		g := &signing{
			app: a, cmd: cmd, network: network, gone: gone, file: s,
			copies: *from, committed: *committed, written: *written,
		}
		if err := g.decide(*rest); err != nil {
			return err
		}
		if *omit {
			for _, omitted := range s.OmitDocuments() {
				fmt.Fprintf(cmd.ErrOrStderr(), "Tell %s yourself that %s.\n", s.Ledger, omitted)
			}
		}
		if err := s.Sign(key); err != nil {
			return err
		}
		return saveSigned(cmd, network, s, args[1])
	})
	return cmd
}

// checkGone refuses a ledger of which any node may still run, since the others may come back. This machine's files may
// be from a backup, so it also looks where the other members have the nodes.
func checkGone(
	ctx context.Context, network *netfile.Network, l *netfile.Ledger, survivor string, without []string,
) error {
	if err := checkSilent(ctx, network, l, without); err != nil || network.Member(l.Name) == nil {
		return err
	}
	latest := directory.Latest(ctx, network)
	if !slices.Contains(without, survivor) {
		later, err := laterRecords(ctx, latest, survivor)
		if err != nil {
			return hint.Next(fmt.Errorf("%s does not say which nodes %s has now: %w", survivor, l.Name, err),
				"nothing is signed: try again, or if you know that no node of %s runs anywhere, add --without %s",
				l.Name, hint.Quote(survivor))
		}
		latest = latest.With(later...)
	}
	if now := latest.Ledger(l.Name); now != nil && !reflect.DeepEqual(now.Nodes, l.Nodes) {
		return checkSilent(ctx, latest, now, without)
	}
	return nil
}

// laterRecords fails unless so many of a ledger's nodes answer that one is sound.
func laterRecords(ctx context.Context, network *netfile.Network, ledger string) ([]*member.Record, error) {
	l := network.Ledger(ledger)
	if l == nil {
		return nil, errors.New("this machine's files lack it")
	}
	answers, err := directory.Exchange(ctx, directory.Ledger{Nodes: l.Nodes}, nil,
		&memberv1.ExchangeRequest{Held: directory.Held(network)})
	return answers.Later(network), err
}

// checkSilent tries the nodes that one record lists. A node that is paused, or has another key by now, answers
// nothing, but its machine still takes a connection.
func checkSilent(ctx context.Context, network *netfile.Network, l *netfile.Ledger, reused []string) error {
	ctx, cancel := context.WithTimeout(ctx, stillRunsWithin)
	defer cancel()
	listens, untried := make([]bool, len(l.Nodes)), make([]error, len(l.Nodes))
	var dialing sync.WaitGroup
	for i, node := range l.Nodes {
		dialing.Go(func() {
			if conn, err := new(dial.Dialer).DialContext(ctx, "tcp", node.Reach()); err == nil {
				listens[i], _ = true, conn.Close()
			} else if errors.Is(err, dial.ErrProxy) {
				untried[i] = err
			}
		})
	}
	answers, _ := directory.AskEach(ctx, l.Nodes, nil, func(ctx context.Context, link *directory.Link) (*bool, error) {
		_, err := link.Exchange(ctx, &memberv1.ExchangeRequest{Held: directory.Held(network)})
		if err != nil && !errors.Is(err, mux.ErrAnswered) {
			return nil, err
		}
		return new(true), nil
	})
	dialing.Wait()
	if at := slices.IndexFunc(answers, func(runs *bool) bool { return runs != nil }); at >= 0 {
		return hint.Next(fmt.Errorf("ledger %s still runs on %s, and could decide these calls otherwise", l.Name,
			l.Nodes[at].Name), "stop every one of its nodes for good first")
	}
	for i, node := range l.Nodes {
		if untried[i] != nil && !slices.Contains(reused, node.Name) {
			return hint.Next(fmt.Errorf("cannot tell whether %s still runs: %w", node.Name, untried[i]),
				"have the proxy let this machine try it; if you know that it is gone, name it with --without")
		}
		if listens[i] && !slices.Contains(reused, node.Name) {
			return hint.Next(fmt.Errorf("ledger %s still runs on %s, for all that can be told: %s takes connections",
				l.Name, node.Name, node.Reach()),
				"stop it for good, even if it is paused; if that is a proxy or another program, name the node with "+
					"--without")
		}
	}
	return nil
}
