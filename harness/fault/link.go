package fault

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/harness/proxy"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// rewireLead is how long before a fault on its links a live target is chosen and sent through proxies.
// The relay must notice its changed file and connect again.
const rewireLead = 4 * time.Second

// wiring sends the links that join two sites, or that some episode concerns, through proxies, and leaves
// all others direct. A process learns of its proxies from a copy of the network file with their addresses.
type wiring struct {
	// links are shared by the clients whose traffic to one server meets the same distance and episodes.
	links map[string]*link
	// sites is the number of each process's site.
	sites map[string]int
	// files is each local process's network file.
	files map[string]string
	// written is what each file now holds.
	written map[string]view
	writing sync.Mutex
}

type link struct {
	*proxy.Proxy
	// distance is the delay each way between its ends' sites.
	distance time.Duration
	effects  []effect
}

// effect is one episode's hold on a link: towards the server, back from it, or both.
type effect struct {
	episode  int
	up, down bool
}

// view is a process's picture of the network.
type view struct {
	// detours maps nodes' addresses to those of proxies.
	detours map[string]string
	relays  int
}

func (e *episode) onLinks() bool { return e.Kind == scenario.Slow || e.Kind == scenario.Partition }

// wire gives each process its file. Those that see the network alike share one, unless a live target
// may part them later.
func (in *Injector) wire() error {
	in.wiring = wiring{
		links: map[string]*link{}, files: map[string]string{},
		written: map[string]view{in.bed.Layout.File: {relays: in.joined}},
	}
	in.sites = testbed.ImitatedSites(in.bed.Plan.Scenario, in.bed.Network)
	views, err := in.views()
	if err != nil {
		return err
	}
	live := slices.ContainsFunc(in.episodes, func(e *episode) bool { return e.onLinks() && (e.a.live() || e.b.live()) })
	shared := map[string]string{fmt.Sprint(view{relays: in.joined}): in.bed.Layout.File}
	for name, view := range views {
		path, key := filepath.Join(in.bed.Layout.Dir, "bench", "views", name+".toml"), fmt.Sprint(view)
		if !live || in.bed.Network.Relay(name) == nil {
			if shared[key] == "" {
				shared[key] = path
			}
			path = shared[key]
		}
		if in.files[name] = path; path != in.bed.Layout.File {
			in.bed.UseFile(name, path)
		}
	}
	return in.rewire()
}

// rewire writes the files whose view has changed.
func (in *Injector) rewire() error {
	in.writing.Lock()
	defer in.writing.Unlock()
	views, err := in.views()
	if err != nil {
		return err
	}
	for name, view := range views {
		path := in.files[name]
		if old, ok := in.written[path]; ok && old.relays == view.relays && maps.Equal(old.detours, view.detours) {
			continue
		}
		if err := view.apply(in.bed.Network).Write(path); err != nil {
			return err
		}
		in.written[path] = view
	}
	return nil
}

func (v view) apply(full *netfile.Network) *netfile.Network {
	network := &netfile.Network{Name: full.Name, Relays: full.Relays[:v.relays], Ledgers: slices.Clone(full.Ledgers)}
	for i := range network.Ledgers {
		nodes := slices.Clone(network.Ledgers[i].Nodes)
		for j := range nodes {
			for _, address := range []*string{&nodes[j].Address, &nodes[j].ConsensusAddress} {
				if detour, ok := v.detours[*address]; ok {
					*address = detour
				}
			}
		}
		network.Ledgers[i].Nodes = nodes
	}
	return network
}

// views works out each local process's view, and starts the proxies that are missing.
func (in *Injector) views() (map[string]view, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	defer in.setLinks()
	type sides struct {
		*episode
		inA, inB map[string]bool
	}
	var faults []sides
	for _, e := range in.episodes {
		if e.onLinks() {
			faults = append(faults, sides{e, e.a.names(), e.b.names()})
		}
	}
	views := map[string]view{}
	for _, client := range in.bed.Network.Processes() {
		if !in.bed.Local(client.Name) {
			continue
		}
		views[client.Name] = view{map[string]string{}, in.joined}
		for server, address := range in.servers(client) {
			var effects []effect
			for _, f := range faults {
				if effect := f.effect(f.inA, f.inB, client.Name, server); effect.up || effect.down {
					effects = append(effects, effect)
				}
			}
			distance := in.bed.Plan.OneWay(in.sites[client.Name], in.sites[server])
			if effects == nil && distance == 0 {
				continue
			}
			key := fmt.Sprint(address, " ", distance, effects)
			if in.links[key] == nil {
				started, err := proxy.Start(address, in.bed.Spoil)
				if err != nil {
					return nil, fmt.Errorf("start a proxy for %s: %w", server, err)
				}
				in.links[key] = &link{started, distance, effects}
			}
			views[client.Name].detours[address] = in.links[key].Address()
		}
	}
	return views, nil
}

// servers returns the nodes to which a process connects, with the address that it uses for each.
func (in *Injector) servers(client netfile.Process) map[string]string {
	servers := map[string]string{}
	for _, l := range in.bed.Network.Ledgers {
		for _, node := range l.Nodes {
			switch {
			case client.Ledger != nil && client.Ledger.Name != l.Name || client.Name == node.Name:
			case client.Role == netfile.RoleLedger:
				servers[node.Name] = node.ConsensusAddress
			default:
				servers[node.Name] = node.Address
			}
		}
	}
	return servers
}

func (e *episode) effect(a, b map[string]bool, client, server string) effect {
	up, down := a[client] && b[server], a[server] && b[client]
	if e.Kind == scenario.Slow {
		up = a[client] || a[server]
	}
	if !e.OneWay {
		up, down = up || down, up || down
	}
	return effect{e.number, up, down}
}

// setLinks needs the injector's lock. Overlapping delays add up.
func (in *Injector) setLinks() {
	for _, link := range in.links {
		up, down := proxy.Condition{Delay: link.distance}, proxy.Condition{Delay: link.distance}
		for _, effect := range link.effects {
			if e := in.episodes[effect.episode]; e.active && e.Kind == scenario.Slow {
				up.Delay += scenario.Seconds(e.DelayMS / 1000)
				down.Delay = up.Delay
			} else if e.active {
				up.Cut, down.Cut = up.Cut || effect.up, down.Cut || effect.down
			}
		}
		link.Set(up, down)
	}
}

// Close stops the proxies.
func (in *Injector) Close() {
	for _, link := range in.links {
		link.Close()
	}
}
