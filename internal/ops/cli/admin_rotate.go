package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate LEDGER",
		Short: "Hand a ledger to new validator keys",
		Long: `Hand a ledger to new validator keys. Peers learn of it through their routes, and need do nothing.

By default the new keys are made here, which must be where the ledger's nodes run. For nodes on other
machines, run "ferry member key NODE" on each, and give the whole new set with --validators.

Retired keys can still forge old blocks, so those on this machine are deleted, and any others are named.`,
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
		var earlier uint64
		if err := s.on(args[0], "rotate validators", func(client *admin.Admin) (uint64, error) {
			current, err := client.Latest(ctx)
			if err != nil {
				return 0, err
			}
			former = admin.ValidatorsOf(current)
			var resumed []identity.PublicKey
			if resumed, earlier, err = client.ResumeRotation(ctx, current, validators); earlier > 0 || err != nil {
				if validators = resumed; slices.Equal(former, resumed) {
					former = client.Ledger.LatestValidators()
				}
				return earlier, err
			}
			if validators == nil {
				validators, err = client.Successors(current, *replace)
				if errors.Is(err, netfile.ErrKeyElsewhere) {
					return 0, hint.Next(err,
						"run `ferry member key NODE` where each node runs, and give the whole new set with "+
							"--validators")
				} else if err != nil {
					return 0, err
				}
			}
			height, err := patiently(ctx, func() (uint64, error) { return client.Rotate(ctx, current, validators) })
			if err != nil && ctx.Err() != nil && hint.Of(err) == "" {
				return 0, hint.Next(err,
					"the rotation may still take effect, but the network file lacks it: rotate again before another "+
						"member joins")
			}
			return height, err
		}); err != nil {
			return err
		}
		if err := s.noteRotation(args[0], validators); err != nil {
			return err
		}
		s.retireKeys(ctx, args[0], admin.Without(former, validators))
		return s.finishRenewal(args[0], admin.Rotation, earlier)
	})
}

// finishRenewal takes the height of an earlier run's change, if that is what this one has seen through.
func (s *session) finishRenewal(ledger string, kind admin.Renewal, earlier uint64) error {
	if earlier > 0 {
		s.result.Details["note"] = "this command has finished what an earlier run proposed; for newer keys, " +
			"run it again"
	}
	return kind.Finish(s.layout(), ledger)
}

// retireKeys deletes the retired keys that it can, and names the rest. It fails nothing: the rotation is final, and
// running the command again would make another.
func (s *session) retireKeys(ctx context.Context, ledger string, retired []identity.PublicKey) {
	var deleted []identity.PublicKey
	if err := s.asAdmin(ledger, func(client *admin.Admin) (err error) {
		deleted, err = client.DeleteRetired(ctx, retired)
		return err
	}); err != nil {
		s.result.Details["not_deleted_because"] = err.Error()
	}
	if len(deleted) > 0 {
		s.result.Details["retired_keys_deleted"] = deleted
	}
	s.result.Next = "back up the new keys, and delete the retired ones from your backups"
	if left := admin.Without(retired, deleted); len(left) > 0 {
		s.result.Details["retired_keys_left"] = left
		s.result.Next += "; on each machine that has one left, run `sync` and delete validators/KEY.key, since a " +
			"retired key can still forge old blocks"
	}
}

// noteRotation puts a ledger's new validators in the network file, for those who join later and for proofs.
func (s *session) noteRotation(ledger string, validators []identity.PublicKey) error {
	l := s.draft.Ledger(ledger)
	l.Rotations = append(l.Rotations, netfile.Rotation{Edition: s.draft.NextEdition(), Validators: validators})
	s.result.Details["validators"] = validators
	return s.save()
}
