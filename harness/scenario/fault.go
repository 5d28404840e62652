package scenario

import (
	"fmt"
	"strconv"
	"strings"
)

// Kind is what a fault does.
type Kind string

// The kinds of fault.
const (
	Kill             Kind = "kill"
	Pause            Kind = "pause"
	Restart          Kind = "restart"
	AddRelays        Kind = "add_relays"
	Slow             Kind = "slow"
	Partition        Kind = "partition"
	ClockSkew        Kind = "clock_skew"
	Halt             Kind = "halt"
	Reorg            Kind = "reorg"
	RotateValidators Kind = "rotate_validators"
	StaleReads       Kind = "stale_reads"
	DropTxs          Kind = "drop_txs"
	BadInput         Kind = "bad_input"
	Lie              Kind = "lie"
	Starve           Kind = "starve"
)

// The disks that a restart may come back with.
const (
	DiskKept  = "kept"
	DiskEmpty = "empty"
	DiskOld   = "old"
)

// Fault is one entry of a scenario's faults. Each kind reads only its own fields.
type Fault struct {
	Name   string  `toml:"name"`
	Kind   Kind    `toml:"kind"`
	Target string  `toml:"target"`
	AtS    float64 `toml:"at_s"`
	ForS   float64 `toml:"for_s"`
	Repeat int     `toml:"repeat"`
	Wave   int     `toml:"wave"`
	EveryS float64 `toml:"every_s"`

	DownS   float64 `toml:"down_s"`
	Disk    string  `toml:"disk"`
	Boot    bool    `toml:"boot"`
	AgeS    float64 `toml:"age_s"`
	Count   int     `toml:"count"`
	DelayMS float64 `toml:"delay_ms"`
	A       string  `toml:"a"`
	B       string  `toml:"b"`
	OneWay  bool    `toml:"one_way"`
	OffsetS float64 `toml:"offset_s"`
	Depth   int     `toml:"depth"`
	Drop    float64 `toml:"drop"`
	Replace float64 `toml:"replace"`
	Share   float64 `toml:"share"`
	Blocks  int     `toml:"blocks"`
	RPS     float64 `toml:"rps"`
}

// Serving is the target that stands for the node of each ledger that its first gateway reads from.
const Serving = "validators:serving"

// Scope is the sort of thing that a target names.
type Scope int

// The scopes of a target.
const (
	Everything Scope = iota
	SomeRelays
	BusiestRelays
	HotRelays
	SomeGateways
	WholeLedgers
	OneValidator
	SomeHosts
	SomeWorkers
	ServingValidators
)

// Target is a parsed target.
type Target struct {
	Scope Scope
	// Count is how many relays, gateways, workers or hosts, or 0 for all.
	Count int
	// First means each ledger's first gateway, which its apps use until it fails, or the first copy of each worker.
	First bool
	// Hot is the number of the hot entry whose carriers are meant.
	Hot int
	// Ledgers are the ledgers meant, or those that lose one validator each.
	Ledgers []int
}

// ParseTarget reads a target such as relays:30 or ledger:bank/0.
func (s *Scenario) ParseTarget(text string) (Target, error) {
	if text == "everything" {
		return Target{Scope: Everything}, nil
	}
	if text == Serving {
		return Target{Scope: ServingValidators}, nil
	}
	if scope, ok := map[string]Scope{"gateways:first": SomeGateways, "workers:first": SomeWorkers}[text]; ok {
		return Target{Scope: scope, First: true}, nil
	}
	if name, ok := strings.CutPrefix(text, "relays:hot:"); ok {
		for i, hot := range s.Hot {
			if hot.Name == name {
				return Target{Scope: HotRelays, Hot: i}, nil
			}
		}
		return Target{}, fmt.Errorf("no hot entry is named %q", name)
	}
	if count, ok := strings.CutPrefix(text, "relays:busiest:"); ok {
		return counted(BusiestRelays, count, s.MostRelays())
	}
	switch sort, rest, _ := strings.Cut(text, ":"); sort {
	case "relays":
		return counted(SomeRelays, rest, s.MostRelays())
	case "gateways":
		gateways := 0
		for _, group := range s.Groups {
			gateways += group.Count * group.Gateways
		}
		return counted(SomeGateways, rest, gateways)
	case "workers":
		return counted(SomeWorkers, rest, mostLedgers*mostServices)
	case "hosts":
		return counted(SomeHosts, rest, mostHosts)
	case "ledger":
		ledgers, err := s.Select(rest)
		return Target{Scope: WholeLedgers, Ledgers: ledgers}, err
	case "validator":
		ledgers, err := s.Select(rest)
		return Target{Scope: OneValidator, Ledgers: ledgers}, err
	}
	return Target{}, fmt.Errorf("%q is not a target; write relays:, gateways:, workers:, hosts:, ledger:, "+
		"validator:, validators:serving or everything", text)
}

func counted(scope Scope, text string, most int) (Target, error) {
	if text == "all" {
		return Target{Scope: scope}, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > most {
		return Target{}, fmt.Errorf("%q is not \"all\" or a number from 1 to %d", text, most)
	}
	return Target{Scope: scope, Count: count}, nil
}

// MostRelays is the size of the roster after every add_relays.
func (s *Scenario) MostRelays() int {
	count := s.Relays.Count
	for _, fault := range s.Faults {
		if fault.Kind == AddRelays {
			count += fault.Count * max(fault.Repeat, 1)
		}
	}
	return count
}
