package judge

import (
	"math"
	"sort"

	"tidewater.example/ferry/harness/audit/history"
)

// receipts gives each ended call the first block of its source that can have had its receipt. Where the history does
// not show one, that is the block of its outcome.
func (j *court) receipts() map[*call]uint64 {
	decided := map[*call]uint64{}
	for _, ledger := range j.Ledgers {
		for _, e := range ledger.Received {
			decided[j.at(e.Pair, e.Index)] = e.Height
		}
	}
	receipts := map[*call]uint64{}
	for pair, calls := range j.pairs {
		from, _ := history.Split(pair.From)
		to, service := history.Split(pair.To)
		for _, c := range calls {
			if c.outcome == nil {
				continue
			}
			height, known := decided[c]
			if service == history.Missing { // It has no listing, and is decided when it comes.
				height, known = j.arrival(from, to, c.locked.Height), true
			}
			if receipts[c] = c.outcome.Height; known {
				receipts[c] = min(c.outcome.Height, max(c.locked.Height+1, j.arrival(to, from, height)))
			}
		}
	}
	return receipts
}

// arrival returns the first block of one ledger that can have had a message which the other made at a height: the one
// after the last whose seal acks only earlier blocks' segments. A block that saves a call seals it, unless it is over
// the peer's intake rate, and so shows what it had taken.
func (j *court) arrival(from, to string, made uint64) uint64 {
	sent, acks := j.Ledgers[from].Seals[to], j.Ledgers[to].Seals[from]
	var earlier uint64
	if n := sort.Search(len(sent), func(i int) bool { return sent[i].Height >= made }); n > 0 {
		earlier = sent[n-1].Head
	}
	switch n := sort.Search(len(acks), func(i int) bool { return acks[i].Ack > earlier }); {
	case len(sent) == 0 || n == len(acks):
		return math.MaxUint64
	case n == 0:
		return 1
	default:
		return acks[n-1].Height + 1
	}
}
