package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// rule is the fields of one kind of fault, beside those that every kind has.
type rule struct {
	required, optional []string
	// ledgersOnly kinds take only ledger: targets.
	ledgersOnly bool
}

var commonFields = []string{"name", "kind", "at_s", "repeat", "wave", "every_s"}

// A kind that takes for_s and is not given it lasts until the run ends.
var rules = map[Kind]rule{
	Kill:             {required: []string{"target"}},
	Pause:            {required: []string{"target"}, optional: []string{"for_s"}},
	Restart:          {required: []string{"target"}, optional: []string{"down_s", "disk", "age_s", "boot"}},
	AddRelays:        {required: []string{"count"}, optional: []string{"target"}},
	Slow:             {required: []string{"target", "delay_ms"}, optional: []string{"for_s"}},
	Partition:        {required: []string{"a", "b"}, optional: []string{"for_s", "one_way"}},
	ClockSkew:        {required: []string{"target", "offset_s"}, optional: []string{"for_s"}, ledgersOnly: true},
	Halt:             {required: []string{"target"}, optional: []string{"for_s"}, ledgersOnly: true},
	Reorg:            {required: []string{"target", "depth"}, optional: []string{"drop"}, ledgersOnly: true},
	RotateValidators: {required: []string{"target", "replace"}, ledgersOnly: true},
	StaleReads:       {required: []string{"target", "share", "blocks"}, optional: []string{"for_s"}, ledgersOnly: true},
	DropTxs:          {required: []string{"target", "share"}, optional: []string{"for_s"}, ledgersOnly: true},
	Lie:              {required: []string{"target"}, optional: []string{"for_s"}},
	Starve:           {required: []string{"target", "count"}, optional: []string{"for_s"}},
	BadInput:         {required: []string{"target", "rps"}, optional: []string{"for_s"}, ledgersOnly: true},
}

func (c *checker) faults() {
	names := map[string]bool{}
	for _, hot := range c.Hot {
		names[hot.Name] = true // Faults and hot entries share catch_up_s.
	}
	for i := range c.Faults {
		fault, path := &c.Faults[i], fmt.Sprintf("faults[%d]", i)
		c.unique(path+".name", fault.Name, names)
		rule, ok := rules[fault.Kind]
		if !ok {
			c.fail(path+".kind", "%q is not one of %v", fault.Kind, slices.Sorted(maps.Keys(rules)))
			continue
		}
		for _, key := range c.file.Keys(path) {
			if !slices.Contains(slices.Concat(commonFields, rule.required, rule.optional), key) {
				c.fail(path+"."+key, "does not apply to %s", fault.Kind)
			}
		}
		path += "."
		c.require(path, "at_s")
		c.require(path, rule.required...)
		c.faultNumbers(path, fault)
		c.target(path+"target", fault.Target, fault.Kind)
		c.target(path+"a", fault.A, fault.Kind)
		c.target(path+"b", fault.B, fault.Kind)
		if slices.Contains(rule.optional, "for_s") && !c.file.Has(path+"for_s") {
			fault.ForS = math.Inf(1)
		}
		fault.Repeat, fault.Disk = cmp.Or(fault.Repeat, 1), cmp.Or(fault.Disk, DiskKept)
		if !slices.Contains([]string{DiskKept, DiskEmpty, DiskOld}, fault.Disk) {
			c.fail(path+"disk", "%q is not %q, %q or %q", fault.Disk, DiskKept, DiskEmpty, DiskOld)
		}
		if (fault.Disk == DiskOld) != c.file.Has(path+"age_s") {
			c.fail(path+"age_s", "goes with disk = %q, and only with it", DiskOld)
		}
		if fault.Repeat > 1 || fault.Wave > 0 {
			c.require(path, "every_s")
		}
		if fault.Wave > 0 && (fault.Repeat > 1 || fault.Kind == BadInput) {
			c.fail(path+"wave", "does not go with repeat, or with %s", BadInput)
		}
	}
}

func (c *checker) faultNumbers(path string, f *Fault) {
	within(c, path+"at_s", f.AtS, 0, c.LoadS+c.DrainS)
	within(c, path+"for_s", f.ForS, 0, math.Inf(1))
	within(c, path+"repeat", f.Repeat, 1, mostRepeats)
	within(c, path+"wave", f.Wave, 1, mostRelays)
	within(c, path+"every_s", f.EveryS, 0.001, longestRunS)
	within(c, path+"down_s", f.DownS, 0, longestRunS)
	within(c, path+"age_s", f.AgeS, 0, longestRunS)
	within(c, path+"count", f.Count, 1, mostRelays)
	within(c, path+"delay_ms", f.DelayMS, 0, 600_000)
	within(c, path+"offset_s", f.OffsetS, -longestTimeoutS, longestTimeoutS)
	within(c, path+"depth", f.Depth, 1, 100_000)
	within(c, path+"drop", f.Drop, 0, 1)
	within(c, path+"replace", f.Replace, 0.001, 1)
	within(c, path+"share", f.Share, 0, 1)
	within(c, path+"blocks", f.Blocks, 1, 100_000)
	within(c, path+"rps", f.RPS, 0.001, 100_000)
}

// target checks a target, if the file sets it.
func (c *checker) target(path, text string, kind Kind) {
	if !c.file.Has(path) || kind == AddRelays {
		return
	}
	target, err := c.ParseTarget(text)
	if err != nil {
		c.fail(path, "%v", err)
		return
	}
	if target.Scope == SomeWorkers {
		c.workers(path, target, kind)
	}
	if target.Scope == ServingValidators && (kind == Slow || kind == Partition) {
		c.fail(path, "a node's links are laid before it starts, so %s needs validator:GROUP/i", kind)
	}
	hasValidators := slices.Contains([]Scope{ServingValidators, OneValidator, WholeLedgers, SomeHosts}, target.Scope)
	if kind == Lie && !hasValidators {
		c.fail(path, "only validators lie: write validators:serving, validator:, ledger: or hosts:")
	}
	rule := rules[kind]
	if target.Scope == Everything {
		target.Ledgers, _ = c.Select("all")
	}
	if rule.ledgersOnly && target.Ledgers == nil {
		c.fail(path, "%s acts on ledgers: write ledger:all, ledger:GROUP or ledger:GROUP/i", kind)
	}
}

func (c *checker) workers(path string, target Target, kind Kind) {
	if kind != Kill && kind != Pause && kind != Restart {
		c.fail(path, "workers take only %s, %s and %s", Kill, Pause, Restart)
	}
	// Only a scenario that is sound so far has a plan.
	if c.errors == nil {
		if count := len(NewPlan(c.Scenario).Workers()); count < max(target.Count, 1) {
			c.fail(path, "the scenario has %d workers; app.worker gives one to each service that is called", count)
		}
	}
}
