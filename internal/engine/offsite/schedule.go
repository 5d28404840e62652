package offsite

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// Validators must choose the same block for a checkpoint, and exchange nothing about it. Each looks only at the blocks
// at which the ledger's time passes a multiple of its period. Periods are powers of two, so any two validators share
// all the moments of the slower. Each then goes by what the archive has, and stays due until that has a checkpoint.

const (
	// The period is at least leastPeriod, and wholePeriod while nothing is known to be lacking. A hub would otherwise
	// write its state every few blocks. See journal/surveys.md.
	leastPeriod, wholePeriod = time.Second, 8 * time.Second
	// A checkpoint is due once the later blocks weigh half as much as the last one, and at least leastWeight. A block
	// weighs its bytes, and blockWeight for the requests and the sync that it costs a restore.
	leastWeight, blockWeight = 32 << 20, 64 << 10
	// surveyEvery is the longest that a validator goes by what it last saw in the archive.
	surveyEvery = time.Minute
	// unwritten is how many of the last blocks may be on their way to the archive.
	unwritten = 2
)

// standing is what a validator has seen in the archive.
type standing struct {
	// height and size are those of the last checkpoint, and earlier is the height of the one before. Each may be zero.
	height, size, earlier uint64
	// whole says that there is a checkpoint, and a copy of each later block up to checked.
	whole   bool
	checked uint64
	// The checkpoint counts for these validators and readers.
	root    route.TrustRoot
	readers string
	at      time.Time
}

// schedule is safe for concurrent use.
type schedule struct {
	mu   sync.Mutex
	seen standing
	// began is when the node started.
	began time.Time
	// distrusted is the last block that may have got no copy, as before this node started.
	distrusted uint64
	// blocks counts those that the node has run since it learned of the checkpoint, and weight is theirs.
	blocks, weight uint64
	// run counts all that it has run, and moments has that as of the last blocks that could have a checkpoint.
	// By those, validators find one due at the same block, whenever each has learned of the last.
	run     tally
	moments []tally
	busy    bool
	took    time.Duration
}

// A tally is the number and weight of the blocks that a node has run up to a height.
type tally struct{ height, blocks, weight uint64 }

// mostMoments covers the time between two surveys, and the writing of a large checkpoint.
const mostMoments = 512

// isMoment reports whether the ledger's time passes a multiple of a period, rounded up, between two blocks.
func isMoment(period time.Duration, stored, next *ledgerv1.Block) bool {
	shift := bits.Len64(uint64(period.Milliseconds()))
	return stored.GetTimeUnixMs()>>shift != next.GetTimeUnixMs()>>shift
}

func (s *schedule) momentAt(height uint64) int {
	return slices.IndexFunc(s.moments, func(m tally) bool { return m.height == height })
}

func (s *schedule) distrustUpTo(height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.distrusted = max(s.distrusted, height)
}

func (s *schedule) last() standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen
}

// isStale holds sooner after a start. A move restarts the nodes one at a time, and until the last has moved, a block's
// copies may be divided between the places.
func (s *schedule) isStale(seen standing) bool {
	return time.Since(seen.at) > min(surveyEvery, max(mendEvery, time.Since(s.began)/3))
}

// doubted returns the last block that may have got no copy, or zero if the archive has been seen whole up to there.
func (s *schedule) doubted() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seen.whole && s.seen.checked >= s.distrusted {
		return 0
	}
	return s.distrusted
}

// begin reports whether to look at the archive for a checkpoint of a stored block. If so, the caller owes an end.
func (s *schedule) begin(root route.TrustRoot, readers string, stored *ledgerv1.Block, next Block) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.run.height = stored.GetHeight(); isMoment(leastPeriod, stored, next.Record) {
		s.moments = append(s.moments[max(len(s.moments)+1-mostMoments, 0):], s.run)
	}
	weight := blockWeight + uint64(next.size())
	s.blocks, s.weight, s.run.blocks, s.run.weight = s.blocks+1, s.weight+weight, s.run.blocks+1, s.run.weight+weight
	if s.distrusted == 0 {
		s.distrusted = stored.GetHeight()
	}
	least := leastPeriod
	outdated := s.seen.checked < s.distrusted || !s.seen.root.Equal(root) || s.seen.readers != readers
	if s.seen.whole && !outdated {
		least = wholePeriod
	}
	if s.busy || stored.GetHeight() < 2 || !isMoment(max(least, 2*s.took), stored, next.Record) {
		return false
	}
	s.busy = outdated || s.isStale(s.seen) || s.isDue(stored.GetHeight())
	return s.busy
}

// end is told how long it took to write a checkpoint, or zero.
func (s *schedule) end(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy = false; took > 0 {
		s.took = took
	}
}

// isDue needs the lock. It takes the blocks that the node has not run for as heavy as the rest.
func (s *schedule) isDue(height uint64) bool {
	later, blocks, weight := height-min(height, s.seen.height), s.blocks, s.weight
	if from, to := s.momentAt(s.seen.height), s.momentAt(height); from >= 0 && to > from {
		blocks, weight = s.moments[to].blocks-s.moments[from].blocks, s.moments[to].weight-s.moments[from].weight
	}
	return !s.seen.whole || later*(weight/max(blocks, 1)) >= max(leastWeight, s.seen.size/2)
}

// learn reports whether a checkpoint of a height is due, given what the archive has.
func (s *schedule) learn(seen standing, height uint64) (due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seen.height != s.seen.height && s.blocks > 0 {
		s.blocks, s.weight = 1, s.weight/s.blocks
	}
	s.seen = seen
	return seen.height < height && s.isDue(height)
}

// turn is how long a validator leaves a checkpoint to those before it. The first few all vouch for it, and read back
// what the very first writes. The others step in if those fail.
func (s *schedule) turn(seat Seat) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seat.isFirst() {
		return time.Duration(seat.position()) * leastPeriod / 8
	}
	return max(leastWait, time.Duration(s.seen.size/slowestCheckpoint)*time.Second)
}

const (
	// slowestCheckpoint is in bytes a second.
	slowestCheckpoint = 32 << 20
	// leastWait covers the first validators' turns, and the two dozen requests that each makes one after another.
	leastWait = 2 * time.Second
)
