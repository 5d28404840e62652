package check

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/harness/record"
)

// Command returns `ferry check`.
func Command() *cobra.Command {
	var export bool
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a kept benchmark record against the promises",
		Long: "Check judges the record that `ferry bench --keep DIR` left: what clients sent and heard, what the\n" +
			"apps saw in finalized blocks, their final state and the pairs' counters.\n" +
			"It exits non-zero on a violation or an unresolved call.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			evidence, err := record.Load(args[0])
			if err != nil {
				return fmt.Errorf("%w; `ferry bench FILE --keep DIR` makes one", err)
			}
			out := command.OutOrStdout()
			if export {
				return evidence.Export(out)
			}
			report := Check(evidence)
			if flag := command.Flag("json"); flag != nil && flag.Value.String() == "true" {
				err = json.NewEncoder(out).Encode(report)
			} else {
				err = report.WriteText(out)
			}
			if err != nil {
				return err
			}
			return report.Err()
		},
	}
	command.Flags().BoolVar(&export, "export", false, "print the record as JSON Lines instead of checking it")
	return command
}
