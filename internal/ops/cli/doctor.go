package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/inspect"
)

func (a *app) doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Name what is stuck and what to do about it",
		Long: `Name whatever has stopped calls or soon will, causes first, each with the next step. It watches for
a few blocks to tell what is stuck from what is on its way, and exits 1 if it finds anything.`,
		Args: Arguments(0, 0),
	}
	a.lateFlag(cmd)
	return a.inspectCommand(cmd, func(in *inspect.Inspector, _ []string) error {
		diagnosis, s, err := in.Diagnose(cmd.Context())
		if err != nil {
			return err
		}
		err = Print(cmd, diagnosis, func(w io.Writer) { writeDiagnosis(w, diagnosis, s) })
		if err != nil || len(diagnosis.Findings) == 0 {
			return err
		}
		return ErrReported
	})
}

func writeDiagnosis(w io.Writer, diagnosis inspect.Diagnosis, s *inspect.Snapshot) {
	seen := map[inspect.Kind]int{}
	for i, f := range diagnosis.Findings {
		seen[f.Kind]++
		if seen[f.Kind] <= listed {
			fmt.Fprintf(w, "%s: %s\n  %s\n  next: %s\n\n", f.Kind, f.Subject, f.Problem, f.Next)
		} else if i+1 == len(diagnosis.Findings) || diagnosis.Findings[i+1].Kind != f.Kind {
			fmt.Fprintf(w, "%s: %d more, which --json lists\n\n", f.Kind, seen[f.Kind]-listed)
		}
	}
	if diagnosis.Unlisted > 0 {
		fmt.Fprintf(w, "%d more pairs are held than the ledgers list.\n", diagnosis.Unlisted)
	}
	read := 0
	for _, l := range s.Ledgers {
		if l.Read() {
			read++
		}
	}
	fmt.Fprintf(w, "Found %s. Read %d of %s, and %s.\n", count(len(diagnosis.Findings), "problem"), read,
		count(len(s.Ledgers), "ledger"), count(len(s.Routes), "route"))
}
