package broker

import (
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
)

// A service numbers the calls that it defers, so that those which are still pending can be listed without a scan.

// roster has the bounds of those numbers. Every call before first has ended.
type roster struct{ first, end uint64 }

const (
	// rosterSkips is how many ended calls first may pass when one more ends. Being over one lets it catch up.
	rosterSkips = 8
	// rosterPage is how many numbers one listing looks at. It ends sooner once it has rosterPageBytes, as legs may.
	rosterPage      = 4096
	rosterPageBytes = 1 << 20
)

func rosterOwner(service string) []byte { return codec.AppendBytes(nil, service) }

func (s *state) roster(owner []byte) roster {
	r := codec.NewReader(s.reader.Get(s.keys.plain(tagRoster, owner)))
	return roster{r.Uint(), r.Uint()}
}

func (b *Block) setRoster(owner []byte, r roster) {
	b.set(b.keys.plain(tagRoster, owner), codec.AppendUints(b.value[:0], r.first, r.end))
}

func (b *Block) enrol(p *pair, index uint64, deadlineMs int64) (number uint64) {
	owner := rosterOwner(p.name.To)
	r := b.roster(owner)
	entry := append(codec.AppendUints(b.value[:0], index, b.env.Height, uint64(deadlineMs)), p.id...)
	b.set(b.keys.numbered(tagRoster, owner, r.end), entry)
	b.setRoster(owner, roster{r.first, r.end + 1})
	return r.end
}

func (b *Block) strike(service string, number uint64) {
	owner := rosterOwner(service)
	b.store.Delete(b.keys.numbered(tagRoster, owner, number))
	r := b.roster(owner)
	for last := min(r.first+rosterSkips, r.end); r.first < last; r.first++ {
		if b.store.Get(b.keys.numbered(tagRoster, owner, r.first)) != nil {
			break
		}
	}
	b.setRoster(owner, r)
}

// Pending lists some of a service's pending calls, in the order in which it deferred them. It reads on from a position,
// which starts at zero, and returns the next, or zero at the end.
func (v *View) Pending(service string, from uint64) (calls []*ferryv1.PendingCall, next uint64) {
	owner := rosterOwner(service)
	r := v.roster(owner)
	if r.first = min(max(r.first, from), r.end); r.end-r.first > rosterPage {
		r.end, next = r.first+rosterPage, r.first+rosterPage
	}
	entries := v.numberedKeys(tagRoster, owner, r.first, r.end)
	if ahead, readsAhead := v.reader.(kv.Prefetcher); readsAhead {
		ahead.Prefetch(entries)
	}
	number, size := r.first, 0
	for key := range entries {
		if size >= rosterPageBytes {
			return calls, number
		}
		number++
		if stored := v.reader.Get(key); stored != nil {
			call, l := v.enrolled(stored)
			if l != nil {
				l.describe(call)
			}
			calls, size = append(calls, call), size+proto.Size(call)
		}
	}
	return calls, next
}

// enrolled decodes an entry of a roster, and returns the call's leg if it is one.
func (v *View) enrolled(stored []byte) (*ferryv1.PendingCall, *leg) {
	in := codec.NewReader(stored)
	call := &ferryv1.PendingCall{Index: in.Uint(), Height: in.Uint(), DeadlineUnixMs: in.Int()}
	_, peer, name := readPairID(in.Rest())
	call.Pair = &ferryv1.Pair{
		From: peer + "/" + name.From, To: v.broker.config.Ledger + "/" + name.To, Lane: uint32(name.Lane),
	}
	return call, v.legAt(v.pair(v.routesWith(peer), false, name), call.Index)
}
