package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
)

// maxGenerated bounds the ledgers and the relays that one command makes keys for.
const maxGenerated = 2000

// planFlags are shared by `init` and `member init`.
type planFlags struct {
	plan     netfile.Plan
	ledger   netfile.LedgerPlan
	services []string
	// given reports whether the operator has set a flag.
	given func(flag string) bool
}

func (f *planFlags) register(cmd *cobra.Command, relays int) {
	flags := cmd.Flags()
	f.given = flags.Changed
	flags.StringVar(&f.plan.Name, "name", "local", "the network's name, which every seal and transaction is bound to")
	flags.IntVar(&f.plan.Relays, "relays", relays, "how many relays")
	flags.StringSliceVar(&f.plan.Hosts, "hosts", nil, "the `hosts` to spread processes over (default loopback)")
	flags.IntVar(&f.plan.BasePort, "base-port", 0, "the first port on each host (default a run chosen at random)")
	flags.StringVar(&f.ledger.Engine, "engine", "",
		"the ledger engine: sim, comet, or one that this binary adds (default comet with --hosts, and else sim)")
	flags.StringToStringVar(&f.ledger.Chain, "chain", nil,
		"`setting=value` that tells an added engine how to reach its chain")
	flags.IntVar(&f.ledger.ValidatorCount, "validators", 4, "validators of each ledger")
	flags.IntVar(&f.ledger.GatewayCount, "gateways", 1, "gateways of each ledger")
	flags.IntVar(&f.ledger.BlockMS, "block-ms", 0, fmt.Sprintf(
		"the time between a busy ledger's blocks (default %d for comet, and else %d)",
		netfile.NewBlockMS(netfile.Comet), netfile.NewBlockMS(netfile.Sim)))
	flags.IntVar(&f.ledger.FinalityMS, "finality-ms", 100, "the time until a simulated block is final")
	flags.StringVar(&f.ledger.Archive, "archive", "",
		"the `bucket` or directory that keeps each ledger's history, and from which it can be restored; "+
			"or NODE=BUCKET,... for a store for each node")
	flags.BoolVar(&f.ledger.OffSite, "off-site", false,
		"attest a block only once the archive has it, so that losing every disk loses no saved call; implies "+
			"comet (default true for comet with --archive; only on loopback may it be false)")
	flags.StringArrayVar(&f.services, "service", nil,
		"add the service `[LEDGER/]NAME=CONTRACT`, on every ledger if none is named; may be repeated")
}

// buildPlan makes the plan for the named ledgers. Each has an echo service that anyone may call; callers
// may call the services that the flags add.
func (a *app) buildPlan(f *planFlags, ledgers, callers []string) (netfile.Plan, error) {
	plan := f.plan
	if plan.Relays < 0 || plan.Relays > maxGenerated || len(ledgers) > maxGenerated {
		return plan, usageError{fmt.Errorf("want 0 to %d relays, and at most as many ledgers", maxGenerated)}
	}
	if min(f.ledger.ValidatorCount, f.ledger.GatewayCount) < 1 || f.given("block-ms") && f.ledger.BlockMS < 1 {
		return plan, usageError{errors.New("--validators, --gateways and --block-ms must be at least 1")}
	}
	// Replicas outlive a disk only on other machines. On loopback they would all share one.
	usualEngine := netfile.Sim
	if len(plan.Hosts) > 0 || f.ledger.OffSite {
		usualEngine = netfile.Comet
	}
	for _, name := range ledgers {
		ledger := f.ledger
		ledger.Name, ledger.Engine = name, cmp.Or(ledger.Engine, usualEngine)
		ledger.BlockMS = cmp.Or(ledger.BlockMS, netfile.NewBlockMS(ledger.Engine))
		if !f.given("off-site") {
			ledger.OffSite = ledger.Archive != "" && ledger.Engine == netfile.Comet
		}
		if err := f.checkBucket(&ledger.Ledger); err != nil {
			return plan, usageError{err}
		}
		if ledger.Traits().Attached && ledger.ValidatorCount < netfile.LeastAdapters && !f.isOnLoopback() {
			return plan, usageError{fmt.Errorf("off loopback, it takes %d adapters to outvote a faulty one: give "+
				"--validators %[1]d", netfile.LeastAdapters)}
		}
		ledger.Services = []netfile.Service{{Name: "echo", Contract: broker.Echo, Callers: []string{"*"}}}
		plan.Ledgers = append(plan.Ledgers, ledger)
	}
	for _, flag := range f.services {
		address, contract, _ := strings.Cut(flag, "=")
		only, name, named := strings.Cut(address, "/")
		if !named {
			name = address
		} else if !slices.Contains(ledgers, only) {
			return plan, usageError{fmt.Errorf("--service %q: the ledgers are %s", flag, hint.Some(ledgers))}
		}
		if contracts := a.contractNames(); !slices.Contains(contracts, contract) {
			return plan, usageError{fmt.Errorf("--service %q: want NAME=CONTRACT, where this binary's contracts are %s",
				flag, hint.Some(contracts))}
		}
		for i := range plan.Ledgers {
			if ledger := &plan.Ledgers[i]; !named || ledger.Name == only {
				ledger.Services = append(ledger.Services,
					netfile.Service{Name: name, Contract: contract, Callers: callers})
			}
		}
	}
	for i := range plan.Ledgers {
		ledger := &plan.Ledgers[i]
		a.startAtNewest(&ledger.Ledger)
		// On real hosts, a token that was handed to the first app must not cover services that come later.
		if len(plan.Hosts) > 0 {
			for _, service := range ledger.Services {
				ledger.AppServices = append(ledger.AppServices, service.Name)
			}
		}
	}
	adapter.Plan(&plan, a.Engines)
	return plan, nil
}

// startAtNewest gives a new ledger this program's newest versions. The file need not name a contract's first.
func (a *app) startAtNewest(l *netfile.Ledger) {
	newest := broker.BuildWith(a.Contracts).Newest()
	l.Rules, l.ContractVersions = newest.Rules, map[string]uint32{}
	for _, service := range l.Services {
		if version := newest.Contracts[service.Contract]; version > 1 {
			l.ContractVersions[service.Contract] = version
		}
	}
}

func (a *app) contractNames() []string {
	return append([]string{broker.Echo, broker.Worker}, slices.Sorted(maps.Keys(a.Contracts))...)
}

func (a *app) initCommand() *cobra.Command {
	var flags planFlags
	var groups []string
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Write a network file and all its keys",
		Long: `Write a network file with all its keys, one app token for each ledger, and the gateways' certificates.

Whoever runs this holds every secret. Members that do not trust each other use "ferry member init".`,
		Example: `  ferry init
  ferry init --ledgers port,customs --service customs/clearance=worker
  ferry init --ledgers port:20,bank:14 --relays 100 --hosts host1,host2,host3 --archive https://s3.example.com/ferry`,
		GroupID: GroupRun,
		Args:    Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			ledgers, err := expandLedgers(groups)
			if err != nil {
				return err
			}
			var callers []string
			if len(flags.plan.Hosts) == 0 {
				callers = []string{"*"} // A network on loopback is a trial, and every ledger in it is the user's own.
			}
			plan, err := a.buildPlan(&flags, ledgers, callers)
			if err != nil {
				return err
			}
			layout := a.layout()
			network, err := generate(layout, plan)
			if err != nil {
				return err
			}
			return Print(cmd, map[string]any{
				"network": layout.File, "keys": layout.Keys, "ledgers": ledgers, "relays": len(network.Relays),
			}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: %s and %s. Its secrets are in %s.\n\n", layout.File,
					count(len(ledgers), "ledger"), count(len(network.Relays), "relay"), layout.Keys)
				if len(plan.Hosts) > 0 {
					fmt.Fprintf(w, "Copy %s to each host, and there run:\tferry up%s --host HOST\n", layout.Dir,
						a.pathFlags())
				} else {
					fmt.Fprintf(w, "Start it:\tferry up%s\n", a.pathFlags())
				}
				if callers == nil && len(flags.services) > 0 {
					fmt.Fprintf(w, "Allow your services' callers:\tferry admin caller add%s LEDGER/SERVICE CALLER\n",
						a.pathFlags())
				}
				if len(ledgers) > 1 {
					fmt.Fprintf(w, "Then call:\tferry call%s %s/echo %s/echo hello\n", a.pathFlags(),
						ledgers[0], ledgers[1])
				}
			})
		},
	}
	flags.register(cmd, 3)
	cmd.Flags().StringToStringVar(&flags.ledger.Sites, "sites", nil,
		"`host=site` for hosts that can be lost together (default a site for each)")
	cmd.Flags().StringSliceVar(&groups, "ledgers", []string{"port", "customs"},
		"the ledgers' `names`; port:3 is port-0, port-1 and port-2")
	return cmd
}

func expandLedgers(groups []string) (names []string, err error) {
	for _, group := range groups {
		name, size, many := strings.Cut(strings.TrimSpace(group), ":")
		if !many {
			names = append(names, name)
			continue
		}
		n, err := strconv.Atoi(size)
		if err != nil || n < 1 || n > maxGenerated {
			return nil, usageError{fmt.Errorf("--ledgers %q: want NAME, or NAME:COUNT with a count of 1 to %d", group,
				maxGenerated)}
		}
		for i := range n {
			names = append(names, fmt.Sprintf("%s-%d", name, i))
		}
	}
	if len(names) == 0 {
		return nil, usageError{errors.New("--ledgers names no ledger")}
	}
	return names, nil
}

func generate(layout netfile.Layout, plan netfile.Plan) (*netfile.Network, error) {
	network, err := netfile.Generate(layout, plan)
	if errors.Is(err, fs.ErrExist) {
		return nil, hint.Next(err,
			"keys and data are never overwritten: give another --dir, or delete the whole of the old one")
	}
	for i := 0; err == nil && i < len(network.Ledgers); i++ {
		err = makeArchiveDir(layout, &network.Ledgers[i])
	}
	if err == nil {
		err = process.Found(network, "")
	}
	return network, hint.Next(err, "correct the flags and run it again")
}

// makeArchiveDir makes an archive that is a directory. A node never does, since its disk may not be mounted.
func makeArchiveDir(layout netfile.Layout, l *netfile.Ledger) error {
	if l.Archive == "" || strings.Contains(l.Archive, "://") {
		return nil
	}
	return os.MkdirAll(layout.ArchiveDir(l), 0o700)
}
