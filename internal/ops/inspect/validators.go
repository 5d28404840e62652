package inspect

import (
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/netfile"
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

func validatorsOf(seen *ledgerv1.Validators) *Validators {
	if seen == nil {
		return nil
	}
	return &Validators{seen.GetTotal(), seen.GetSigning(), seen.GetIdleNodes(), seen.GetDoubleSigners()}
}

// validators reports what a ledger can no longer survive, while it still makes blocks.
func (v *visit) validators(l *Ledger) {
	seen := l.Validators
	if seen == nil {
		return
	}
	for _, key := range seen.DoubleSigners {
		v.add(Finding{
			Kind: DoubleSigner, Subject: l.Name, From: l.Name,
			Problem: fmt.Sprintf("validator %.100q has signed two conflicting votes, which the nodes' logs hold", key),
			Next: fmt.Sprintf("find the machines that have that key, and replace it with `ferry admin rotate %s`",
				l.Name),
		})
	}
	if seen.Signing >= seen.Total {
		return
	}
	if _, late := v.overdue(waitKey{LostRedundancy, l.Name, ""}, 0, leg(v.ledgers[l.Name])); late {
		v.add(lostRedundancy(l))
	}
}

func lostRedundancy(l *Ledger) Finding {
	seen := l.Validators
	f := Finding{
		Kind: LostRedundancy, Subject: l.Name, From: l.Name,
		Problem: fmt.Sprintf("%d of its %d validators sign, so ", seen.Signing, seen.Total),
		Next:    "start the nodes that are down, and stop no other until they sign",
	}
	switch tolerated := int(seen.Signing) - quorum.Threshold(int(seen.Total)); {
	case tolerated < 0:
		f.Problem += "it can make no block"
	case tolerated == 0:
		f.Problem += "one more failure halts it"
	default:
		f.Problem += fmt.Sprint(tolerated+1, " more failures halt it")
	}
	// A node that is down has a finding of its own.
	running := slices.DeleteFunc(slices.Clone(seen.Idle), func(name string) bool {
		return slices.ContainsFunc(l.Down, func(d Down) bool { return d.Role == netfile.RoleLedger && d.Name == name })
	})
	if down := uint64(len(seen.Idle) - len(running)); seen.Signing+down < seen.Total {
		f.Problem += fmt.Sprintf("; running but not signing: %q", running)
		f.Next = "read those nodes' logs: each needs a key of the present set, and a path to the others' " +
			"consensus ports"
	}
	return f
}
