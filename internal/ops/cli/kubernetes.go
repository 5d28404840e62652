package cli

import (
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/pods"
)

func (a *app) kubernetesCommand() *cobra.Command {
	printing := func(use, short string, of func([]netfile.Process) (any, error)) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: short, Args: Arguments(0, 0),
			RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, _ []string) error {
				processes, err := a.share(network, "")
				if err != nil {
					return err
				}
				result, err := of(processes)
				if err != nil {
					return err
				}
				encoder := json.NewEncoder(cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				return encoder.Encode(result)
			}),
		}
	}
	cmd := group("kubernetes", "Prepare the Helm chart for every process whose key is here",
		printing("values", "Print the chart's values, which hold no secret",
			func(processes []netfile.Process) (any, error) { return pods.Describe(a.layout(), processes) }),
		printing("secrets", "Print the processes' keys as Secrets, for kubectl apply",
			func(processes []netfile.Process) (any, error) { return pods.Secrets(a.layout(), processes) }),
		&cobra.Command{
			Use: "unpack FILE", Short: "Write the chart's files to a pod's volume", Args: Arguments(1, 1), Hidden: true,
			RunE: func(_ *cobra.Command, args []string) error {
				packed, err := os.ReadFile(args[0])
				if err != nil {
					return err
				}
				return pods.Unpack(a.layout(), packed)
			},
		})
	cmd.GroupID = GroupRun
	return cmd
}
