package broker

import (
	"iter"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// These tell a view's reader which records a long read will want. An adapter's is on another machine, and a worker's
// backlog would never get through one key at a time. No answer depends on them.

// readAheadRecords is how many pairs or calls are asked for together.
const readAheadRecords = 4096

// heldIn yields a route's held pairs of one local service, or of all.
func (v *View) heldIn(r *peerRoutes, service string) iter.Seq[*pair] {
	ahead, readsAhead := v.reader.(kv.Prefetcher)
	return func(yield func(*pair) bool) {
		var ids [][]byte
		for first := r.held.head; first < r.held.tail; first += readAheadRecords {
			places := v.numberedKeys(tagHeld, r.id, first, min(first+readAheadRecords, r.held.tail))
			if readsAhead {
				ahead.Prefetch(places)
			}
			// Other services' pairs are told by their ids, so passing one over costs one read and no memory.
			ids = ids[:0]
			for place := range places {
				id := v.reader.Get(place)
				source, _, name := readPairID(id)
				if service == "" || source && name.From == service || !source && name.To == service {
					ids = append(ids, id)
				}
			}
			v.prefetchPairs(ids)
			for _, id := range ids {
				if !yield(v.pairByID(id)) {
					return
				}
			}
		}
	}
}

func (v *View) numberedKeys(tag byte, owner []byte, first, end uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for number := first; number < end; number++ {
			if !yield(v.keys.numbered(tag, owner, number)) {
				return
			}
		}
	}
}

func (v *View) prefetchPairs(ids [][]byte) {
	if ahead, readsAhead := v.reader.(kv.Prefetcher); readsAhead {
		ahead.Prefetch(func(yield func([]byte) bool) {
			for _, id := range ids {
				if !yield(v.keys.plain(tagPair, id)) {
					return
				}
			}
		})
	}
}

// PrefetchInboxes prepares for the first of some reads, and returns for how many. That is at least one.
func (v *View) PrefetchInboxes(reads []*ledgerv1.InboxRead) (prepared int) {
	ahead, readsAhead := v.reader.(kv.Prefetcher)
	if !readsAhead {
		return len(reads)
	}
	reads = reads[:min(len(reads), readAheadRecords)]
	var ids, calls [][]byte
	for _, read := range reads {
		named := read.GetPair()
		peer, from, _ := strings.Cut(named.GetFrom(), "/")
		_, to, _ := strings.Cut(named.GetTo(), "/")
		ids = append(ids, appendPairID(nil, false, peer, route.Pair{From: from, To: to, Lane: uint8(named.GetLane())}))
	}
	v.prefetchPairs(ids)
	for ; prepared < len(reads) && len(calls) < readAheadRecords; prepared++ {
		read := reads[prepared]
		p, err := v.find(read.GetPair())
		if err != nil {
			continue // The read itself will say so.
		}
		after := p.done
		if read.GetRound() == p.round {
			after = min(max(after, read.GetAfter()), p.received)
		}
		last := min(p.received, after+uint64(min(read.GetLimit(), readAheadRecords)))
		for index := after + 1; index <= last; index++ {
			calls = append(calls, slices.Clone(v.keys.numbered(tagInbox, p.id, index)))
			if p.remarks > 0 {
				calls = append(calls, slices.Clone(v.keys.numbered(tagRemark, p.id, index)))
			}
		}
	}
	ahead.Prefetch(slices.Values(calls))
	return prepared
}
