package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
)

// approvalsResult is what `member approvals` prints.
type approvalsResult struct {
	Member string `json:"member"`
	directory.Approvals
	Endorsements []endorsementLine `json:"endorsements"`
}

type endorsementLine struct {
	By string `json:"by"`
	// Fingerprint is the newcomer's, as this endorser has it.
	Fingerprint string    `json:"fingerprint"`
	Until       time.Time `json:"until"`
}

func (a *app) memberApprovalsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "approvals NAME",
		Short: "Show who has yet to approve a member, and who endorses it",
		Long:  "Ask every ledger that this machine knows whether it has a member as a peer. It needs no key.",
		Args:  Arguments(1, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			if err := netfile.CheckName(args[0]); err != nil {
				return usageError{err}
			}
			if held := admin.Held(network, a.layout()); len(held) > 0 {
				network = a.inquiry(network, held[0].Name).Trusting(cmd.Context())
			}
			approvals, network := directory.AskApprovals(cmd.Context(), network, args[0])
			result := approvalsResult{args[0], approvals, endorsementsOf(network, args[0])}
			if _, err := findLedger(network, args[0]); err != nil && len(approvals.Approved) == 0 {
				return err
			}
			return Print(cmd, result, result.write)
		}),
	}
}

func endorsementsOf(network *netfile.Network, name string) []endorsementLine {
	lines := []endorsementLine{}
	for _, record := range network.Records() {
		for _, e := range record.Appendix().Endorsements {
			if e.Record.Name == name && e.Stands(time.Now().UnixMilli()) {
				entry := directory.Entry{Record: e.Record, Root: e.Root}
				lines = append(lines,
					endorsementLine{record.Name, entry.Fingerprint(), time.UnixMilli(e.UntilMs).UTC()})
			}
		}
	}
	return lines
}

func (r approvalsResult) write(w io.Writer) {
	list := func(names []string) string { return cmp.Or(strings.Join(names, ", "), "none") }
	fmt.Fprintf(w, "Approved by:\t%s\nYet to approve:\t%s\n", list(r.Approved), list(r.NotYet))
	if len(r.NoAnswer) > 0 {
		fmt.Fprintf(w, "No answer from:\t%s\n", list(r.NoAnswer))
	}
	if len(r.Endorsements) > 0 {
		fmt.Fprintln(w, "\nENDORSED BY\tFINGERPRINT\tUNTIL")
	}
	for _, e := range r.Endorsements {
		fmt.Fprintf(w, "%s\t%s\t%s\n", e.By, e.Fingerprint, e.Until.Format(time.RFC3339))
	}
}
