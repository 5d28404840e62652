// Package cli is the ferry command line. Each command has a file of its name, or its twin's.
//
// A command's result goes to standard output through one function, as text or, with --json, as one
// object. Progress and logs go to standard error. A failure leaves through Main alone, which says what
// to try next and exits non-zero.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/telemetry"
	"tidewater.example/ferry/internal/transport/dial"
)

// Options are what a binary adds to the standard command line.
type Options struct {
	// Contracts are hosted by its ledgers, beside the built-in ones.
	Contracts map[string]contract.Contract
	// Engines serve attached ledgers, and Verifiers check attestations by their kind. Both add to Ferry's own.
	Engines   []chain.Engine
	Verifiers map[string]chain.Verifier
	// Commands inherit the global flags, --json among them.
	Commands []*cobra.Command
}

// The groups under which help lists commands.
const (
	GroupRun     = "run"
	GroupInspect = "inspect"
	GroupAdmin   = "admin"
)

// app holds the global flags.
type app struct {
	Options
	json  bool
	paths netfile.Layout
	// lateAfter is zero unless the command has --late.
	lateAfter time.Duration
	// log is standard error, once the command has begun to serve.
	log *telemetry.Log
}

// Linux gives a signal to the process's first thread, and no handler runs while that waits for a file system that
// hangs. So the main goroutine keeps that thread to itself, and does no work.
func init() { runtime.LockOSThread() }

// Main runs the process's command line and exits. The first SIGINT, SIGTERM or SIGHUP ends the
// command's context; a second ends the process. Under nohup, SIGHUP stays ignored.
func Main(options Options) {
	stoppers := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		stoppers = append(stoppers, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stoppers...)
	context.AfterFunc(ctx, stop)
	launch.WatchParent(stop)
	a := &app{Options: options}
	go func() { os.Exit(a.exit(a.root().ExecuteContextC(ctx))) }()
	select {}
}

func (a *app) root() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "ferry",
		Short:         "Ordered, exactly-once calls between services on different ledgers",
		Version:       release + " " + version(),
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: checkFlags,
	}
	root.SetVersionTemplate("ferry {{.Version}}\n")
	flags := root.PersistentFlags()
	flags.BoolVar(&a.json, "json", false, "print the result, or a node's log, as JSON")
	flags.StringVar(&a.paths.Dir, "dir", defaultDir(), "the network's directory, also set by $FERRY_DIR")
	flags.StringVar(&a.paths.File, "network", "", "the network file (default DIR/network.toml)")
	flags.StringVar(&a.paths.Keys, "keys", "", "the directory of keys and tokens (default DIR/keys)")
	flags.StringVar(&a.paths.Data, "data", "", "the directory of ledgers' data (default DIR/data)")
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return usageError{err} })
	root.AddGroup(
		&cobra.Group{ID: GroupRun, Title: "Run:"},
		&cobra.Group{ID: GroupInspect, Title: "Call and inspect:"},
		&cobra.Group{ID: GroupAdmin, Title: "Administer:"},
	)
	root.AddCommand(
		a.initCommand(),
		a.upCommand(),
		a.contractCommand(),
		a.ledgerCommand(),
		a.gatewayCommand(),
		a.relayCommand(),
		a.frontCommand(),
		a.connectCommand(),
		a.kubernetesCommand(),
		a.callCommand(),
		a.dealCommand(),
		a.callsCommand(),
		a.documentCommand(),
		a.queryCommand(),
		a.invokeCommand(),
		a.completeCommand(),
		a.pendingCommand(),
		a.logsCommand(),
		a.cancelCommand(),
		a.withdrawCommand(),
		a.statusCommand(),
		a.traceCommand(),
		a.doctorCommand(),
		a.consoleCommand(),
		a.proofCommand(),
		a.verifyCommand(),
		a.trustCommand(),
		a.adminCommand(),
		a.memberCommand(),
		a.proceedCommand(),
		a.kitCommand(),
		a.backupCommand(),
		a.restoreCommand(),
		a.vouchCommand(),
		a.validateCommand(),
		a.versionCommand(),
	)
	root.AddCommand(a.Commands...)
	markMistakes(root)
	return root
}

// layout is where the flags say that the network's files are.
func (a *app) layout() netfile.Layout {
	layout := netfile.In(a.paths.Dir)
	layout.File = cmp.Or(a.paths.File, layout.File)
	layout.Keys = cmp.Or(a.paths.Keys, layout.Keys)
	layout.Data = cmp.Or(a.paths.Data, layout.Data)
	return layout
}

// network loads the network file.
func (a *app) network() (*netfile.Network, error) {
	network, err := netfile.Load(a.layout().File)
	return network,
		a.unloaded(hint.Next(err, "correct the file or put back a good copy, and check it with `ferry validate%s`",
			a.pathFlags()))
}

// onNetwork returns the RunE of a command that begins by loading the network file.
func (a *app) onNetwork(
	run func(*cobra.Command, *netfile.Network, []string) error,
) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		network, err := a.network()
		if err != nil {
			return err
		}
		return run(cmd, network, args)
	}
}

// unloaded explains a failure to open the network file.
func (a *app) unloaded(err error) error {
	missing := fmt.Errorf("there is no network file at %s", a.layout().File)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return hint.Next(missing, "make one with `ferry init`, or name its directory with --dir")
	case errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR):
		return hint.Next(missing, "--dir takes the network's directory, and --network its file")
	}
	return err
}

// checkFlags makes the checks of cobra's own first, so that they too exit as mistakes in the command line.
func checkFlags(cmd *cobra.Command, _ []string) error {
	if err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), dial.CheckProxy()); err != nil {
		return usageError{err}
	}
	return refuseEmpty(cmd)
}

// refuseEmpty catches a shell variable that was not set. Taking it for the default would put secrets
// in the wrong directory, or send a call under a random key that its sender thinks is fixed.
func refuseEmpty(cmd *cobra.Command) error {
	for _, name := range []string{
		"dir", "network", "keys", "data", "key", "after", "token-file", "payload-file", "host",
	} {
		if flag := cmd.Flag(name); flag != nil && flag.Changed && flag.Value.Type() == "string" &&
			flag.Value.String() == "" {
			return usageError{fmt.Errorf("--%s is empty: give it a value, or leave it out", name)}
		}
	}
	if wait, err := cmd.Flags().GetDuration("wait"); err == nil && wait <= 0 {
		return usageError{errors.New("--wait must be more than 0")}
	}
	return nil
}

// findLedger finds a ledger that the command line names.
func findLedger(network *netfile.Network, name string) (*netfile.Ledger, error) {
	if ledger := network.Ledger(name); ledger != nil {
		return ledger, nil
	}
	var names []string
	for _, ledger := range network.Ledgers {
		names = append(names, ledger.Name)
	}
	return nil, hint.Next(fmt.Errorf("the network file has no ledger %q", name), "choose from: %s", hint.Some(names))
}

// findService splits LEDGER/SERVICE. Only the ledger knows whether it has the service.
func findService(network *netfile.Network, address string) (*netfile.Ledger, string, error) {
	name, service, _ := strings.Cut(address, "/")
	if netfile.CheckName(service) != nil {
		return nil, "", usageError{fmt.Errorf("%q is not a service: want LEDGER/SERVICE", address)}
	}
	ledger, err := findLedger(network, name)
	return ledger, service, err
}

// pathFlags repeats the flags that locate the network, for a command that is suggested next.
func (a *app) pathFlags() (flags string) {
	for _, flag := range [][3]string{
		{"dir", a.paths.Dir, defaultDir()}, {"network", a.paths.File}, {"keys", a.paths.Keys}, {"data", a.paths.Data},
	} {
		if name, value, usual := flag[0], flag[1], flag[2]; value != usual {
			flags += fmt.Sprintf(" --%s %s", name, hint.Quote(value))
		}
	}
	return flags
}

func defaultDir() string { return cmp.Or(os.Getenv("FERRY_DIR"), "ferry-net") }

// Layout gives an added command the paths that the global flags name.
func Layout(cmd *cobra.Command) netfile.Layout {
	value := func(name string) string { return cmd.Flag(name).Value.String() }
	a := app{paths: netfile.Layout{Dir: value("dir"), File: value("network"), Keys: value("keys"), Data: value("data")}}
	return a.layout()
}
