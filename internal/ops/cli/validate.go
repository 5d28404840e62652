package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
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
			type entry struct {
				Name    string `json:"name"`
				Role    string `json:"role"`
				Address string `json:"address,omitempty"`
				Key     string `json:"key"`
				CurlPin string `json:"curl_pin,omitempty"`
			}
			entries := []entry{}
			for _, p := range network.Processes() {
				e := entry{Name: p.Name, Role: string(p.Role), Address: p.Address, Key: p.Key.String()}
				if p.Role == netfile.RoleGateway {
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
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", e.Name, e.Role, e.Address, e.Key)
				}
			})
		},
	}
}
