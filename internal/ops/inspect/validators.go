package inspect

import (
	"fmt"
	"maps"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// Validators is how a replicated ledger's validators look from its nodes.
type Validators struct {
	Total   uint64 `json:"total"`
	Signing uint64 `json:"signing"`
	// Idle names the nodes that are not signing, spares among them.
	Idle []string `json:"idle,omitempty"`
	// DoubleSigners are the keys in the present set that have signed conflicting votes.
	DoubleSigners []string `json:"double_signers,omitempty"`
	// accusers has, for each of those that too few nodes name, the nodes that do.
	accusers map[string][]string
}

// noteValidators counts as many signers as the middle seat sees, since a sound node that is cut off sees too few.
func (l *Ledger) noteValidators(answers []probed, seats light.Set) {
	type view = ledgerv1.Validators
	w := witnessesOf(answers, seats, func(answer probed) *view { return answer.said.GetValidators() })
	if len(w.answers) == 0 {
		return
	}
	w.enough = len(w.answers)/2 + 1
	seen := &Validators{Signing: reached(w, (*view).GetSigning), accusers: map[string][]string{}}
	seen.Total, _ = commonest(w, (*view).GetTotal)
	for _, answer := range answers {
		_, idle := commonest(w, func(v *view) bool { return slices.Contains(v.IdleNodes, answer.Name) })
		if 2*idle >= len(w.answers) {
			seen.Idle = append(seen.Idle, answer.Name)
		}
		// Two conflicting votes may have reached only one node.
		keys := answer.said.GetValidators().GetDoubleSigners()
		for _, key := range keys[:min(uint64(len(keys)), seen.Total)] {
			seen.accusers[key] = append(seen.accusers[key], answer.Name)
		}
	}
	seen.DoubleSigners = slices.Sorted(maps.Keys(seen.accusers))
	maps.DeleteFunc(seen.accusers, func(_ string, nodes []string) bool { return seats.Vouch(nodes...) })
	l.Validators = seen
}

func doubleSigner(l *Ledger, key string) Finding {
	if accusers := l.Validators.accusers[key]; len(accusers) > 0 {
		nodes := hint.Some(accusers)
		return ledgerFinding(DoubleSigner, l,
			fmt.Sprintf("validator %.100q has signed two conflicting votes, by the word of %s alone", key, nodes),
			fmt.Sprintf("check the two votes in the log of %s, since a faulty node can accuse anyone; if they are "+
				"true, replace the key with `ferry admin rotate %s`", nodes, l.Name))
	}
	return ledgerFinding(DoubleSigner, l,
		fmt.Sprintf("validator %.100q has signed two conflicting votes, which the nodes' logs hold", key),
		fmt.Sprintf("find the machines that have that key, and replace it with `ferry admin rotate %s`", l.Name))
}

// validators reports what a ledger can no longer survive, while it still makes blocks.
func (v *visit) validators(l *Ledger) {
	seen := l.Validators
	if seen == nil {
		return
	}
	for _, key := range seen.DoubleSigners {
		v.add(doubleSigner(l, key))
	}
	if seen.Signing < seen.Total && v.watch(waitKey{LostRedundancy, l.Name}, 0, v.leg(l.Name)).late {
		v.add(lostRedundancy(l))
	}
	v.Findings = append(v.Findings, crowdedSites(l, v.network.Ledger(l.Name))...)
}

// Margin says how many more failures the ledger survives.
func (seen *Validators) Margin() string {
	signing := fmt.Sprintf("%d of its %d validators sign, so ", seen.Signing, seen.Total)
	switch tolerated := int(seen.Signing) - quorum.Threshold(int(seen.Total)); {
	case tolerated < 0:
		return signing + "it can make no block"
	case tolerated == 0:
		return signing + "one more failure halts it"
	default:
		return fmt.Sprint(signing, tolerated+1, " more failures halt it")
	}
}

func lostRedundancy(l *Ledger) Finding {
	seen := l.Validators
	f := ledgerFinding(LostRedundancy, l, seen.Margin(),
		"start the nodes that are down, and stop no other until they sign")
	// A node that is down has a finding of its own.
	running := slices.DeleteFunc(slices.Clone(seen.Idle), func(name string) bool {
		return slices.ContainsFunc(l.Down, func(d Down) bool { return d.Name == name })
	})
	if down := uint64(len(seen.Idle) - len(running)); seen.Signing+down < seen.Total {
		f.Problem += fmt.Sprintf("; running but not signing: %q", running)
		f.Next = "read those nodes' logs: each needs a working key of the present set, and a path to the others' " +
			"consensus ports"
	}
	return f
}
