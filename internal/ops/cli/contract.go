package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wasm/gobuild"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) contractCommand() *cobra.Command {
	cmd := group("contract", "Build and check contracts that are WebAssembly modules",
		contractBuildCommand(), contractCheckCommand())
	cmd.GroupID = GroupAdmin
	return cmd
}

func contractBuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "build PACKAGE CONTRACT -o FILE",
		Short: "Make a module of a contract in Go",
		Long: "Make a module of a contract in Go, with the go command.\n\n" +
			"CONTRACT is the name of a contract.Contract that the package exports, or an expression that begins " +
			"with such a name.",
		Example: "  ferry contract build ./titles Contract -o titles.wasm\n" +
			"  ferry contract build . 'Contracts()[\"bank\"]' -o bank.wasm",
		Args: Arguments(2, 2),
	}
	output := cmd.Flags().StringP("output", "o", "", "the `file` to write")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *output == "" {
			return usageError{errors.New("name the module's file with -o")}
		}
		code, err := gobuild.Module(cmd.Context(), ".", args[0], args[1])
		if errors.Is(err, gobuild.ErrNoGuest) {
			return hint.Next(err, "if it has a vendor folder, add a file with `//go:build tools` and `import _ %q`, "+
				"and run `go mod vendor`; otherwise run `go get %[1]s`", gobuild.Guest)
		} else if err != nil {
			return hint.Next(err, "run this inside the contract's Go module, once `go build %s` works there", args[0])
		}
		module, err := checkModule(*output, code)
		if err != nil {
			return err
		}
		return errors.Join(renameio.WriteFile(*output, code, 0o644), printModule(cmd, module))
	}
	return cmd
}

func contractCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check FILE", Short: "Check a module as a ledger's nodes would, and show its hash and handlers",
		Args: Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			module, _, err := readModule(args[0])
			if err != nil {
				return err
			}
			return printModule(cmd, module)
		},
	}
}

func printModule(cmd *cobra.Command, m registry.Module) error {
	return Print(cmd, m, func(w io.Writer) {
		fmt.Fprintf(w, "sha256\t%v\nbytes\t%d\nhandlers\t%v\n", m.Hash, m.Bytes, m.Handlers)
	})
}

func readModule(path string) (none registry.Module, _ []byte, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return none, nil, hint.Next(err, "name a module's file, such as `ferry contract build` writes")
	}
	defer file.Close()
	code, err := io.ReadAll(io.LimitReader(file, registry.MostModuleBytes+1))
	if err != nil {
		return none, nil, err
	}
	module, err := checkModule(path, code)
	return module, code, err
}

func checkModule(path string, code []byte) (registry.Module, error) {
	loaded, err := wasm.Load(code, wasm.Options{})
	if err != nil {
		return registry.Module{}, hint.Next(fmt.Errorf("%s cannot be deployed: %w", path, err),
			"see what a module may contain in docs/apps/module-interface.md")
	}
	return registry.Module{Hash: sha256.Sum256(code), Bytes: len(code), Handlers: loaded.Handlers()}, nil
}
