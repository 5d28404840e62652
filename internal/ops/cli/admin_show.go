package cli

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) showCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show LEDGER", Short: "Print a ledger's registry, and the versions that each node has",
		Args: Arguments(1, 1),
	}
	return a.readCommand(cmd, inspect.ReadTimeout, func(ctx context.Context, client *admin.Admin, _ []string) error {
		current, err := client.Current(ctx)
		if err != nil {
			return err
		}
		current.Versions, current.Pace = current.InForce(), client.PaceIn(current)
		shown := struct {
			*registry.Registry
			Nodes []admin.Report `json:"nodes"`
		}{current, client.Reports(ctx)}
		return Print(cmd, shown, func(w io.Writer) {
			writeRegistry(w, current, client.Ledger.Traits())
			writeModules(w, current, shown.Nodes)
			writeVersions(w, current, shown.Nodes)
		})
	})
}

func writeVersions(w io.Writer, r *registry.Registry, reports []admin.Report) {
	fmt.Fprintf(w, "\nin force\t%v\n", r.Versions)
	if r.Upgrade != nil {
		fmt.Fprintf(w, "from block %d\t%v\n", r.Upgrade.Height, r.Upgrade.Versions)
	}
	fmt.Fprintln(w, "\nNODE\tVERSIONS THAT IT HAS")
	for _, report := range reports {
		has := "no answer"
		if report.Build != nil {
			has = inspect.Data(report.Build.String()).Printable()
		}
		fmt.Fprintf(w, "%s\t%s\n", report.Node, has)
	}
}

func writeRegistry(w io.Writer, r *registry.Registry, traits netfile.Traits) {
	fmt.Fprintf(w, "admin\t%s\n", r.Admin)
	fmt.Fprintf(w, "key window\t%v\n", r.KeyWindow())
	writeDocumentSettings(w, r)
	if e := r.Endorsers; e.Need > 0 {
		fmt.Fprintf(w, "endorsers\t%d of %s\n", e.Need, strings.Join(e.Members, ", "))
	}
	if traits.Consensus {
		fmt.Fprintf(w, "pace\t%v\n", r.Pace)
	}
	if r.PacePlan != nil {
		fmt.Fprintf(w, "from block %d\t%v\n", r.PacePlan.Height, r.PacePlan.Pace)
	}
	if traits.Attached {
		fmt.Fprintf(w, "trust root\t%s\n", base64.StdEncoding.EncodeToString(r.Root.Data))
	} else {
		for _, key := range quorum.Validators(r.Root.Data) {
			fmt.Fprintf(w, "validator\t%x\n", []byte(key))
		}
	}
	if len(r.Keys) > 0 {
		writeKeys(w, r)
	}
	fmt.Fprintln(w, "\nSERVICE\tCONTRACT\tSTALL LIMIT\tCALLERS")
	for _, s := range r.Services {
		fmt.Fprintf(w, "%s\t%s\t%v\t%s\n", s.Name, s.Contract, s.StallLimit(), strings.Join(s.Callers, " "))
	}
	fmt.Fprintln(w, "\nTOKEN\tSERVICES\tEXPIRES\tMAY\tLOGIN")
	for _, t := range r.Tokens {
		expires := "never"
		if t.ExpiresMs != 0 {
			expires = time.UnixMilli(t.ExpiresMs).UTC().Format(time.RFC3339)
		}
		may, login := "act", inspect.Data(t.Login).Printable()
		if t.ReadOnly {
			may = "read"
		}
		if _, has := t.Secret(); has {
			login = "secret"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", t.Name, strings.Join(t.Services, " "), expires, may, login)
	}
	fmt.Fprintln(w, "\nPEER\tTRUST ROOT\tPAIR CALLS OUT/IN\tROUTE CALLS OUT/IN\tSTANDING")
	for _, p := range r.Peers {
		standing := member.Active.String()
		if p.Suspended {
			standing = "suspended"
		} else if record := r.Member(p.Name); record != nil {
			standing = record.Standing.String()
		}
		fmt.Fprintf(w, "%s\t%s\t%d/%d\t%d/%d\t%s\n", p.Name, p.Root.Kind, p.Send.PairCalls, p.Accept.PairCalls,
			p.Send.RouteCalls, p.Accept.RouteCalls, standing)
	}
	writeNodes(w, "GATEWAY", r.Gateways)
	writeNodes(w, "RELAY", r.Relays)
}

func writeNodes(w io.Writer, heading string, nodes []registry.Node) {
	fmt.Fprintf(w, "\n%s\tKEY\n", heading)
	for _, node := range nodes {
		fmt.Fprintf(w, "%s\t%s\n", node.Name, node.Key)
	}
}
