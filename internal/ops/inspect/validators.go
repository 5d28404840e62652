package inspect

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// Validators is how a replicated ledger's validators look from one of its nodes.
type Validators struct {
	Total   uint64 `json:"total"`
	Signing uint64 `json:"signing"`
	// Idle names the nodes that are not signing, spares among them.
	Idle []string `json:"idle,omitempty"`
	// DoubleSigners are the keys in the present set that have signed conflicting votes.
	DoubleSigners []string `json:"double_signers,omitempty"`
}

// validators reports what a ledger can no longer survive, while it still makes blocks.
func (v *visit) validators(l *Ledger) {
	seen := l.Validators
	if seen == nil {
		return
	}
	for _, key := range seen.DoubleSigners {
		v.add(ledgerFinding(DoubleSigner, l,
			fmt.Sprintf("validator %.100q has signed two conflicting votes, which the nodes' logs hold", key),
			fmt.Sprintf("find the machines that have that key, and replace it with `ferry admin rotate %s`", l.Name)))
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
		f.Next = "read those nodes' logs: each needs a key of the present set, and a path to the others' " +
			"consensus ports"
	}
	return f
}
