package broker

import (
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
)

// usage is what holds slots in one window (R8).
//
// On the source, calls and bytes are those whose receipts have not arrived, and outcomes and
// resultBytes the receipts that wait to be applied. On the destination, calls and bytes are those
// whose receipts are not acked, and resultBytes the results in those receipts.
type usage struct{ calls, bytes, outcomes, resultBytes uint64 }

func (u *usage) append(out []byte) []byte {
	return codec.AppendUints(out, u.calls, u.bytes, u.outcomes, u.resultBytes)
}

func (u *usage) read(r *codec.Reader) {
	u.calls, u.bytes, u.outcomes, u.resultBytes = r.Uint(), r.Uint(), r.Uint(), r.Uint()
}

// share is one service's usage of a route, at one of its ends.
type share struct {
	usage
	credit credit
	listed listed
	// unsealed is the load of a callee's calls that are in outboxes.
	unsealed uint64
	// movedMs is when a callee's waitlisted calls last got on, if it has any.
	movedMs               int64
	key                   []byte
	wished, loaded, dirty bool
}

// append leaves out the last parts while they are zero, as they are under older rules.
func (s *share) append(out []byte) []byte {
	out = s.usage.append(out)
	hasLast := s.unsealed > 0 || s.movedMs > 0
	hasListed := s.listed != listed{} || hasLast
	if s.credit != (credit{}) || hasListed {
		out = codec.AppendUints(out, s.credit.calls, s.credit.bytes)
	}
	if hasListed {
		out = codec.AppendUints(out, s.listed.calls, s.listed.bytes)
	}
	if hasLast {
		out = codec.AppendUints(out, s.unsealed, uint64(s.movedMs))
	}
	return out
}

func (s *share) read(r *codec.Reader) {
	s.usage.read(r)
	if r.Len() > 0 {
		s.credit = credit{r.Uint(), r.Uint()}
	}
	if r.Len() > 0 {
		s.listed = listed{r.Uint(), r.Uint()}
	}
	if r.Len() > 0 {
		s.unsealed, s.movedMs = r.Uint(), r.Int()
	}
}

// findShares gives a source's pair its shares, which may not have been read yet.
func (s *state) findShares(p *pair, peer string) {
	find := func(source bool, service string) *share {
		found, key := s.decoded.shares.find(s.keys.share(peer, source, service), &s.arena)
		if key != nil {
			found.key = key
		}
		return found
	}
	p.caller, p.callee = find(true, p.name.From), find(false, p.name.To)
}

func (s *state) readShares(p *pair) {
	if p.caller == nil {
		s.findShares(p, p.routes.peer.Name)
	}
	for _, unread := range [2]*share{p.caller, p.callee} {
		if unread.loaded {
			continue
		}
		if stored := s.reader.Get(unread.key); stored != nil {
			reader := codec.NewReader(stored)
			unread.read(&reader)
			mustDecode("usage", reader.Done())
		}
		unread.loaded = true
	}
	p.windowed = true
}

// windows lists the four in which a source's call holds a slot.
func (s *state) windows(p *pair) [4]*usage {
	if !p.windowed {
		s.readShares(p)
	}
	return [4]*usage{&p.usage, &p.caller.usage, &p.callee.usage, &p.routes.outbound}
}

// handlerParts gives handlers one part in so many of each window, so that apps cannot keep their calls waitlisted.
const handlerParts = 16

// A claimant is who wants a place for a call. Each may fill more of a window than the one before.
type claimant int

const (
	anApp claimant = iota
	aHandler
)

func (h *handlerContext) claimant() claimant {
	if !h.queued {
		return anApp
	}
	return aHandler
}

// demand is what a window would hold with a new call of some size, as that call must count it.
func demand(window *usage, size uint64, limit usage, who claimant) usage {
	needs := usage{calls: 1, bytes: size}
	if who == anApp {
		needs = usage{calls: limit.calls/handlerParts + 1, bytes: max(size, limit.bytes/handlerParts)}
	}
	// Outcomes that wait do not count against a handler, since it may be the one that they wait for.
	if who == anApp {
		needs.calls, needs.bytes = needs.calls+window.outcomes, needs.bytes+window.resultBytes
	}
	return usage{calls: window.calls + needs.calls, bytes: window.bytes + needs.bytes}
}

// fullWindow names a window with no room for a call of this size, or returns "".
func (b *Block) fullWindow(p *pair, size uint64, who claimant) string {
	terms := &p.routes.peer.Send
	maxCalls := [4]uint64{terms.PairCalls, terms.RouteCalls / 2, terms.RouteCalls / 2, terms.RouteCalls}
	maxBytes := [4]uint64{terms.PairBytes, terms.RouteBytes / 2, terms.RouteBytes / 2, terms.RouteBytes}
	names := [4]string{"the pair", "the caller's half of the route", "the callee's half of the route", "the route"}
	for i, window := range b.windows(p) {
		limit := usage{calls: maxCalls[i], bytes: maxBytes[i]}
		use := demand(window, size, limit, who)
		if use.calls > maxCalls[i] {
			return fmt.Sprintf("%s to %s is at its limit of %d unsettled calls", names[i],
				p.routes.peer.Name, maxCalls[i])
		}
		if use.bytes > maxBytes[i] {
			return fmt.Sprintf("%s to %s is at its limit of %d unsettled bytes", names[i],
				p.routes.peer.Name, maxBytes[i])
		}
		var why string
		if window == &p.caller.usage || window == &p.routes.outbound {
			why = b.barredFromReserve(p, size, use, limit)
		}
		if why == "" && who == anApp {
			why = b.barredByOutcomes(p, window, use, limit)
		}
		if why != "" {
			return fmt.Sprintf("%s to %s %s", names[i], p.routes.peer.Name, why)
		}
	}
	if who != anApp {
		return ""
	}
	return b.lagging(p)
}

func (b *Block) takePlace(p *pair, size uint64) {
	for _, window := range b.windows(p) {
		window.calls, window.bytes = window.calls+1, window.bytes+size
	}
}

func (b *Block) saveShare(s *share) {
	if s.usage == (usage{}) && s.credit == (credit{}) && s.listed == (listed{}) && s.unsealed == 0 {
		b.store.Delete(s.key)
		return
	}
	b.set(s.key, s.append(b.value[:0]))
}
