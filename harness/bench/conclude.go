package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/load"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/report"
	"tidewater.example/ferry/harness/scenario"
)

// defaultStallLimitS repeats the protocol's on purpose: the checker takes nothing from the broker.
const defaultStallLimitS = 30

// findings is what a part saw, beside its calls.
type findings struct {
	Start   time.Time
	Machine report.Machine
	Events  []fault.Event
	Load    load.Stats
	Ledgers []*record.Ledger
	Stores  []record.Store
	ShownUs map[int]map[uint32]int64
	// deals is the leader's alone.
	deals *deal.Report
}

// conclude gathers the parts' findings and the ledgers' histories, and judges them.
func (p *part) conclude(own *findings) (*report.Report, error) {
	others, err := p.team.gather(p.record)
	if err != nil {
		return nil, err
	}
	run := &report.Run{
		Plan: p.plan, Network: p.bed.Network, Start: own.Start, Record: p.record,
		Events: own.Events, Machines: []report.Machine{own.Machine}, Load: &own.Load, ShownUs: own.ShownUs,
	}
	for _, other := range others {
		run.Machines = append(run.Machines, other.Machine)
		run.Load.Add(&other.Load)
		own.Stores = append(own.Stores, other.Stores...)
		own.Ledgers = append(own.Ledgers, other.Ledgers...)
		maps.Copy(run.ShownUs, other.ShownUs)
		for i, event := range other.Events {
			// An episode is over when the last machine has done its share.
			run.Events[i].EndUs = max(run.Events[i].EndUs, event.EndUs)
			run.Events[i].AddRejoins(event.Rejoins)
			run.Events[i].Notes = append(run.Events[i].Notes, event.Notes...)
			run.Events[i].AddLies(event.Lies)
			// Each host asks the ledgers for the present carriers, and one may ask just after a takeover.
			if !slices.Equal(event.Targets, run.Events[i].Targets) {
				run.Events[i].Notes = append(run.Events[i].Notes,
					fmt.Sprintf("host %s took the targets to be %v", other.Machine.Name, event.Targets))
			}
		}
	}
	slices.SortFunc(run.Machines[1:], func(a, b report.Machine) int { return cmp.Compare(a.Name, b.Name) })
	p.record.SetLedgers(own.Ledgers)
	for _, store := range own.Stores {
		p.record.AddStore(store)
	}
	p.noteSettings()
	p.team.dismiss()
	p.logf("checking")
	judged := check.Check(p.record)
	result := report.Build(run, judged)
	result.Deals = own.deals
	return result, errors.Join(judged.Err(), own.deals.Err(), p.checkLies(result), p.keep(result))
}

func (p *part) hasLiars() bool {
	return slices.ContainsFunc(p.plan.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Lie })
}

// checkLies fails a run that was to withstand liars and met none.
func (p *part) checkLies(result *report.Report) error {
	if p.hasLiars() && result.Lies == 0 {
		return errors.New("the scenario has a lie fault, and no lie was told")
	}
	return nil
}

// noteSettings gives the checker what it needs to judge stalls and counters, from the set-up and not from the ledgers.
func (p *part) noteSettings() {
	limitsMs := map[string]int64{}
	for _, service := range p.plan.Services {
		limitsMs[service.Name] = scenario.Seconds(cmp.Or(service.StallLimitS, defaultStallLimitS)).Milliseconds()
	}
	for _, planned := range p.plan.Ledgers {
		l := p.record.Ledger(planned.Name)
		l.IntervalMs, l.StallLimitsMs = int64(planned.BlockMS), limitsMs
		l.FoundedUnder(p.bed.Network.Ledger(planned.Name).Rules)
	}
}

func (p *part) keep(result *report.Report) error {
	if p.Keep == "" {
		return nil
	}
	text, err := json.MarshalIndent(result, "", "  ")
	if err == nil {
		err = errors.Join(os.WriteFile(filepath.Join(p.Keep, "report.json"), append(text, '\n'), 0o600),
			result.SaveTraces(p.Keep), p.record.Save(p.Keep))
	}
	if err != nil {
		return fmt.Errorf("keep the record in %s: %w", p.Keep, err)
	}
	return nil
}
