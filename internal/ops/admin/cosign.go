package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

// A late approval does what a fresh command would, or nothing. See journal/late-approvals.md.

// Cosign signs the change that waits under a number. It does not wait for further approvals. For an upgrade or an
// activation, without is as in UpgradeRequest, and for a new peer as in WithAbsent.
func (a *Admin) Cosign(ctx context.Context, number uint64, without []string) error {
	entry, err := a.Entry(ctx, number)
	if err != nil || entry.Standing == registry.Made {
		return err
	}
	if entry.Standing != registry.Waiting {
		return hint.Next(
			fmt.Errorf("change %d of %s is %s, and waits for no approval", number, a.Ledger.Name, entry.Standing),
			"if it is still wanted, have its proposer run the command again")
	}
	waiting := act{LogEntry: entry}
	if waiting.change, _, err = registry.DecodeChange(entry.Change); err != nil {
		return fmt.Errorf("this program cannot read change %d: %w", number, err)
	}
	current, err := a.Latest(ctx)
	if err != nil {
		return err
	}
	acts, err := a.acts(ctx)
	if err != nil {
		return err
	}
	if err := a.checkNotOvertaken(acts, waiting); err != nil {
		return hint.Next(err, "nothing was signed: have its signers run `ferry admin approve %s %d --withdraw`, and "+
			"propose it again if it is still wanted", a.Ledger.Name, number)
	}
	if waiting.change.SetPeer != nil {
		ctx, without = WithAbsent(ctx, without), nil
	}
	approval, err := a.approval(ctx, current, waiting)
	switch {
	case err != nil:
	case approval.Upgrade != nil:
		err = a.checkUpgrade(ctx, current, *approval.Upgrade, without)
	case len(without) > 0 && (approval.Module == nil || approval.Module.Activate == nil):
		err = fmt.Errorf("change %d is no upgrade or activation, so it leaves no node behind", number)
	case approval.Module != nil:
		err = a.checkModule(ctx, current, *approval.Module, without)
	}
	if err != nil {
		return err
	}
	// A node that lacks an upgrade's versions would refuse the transaction.
	client := a.Client
	if len(without) > 0 {
		if client, err = a.through(func(n ledger.Node) bool { return !slices.Contains(without, n.Name) }); err != nil {
			return err
		}
		defer client.Close()
	}
	_, _, err = client.Sign(ctx, approval)
	return err
}

// checkUpgrade repeats the checks of Upgrade or of CancelUpgrade. A change does not say which nodes its proposer chose
// to leave behind, so each approver says so again.
func (a *Admin) checkUpgrade(
	ctx context.Context, current *registry.Registry, plan registry.Upgrade, without []string,
) error {
	if plan.Empty() {
		if current.Upgrade == nil {
			return hint.Next(errors.New("it is too late to call off the upgrade, which has taken effect"),
				"nothing was signed, and the change will lapse")
		}
		return nil
	}
	reports, err := a.reportsWithout(ctx, current, a.Reports(ctx), without)
	if err == nil {
		err = checkBucket(a.Ledger, plan.Rules, reports)
	}
	if err != nil {
		return err
	}
	return hint.Next(checkReports(reports, plan.Versions),
		"install the new build on those nodes, or leave them behind by approving with --without NODE")
}

// checkNotOvertaken does for what was made under rules 5 what later rules have the broker do.
func (a *Admin) checkNotOvertaken(acts []act, waiting act) error {
	for _, signature := range waiting.Signatures {
		// Nothing but a repeat of its proposer's command moves the height of a change with one signature.
		if len(waiting.Signatures) == 1 {
			signature.Height = waiting.Height
		}
		subjects := []string{waiting.change.Subject(a.Ledger.Name)}
		if !signature.Void {
			subjects = append(subjects, registry.KeySubject(signature.Name))
		}
		for _, subject := range subjects {
			for _, made := range a.madeSince(acts, signature.Height, subject) {
				if made.Number != waiting.Number {
					return fmt.Errorf("change %d was signed before change %d was made to %.200s", waiting.Number,
						made.Number, subject)
				}
			}
		}
	}
	return nil
}

// approval returns what to sign for a waiting change, if that passes its proposer's checks now.
func (a *Admin) approval(ctx context.Context, current *registry.Registry, waiting act) (registry.Change, error) {
	change := waiting.change
	change.Approves = waiting.Number
	if err := a.check(ctx, current, change); err != nil {
		return change, err
	}
	return a.consenting(current, change)
}

// check has the checks that every signer of a change makes, which are those that the broker cannot be left to make.
func (a *Admin) check(ctx context.Context, current *registry.Registry, change registry.Change) error {
	switch {
	case change.SetMember != nil && change.SetMember.Name == a.Ledger.Name:
		return a.checkRecord(ctx, current, change.SetMember, change.Approves != 0)
	case change.Rotate != nil && a.Ledger.Traits().Consensus:
		return a.checkValidators(ctx, current, directory.KeysOf(*change.Rotate), change.Approves != 0)
	case change.SetPeer != nil && current.Peer(change.SetPeer.Name) == nil:
		return a.checkWitnessed(ctx, current, change.SetPeer.Name)
	case change.SetRelay != nil:
		return hint.Next(current.CheckListed(*change.SetRelay),
			"get that member's latest record with `ferry member approve`, and add the relay again")
	}
	return nil
}
