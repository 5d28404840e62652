package check

import (
	"slices"

	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// slot is all that the two ledgers say about one index. What they do not say is nil.
type slot struct {
	send, execution, handler *record.Run
	verdict, outcome         *record.Verdict
	commit                   *record.Commit
	// deferral is the verdict Pending, which verdict never is.
	deferral *record.Verdict
}

// id is the call in the slot, if any handler saw it.
func (s *slot) id() app.ID {
	for _, run := range [...]*record.Run{s.send, s.execution, s.handler} {
		if run != nil {
			return run.ID
		}
	}
	return 0
}

// pairJudge judges one pair after another, reusing its buffers.
type pairJudge struct {
	*checker
	report *Report

	pair                uint32
	source, destination *record.Ledger
	// If a worker serves the pair, its store must have the verdicts up to the height due.
	served bool
	due    uint32
	stalls stalls
	// slots holds index 1 at position 0.
	slots  []slot
	buffer []byte
}

func (j *pairJudge) violate(kind Kind, index uint32, format string, args ...any) {
	j.report.violate(kind, j.place(j.pair, index), format, args...)
}

func (j *pairJudge) judge(pair uint32) {
	history := &j.histories[pair]
	entries := len(history.sends) + len(history.executions) + len(history.verdicts) + len(history.outcomes) +
		len(history.handlers) + len(history.commits) + len(history.offers)
	if entries == 0 {
		return
	}
	j.pair, j.source, j.destination = pair, j.homes[j.Pairs[pair].From], j.homes[j.Pairs[pair].To]
	if j.source == nil || j.destination == nil {
		j.violate(IncompleteRecord, 0, "one of its ledgers was not collected")
		return
	}
	service := j.Pair(pair).To.Service
	j.due, j.served = j.destination.Workers[service]
	j.stalls = stalls{
		limitMs: j.destination.StallLimitsMs[service], arrivals: history.arrivals,
		firstOffered: j.firstOffered(history.offers),
	}
	j.slots = j.slots[:0]
	runIndex := func(run *record.Run) uint32 { return run.Index }
	verdictIndex := func(verdict *record.Verdict) uint32 { return verdict.Index }
	// An index can pass the number of entries only beside a gap, so this bounds the slots.
	limit := uint32(entries)
	deal(j, limit, column[record.Run]{
		"saved", j.source.Runs, history.sends, runIndex, func(s *slot) **record.Run { return &s.send }, true,
	})
	inOrder, second := j.splitVerdicts(history.verdicts)
	deal(j, limit, column[record.Verdict]{
		"decided", j.destination.Verdicts, inOrder, verdictIndex,
		func(s *slot) **record.Verdict { return &s.verdict }, true,
	})
	j.dealSecondVerdicts(second)
	deal(j, limit, column[record.Run]{
		"executed", j.destination.Runs, history.executions, runIndex,
		func(s *slot) **record.Run { return &s.execution }, false,
	})
	deal(j, limit, column[record.Verdict]{
		"settled", j.source.Outcomes, history.outcomes, verdictIndex,
		func(s *slot) **record.Verdict { return &s.outcome }, true,
	})
	deal(j, limit, column[record.Run]{
		"handled", j.source.Runs, history.handlers, runIndex, func(s *slot) **record.Run { return &s.handler }, false,
	})
	commitIndex := func(commit *record.Commit) uint32 { return commit.Index }
	deal(j, limit, column[record.Commit]{
		"committed", j.destination.Commits, j.judgePendingCommits(j.judgeCopies(history.commits)), commitIndex,
		func(s *slot) **record.Commit { return &s.commit }, true,
	})
	for i := range j.slots {
		j.judgeSlot(uint32(i+1), &j.slots[i])
	}
	j.judgeOffers(history.offers)
	j.judgeSource(history.source, history.outcomes)
	j.judgeDestination(history.destination, history.verdicts)
}

// column is one kind of event on a pair, in the order in which it happened.
type column[T any] struct {
	verb      string
	table     []T
	positions []uint32
	index     func(*T) uint32
	field     func(*slot) **T
	// dense is set if the event happens to every index, and not just to some.
	dense bool
}

// deal puts a column's events in their slots, and holds them to promise 2.
func deal[T any](j *pairJudge, limit uint32, events column[T]) {
	var highest uint32
	for _, position := range events.positions {
		event := &events.table[position]
		index := events.index(event)
		if index == 0 || index > limit {
			j.violate(Gap, index, "%s far from any other index", events.verb)
			continue
		}
		if have := len(j.slots); int(index) > have {
			j.slots = slices.Grow(j.slots, int(index)-have)[:index]
			clear(j.slots[have:])
		}
		field := events.field(&j.slots[index-1])
		if *field != nil {
			j.violate(Repeated, index, "%s twice", events.verb)
			continue
		}
		if j.slots[index-1].deferral != nil {
			*field = event
			continue
		}
		if index < highest {
			j.violate(Swapped, index, "%s after index %d", events.verb, highest)
		}
		*field, highest = event, max(highest, index)
	}
	for index := uint32(1); events.dense && index < highest; index++ {
		if s := &j.slots[index-1]; *events.field(s) == nil && s.deferral == nil {
			j.violate(Gap, index, "never %s, though index %d was", events.verb, highest)
		}
	}
}
