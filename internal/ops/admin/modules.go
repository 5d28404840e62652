package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// partsAtOnce keeps an upload to a small share of each block.
	partsAtOnce = 8
	// askCompiledEvery is how often the nodes are asked whether they have compiled a module.
	askCompiledEvery = 200 * time.Millisecond
)

// deployment reads the latest registry, and a contract's part of it, which is zero if it has none.
func (a *Admin) deployment(ctx context.Context, contract string) (*registry.Registry, registry.Deployment, error) {
	current, err := a.Latest(ctx)
	if err != nil {
		return nil, registry.Deployment{}, err
	}
	if rules := current.InForce().Rules; rules < registry.ModuleRules {
		return nil, registry.Deployment{}, hint.Next(fmt.Errorf("modules need rules %d, and ledger %s has rules %d",
			registry.ModuleRules, a.Ledger.Name, rules), "run `ferry admin upgrade %s`", a.Ledger.Name)
	}
	if d := current.Deployment(contract); d != nil {
		return current, *d, nil
	}
	return current, registry.Deployment{}, nil
}

// UploadModule makes a module a contract's next. The height is zero if it was that already.
func (a *Admin) UploadModule(ctx context.Context, contract string, m registry.Module, code []byte) (uint64, error) {
	current, d, err := a.deployment(ctx, contract)
	isNext := func(d registry.Deployment) bool { return d.Active == m && !d.IsStaged() || d.Staged == m && d.Uploaded }
	switch {
	case err != nil:
		return 0, err
	case isNext(d):
		return 0, a.deployedAlready(ctx, current, contract, isNext)
	case d.From != 0:
		return 0, errPlanned(d)
	case d.Active == m:
		return a.DropModule(ctx, contract)
	}
	if d.Staged != m {
		stage := registry.ModuleChange{Contract: contract, Stage: &m}
		if _, err := a.Admin(ctx, registry.Change{Module: &stage}); err != nil {
			return 0, err
		}
	}
	heights := make([]uint64, m.Parts())
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(partsAtOnce)
	for index := range heights {
		from, to := m.Part(index)
		part := registry.ModulePart{Contract: contract, Module: m.Hash, Index: index, Bytes: code[from:to]}
		sending.Go(func() (err error) {
			heights[index], err = a.Admin(ctx, registry.Change{ModulePart: &part})
			return err
		})
	}
	err = sending.Wait()
	return slices.Max(heights), err
}

// Activation says which module to activate, and when.
type Activation struct {
	Contract string
	// Hash, if set, must be that of the staged module, or of the active one.
	Hash registry.Key
	// Height is the next block if zero.
	Height uint64
	// Without names nodes that need not have compiled the module. Each does so before it runs that block.
	Without []string
}

// ActivateModule plans a staged module's activation, once the nodes have compiled it. It returns the deployment as it
// then stands, and the height at which that is final, or zero if it was so already.
func (a *Admin) ActivateModule(ctx context.Context, request Activation) (registry.Deployment, uint64, error) {
	current, d, err := a.deployment(ctx, request.Contract)
	named := request.Hash != registry.Key{}
	switch {
	case err != nil:
		return d, 0, err
	case named && request.Hash == d.Active.Hash && d.From != 0:
		return d, 0, errPlanned(d)
	case d.IsActive() && (named && request.Hash == d.Active.Hash || !named && !d.IsStaged()):
		return d, 0, a.deployedAlready(ctx, current, d.Contract,
			func(next registry.Deployment) bool { return next.From == 0 })
	case !d.Uploaded || named && request.Hash != d.Staged.Hash:
		return d, 0, hint.Next(fmt.Errorf("contract %.80q has no such module uploaded", request.Contract),
			"run `ferry admin contract upload %s %s FILE`", a.Ledger.Name, request.Contract)
	case d.From != 0 && d.From == request.Height:
		return d, 0, a.deployedAlready(ctx, current, d.Contract,
			func(next registry.Deployment) bool { return next.From == d.From })
	}
	if err := a.awaitCompiled(ctx, current, d.Staged, request.Without); err != nil {
		return d, 0, err
	}
	client, err := a.through(func(node ledger.Node) bool { return !slices.Contains(request.Without, node.Name) })
	if err != nil {
		return d, 0, err
	}
	defer client.Close()
	height, err := client.Admin(ctx, registry.Change{
		Module: &registry.ModuleChange{Contract: d.Contract, Activate: &d.Staged, Height: request.Height},
	})
	if err != nil {
		return d, 0, err
	}
	// This read makes a block, so a module that was planned for the next is then active.
	_, d, err = a.deployment(ctx, request.Contract)
	return d, height, err
}

// On returns the node's word on a staged module, if it has finished with that.
func (r Report) On(m registry.Module) (_ registry.ModuleReport, finished bool) {
	if r.Build != nil {
		for _, report := range r.Build.Modules {
			if report.Module == m {
				return report, true
			}
		}
	}
	return registry.ModuleReport{}, false
}

// awaitCompiled waits for nodes that are compiling, but not for one that is down or has refused the module.
func (a *Admin) awaitCompiled(
	ctx context.Context, current *registry.Registry, m registry.Module, without []string,
) error {
	for {
		reports, err := a.reportsWithout(ctx, current, a.Reports(ctx), without)
		if err != nil {
			return err
		}
		var problems []error
		var compiling []string
		for _, report := range reports {
			switch found, finished := report.On(m); {
			case report.Build == nil:
				problems = append(problems, fmt.Errorf("%s does not answer", report.Node))
			case !finished:
				compiling = append(compiling, report.Node)
			case found.Refusal != "":
				problems = append(problems, fmt.Errorf("%s cannot run the module: %.300q", report.Node, found.Refusal))
			}
		}
		if problems == nil && compiling != nil && !wake.Sleep(ctx, askCompiledEvery) {
			problems = append(problems, fmt.Errorf("it is not yet compiled on %s", strings.Join(compiling, ", ")))
		}
		if problems != nil {
			return fmt.Errorf("%w:\n%w", ErrNotOnEveryNode, errors.Join(problems...))
		} else if compiling == nil {
			return nil
		}
	}
}

// DropModule deletes a contract's staged module. The height is zero if an earlier drop has.
func (a *Admin) DropModule(ctx context.Context, contract string) (uint64, error) {
	current, before, err := a.deployment(ctx, contract)
	drop := registry.Change{Module: &registry.ModuleChange{Contract: contract, Drop: true}}
	if err != nil {
		return 0, err
	}
	if !before.IsStaged() {
		if last, err := a.lastMade(ctx, drop.Subject(a.Ledger.Name)); err != nil {
			return 0, err
		} else if last.change.Module == nil || !last.change.Module.Drop {
			return 0, errNothingToDrop(contract, before)
		}
		return 0, a.deployedAlready(ctx, current, contract, func(d registry.Deployment) bool { return !d.IsStaged() })
	}
	height, err := a.Admin(ctx, drop)
	if err != nil {
		return 0, err
	}
	// Under rules 7 a drop is made even once its module is active.
	_, after, err := a.deployment(ctx, contract)
	if err == nil && after.Active == before.Staged {
		return 0, errNothingToDrop(contract, after)
	}
	return height, err
}

func errNothingToDrop(contract string, d registry.Deployment) error {
	if !d.IsActive() {
		return fmt.Errorf("contract %.80q has no module", contract)
	}
	return hint.Next(fmt.Errorf("it is too late to drop the module of %s: %v is active", contract, d.Active.Hash),
		"to go back, upload the old file and activate that")
}

// LimitModule sets those of a contract's limits that are not zero. The height is zero if that changes nothing.
func (a *Admin) LimitModule(ctx context.Context, contract string, limits registry.ModuleLimits) (uint64, error) {
	current, d, err := a.deployment(ctx, contract)
	change := registry.ModuleChange{Contract: contract, Limits: &limits}
	if err == nil {
		_, err = current.Deploying(change, 0)
	}
	if err != nil {
		return 0, err
	}
	if holds := func(d registry.Deployment) bool { return limits.Or(d.Limits) == d.Limits }; holds(d) {
		return 0, a.deployedAlready(ctx, current, contract, holds)
	}
	return a.Admin(ctx, registry.Change{Module: &change})
}

// deployedAlready is alreadySo for a contract's modules.
func (a *Admin) deployedAlready(
	ctx context.Context, current *registry.Registry, contract string, holds func(registry.Deployment) bool,
) error {
	return a.alreadySo(ctx, current, func(r *registry.Registry) bool {
		return holds(*cmp.Or(r.Deployment(contract), new(registry.Deployment)))
	})
}

// checkModule repeats the checks of ActivateModule or of DropModule. without is as for checkUpgrade.
func (a *Admin) checkModule(
	ctx context.Context, current *registry.Registry, change registry.ModuleChange, without []string,
) error {
	d := *cmp.Or(current.Deployment(change.Contract), new(registry.Deployment))
	switch {
	case change.Drop && !d.IsStaged():
		return errNothingToDrop(change.Contract, d)
	case change.Activate != nil && *change.Activate == d.Staged:
		return hint.Next(a.awaitCompiled(ctx, current, d.Staged, without),
			"mend those nodes, or approve with --without NODE")
	}
	return nil
}

func errPlanned(d registry.Deployment) error {
	return hint.Next(fmt.Errorf("another module of %s is to be activated in block %d", d.Contract, d.From),
		"call that off with `ferry admin contract drop`")
}
