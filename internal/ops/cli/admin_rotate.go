package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate LEDGER",
		Short: "Hand a ledger to new validator keys",
		Long: `Hand a ledger to new validator keys. Peers learn of it through their routes, and need do nothing.
Those that have yet to learn of it are named, since the retired keys can still call them.

By default the new keys are made here, which must be where the ledger's nodes run. For nodes on other
machines, run "ferry member key NODE" on each, and give the whole new set with --validators.

Retired keys can still forge old blocks, so those on this machine are deleted, and any others are named.
Each node also deletes its own, unless its keys are read-only.`,
		Args: Arguments(1, 1),
	}
	replace := cmd.Flags().Int("replace", 0, "how many validators get new keys (default all)")
	texts := cmd.Flags().StringSlice("validators", nil, "the public `keys` of the whole new set")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		if l := s.network.Ledger(args[0]); l != nil && l.Traits().Attached {
			return hint.Next(fmt.Errorf("the validators of %s are not Ferry's to rotate", l.Name),
				"change them on the %s chain itself", l.Engine)
		}
		var validators, former []identity.PublicKey
		if cmd.Flags().Changed("validators") {
			if *replace != 0 {
				return usageError{errors.New("give --replace or --validators, not both")}
			}
			if validators, err = parseKeys(*texts); err != nil {
				return err
			}
		}
		var done admin.Done
		var here []identity.PublicKey
		command := admin.Command{Name: admin.Rotation, Arguments: fmt.Sprintln(*replace, validators)}
		if err := s.on(args[0], "rotate validators", func(client *admin.Admin) (_ uint64, err error) {
			former = client.Ledger.LatestValidators()
			derive := func(current *registry.Registry) (_ registry.Change, err error) {
				former = admin.ValidatorsOf(current)
				here = slices.DeleteFunc(slices.Clone(former), func(key identity.PublicKey) bool {
					return s.layout().Holder(client.Ledger, key) < 0
				})
				if validators == nil {
					validators, err = client.Successors(current, *replace)
					defer func() { err = client.DeleteUnsent(err, admin.Without(validators, former)) }()
				}
				if errors.Is(err, netfile.ErrKeyElsewhere) {
					err = hint.Next(err, "run `ferry member key NODE` where each node runs, and give the whole new "+
						"set with --validators")
				}
				if err != nil {
					return registry.Change{}, err
				}
				return patiently(ctx, func() (registry.Change, error) {
					return client.RotationTo(ctx, current, validators)
				})
			}
			done, err = client.Once(ctx, command, derive)
			err = client.UnlessSeated(ctx, done.Change, err)
			if err != nil && ctx.Err() != nil && hint.Of(err) == "" {
				return 0, hint.Next(err,
					"the rotation may still take effect, but the network file lacks it: rotate again before another "+
						"member joins")
			}
			return done.Height, err
		}); err != nil {
			return err
		}
		leasesEnd := time.Now().Add(leaseWait)
		if done.Earlier {
			validators = directory.KeysOf(*done.Rotate)
		}
		if err := s.noteRotation(args[0], validators); err != nil {
			return err
		}
		s.retireKeys(ctx, args[0], admin.Without(former, validators), admin.Without(here, validators))
		s.awaitHandover(ctx, args[0], validators, leasesEnd)
		return s.finishRenewal(args[0], command, done)
	})
}

const (
	// leaseWait is how long a reader may count keys that have lost their seats. A node tells readers of a rotation
	// when it has stored that block, which may be a moment after it has shown it.
	leaseWait = light.Lease + time.Second
	// surveyWait is how long peers get to say which validators they have.
	surveyWait = 2 * time.Second
)

// awaitHandover returns once no reader counts the retired keys, and names the peers that are not known to have the new
// ones. The rotation is final, so this fails nothing, and takes its few seconds whatever --wait has left.
func (s *session) awaitHandover(ctx context.Context, ledger string, validators []identity.PublicKey, end time.Time) {
	l := s.network.Ledger(ledger)
	if l.Traits().Consensus {
		time.Sleep(time.Until(end))
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyWait)
	defer cancel()
	root := s.network.TrustRoot(l, validators).Encode()
	hasRoot := func(answer *memberv1.ExchangeResponse) bool {
		held, isPeer := answer.GetRoots()[ledger]
		return !isPeer || bytes.Equal(held, root)
	}
	if lagging := directory.Survey(ctx, s.inquiry(s.network, ledger).Trusting(ctx), ledger, nil,
		&memberv1.ExchangeRequest{Roots: true, Held: directory.Held(s.network)}, hasRoot); len(lagging) > 0 {
		s.result.Details["not_yet_at"] = lagging
	}
}

// finishRenewal ends a command that makes new keys.
func (s *session) finishRenewal(ledger string, command admin.Command, done admin.Done) error {
	if done.Earlier {
		s.result.Details["note"] = "this command has finished what an earlier run proposed; for newer keys, " +
			"run it again"
	}
	return command.Finish(s.layout(), ledger)
}

// retireKeys deletes the retired keys that it can, and names the rest. It fails nothing: the rotation is final, and
// running the command again would make another. Some were here before it, and their nodes may have been quicker.
func (s *session) retireKeys(ctx context.Context, ledger string, retired, wereHere []identity.PublicKey) {
	var deleted []identity.PublicKey
	if err := s.asAdmin(ledger, func(client *admin.Admin) (err error) {
		deleted, err = client.DeleteRetired(ctx, retired)
		return err
	}); err != nil {
		s.result.Details["not_deleted_because"] = err.Error()
	}
	for _, key := range admin.Without(wereHere, deleted) {
		if s.layout().Holder(s.network.Ledger(ledger), key) < 0 {
			deleted = append(deleted, key)
		}
	}
	if len(deleted) > 0 {
		s.result.Details["retired_keys_deleted"] = deleted
	}
	s.result.Next = "back up the new keys, and delete the retired ones from your backups"
	if left := admin.Without(retired, deleted); len(left) > 0 {
		s.result.Details["retired_keys_left"] = left
		s.result.Next += "; a running node deletes its own, but where one stays down or its keys are read-only, run " +
			"`sync` and delete validators/KEY.key and any such key in its HSM, since a retired key can still forge " +
			"old blocks"
	}
}

// noteRotation puts a ledger's new validators in the network file, for those who join later and for proofs.
func (s *session) noteRotation(ledger string, validators []identity.PublicKey) error {
	l := s.draft.Ledger(ledger)
	s.result.Details["validators"] = validators
	if s.network.TrustRoot(l, l.LatestValidators()).Equal(s.network.TrustRoot(l, validators)) {
		return nil
	}
	l.Rotations = append(l.Rotations, netfile.Rotation{Edition: s.draft.NextEdition(), Validators: validators})
	return s.save()
}
