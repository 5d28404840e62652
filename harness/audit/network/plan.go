package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// The last simulated ledger has windows that a few calls fill.
const (
	narrowPairCalls  = 32
	narrowRouteCalls = 256
)

// stallLimitMs is short, so that calls that are never ready do not fill a run.
const stallLimitMs = 2000

// Plan is the size and placement of a network to audit. Each list of hosts is dealt out in turn.
type Plan struct {
	Sims, Comets, Relays                int
	NodeHosts, GatewayHosts, RelayHosts []string
	// Port returns another unused port.
	Port func() int
}

type table = map[string]any

// Create writes a network with ledgers of both engines, named sim-N and comet-N, to dir.
func Create(ctx context.Context, dir string, plan Plan) (*Network, error) {
	if plan.Sims < 2 || plan.Comets < 1 {
		return nil, errors.New("an audit takes at least two simulated ledgers and one CometBFT ledger")
	}
	// `ferry init` makes ledgers of one engine, so two networks are made and joined.
	file, err := initialise(ctx, dir, "sim", plan.Sims, plan.Relays)
	if err != nil {
		return nil, err
	}
	sims := tables(file["ledgers"])
	terms := sims[len(sims)-1]["terms"].(table)
	terms["pair_calls"], terms["route_calls"] = narrowPairCalls, narrowRouteCalls

	other := filepath.Join(dir, "comet")
	comets, err := initialise(ctx, other, "comet", plan.Comets, 1)
	if err != nil {
		return nil, err
	}
	file["ledgers"] = append(file["ledgers"].([]any), comets["ledgers"].([]any)...)
	for _, folder := range []string{"keys/ledgers", "keys/processes", "certs"} {
		paths, _ := filepath.Glob(filepath.Join(other, folder, "comet-*"))
		for _, path := range paths {
			err = errors.Join(err, os.Rename(path, filepath.Join(dir, folder, filepath.Base(path))))
		}
	}
	if err = errors.Join(err, os.RemoveAll(other)); err != nil {
		return nil, err
	}

	plan.place(file)
	data, err := toml.Marshal(file)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(dir, "network.toml"), data, 0o644); err != nil {
		return nil, err
	}
	n, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return n, n.Ferry(ctx, "validate")
}

func initialise(ctx context.Context, dir, engine string, ledgers, relays int) (table, error) {
	args := []string{"init", "--engine", engine, "--ledgers", fmt.Sprintf("%s:%d", engine, ledgers),
		"--relays", strconv.Itoa(relays), "--gateways", "2", "--service", history.Desk + "=worker"}
	for _, service := range history.Escrows {
		args = append(args, "--service", service+"="+escrow.Name)
	}
	if err := (&Network{Dir: dir}).Ferry(ctx, args...); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(dir, "network.toml"))
	if err != nil {
		return nil, err
	}
	var file table
	if err := toml.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	for _, ledger := range tables(file["ledgers"]) {
		for _, service := range tables(ledger["services"]) {
			if service["stall_limit_ms"] = stallLimitMs; service["name"] == history.Vault {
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
					process[field] = net.JoinHostPort(hosts[i%len(hosts)], strconv.Itoa(p.Port()))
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

func tables(array any) (all []table) {
	for _, element := range array.([]any) {
		all = append(all, element.(table))
	}
	return all
}
