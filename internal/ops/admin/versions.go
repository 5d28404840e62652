package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
)

// nodePatience is how long a node has to answer before it counts as down.
const nodePatience = 2 * time.Second

// Report is what one node says that its program can run.
type Report struct {
	Node string `json:"node"`
	// Build is nil if the node did not answer.
	Build *registry.Build `json:"build,omitempty"`
	// FenceObstacle says why the node could not sign under rules that fence the ledger.
	FenceObstacle string `json:"fence_obstacle,omitempty"`
	// LacksBucket says that it has no off-site blocks in a bucket.
	LacksBucket bool `json:"lacks_bucket,omitempty"`
}

// Reports asks each of the ledger's nodes.
func (a *Admin) Reports(ctx context.Context) []Report {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	reports := make([]Report, len(a.config.Nodes))
	var asking sync.WaitGroup
	for i, node := range a.config.Nodes {
		asking.Go(func() { reports[i] = a.reportOf(ctx, node) })
	}
	asking.Wait()
	return reports
}

func (a *Admin) reportOf(ctx context.Context, node ledger.Node) Report {
	report := Report{Node: node.Name}
	client, err := a.alone(node.Name)
	if err != nil {
		return report
	}
	defer client.Close()
	response, err := client.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil || json.Unmarshal(response.GetBuild(), &report.Build) != nil {
		return Report{Node: node.Name}
	}
	report.FenceObstacle, report.LacksBucket = response.GetFenceObstacle(), response.GetLacksBucket()
	return report
}

// through returns a link that uses only some of the ledger's nodes.
func (a *Admin) through(uses func(ledger.Node) bool) (*ledger.Client, error) {
	config := a.config
	config.Nodes = slices.DeleteFunc(slices.Clone(config.Nodes), func(node ledger.Node) bool { return !uses(node) })
	return ledger.Dial(config)
}

// UpgradeRequest says what to upgrade. If it names no version, that is the rules and each contract in
// force, to the newest that any node has.
type UpgradeRequest struct {
	registry.Upgrade
	// Without names nodes that need not have the versions. Each stops at the upgrade unless it has them by then.
	Without []string
}

// ErrNotOnEveryNode marks an upgrade that was not sent, because some node did not report its versions.
var ErrNotOnEveryNode = errors.New("nothing was sent")

// ErrPlannedOtherwise marks an upgrade that was not sent, because the ledger has it planned for another height.
var ErrPlannedOtherwise = errors.New("that upgrade is still planned")

// Upgrade plans an upgrade once the nodes report that they have it. It returns the plan, and the height
// at which that is final, or zero if the ledger had the versions or the plan already.
func (a *Admin) Upgrade(ctx context.Context, request UpgradeRequest) (registry.Upgrade, uint64, error) {
	current, err := a.Latest(ctx)
	if err != nil {
		return registry.Upgrade{}, 0, err
	}
	all := a.Reports(ctx)
	reports, err := a.reportsWithout(ctx, current, all, request.Without)
	if err != nil {
		return registry.Upgrade{}, 0, err
	}
	plan, inForce := request.Upgrade, current.InForce()
	if plan.Empty() {
		plan.Versions = newest(reports).Above(inForce)
		maps.DeleteFunc(plan.Contracts, func(name string, _ uint32) bool { return inForce.Contracts[name] == 0 })
	}
	if err := checkReports(reports, plan.Versions); err != nil {
		return plan, 0, err
	}
	if err := checkBucket(a.Ledger, plan.Rules, reports); err != nil {
		return plan, 0, err
	}
	wanted := inForce.With(plan.Versions).String()
	if planned := current.Upgrade; planned != nil && wanted == inForce.With(planned.Versions).String() {
		// A plan for the next block has taken effect by now, since Latest waits for one.
		if plan.Height != planned.Height {
			return *planned, 0, fmt.Errorf("%w for block %d", ErrPlannedOtherwise, planned.Height)
		}
		return *planned, 0, a.alreadySo(ctx, current, func(r *registry.Registry) bool { return r.Upgrade != nil })
	}
	if wanted == inForce.String() {
		return registry.Upgrade{Versions: inForce}, 0, nil
	}
	// A node that lacks the versions would refuse the transaction.
	client, err := a.through(func(node ledger.Node) bool { return !slices.Contains(request.Without, node.Name) })
	if err != nil {
		return plan, 0, err
	}
	defer client.Close()
	height, err := client.Admin(ctx, registry.Change{Upgrade: &plan})
	plan.Height = max(plan.Height, height+1)
	return plan, height, err
}

// CancelUpgrade calls off the planned upgrade. The height is zero if an earlier run has, and no other upgrade has
// taken effect since.
func (a *Admin) CancelUpgrade(ctx context.Context) (uint64, error) {
	before, err := a.Latest(ctx)
	if err != nil {
		return 0, err
	}
	inForce := before.InForce()
	known, err := netfile.Removing(a.layout.File, fmt.Sprintf("upgrade of %s from %v", a.Ledger.Name, inForce),
		before.Upgrade != nil)
	if err == nil && !known {
		err = fmt.Errorf("no upgrade is planned, and those that have taken effect stay: %s runs %v", a.Ledger.Name,
			inForce)
	}
	if err != nil {
		return 0, err
	} else if before.Upgrade == nil {
		return 0, a.alreadySo(ctx, before, func(r *registry.Registry) bool { return r.Upgrade == nil })
	}
	height, err := a.Admin(ctx, registry.Change{Upgrade: &registry.Upgrade{}})
	if err == nil && height >= before.Upgrade.Height {
		return 0, fmt.Errorf("it is too late: the upgrade took effect in block %d", before.Upgrade.Height)
	}
	return height, err
}

// AddContract puts a contract in force at the newest version that the nodes have, unless it is in force.
func (a *Admin) AddContract(ctx context.Context, name string) error {
	current, err := a.Current(ctx)
	if err != nil || current.HasContract(name) {
		return err
	}
	version := newest(a.Reports(ctx)).Contracts[name]
	if version == 0 {
		return fmt.Errorf("the nodes of %s have no contract %.80q", a.Ledger.Name, name)
	}
	only := registry.Versions{Contracts: map[string]uint32{name: version}}
	_, _, err = a.Upgrade(ctx, UpgradeRequest{Upgrade: registry.Upgrade{Versions: only}})
	return err
}

// reportsWithout leaves out fewer nodes than it would take to halt the ledger.
func (a *Admin) reportsWithout(
	ctx context.Context, current *registry.Registry, all []Report, without []string,
) ([]Report, error) {
	for _, name := range without {
		if a.Ledger.Node(name) == nil {
			return nil, fmt.Errorf("ledger %s has no node %.80q", a.Ledger.Name, name)
		}
	}
	reports := slices.DeleteFunc(slices.Clone(all), func(r Report) bool { return slices.Contains(without, r.Node) })
	left := len(a.config.Nodes) - len(reports)
	if voters := min(len(a.config.Nodes), len(quorum.Validators(current.Root.Data))); left > quorum.Faulty(voters) &&
		!a.hasQuorumWithout(ctx, current, without) {
		return nil, fmt.Errorf("ledger %s would halt without %d of its %d validating nodes", a.Ledger.Name,
			left, voters)
	}
	return reports, nil
}

// hasQuorumWithout reports whether the other nodes prove that they hold a quorum's keys, as they do without spares.
func (a *Admin) hasQuorumWithout(ctx context.Context, current *registry.Registry, without []string) bool {
	seats := a.seats(ctx, current, slices.DeleteFunc(slices.Clone(a.Ledger.Nodes), func(node netfile.Node) bool {
		return slices.Contains(without, node.Name)
	}))
	return seats.signers(seats.Validators) >= quorum.Threshold(len(seats.Validators))
}

func newest(reports []Report) (all registry.Versions) {
	for _, report := range reports {
		if report.Build != nil {
			all = all.With(report.Build.Newest().With(report.Build.ChainLacks).Above(all))
		}
	}
	return all
}

func checkReports(reports []Report, wanted registry.Versions) error {
	var problems []error
	for _, report := range reports {
		if report.Build == nil {
			problems = append(problems, fmt.Errorf("%s does not answer", report.Node))
		} else if lacking := report.Build.Lacks(wanted); !lacking.Empty() {
			who := report.Node
			if lacking.Above(report.Build.ChainLacks).Empty() && !report.Build.ChainLacks.Empty() {
				who = "the chain's node beside " + who
			}
			problems = append(problems, fmt.Errorf("%s lacks %v", who, lacking))
		} else if wanted.Rules >= offsite.FenceRules && report.FenceObstacle != "" {
			problems = append(problems, fmt.Errorf("%s could sign no block under those rules: %.200q", report.Node,
				report.FenceObstacle))
		}
	}
	if problems == nil {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrNotOnEveryNode, errors.Join(problems...))
}
