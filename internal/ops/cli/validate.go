package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) validateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "validate [FILE]",
		Short:   "Check a network or member file, and print what it describes",
		GroupID: GroupAdmin,
		Args:    Arguments(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				a.paths.File = args[0]
			}
			network, err := a.network()
			if err != nil {
				return err
			}
			if err := a.checkServices(network); err != nil {
				return hint.Next(err, "correct %s, or run this with the binary that has the contracts", a.layout().File)
			}
			if unlisted := network.UnlistedInner(); unlisted != nil {
				return hint.Next(fmt.Errorf("%s names %s, which the network lacks", netfile.InnerFile(a.layout().File),
					hint.Some(unlisted)), "correct the name, or take it out, unless you are about to add that node")
			}
			type entry struct {
				Name    string `json:"name"`
				Role    string `json:"role"`
				Address string `json:"address,omitempty"`
				Inner   string `json:"inner_address,omitempty"`
				Key     string `json:"key"`
				CurlPin string `json:"curl_pin,omitempty"`
			}
			entries := []entry{}
			for _, p := range network.Processes() {
				e := entry{Name: p.Name, Role: string(p.Role), Address: p.Address, Key: p.Key.String()}
				if e.Inner = p.Inner.Address; p.Role == netfile.RoleGateway {
					e.CurlPin = p.Key.CurlPin()
				}
				entries = append(entries, e)
			}
			return Print(cmd, map[string]any{"network": network.Name, "processes": entries}, func(w io.Writer) {
				fmt.Fprintf(w, "The network %s is valid.\n\nLEDGER\tENGINE\tBLOCK\tFINALITY\tVALIDATORS\tSERVICES\n",
					network.Name)
				for _, l := range network.Ledgers {
					finality := l.Finality().String()
					if !l.Traits().Simulated {
						finality = "1 block"
					}
					fmt.Fprintf(w, "%s\t%s\t%v\t%s\t%d\t%d\n", l.Name, l.Engine, l.Interval(), finality,
						len(l.Validators), len(l.Services))
				}
				fmt.Fprintln(w, "\nPROCESS\tROLE\tADDRESS\tKEY")
				for _, e := range entries {
					if e.Inner != "" {
						e.Address += " (inside, " + e.Inner + ")"
					}
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", e.Name, e.Role, e.Address, e.Key)
				}
			})
		},
	}
}

// checkServices finds the contracts that this binary lacks, and the callers on ledgers that the network lacks.
// Loading allows both, since members have their own binaries and need not all deal with each other.
func (a *app) checkServices(network *netfile.Network) error {
	var mistakes []error
	contracts := a.contractNames()
	oneMembersFile := len(network.Members) == 1
	for i, l := range network.Ledgers {
		if !a.answersFor(network, &l) {
			continue
		}
		for j, service := range l.Services {
			field := fmt.Sprintf("ledgers[%d].services[%d]", i, j)
			if !l.Traits().Attached && !slices.Contains(contracts, service.Contract) {
				mistakes = append(mistakes, fmt.Errorf("%s.contract: this binary has no contract %q, only %s", field,
					service.Contract, hint.Some(contracts)))
			}
			for k, caller := range service.Callers {
				name, _, _ := strings.Cut(caller, "/")
				if name != "*" && network.Ledger(name) == nil && !oneMembersFile {
					mistakes = append(mistakes,
						fmt.Errorf("%s.callers[%d]: the network has no ledger %q", field, k, name))
				}
			}
		}
	}
	return errors.Join(mistakes...)
}

// answersFor reports whether a ledger is this machine's to get right: it is no other member's, or has a key here.
func (a *app) answersFor(network *netfile.Network, l *netfile.Ledger) bool {
	keys := []string{a.layout().AdminKey(l.Name)}
	for _, node := range l.Nodes {
		keys = append(keys, a.layout().ProcessKey(node.Name))
	}
	return len(network.Members) < 2 || slices.ContainsFunc(keys, func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	})
}
