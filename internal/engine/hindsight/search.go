package hindsight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// patience covers a handshake with a distant node, or a few requests to a bucket.
	patience = 3 * time.Second
	// askWithin ends a request that will never be answered, so that another can be made.
	askWithin = time.Minute
	// A silent source is asked again after an eighth of the time so far. The longest wait is short while the node
	// cannot go on without an answer.
	shortestWait, longestUrgentWait, longestWait = 100 * time.Millisecond, 5 * time.Second, 5 * time.Minute
	// Each round lists the sources afresh, so it waits at least this long for each.
	waitPerSource = time.Millisecond
)

// ErrNotYet is what a source has said until its first request ends.
var ErrNotYet = errors.New("it has not answered")

// ErrDismissed is the answer of a source that has shown the member's own word that these validators must not run again.
// It holds up any start, and ends a node that has gone on.
var ErrDismissed = errors.New("these validators must not run again")

// Source is somewhere outside a node that may have seen later blocks.
type Source struct {
	Name string
	// Of is zero unless it speaks for a witness that may be waited for.
	Of Witness
	// Reserve says that a sibling asks it. Among many sources, a start that is not cold turns to it only if another
	// node of its member does not answer. Siblings show each other what they find.
	Reserve bool
	// Overruled says that the operator has set aside any dismissal that it has shown.
	Overruled bool
	// Ask fails if the source may have seen more than it shows. What it does show counts all the same.
	Ask func(ctx context.Context, tip Tip) (untrusted [][]byte, err error)
}

// Sources lists them as they now are, since a peer may change its nodes while it is awaited.
// Nil is for a ledger that is known to have no witness.
type Sources func() []Source

// Fixed lists sources that never change.
func Fixed(sources ...Source) Sources { return func() []Source { return sources } }

// Proceeding is the source that stands for an operator's word to go on.
func Proceeding() Source {
	return Source{
		Name: "its operator", Of: Witness{Role: Operator, Quorum: 1},
		Ask: func(context.Context, Tip) ([][]byte, error) { return nil, nil },
	}
}

// Finding is what the sources have said so far.
type Finding struct {
	// Proof is the highest, or nil.
	Proof *Proof
	// Fresh are those that have come since the last finding.
	Fresh []*Proof
	// Unknown says why each source that may have seen later blocks has not told, by its name.
	Unknown map[string]error
	// Unheard are the witnesses that have not denied a later block, by name.
	Unheard []Unheard
	// Awaited says why the node may not go on without more answers. It is "" if it may.
	Awaited string
	// Doubted are the peers that it may go on without, but must not call until they have answered.
	Doubted []string
}

// Search is one node's. It is safe for concurrent use.
type Search struct {
	verifiers *route.Verifiers
	sources   Sources
	disk      vfs.FS
	dir       string
	word      watermark.Word

	mu     sync.Mutex
	memory memory
	// unstored says that the memory has noted blocks which the disk lacks.
	unstored bool
}

// Open reads the memory in a directory.
func Open(disk vfs.FS, dir string, verifiers *route.Verifiers, sources Sources) (*Search, error) {
	if sources == nil {
		sources = Fixed(Proceeding())
	}
	recalled, err := recall(disk, dir)
	return &Search{
		verifiers: verifiers, sources: sources, disk: disk, dir: dir, word: recalled.Word,
		memory: recalled,
	}, err
}

// Kept returns the proof that was last kept, if it is still of a block after the tip.
func (s *Search) Kept(tip Tip) *Proof { return s.recalled(tip) }

// sourcesFor puts any fence first, so that it waits for no turn.
func (s *Search) sourcesFor(tip Tip) []Source {
	if tip.CheckFence == nil {
		return s.sources()
	}
	return append([]Source{{
		Name: "its gate", Of: Witness{Role: Fence, Quorum: 1},
		Ask: func(ctx context.Context, tip Tip) ([][]byte, error) { return nil, tip.CheckFence(ctx, tip.Height) },
	}}, s.sources()...)
}

// reply is the end of one request.
type reply struct {
	source    string
	of        Witness
	untrusted [][]byte
	err       error
	took      time.Duration
}

// Run asks each source until it answers, or ctx ends. Once all have replied or had their patience, it reports what it
// knows, and again whenever that may have changed, for as long as report returns true. The caller keeps any proof.
func (s *Search) Run(ctx context.Context, tip Tip, report func(Finding) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var awaited string
	tip.Earlier = s.earlier(tip)
	// It is settled once the node may go on, and stays so whoever joins meanwhile.
	began, settled, doubts := time.Now(), tip.Running, false
	p := &poll{
		ctx: ctx, tip: s.vouched(tip), replies: make(chan reply), highest: s.recalled(tip),
		said: map[string]error{}, open: map[string]bool{}, proved: map[string]bool{},
		reserves: map[Witness][]Source{}, doubting: tip.Running || s.IsInDoubt(),
	}
	p.ask(s.sourcesFor(tip), true)
	patient, again := time.After(patience), time.After(p.retryAfter(0, false))
	// Until the first finding, each source's patience counts from its turn.
	reported := false
	// A fenced ledger gives its members one patience between them.
	var shared <-chan time.Time
	if tip.CheckFence != nil {
		shared = time.After(patience)
	}
	for overdue := false; ; {
		// A finding costs as much as there are sources, so replies that come together share one.
		if len(p.open) == 0 || patient == nil || overdue && !reported && p.hearing().isFenced() {
			patient, reported = nil, true
			if !settled {
				if tip.IsCold() && tip.awaited(p.hearing()) == "" {
					p.ask(s.sourcesFor(tip), false) // The answers may have named more members.
				}
				awaited = tip.awaited(p.hearing())
				settled = awaited == ""
			}
			found := p.finding(awaited)
			if settled {
				var err error
				if found.Doubted, err = s.noteDoubt(tip, found.Unheard); err != nil {
					return err
				}
			}
			doubts = found.Doubted != nil
			if p.idlers.slow = doubts; !report(found) || len(found.Unknown) == 0 && settled {
				return nil
			}
		}
		if p.dispatch() && !reported {
			patient = time.After(patience)
		}
		select {
		case r := <-p.replies:
			proofs, err := s.Weigh(tip, r.source, r.untrusted)
			if err != nil {
				return err
			}
			isInDoubt := doubts || p.doubting
			if settled && errors.Is(r.err, ErrDismissed) {
				return fmt.Errorf("%s: %w", r.source, r.err)
			} else if settled && errors.Is(r.err, sighting.ErrOldData) &&
				(!isInDoubt || !errors.Is(r.err, sighting.ErrLostSegment) && !s.isBare(tip, r)) {
				r.err = nil // It has shown what it has, and the ledger may have made more segments since the tip.
			}
			p.take(r, proofs)
			if patient == nil {
				patient = time.After(shortestWait)
			}
		case <-again:
			p.ask(s.sourcesFor(tip), true)
			if awaited != "" {
				p.askForTheUnheard()
				p.askOneAgain()
			}
			again = time.After(p.retryAfter(time.Since(began), settled && !doubts))
		case <-p.idlers.due:
			p.idlers.due = nil
		case <-shared:
			overdue = true
		case <-p.pace.lulled.C:
			p.pace.makeWay()
		case <-patient:
			if patient = nil; !reported && (p.unasked > 0 || p.askForTheSilent()) {
				patient = time.After(patience)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// isBare reports whether a member's node has shown no block that may hold the segment which it says it has taken. A
// restored one has its cursor and no attestations. That is all that tells of a lost call if it runs 0.7.0, and so gives
// no link.
func (s *Search) isBare(tip Tip, r reply) bool {
	return r.of.Role == Member && !slices.ContainsFunc(r.untrusted, func(untrusted []byte) bool {
		proof := s.Check(Tip{GenesisMs: tip.GenesisMs, Root: tip.Root}, r.source, untrusted)
		return proof == nil || proof.Height > tip.Height // Later validators may have signed one that fails.
	})
}

func (p *poll) retryAfter(sofar time.Duration, settled bool) time.Duration {
	least := max(shortestWait, time.Duration(len(p.sources))*waitPerSource)
	if settled {
		return min(max(time.Second, least, sofar), longestWait)
	}
	return min(max(least, sofar/8), longestUrgentWait)
}
