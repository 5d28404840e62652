package inspect

import (
	"cmp"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
)

// What is not in a ledger's state is each node's own word. Here it is weighed, so that a faulty node can neither make
// up a figure nor hide one. What too few nodes say is shown under their names, and explains nothing else.
// See journal/one-nodes-word.md.

// namesOf lists the nodes of whose answers something is true.
func namesOf(answers []probed, holds func(probed) bool) (names []string) {
	for _, answer := range answers {
		if holds(answer) {
			names = append(names, answer.Name)
		}
	}
	return names
}

// witnesses has one answer for each seat, and says how many must include a sound one. The zero value shows nothing.
type witnesses[Answer any] struct {
	answers []Answer
	enough  int
}

// witnessesOf takes a part of each answer that has it.
func witnessesOf[Part any](answers []probed, seats light.Set, part func(probed) *Part) witnesses[*Part] {
	names := namesOf(answers, func(answer probed) bool { return part(answer) != nil })
	if !seats.Vouch(names...) {
		return witnesses[*Part]{}
	}
	if seats.Count(names...) > 0 {
		names = seats.Distinct(names...)
	}
	w := witnesses[*Part]{enough: seats.Enough()}
	for _, answer := range answers {
		if slices.Contains(names, answer.Name) {
			w.answers = append(w.answers, part(answer))
		}
	}
	return w
}

// narrowed gives a part of each answer, which may be missing.
func narrowed[Answer, Part any](w witnesses[Answer], part func(Answer) Part) witnesses[Part] {
	parts := witnesses[Part]{make([]Part, len(w.answers)), w.enough}
	for i, answer := range w.answers {
		parts.answers[i] = part(answer)
	}
	return parts
}

// reached is the greatest figure that enough witnesses give or pass.
func reached[Answer any, Figure cmp.Ordered](w witnesses[Answer], figure func(Answer) Figure) (none Figure) {
	if w.enough == 0 || len(w.answers) < w.enough {
		return none
	}
	figures := narrowed(w, figure).answers
	slices.Sort(figures)
	return figures[len(figures)-w.enough]
}

// reachedEach is reached for each place of a list.
func reachedEach[Answer any, Figure cmp.Ordered](w witnesses[Answer], list func(Answer) []Figure) []Figure {
	figures := make([]Figure, reached(w, func(answer Answer) int { return len(list(answer)) }))
	for i := range figures {
		figures[i] = reached(w, func(answer Answer) (none Figure) {
			if own := list(answer); i < len(own) {
				return own[i]
			}
			return none
		})
	}
	return figures
}

// commonest returns the word that most witnesses give, other than the zero value, and how many do.
func commonest[Answer any, Word comparable](w witnesses[Answer], word func(Answer) Word) (best Word, most int) {
	var none Word
	counts := map[Word]int{}
	for _, answer := range w.answers {
		if said := word(answer); said != none {
			if counts[said]++; counts[said] > most {
				best, most = said, counts[said]
			}
		}
	}
	return best, most
}

// agreedEntries joins the entries of a list that enough witnesses have under one key. The others' entries are nil.
func agreedEntries[Answer, Entry any, Key comparable](
	w witnesses[Answer], list func(Answer) []*Entry, keyOf func(*Entry) Key, join func(Key, witnesses[*Entry]) *Entry,
) (joined []*Entry) {
	var keys []Key
	byKey := map[Key][]*Entry{}
	for i, answer := range w.answers {
		for _, entry := range list(answer) {
			key := keyOf(entry)
			if byKey[key] == nil {
				keys, byKey[key] = append(keys, key), make([]*Entry, len(w.answers))
			}
			byKey[key][i] = entry
		}
	}
	for _, key := range keys {
		if same := (witnesses[*Entry]{byKey[key], w.enough}); len(present(same).answers) >= w.enough {
			joined = append(joined, join(key, same))
		}
	}
	return joined
}

// present leaves out the witnesses that have no entry.
func present[Entry any](w witnesses[*Entry]) witnesses[*Entry] {
	w.answers = slices.DeleteFunc(slices.Clone(w.answers), func(entry *Entry) bool { return entry == nil })
	return w
}

// weigh records what the nodes of an own ledger say beside its state.
func (r *reading) weigh(answers []probed, seats light.Set) {
	r.noteStuck(answers, seats, r.routes.GetHeight())
	r.OverdueNodes = namesOf(answers, func(answer probed) bool { return answer.said.GetBlockOverdue() })
	r.BlockOverdue = seats.Vouch(r.OverdueNodes...)
	r.noteValidators(answers, seats)
	r.noteRecent(answers, seats)
	r.noteCursors(answers, seats)
	for i, f := range r.Troubles {
		same := func(report *ledgerv1.TroubleReport) bool {
			return Kind(words(report.Kind)) == f.Kind && report.Peer == f.From
		}
		r.Troubles[i].hearsay = !seats.Vouch(namesOf(answers, func(answer probed) bool {
			return slices.ContainsFunc(answer.said.GetTroubles(), same)
		})...)
	}
}

// noteCursors records how far each route has come in the nodes' mempools, and which relay has brought it there.
func (r *reading) noteCursors(answers []probed, seats light.Set) {
	surveys := witnessesOf(answers, seats, func(answer probed) *ledgerv1.SurveyResponse { return answer.survey })
	r.cursors = agreedEntries(surveys, (*ledgerv1.SurveyResponse).GetCursors, (*ledgerv1.Cursor).GetPeer,
		func(peer string, w witnesses[*ledgerv1.Cursor]) *ledgerv1.Cursor {
			carrier, _ := commonest(w, (*ledgerv1.Cursor).GetCarrier)
			return &ledgerv1.Cursor{
				Peer: peer, Pending: reached(w, dueUpTo), Carrier: Data(carrier).Printable(),
			}
		})
}

// dueUpTo leaves out what a mempool holds until its source answers, since that calls for no block.
func dueUpTo(cursor *ledgerv1.Cursor) uint64 {
	if cursor.GetUnassured() {
		return cursor.GetIncluded()
	}
	return cursor.GetPending()
}
