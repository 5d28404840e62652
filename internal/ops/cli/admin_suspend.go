package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) peerSuspendCommand() *cobra.Command {
	return a.suspension(true, &cobra.Command{
		Use:   "suspend LEDGER PEER",
		Short: "Stop new calls to and from a peer",
		Long: `Stop new calls to and from a peer. The routes go on, so every open call still gets its outcome.

Calls to the peer are refused. Those from it that are not yet decided are rolled back as not allowed.`,
	})
}

func (a *app) peerResumeCommand() *cobra.Command {
	return a.suspension(false, &cobra.Command{Use: "resume LEDGER PEER", Short: "End a peer's suspension"})
}

func (a *app) suspension(suspended bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = Arguments(2, 2)
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if peer := s.network.Ledger(args[1]); peer != nil && !suspended {
			if err := s.enterDepartures(ctx, args[0], *peer); err != nil {
				return err
			}
		}
		return s.on(args[0], cmd.Name()+" "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.EditPeer(ctx, args[1], func(peer *registry.Peer) error {
				peer.Suspended = suspended
				return nil
			})
		})
	})
}

// openCall is a line of the result of `admin peer calls`.
type openCall struct {
	From  string    `json:"from"`
	To    string    `json:"to"`
	Lane  uint32    `json:"lane"`
	Index uint64    `json:"index"`
	Key   string    `json:"key"`
	Saved time.Time `json:"saved"`
}

func (a *app) peerCallsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "calls LEDGER PEER",
		Short: "List the calls to a peer that have no verdict",
		Long: `List the calls to a peer that have no verdict, as when that peer is gone.

The peer may have executed any of them. Only it can say, so a settlement needs its admin too.`,
		Args: Arguments(2, 2),
	}
	return a.readCommand(cmd, longRead, func(ctx context.Context, client *admin.Admin, args []string) error {
		current, err := client.Current(ctx)
		if err != nil {
			return err
		}
		if current.Peer(args[1]) == nil {
			return fmt.Errorf("ledger %s has no peer %.80q", args[0], args[1])
		}
		unsettled, err := client.Unsettled(ctx)
		if err != nil {
			return err
		}
		found, err := client.OpenCalls(ctx, args[1])
		if err != nil {
			return err
		}
		calls := []openCall{}
		for _, c := range found {
			pair := c.GetPair()
			calls = append(calls, openCall{
				pair.GetFrom(), pair.GetTo(), pair.GetLane(), c.GetIndex(), c.GetKey(),
				time.UnixMilli(c.GetSavedUnixMs()).UTC(),
			})
		}
		return Print(cmd, map[string]any{"calls": calls, "unsettled": unsettled[args[1]]}, func(w io.Writer) {
			fmt.Fprintln(w, "FROM\tTO\tLANE\tINDEX\tSAVED\tKEY")
			for _, c := range calls {
				fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\t%q\n", c.From, c.To, c.Lane, c.Index,
					c.Saved.Format(time.RFC3339), c.Key)
			}
			fmt.Fprintf(w, "\nListed %s, of %d unsettled.\n", count(len(calls), "call"), unsettled[args[1]])
		})
	})
}
