package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
)

// session is one run of an admin's command.
type session struct {
	*app
	cmd *cobra.Command
	// network has the members' records laid over draft, which is the file.
	network *netfile.Network
	draft   *netfile.Draft
	result  adminResult
	// staged says that draft has changes which are to be saved once a ledger has them.
	staged bool
}

// adminResult is what every admin's command prints.
type adminResult struct {
	Changes []applied `json:"changes"`
	// Details are such things as the path of a new secret.
	Details map[string]any `json:"details,omitempty"`
	Next    string         `json:"next,omitempty"`
}

// applied is one change on one ledger.
type applied struct {
	Ledger string `json:"ledger"`
	Change string `json:"change"`
	// Height is zero if the ledger had the change already.
	Height uint64 `json:"height"`
}

func (a *app) adminCommand() *cobra.Command {
	cmd := group("admin", "Change a running ledger's registry, with its admin key",
		a.showCommand(),
		a.adminLogCommand(),
		a.adminApproveCommand(),
		a.adminKeyCommand(),
		group("service", "Add services and change their settings", a.serviceAddCommand(), a.serviceSetCommand()),
		group("caller", "Say who may call a service", a.callerAddCommand(), a.callerRemoveCommand()),
		group("token", "Let apps act as services", a.tokenCreateCommand(), a.tokenRemoveCommand()),
		group("peer", "Register other ledgers", admitting(a.peerAddCommand()), a.peerRaiseCommand(),
			a.peerTrustCommand(),
			a.peerResealCommand(),
			a.peerSuspendCommand(), a.peerResumeCommand(), a.peerCallsCommand()),
		group("node", "Change a ledger's nodes", a.nodeAddCommand(), a.nodeMoveCommand(), a.nodeRemoveCommand()),
		group("relay", "Change the roster", a.relayAddCommand(), a.relayRemoveCommand()),
		group("gateway", "Change a ledger's gateways", a.gatewayAddCommand(), a.gatewayRemoveCommand()),
		a.archiveCommand(),
		a.upgradeCommand(),
		a.adminContractCommand(),
		a.paceCommand(),
		a.keyWindowCommand(),
		a.documentQuotaCommand(),
		a.rotateCommand(),
		a.reseatCommand(),
		a.settlementCommand(),
		a.rekeyCommand(),
		a.reencryptCommand(),
		a.evidenceCommand(),
		a.thawCommand(),
		a.waiveCommand(),
		a.skipCommand(),
	)
	cmd.GroupID = GroupAdmin
	return cmd
}

// group is a command that only holds others.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return usageError{fmt.Errorf("unknown command %q for %q", args[0], cmd.CommandPath())}
			}
			return cmd.Help()
		},
	}
	cmd.AddCommand(commands...)
	return cmd
}

// longRead allows for a full route's calls, or old blocks from an archive.
const longRead = 10 * time.Minute

// readCommand completes a command that reads the ledger in its first argument.
func (a *app) readCommand(
	cmd *cobra.Command, usualWait time.Duration,
	run func(ctx context.Context, client *admin.Admin, args []string) error,
) *cobra.Command {
	wait := cmd.Flags().Duration("wait", usualWait, "how long to wait for the whole answer")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		network = a.upToDate(ctx, network, args, *wait)
		l, err := findLedger(network, args[0])
		if err != nil {
			return err
		}
		return a.withAdmin(network, l, func(client *admin.Admin) error {
			_, err := patiently(ctx, func() (any, error) { return nil, run(ctx, client, args) })
			return err
		})
	})
	return cmd
}

// changeCommand completes a command that changes ledgers. What it did change is printed even if it fails.
func (a *app) changeCommand(
	cmd *cobra.Command, run func(ctx context.Context, s *session, args []string) error,
) *cobra.Command {
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the change to be final")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		queued, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		unlock, err := a.lock(queued, cmd)
		if err != nil {
			return err
		}
		defer unlock()
		draft, err := netfile.Edit(a.layout().File)
		if err != nil {
			return a.unloaded(err)
		}
		network, err := draft.Current()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		ctx = ledger.TellUnapproved(ctx, func(e *ledger.UnapprovedError) {
			if !a.json {
				fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for `ferry admin approve %s %d`: %s.\n", e.Ledger, e.Number,
					e.Detail)
			}
		})
		s := &session{
			app: a, cmd: cmd, network: a.upToDate(ctx, network, args, *wait), draft: draft,
			result: adminResult{Changes: []applied{}, Details: map[string]any{}},
		}
		for err = errOvertaken; errors.Is(err, errOvertaken); {
			err = run(ctx, s, args)
		}
		if s.staged && (err == nil || len(s.result.Changes) > 0) {
			err = errors.Join(err, s.save())
		}
		if err != nil {
			if len(s.result.Changes) == 0 {
				return err
			}
			s.result.Next = ""
		}
		return errors.Join(err, Print(cmd, s.result, s.result.write))
	}
	return cmd
}

func (r adminResult) write(w io.Writer) {
	for _, c := range r.Changes {
		if c.Height == 0 {
			fmt.Fprintf(w, "%s\t%s\talready so\n", c.Ledger, c.Change)
		} else {
			fmt.Fprintf(w, "%s\t%s\tfinal at height %d\n", c.Ledger, c.Change, c.Height)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Details)) {
		fmt.Fprintf(w, "%s: %v\n", name, r.Details[name])
	}
	if r.Next != "" {
		fmt.Fprintln(w, "next:", r.Next)
	}
}

// on makes a change on one ledger.
func (s *session) on(name, change string, apply func(*admin.Admin) (uint64, error)) error {
	l, err := findLedger(s.network, name)
	if err != nil {
		return err
	}
	return s.onEach([]*netfile.Ledger{l}, change, apply)
}

// onEach makes a change on several ledgers at once. One that fails does not stop the others.
func (s *session) onEach(ledgers []*netfile.Ledger, change string, apply func(*admin.Admin) (uint64, error)) error {
	heights, failures := make([]uint64, len(ledgers)), make([]error, len(ledgers))
	var running sync.WaitGroup
	for i, l := range ledgers {
		running.Go(func() {
			failures[i] = s.withAdmin(s.network, l, func(a *admin.Admin) (err error) {
				heights[i], err = apply(a)
				return err
			})
		})
	}
	running.Wait()
	for i, l := range ledgers {
		if failures[i] == nil {
			s.result.Changes = append(s.result.Changes, applied{l.Name, change, heights[i]})
		}
	}
	return errors.Join(failures...)
}

// asAdmin reads one of the network's ledgers.
func (s *session) asAdmin(ledger string, use func(*admin.Admin) error) error {
	return s.withAdmin(s.network, s.network.Ledger(ledger), use)
}

// withAdmin runs use as a ledger's admin, and adds the next step to its error.
func (a *app) withAdmin(network *netfile.Network, l *netfile.Ledger, use func(*admin.Admin) error) error {
	client, err := admin.Dial(network, a.layout(), l)
	if err != nil {
		return hint.Next(err, "run this where that key is, or name the keys directory with --keys")
	}
	defer client.Close()
	err = use(client)
	switch unapproved, waits := errors.AsType[*ledger.UnapprovedError](err); {
	case waits:
		return hint.Next(unapproved, "have other admins run `ferry admin approve %s %d` within a day, and then run "+
			"this command again to finish", l.Name, unapproved.Number)
	case hint.Of(err) != "" || errors.As(err, new(usageError)):
		return err
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return hint.Next(err, "a change may still take effect, once at most: check with `ferry admin show%s %s`",
			a.pathFlags(), l.Name)
	case connect.CodeOf(err) == connect.CodePermissionDenied:
		return hint.Next(err, "run this with a present admin's key, or have an admin run it")
	case errors.As(err, new(*connect.Error)) && !ledger.Refusal(err):
		return hint.Next(err, "see whether the ledger runs with `ferry doctor%s`, then run this again", a.pathFlags())
	}
	return hint.Next(err, "see what is registered with `ferry admin show%s %s`", a.pathFlags(), l.Name)
}

// onLedgers adds the --ledger flag to a command that acts on several ledgers.
func onLedgers(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringSlice("ledger", nil, "act on these `ledgers` (default all whose admin key is here)")
	return cmd
}

// chosen lists the ledgers that --ledger selects. Only a member that has no ledger gets none.
func (s *session) chosen() (ledgers []*netfile.Ledger, err error) {
	names, _ := s.cmd.Flags().GetStringSlice("ledger") // onLedgers defines it
	if len(names) == 0 {
		ledgers = admin.Held(s.network, s.layout())
		if len(ledgers) == 0 && !slices.ContainsFunc(s.network.Members, func(m netfile.Member) bool {
			return s.network.Ledger(m.Name) == nil && netfile.Has(s.layout().RecordKey(m.Name))
		}) {
			return nil, s.noAdminKey()
		}
		return ledgers, nil
	}
	for _, name := range names {
		l, err := findLedger(s.network, name)
		if err != nil {
			return nil, err
		}
		ledgers = append(ledgers, l)
	}
	return ledgers, nil
}

// stage has the command go by the draft, which it has changed. The file follows only once a ledger has the change,
// since that may never be approved.
func (s *session) stage() (err error) {
	if err := s.draft.Validate(); err != nil {
		return hint.Next(err, "this command has not changed the network file: put the cause right and run it again")
	}
	s.staged = true
	s.network, err = s.draft.Current()
	return err
}

// save writes the network file, which the command has changed.
func (s *session) save() (err error) {
	s.staged = false
	if err := s.draft.Save(); err != nil {
		return hint.Next(err, "this command has not changed the network file: put the cause right and run it again")
	}
	s.result.Details["updated"] = s.layout().File
	s.network, err = s.draft.Current()
	return err
}

func (s *session) noAdminKey() error {
	return hint.Next(fmt.Errorf("%s holds the admin key of no ledger that this applies to", s.layout().Keys),
		"name the keys directory with --keys")
}

func without(ledgers []*netfile.Ledger, name string) []*netfile.Ledger {
	return slices.DeleteFunc(slices.Clone(ledgers), func(l *netfile.Ledger) bool { return l.Name == name })
}
