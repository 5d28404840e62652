package hindsight

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/transport/wake"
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
	// foundingWithin is how long after its genesis time a ledger with no data is taken to be new.
	foundingWithin = time.Hour
)

var errNotYet = errors.New("it has not answered")

// Source is somewhere outside a node that may have seen later blocks.
type Source struct {
	Name string
	// Peer is set for a node of another ledger, which has answered once a Quorum of its nodes have.
	Peer   string
	Quorum int
	// Ask fails if the source may have seen more than it shows. What it does show counts all the same.
	Ask func(ctx context.Context, tip Tip) (untrusted [][]byte, err error)
}

// Sources lists them as they now are, since a peer may change its nodes while it is awaited. Nil has none.
type Sources func() []Source

// Fixed lists sources that never change.
func Fixed(sources ...Source) Sources { return func() []Source { return sources } }

// Finding is what the sources have said so far.
type Finding struct {
	// Proof is the highest, or nil.
	Proof *Proof
	// Unknown says why each source that may have seen later blocks has not told, by its name.
	Unknown map[string]error
	// Awaited says why the node may not go on without more answers. It is "" if it may.
	Awaited string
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
	// overdue are the sources that have used up their patience, and not answered since.
	overdue map[string]bool
}

// Open reads the memory in a directory.
func Open(disk vfs.FS, dir string, verifiers *route.Verifiers, sources Sources) (*Search, error) {
	if sources == nil {
		sources = Fixed()
	}
	recalled, err := recall(disk, dir)
	return &Search{
		verifiers: verifiers, sources: sources, disk: disk, dir: dir, word: recalled.Word,
		memory: recalled, overdue: map[string]bool{},
	}, err
}

// reply is the end of one request.
type reply struct {
	source    string
	untrusted [][]byte
	err       error
}

// Run asks each source until it answers, or ctx ends. Once all have replied or had their patience, it reports what it
// knows, and again after each further reply, for as long as report returns true. The caller keeps any proof.
func (s *Search) Run(ctx context.Context, tip Tip, report func(Finding) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := Finding{Proof: s.recalled(tip), Unknown: map[string]error{}}
	replies, expected := make(chan reply), map[string]bool{}
	var urgent atomic.Bool
	urgent.Store(true)
	var sources []Source
	pursued := map[string]bool{}
	list := func() {
		sources = s.sources()
		for _, source := range sources {
			if !pursued[source.Name] {
				pursued[source.Name], found.Unknown[source.Name] = true, errNotYet
				// Nobody waits for this goroutine, since a request to a hung file system cannot be ended.
				go pursue(ctx, source, s.vouched(tip), &urgent, replies)
			}
		}
	}
	list()
	for name := range pursued {
		if !s.isOverdue(name) {
			expected[name] = true
		}
	}
	impatient := time.NewTimer(patience)
	defer impatient.Stop()
	for {
		if len(expected) == 0 {
			if found.Awaited != "" {
				list()
			}
			found.Awaited = s.awaited(tip, sources, found.Unknown)
			urgent.Store(found.Awaited != "")
			if !report(Finding{found.Proof, maps.Clone(found.Unknown), found.Awaited}) || len(found.Unknown) == 0 {
				return nil
			}
		}
		select {
		case r := <-replies:
			delete(expected, r.source)
			if err := s.take(tip, r, &found); err != nil {
				return err
			}
		case <-impatient.C:
			for name := range expected {
				s.setOverdue(name, true)
			}
			clear(expected)
		case <-ctx.Done():
			return nil
		}
	}
}

// pursue asks one source until it has answered.
func pursue(ctx context.Context, source Source, tip Tip, urgent *atomic.Bool, replies chan<- reply) {
	for began := time.Now(); ; {
		asking, cancel := context.WithTimeout(ctx, askWithin)
		untrusted, err := source.Ask(asking, tip)
		cancel()
		select {
		case replies <- reply{source.Name, untrusted, err}:
		case <-ctx.Done():
			return
		}
		wait := min(max(shortestWait, time.Since(began)/8), longestUrgentWait)
		if !urgent.Load() {
			wait = min(max(time.Second, time.Since(began)), longestWait)
		}
		if err == nil || !wake.Sleep(ctx, wait) {
			return
		}
	}
}

func (s *Search) take(tip Tip, r reply, found *Finding) error {
	found.Unknown[r.source] = r.err
	if r.err == nil {
		delete(found.Unknown, r.source)
		s.setOverdue(r.source, false)
	}
	if rivalMs, forked := s.rivalOf(tip, r.untrusted); forked {
		if first, err := s.precedes(tip, rivalMs); first || err != nil {
			return err
		}
	}
	for _, attestation := range r.untrusted {
		proof := s.Check(tip, r.source, attestation)
		if proof != nil && (found.Proof == nil || proof.Height > found.Proof.Height) {
			found.Proof = proof
		}
	}
	return s.storeNoted()
}

// awaited returns "" once the node may go on. Data that may have gone back waits for one peer, since no pair could move
// until one answers. Data that is known to have gone back waits for them all.
func (s *Search) awaited(tip Tip, sources []Source, unknown map[string]error) string {
	if tip.Continuity == watermark.Unbroken {
		return ""
	}
	answers, answered := map[string]int{}, map[string]bool{}
	for _, source := range sources {
		if source.Peer != "" && unknown[source.Name] == nil {
			if answers[source.Peer]++; answers[source.Peer] == source.Quorum {
				answered[source.Peer] = true
			}
		}
	}
	wentBack := tip.lacksTraced()
	founding := tip.GenesisMs == 0 || time.Since(time.UnixMilli(tip.GenesisMs)) < foundingWithin
	// Empty data cannot tell whom the ledger has met, unless it is new.
	metAll := tip.Height == 0 && (wentBack || !founding)
	var silent []string
	for _, source := range sources {
		_, met := tip.Heads[source.Peer]
		if source.Peer != "" && (met || metAll) && !answered[source.Peer] && unknown[source.Name] != nil {
			silent = append(silent, source.Name)
		}
	}
	if len(silent) == 0 || len(answered) > 0 && !wentBack {
		return ""
	}
	example := slices.Min(silent)
	return fmt.Sprintf("it waits for another ledger to say whether it has seen later blocks than this data has "+
		"(%s: %v); start or reconnect that ledger, or"+
		" if you are certain that the data is the latest, use `ferry vouch`",
		example, unknown[example])
}

func (s *Search) isOverdue(source string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overdue[source]
}

func (s *Search) setOverdue(source string, is bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overdue[source] = is
}
