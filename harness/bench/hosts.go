package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/report"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// prepared is what Prepare leaves beside the network, for Join.
type prepared struct {
	// Hosts has the leader first, which listens at Address.
	Hosts   []string `json:"hosts"`
	Address string   `json:"address"`
	// Seed drew the network's block times. It is nil in a directory that an earlier release prepared.
	Seed *int64 `json:"seed"`
}

func readPrepared(layout netfile.Layout) (run prepared, err error) {
	path, _ := preparedPaths(layout)
	description, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(description, &run)
	}
	if err != nil {
		return run, fmt.Errorf("%s is not from `ferry bench prepare`: %w", layout.Dir, err)
	}
	return run, nil
}

func preparedPaths(layout netfile.Layout) (description, key string) {
	return filepath.Join(layout.Dir, "bench", "hosts.json"), filepath.Join(layout.Keys, "bench.key")
}

// Prepare writes a scenario's network for several machines into a directory that each will get a copy of.
// Each place is HOST or HOST@SITE. The leader need not be one of them, and is the first if it is empty.
// It listens on basePort, and nodes take the ports after that. The places in forBuckets each serve only a bucket.
func Prepare(
	s *scenario.Scenario, layout netfile.Layout, places, forBuckets []string, leader string, basePort int,
	engines ...chain.Engine,
) error {
	var hosts []string
	sites := map[string]string{}
	for _, place := range slices.Concat(places, forBuckets) {
		host, site, hasSite := strings.Cut(place, "@")
		if err := netfile.CheckName(site); hasSite && err != nil {
			return fmt.Errorf("the site of host %s: %w", host, err)
		}
		hosts, sites[host] = append(hosts, host), site
	}
	if len(places) == 0 || len(slices.Compact(slices.Sorted(slices.Values(hosts)))) != len(hosts) {
		return errors.New("--hosts needs a list of different names or addresses, and none may be in --bucket-hosts")
	}
	where := testbed.Hosts{
		Names: hosts[:len(places)], ForBuckets: hosts[len(places):], Sites: sites, BasePort: basePort + 1,
	}
	if _, err := testbed.Generate(scenario.NewPlan(s), layout, where, engines...); err != nil {
		return err
	}
	descriptionPath, keyPath := preparedPaths(layout)
	if _, err := identity.CreateKey(keyPath); err != nil {
		return err
	}
	leader = cmp.Or(leader, hosts[0])
	followers := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == leader })
	description, err := json.Marshal(prepared{
		append([]string{leader}, followers...), net.JoinHostPort(leader, strconv.Itoa(basePort)), &s.Seed,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(descriptionPath, description, 0o600)
}

// Join runs one host's part of a scenario on a prepared network. With up it starts the host's
// processes, and otherwise expects `ferry up` to have. The leader alone gets a report.
func Join(
	ctx context.Context, s *scenario.Scenario, layout netfile.Layout, host string, up bool, options Options,
) (*report.Report, error) {
	if !up && len(s.Sites) > 0 {
		return nil, errors.New("sites need processes that the harness started: stop `ferry up` and add --up")
	}
	if !up && slices.ContainsFunc(s.Groups, func(g scenario.Group) bool { return g.ArchiveMS != nil }) {
		return nil, errors.New("archive_ms needs processes that the harness started: stop `ferry up` and add --up")
	}
	for _, f := range s.Faults {
		if !up && fault.NeedsOwnership(f) {
			return nil, fmt.Errorf("fault %s needs processes that the harness started: stop `ferry up` "+
				"and add --up", f.Name)
		}
	}
	if err := options.makeKeep(); err != nil {
		return nil, err
	}
	t, err := meetTeam(ctx, s, layout, host)
	if err != nil {
		return nil, err
	}
	defer t.close()
	p := &part{Options: options, plan: scenario.NewPlan(s), layout: layout, host: host, starts: up, team: t}
	return p.run(ctx)
}

// takeSeed gives a scenario the seed that its network was prepared with. One that was asked for must be that one.
func takeSeed(s *scenario.Scenario, layout netfile.Layout, asked bool) error {
	run, err := readPrepared(layout)
	if err != nil || run.Seed == nil {
		return err
	}
	if asked && s.Seed != *run.Seed {
		return fmt.Errorf("--seed is %d, and %s was prepared with seed %d: leave the flag out, or prepare again",
			s.Seed, layout.Dir, *run.Seed)
	}
	s.Seed = *run.Seed
	return nil
}

func meetTeam(ctx context.Context, s *scenario.Scenario, layout netfile.Layout, host string) (*team, error) {
	run, err := readPrepared(layout)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(run.Hosts, host) {
		return nil, fmt.Errorf("--host %q is not one of the prepared hosts %s", host, fault.Some(run.Hosts))
	}
	_, keyPath := preparedPaths(layout)
	key, err := identity.LoadKey(keyPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startPatience, fmt.Errorf("not within %v", startPatience))
	defer cancel()
	digest := fmt.Sprintf("%x/%d", sha256.Sum256(s.Text), s.Seed)
	if host == run.Hosts[0] {
		return lead(ctx, run.Address, key, digest, run.Hosts[1:])
	}
	return follow(ctx, run.Address, key, hello{host, digest})
}
