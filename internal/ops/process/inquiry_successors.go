package process

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/route"
)

// Validators attest the rotation by which they leave, so that proves any earlier data old. They attest nothing of a
// reseating. So a command also weighs each answer under every set that may have followed the data's.

// An answer is what one source has shown.
type answer struct {
	hindsight.Source
	untrusted [][]byte
	err       error
}

// A transcript keeps the answers of a search, whose requests may outlast it.
type transcript struct {
	mu      sync.Mutex
	answers []answer
}

func (t *transcript) of(list hindsight.Sources) hindsight.Sources {
	return func() []hindsight.Source {
		sources := list()
		for i, source := range sources {
			sources[i].Ask = func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
				untrusted, err := source.Ask(ctx, tip)
				t.mu.Lock()
				defer t.mu.Unlock()
				t.answers = append(t.answers, answer{source, untrusted, err})
				return untrusted, err
			}
		}
		return sources
	}
}

func (t *transcript) sofar() []answer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.answers)
}

// successors lists the network file's sets after the data's, and those that the admins' orders lead to. It has
// no earlier one, whose keys may be in other hands.
func (q inquiry) successors(w witnesses, answers []answer) []route.TrustRoot {
	listed, roots := q.asker.Ledger.Roots(), []route.TrustRoot{q.data.Tip.Root}
	for at, root := range slices.Backward(listed) {
		if root.Equal(q.data.Tip.Root) {
			roots = listed[at:]
			break
		}
	}
	var shown []unseating
	for _, a := range answers {
		shown = append(shown, unseatingsIn(a.untrusted)...)
	}
	for i := 0; i < len(roots); i++ {
		for _, u := range shown {
			if u.Order != nil && w.isReplacedBy(hindsight.Tip{Root: roots[i], Registry: q.data.Registry}, u.Order) {
				if seated := seatedBy(q.asker, u.Order); !slices.ContainsFunc(roots, seated.Equal) {
					roots = append(roots, seated)
				}
			}
		}
	}
	return roots[1:]
}

func (q inquiry) seats(root route.TrustRoot) bool {
	return q.order != nil && seatedBy(q.asker, q.order).Equal(root)
}

// provedBySuccessors returns nil unless one of those sets has attested a block after the last that is kept.
func (q inquiry) provedBySuccessors(
	ctx context.Context, w witnesses, search *hindsight.Search, tip hindsight.Tip, answers []answer,
) (*hindsight.Proof, error) {
	for _, tip.Root = range q.successors(w, answers) {
		proof, err := q.provedIn(search, tip, answers)
		if proof != nil && q.seats(tip.Root) && proof.Height == tip.Height+1 {
			proof, err = q.provedAfterSeating(ctx, search, tip, answers)
		}
		if proof != nil || err != nil {
			return proof, err
		}
	}
	return nil, nil
}

// provedIn weighs the answers and the gateways' files under one set.
func (q inquiry) provedIn(search *hindsight.Search, tip hindsight.Tip, answers []answer) (*hindsight.Proof, error) {
	for _, a := range answers {
		if proofs, err := search.Weigh(tip, a.Name, a.untrusted); err != nil {
			return nil, err
		} else if len(proofs) > 0 {
			return proofs[0], nil
		}
	}
	if q.acceptsLoss() {
		return nil, nil
	}
	return notedByGateways(q.asker, search, tip), nil
}

// provedAfterSeating passes over the block that the order itself adds. It asks again, since a witness may show only
// the first block after the one that it is asked about.
func (q inquiry) provedAfterSeating(
	ctx context.Context, search *hindsight.Search, tip hindsight.Tip, answers []answer,
) (*hindsight.Proof, error) {
	tip.Height++
	proof, err := q.provedIn(search, tip, answers)
	if proof == nil && err == nil {
		err = search.Run(ctx, tip, func(found hindsight.Finding) bool {
			proof = found.Proof
			return false
		})
	}
	return proof, err
}

// toldOfAnotherOrder lists the members that show that one has been carried out since the data. Its validators may have
// confirmed calls, and stopped before they showed those blocks to anybody. An order that is overruled does not count.
// This very order counts if it was carried out on shorter data, since the blocks that followed may be below the tip.
func (q inquiry) toldOfAnotherOrder(w witnesses, answers []answer) (told []hindsight.Unheard) {
	tip := hindsight.Tip{Root: q.data.Tip.Root, Registry: q.data.Registry}
	overruled := q.overruled(w, answers)
	for _, a := range answers {
		isListed := slices.ContainsFunc(told, func(u hindsight.Unheard) bool { return u.Witness == a.Of })
		if isListed || a.Of.Role != hindsight.Member {
			continue
		}
		others := slices.DeleteFunc(unseatingsIn(a.untrusted), func(u unseating) bool {
			_, void := overruled[dismissedSince(replacedIn(u.Generation)).Error()]
			same := u.Order != nil && w.isReplacedBy(tip, u.Order) && q.seats(seatedBy(q.asker, u.Order))
			return void || same && u.Generation.Height > q.data.Height
		})
		if in := w.unseatedBy(tip, others); !in.IsZero() {
			why := fmt.Errorf("an order has replaced its validators in generation %s", in)
			told = append(told, hindsight.Unheard{Witness: a.Of, Source: a.Name, Why: why})
		}
	}
	return told
}

// overruled goes by the notes that a node would have at its start: the data's, its own, and its siblings'.
func (q inquiry) overruled(w witnesses, answers []answer) map[string][]string {
	untrusted := slices.Concat(q.notes, bookOf(q.asker).OwnDismissals())
	for _, a := range answers {
		if a.Of.Role == hindsight.Sibling {
			untrusted = append(untrusted, a.untrusted...)
		}
	}
	return w.overruledIn(q.data.Tip.Root, notesIn(untrusted))
}
