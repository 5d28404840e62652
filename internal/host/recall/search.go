package recall

import (
	"bytes"
	"fmt"
	"sort"
	"strings"
	"sync"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// A search reads one block, and then twice as many each time up to mostAtOnce. So an attempt that has time for one
	// block gets further, and a distant archive's round trips overlap.
	mostAtOnce         = 8
	rememberedSearches = 4096
)

type sought struct{ service, key string }

// unread are the next heights of a search, going up and going down. No block between them has its call.
type unread [2]uint64

// search reads the blocks around a key's date. The broker forgets no key whose call settled outside them. They may be
// gigabytes, so a search that fails or is given up goes on where it was.
func (c *Calls) search(
	history History, latest uint64, service string, status *ferryv1.CallStatus,
) (*ferryv1.CallStatus, error) {
	call := sought{strings.Clone(service), strings.Clone(status.GetKey())}
	next, begun := c.searches.Get(call)
	if !begun || next[0] > latest+1 {
		first, err := c.firstSince(history, latest, call.dateMs())
		if err != nil {
			return nil, err
		}
		next, begun = unread{first, first - 1}, first <= latest
	}
	// Nearly every call settles just after its date, so later blocks come first.
	for way, step := range [...]uint64{1, ^uint64(0)} {
	run:
		for atOnce := 1; next[way] >= 1 && next[way] <= latest; atOnce = min(2*atOnce, mostAtOnce) {
			var heights []uint64
			for height := next[way]; height >= 1 && height <= latest && len(heights) < atOnce; height += step {
				heights = append(heights, height)
			}
			for _, look := range c.lookIn(history, heights, call) {
				// A block that is passed over may be the one.
				if look.found != nil || look.err != nil {
					return look.found, look.err
				} else if !look.near {
					break run
				}
				if next[way] += step; begun {
					c.searches.Add(call, next)
				}
			}
		}
	}
	return status, nil
}

func (s sought) dateMs() int64 {
	ms, _ := txn.KeyDate(s.key)
	return ms
}

// firstSince returns the first block that is no earlier than a time, or else the one after latest.
func (c *Calls) firstSince(history History, latest uint64, timeMs int64) (first uint64, failure error) {
	if first, failure = c.since(timeMs); failure != nil {
		return 0, failure
	}
	reached := func(height uint64) bool {
		var b *block
		if failure == nil {
			b, failure = c.block(history, height)
		}
		return b == nil || b.timeMs >= timeMs
	}
	first = min(first, latest+1)
	if first <= latest && !reached(first) {
		first += uint64(sort.Search(int(latest+1-first), func(i int) bool { return reached(first + uint64(i)) }))
	}
	return first, failure
}

// A look is what one block says of a call.
type look struct {
	// near says that the call could have settled in it.
	near  bool
	found *ferryv1.CallStatus
	err   error
}

// lookIn reads blocks side by side, and keeps none of them.
func (c *Calls) lookIn(history History, heights []uint64, call sought) []look {
	looks := make([]look, len(heights))
	var reading sync.WaitGroup
	for i, height := range heights {
		reading.Go(func() {
			b, err := c.block(history, height)
			l := look{near: err == nil && txn.SettledNearDate(call.dateMs(), b.timeMs), err: err}
			if l.near {
				l.found, l.err = c.find(b, call.service, call.key)
			}
			looks[i] = l
		})
	}
	reading.Wait()
	return looks
}

// find returns nil if the block did not settle the key's call.
func (c *Calls) find(b *block, service, key string) (*ferryv1.CallStatus, error) {
	if !bytes.Contains(b.outcomes, []byte(key)) {
		return nil, nil
	}
	for outcome, err := range b.tokens.Outcomes(b.outcomes) {
		if err != nil {
			return nil, fmt.Errorf("outcomes of block %d of %s: %w", b.height, c.ledger, err)
		}
		if outcome.Key == key && outcome.Pair.From == service {
			return c.statusOf(&outcome, b)
		}
	}
	return nil, nil
}
