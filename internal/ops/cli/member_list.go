package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
)

// memberLine is a line of the result of `member list`.
type memberLine struct {
	Name     string `json:"name"`
	Standing string `json:"standing"`
	Record   uint64 `json:"record"`
	Relays   int    `json:"relays"`
	Exact    string `json:"fingerprint"`
	Stable   string `json:"stable_fingerprint"`
}

func standingOf(e directory.Entry) string {
	if e.Gone {
		return "gone"
	}
	return e.Record.Standing.String()
}

func (a *app) memberListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list [LEDGER]",
		Short: "Show the members that a ledger has approved, with their fingerprints",
		Args:  Arguments(0, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			named := len(args) > 0
			if held := admin.Held(network, a.layout()); len(held) > 0 {
				args = append(args, held[0].Name)
			} else if len(args) == 0 {
				return usageError{errors.New("name a ledger: no admin key is here")}
			}
			l, err := findLedger(network, args[0])
			if err != nil {
				return err
			}
			asked := directory.Of(network, l).KeptIn(a.layout())
			if named {
				asked = a.views(cmd.Context(), network, l).Answering(cmd.Context(), network)
			}
			roll, err := rollOf(cmd.Context(), asked)
			if err != nil {
				return hint.Next(err, "see whether the ledger runs with `ferry doctor%s`", a.pathFlags())
			}
			members := []memberLine{}
			for _, e := range roll.Entries {
				members = append(members, memberLine{
					e.Record.Name, standingOf(e), e.Record.Number, len(e.Record.Relays),
					e.ExactFingerprint(), e.Fingerprint(),
				})
			}
			all := memberLine{Exact: roll.ExactFingerprint(), Stable: roll.Fingerprint()}
			return Print(cmd, map[string]any{
				"members": members, "address": roll.Address, "fingerprint": all.Exact, "stable_fingerprint": all.Stable,
			}, func(w io.Writer) {
				if len(members) == 0 {
					fmt.Fprintf(w, "%s has no member's record. `ferry member publish%s %[1]s` makes its own.\n", l.Name,
						a.pathFlags())
					return
				}
				fmt.Fprintln(w, "MEMBER\tSTANDING\tRECORD\tRELAYS\tFINGERPRINT")
				for _, m := range members {
					fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", m.Name, m.Standing, m.Record, m.Relays, m.Stable)
				}
				fmt.Fprintf(w, "\nThe network, for `ferry member join`: %s %s\n", roll.Address, all.Stable)
				fmt.Fprintf(w, "Its present records, for `fetch`: %s %s\n", roll.Address, all.Exact)
			})
		}),
	}
}
