package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
)

func (a *app) proofCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "proof FROM KEY", Short: "Export a settled call's outcome with its proof", Args: Arguments(2, 2)}
	out := cmd.Flags().String("out", "", "write the proof to this `file` (default standard output)")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error { return checkKey(args[1]) }
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		proof, err := c.Prove(ctx, args[0], args[1])
		if err != nil {
			return WithNext(err, "only a settled call has a proof; `ferry trace%s %s` shows where this one is", a.pathFlags(), quote(args[1]))
		}
		return a.export(cmd, "proof", *out, proof)
	})
}

// export writes what `verify` reads to a file, or to standard output if there is no path.
func (a *app) export(cmd *cobra.Command, what, path string, content []byte) error {
	if path == "" {
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s\n", content)
		return err
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	return Print(cmd, map[string]string{what: path}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s. Check it with `ferry verify%s %s`.\n", path, a.pathFlags(), quote(path))
	})
}
