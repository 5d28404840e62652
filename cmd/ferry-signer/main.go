//go:build cgo

// Command ferry-signer lets ferry sign with the keys of a PKCS#11 token. It is apart so that ferry needs no cgo, and so
// that no node loads a vendor's module or reads a PIN.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/signing"
	"tidewater.example/ferry/internal/signing/hsm"
)

type settings struct {
	hsm.Config
	state, socket string
}

func main() {
	s := new(settings)
	root := &cobra.Command{
		Use: "ferry-signer", Short: "Sign for ferry with the keys of a PKCS#11 token", SilenceUsage: true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	serve := &cobra.Command{Use: "serve", Short: "Serve the keys on a socket", Args: cobra.NoArgs, RunE: s.serve}
	file := &cobra.Command{
		Use: "file admin|validator KEY", Short: "Print the file by which ferry knows a key that the token has already",
		Args: cobra.ExactArgs(2), RunE: patiently(s.file),
	}
	root.AddCommand(serve, file,
		&cobra.Command{Use: "keys", Short: "List the token's keys", Args: cobra.NoArgs, RunE: patiently(s.keys)},
		&cobra.Command{
			Use: "adopt KEY", Short: "Take a validator's key from a signer that has stopped for good",
			Args: cobra.ExactArgs(1), RunE: patiently(s.adopt),
		})
	for _, cmd := range root.Commands() {
		require(cmd, &s.Module, "module", "the `file` of the PKCS#11 library")
		require(cmd, &s.Label, "token", "the `label` of the token")
		require(cmd, &s.PINFile, "pin-file", "the `file` of the user's PIN")
		require(cmd, &s.state, "state", "the `directory` that records what validators have signed")
	}
	require(serve, &s.socket, "socket", "the `path` to listen on, for this user and its group")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func patiently(run func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		return signing.Patiently(cmd.Context(), func() error { return run(cmd, args) })
	}
}

// require adds a flag that a variable can stand in for.
func require(cmd *cobra.Command, value *string, name, usage string) {
	variable := "FERRY_SIGNER_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
	if cmd.Flags().StringVar(value, name, os.Getenv(variable), usage+"; also set by $"+variable); *value == "" {
		_ = cmd.MarkFlagRequired(name) // The flag exists.
	}
}

func (s *settings) open() (*hsm.Token, error) {
	if err := identity.MakeDirs(s.state, 0o700); err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	s.RefusedFile = filepath.Join(s.state, "refused-pin")
	return hsm.Open(s.Config)
}

func (s *settings) serve(cmd *cobra.Command, _ []string) error {
	marks, err := signing.OpenMarks(s.state)
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	var token *hsm.Token
	if err := signing.Patiently(cmd.Context(), func() (err error) { token, err = s.open(); return err }); err != nil {
		return err
	}
	listener, err := signing.Listen(s.socket)
	if err != nil {
		return fmt.Errorf("--socket: %w", err)
	}
	slog.Info("serving", "socket", s.socket, "token", s.Label, "signer", marks.ID)
	// Nothing is closed, since the module or the disk may hang. Every mark is on the disk already.
	return signing.Serve(cmd.Context(), listener, token, marks, slog.Default())
}

func (s *settings) keys(cmd *cobra.Command, _ []string) error {
	token, err := s.open()
	if err != nil {
		return err
	}
	keys, err := token.Keys()
	slices.SortFunc(keys, func(a, b identity.PublicKey) int { return slices.Compare(a[:], b[:]) })
	for _, key := range keys {
		label, err := token.Label(key, true)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s %q\n", key, label)
	}
	return err
}

func (s *settings) openFor(text string) (*hsm.Token, identity.PublicKey, error) {
	key, err := identity.ParsePublicKey(text)
	if err != nil {
		return nil, key, err
	}
	token, err := s.open()
	if err == nil {
		_, err = token.Label(key, true)
	}
	return token, key, err
}

func (s *settings) file(cmd *cobra.Command, args []string) error {
	kind := map[string]signer.Kind{"admin": signer.Admin, "validator": signer.Validator}[args[0]]
	if kind == "" {
		return fmt.Errorf("%q is neither admin, which is for record keys too, nor validator", args[0])
	}
	_, key, err := s.openFor(args[1])
	if err == nil {
		_, err = cmd.OutOrStdout().Write(kind.File(key))
	}
	return err
}

func (s *settings) adopt(cmd *cobra.Command, args []string) error {
	id, err := signing.IDIn(s.state)
	if err != nil {
		return fmt.Errorf("--state must be that of a signer that has served: %w", err)
	}
	token, key, err := s.openFor(args[0])
	if err == nil {
		err = signing.Adopt(token, key, id)
	}
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Signer %s now holds %s.\n", id, key)
	}
	return err
}
