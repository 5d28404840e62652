package network

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// The last audited simulated ledger has windows that a few calls fill.
var narrowTerms = table{"pair_calls": 32, "route_calls": 256, "pair_bytes": 512 << 10, "route_bytes": 1536 << 10}

// Plan is the size and placement of a network to audit. Each list of hosts is dealt out in turn.
type Plan struct {
	Sims, Comets, Relays                int
	NodeHosts, GatewayHosts, RelayHosts []string
	// OwnHost is where the audit will run. Relays must reach it.
	OwnHost string
	// Archive is a bucket or a shared directory for the CometBFT ledgers' old blocks. They keep all if it is empty.
	Archive string
	// Rotations is how many times each ledger can change its validators.
	Rotations int
	// Port returns another unused port.
	Port func() int
}

type table = map[string]any

// Create writes a network with ledgers of both engines, named sim-N and comet-N, to dir.
func Create(ctx context.Context, dir string, plan Plan) (*Network, error) {
	if plan.Sims < 2 || plan.Comets < 1 || plan.Relays < 1 {
		return nil, errors.New("an audit takes at least two simulated ledgers, one CometBFT ledger and one relay")
	}
	fenced := slices.ContainsFunc(plan.NodeHosts, func(host string) bool {
		return host != "localhost" && !net.ParseIP(host).IsLoopback()
	})
	if fenced && !strings.Contains(plan.Archive, "://") {
		return nil, errors.New("off loopback, the CometBFT ledgers need a bucket as their archive")
	}
	// `ferry init` makes ledgers of one engine, so three networks are made and joined.
	n := &Network{Dir: dir}
	file, err := n.initialise(ctx, "sim", fmt.Sprint("sim:", plan.Sims), plan.Relays)
	if err != nil {
		return nil, err
	}
	maps.Copy(tables(file["ledgers"])[plan.Sims-1]["terms"].(table), narrowTerms)
	if err := n.addComets(ctx, file, plan.Comets); err != nil {
		return nil, err
	}
	plan.place(file)
	if err := n.addArchives(file, plan.Archive, fenced); err != nil {
		return nil, err
	}
	if err := n.addOwn(ctx, file, plan); err != nil {
		return nil, err
	}
	if n, err = Open(dir); err != nil {
		return nil, err
	}
	for _, l := range n.Ledgers {
		if err := n.makeSuccessors(ctx, l, plan.Rotations); err != nil {
			return nil, err
		}
	}
	return n, n.Ferry(ctx, "validate")
}

func (n *Network) addComets(ctx context.Context, file table, count int) error {
	other := &Network{Dir: filepath.Join(n.Dir, "comet")}
	comets, err := other.initialise(ctx, "comet", fmt.Sprint("comet:", count), 1)
	if err != nil {
		return err
	}
	file["ledgers"] = append(file["ledgers"].([]any), comets["ledgers"].([]any)...)
	for _, folder := range []string{"keys/ledgers", "keys/processes", "certs"} {
		paths, _ := filepath.Glob(filepath.Join(other.Dir, folder, "comet-*"))
		for _, path := range paths {
			err = errors.Join(err, os.Rename(path, filepath.Join(n.Dir, folder, filepath.Base(path))))
		}
	}
	return errors.Join(err, os.RemoveAll(other.Dir))
}

// addArchives gives the first simulated ledger an archive on its own disk, and each CometBFT ledger a part of the
// shared one.
func (n *Network) addArchives(file table, shared string, fenced bool) error {
	for i, ledger := range tables(file["ledgers"]) {
		place := shared
		if i == 0 {
			place = "archive"
		} else if shared == "" || ledger["engine"] != "comet" {
			continue
		}
		place += "/" + ledger["name"].(string)
		ledger["archive_versioned"] = true // so that reads must go to the archive
		if ledger["archive"] = place; strings.Contains(place, "://") {
			ledger["off_site"] = fenced
			continue
		}
		if !filepath.IsAbs(place) {
			place = filepath.Join(n.Dir, place)
		}
		// The file keeps the directory from being left out of a copy.
		if err := errors.Join(os.MkdirAll(place, 0o755),
			os.WriteFile(filepath.Join(place, ".keep"), nil, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

// addOwn adds the amnesiac and the rogue, and writes both network files.
func (n *Network) addOwn(ctx context.Context, file table, plan Plan) error {
	own, err := n.Own().initialise(ctx, "sim", Amnesiac, 1)
	if err != nil {
		return err
	}
	amnesiac, rogue := tables(own["ledgers"])[0], tables(own["relays"])[0]
	amnesiac["gateways"] = amnesiac["gateways"].([]any)[:1]
	hosts := []string{plan.OwnHost}
	plan.NodeHosts, plan.GatewayHosts, plan.RelayHosts = hosts, hosts, hosts
	plan.place(own)
	processes := filepath.Join(n.Own().Dir, "keys", "processes")
	if err := os.Rename(filepath.Join(processes, rogue["name"].(string)), filepath.Join(processes, Rogue)); err != nil {
		return err
	}
	rogue["name"] = Rogue
	file["ledgers"], file["relays"] = append(file["ledgers"].([]any), amnesiac), append(file["relays"].([]any), rogue)
	if err := n.write(file); err != nil {
		return err
	}
	tables(amnesiac["nodes"])[0]["address"] = plan.address(plan.OwnHost)
	return n.Own().write(file)
}

// Deafen copies a network file for the amnesiac, and returns the copy's path. In it the other ledgers' nodes
// have each other's keys, so no link to them comes up.
func (n *Network) Deafen(path string) (string, error) {
	var file table
	data, err := os.ReadFile(path)
	if err := errors.Join(err, toml.Unmarshal(data, &file)); err != nil {
		return "", err
	}
	var nodes []table
	for _, ledger := range tables(file["ledgers"]) {
		if ledger["name"] != Amnesiac {
			nodes = append(nodes, tables(ledger["nodes"])...)
		}
	}
	for _, node := range nodes {
		nodes[0]["key"], node["key"] = node["key"], nodes[0]["key"]
	}
	deaf := &Network{Dir: filepath.Join(n.Own().Dir, "deaf")}
	return deaf.File(), errors.Join(os.MkdirAll(deaf.Dir, 0o700), deaf.write(file))
}

func (n *Network) write(file table) error {
	data, err := toml.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(n.File(), data, 0o644)
}

func (n *Network) initialise(ctx context.Context, engine, ledgers string, relays int) (table, error) {
	args := []string{"init", "--engine", engine, "--ledgers", ledgers,
		"--relays", strconv.Itoa(relays), "--gateways", "2"}
	for _, service := range history.Workers {
		args = append(args, "--service", service+"=worker")
	}
	for _, service := range append([]string{history.Envoy, history.Porter}, history.Escrows...) {
		args = append(args, "--service", service+"="+escrow.Name)
	}
	if err := n.Ferry(ctx, args...); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(n.File())
	if err != nil {
		return nil, err
	}
	var file table
	if err := toml.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	for _, ledger := range tables(file["ledgers"]) {
		ledger["key_window_s"] = history.KeyWindowMs / 1000
		for _, service := range tables(ledger["services"]) {
			if service["stall_limit_ms"] = history.StallLimitMs; service["name"] == history.Vault {
				delete(service, "callers")
			}
		}
	}
	return file, nil
}

func (p Plan) place(file table) {
	var nodes, gateways []table
	for _, ledger := range tables(file["ledgers"]) {
		nodes = append(nodes, tables(ledger["nodes"])...)
		gateways = append(gateways, tables(ledger["gateways"])...)
	}
	address := func(processes []table, hosts []string) {
		for i, process := range processes {
			for _, field := range []string{"address", "consensus_address"} {
				if process[field] != nil {
					process[field] = p.address(hosts[i%len(hosts)])
				}
			}
		}
	}
	address(nodes, p.NodeHosts)
	address(gateways, p.GatewayHosts)
	for i, relay := range tables(file["relays"]) {
		relay["host"] = p.RelayHosts[i%len(p.RelayHosts)]
	}
}

func (p Plan) address(host string) string { return net.JoinHostPort(host, strconv.Itoa(p.Port())) }

func tables(array any) (all []table) {
	for _, element := range array.([]any) {
		all = append(all, element.(table))
	}
	return all
}
