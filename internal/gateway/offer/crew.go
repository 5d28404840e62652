package offer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// crew is what a stream knows of the copies that share its service (W5). A copy's own gateway takes it out when it is
// silent. Other gateways do so only when blocks show nothing of it, as when that gateway has failed.
type crew struct {
	name uint32
	// lots has each lot's shift and then each kept pair's, as of the block readAt. It is empty until the first read.
	lots   []uint64
	readAt uint64
	// awaited has the copies that blocks must soon show at work.
	awaited map[uint32]awaited
	bench   bench
	absences
	keeps
}

func (c *crew) hasOthers() bool {
	return c != nil && slices.ContainsFunc(c.lots, func(shift uint64) bool { return txn.NameOf(shift) != c.name })
}

// holder names the copy that serves a pair. Until a read tells, that may be this one.
func (c *crew) holder(o *offered) uint32 { return c.holderOf(o.from, o.lot) }

func (c *crew) holderOf(from caller, lot int) uint32 {
	if len(c.lots) == 0 {
		return c.name
	}
	return txn.NameOf(shiftAmong(c.lots, c.kept, from, lot))
}

func shiftAmong(lots []uint64, kept map[caller]uint64, from caller, lot int) uint64 {
	return cmp.Or(kept[from], lots[lot])
}

func (s *stream) serves(o *offered) bool { return s.servesCaller(o.from, o.lot) }

func (s *stream) servesCaller(from caller, lot int) bool {
	return s.crew == nil || s.crew.holderOf(from, lot) == s.crew.name
}

// shiftOf is the shift whose votes the stream would ask for on a pair.
func (s *stream) shiftOf(o *offered) txn.Shift {
	if s.crew == nil || len(s.crew.lots) == 0 {
		return s.shift.Shift
	}
	return txn.Shift(shiftAmong(s.crew.lots, s.crew.kept, o.from, o.lot))
}

// roundOf is the pair's latest round that the stream knows of.
func (s *stream) roundOf(o *offered) uint64 {
	return s.shiftOf(o).Round(max(o.round, o.announced))
}

func (s *stream) crewOp(kind txn.Kind, name uint32) txn.Op {
	return txn.Op{Kind: kind, Service: s.service, Round: uint64(name) << 32}
}

// join returns once the copy has its lots. It never bids, and never stands by.
func (s *stream) join(ctx context.Context) error {
	if failure := s.leaveToOthers(ctx); failure != nil {
		return cause.Error(failure)
	}
	s.shift = shift{Shift: s.names.next(), begun: true, held: true}
	s.crew = &crew{name: s.shift.Name(), awaited: map[uint32]awaited{}}
	var before []submit.Entry
	if s.replaces != 0 {
		before = append(before, submit.Entry{Op: s.crewOp(txn.Leave, s.replaces)})
	}
	stranded, height := s.stranded(ctx)
	for _, name := range stranded {
		before = append(before, submit.Entry{Op: s.summonsOf(name, height)})
	}
	reply := s.await(ctx, append(before, submit.Entry{Op: s.crewOp(txn.Join, s.crew.name)})...)[len(before)]
	if reply.Code == event.Rejected {
		return cause.Error(s.makeRoom(ctx, reply))
	} else if reply.Failure != nil {
		return cause.Error(reply.Failure)
	}
	s.height, s.crew.settled = max(s.height, reply.Height), reply.Height+settlingBlocks
	s.crew.stranded, s.crew.joined = stranded, reply.Height
	return nil
}

func (c *crew) isIn(lots []uint64) bool {
	return slices.ContainsFunc(lots, func(shift uint64) bool { return txn.NameOf(shift) == c.name })
}

// copiesOf names the copies that have lots.
func copiesOf(lots []uint64) []uint32 {
	names := make([]uint32, len(lots))
	for i, shift := range lots {
		names[i] = txn.NameOf(shift)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// readLots returns the lots as of a block, or a later one.
func (s *stream) readLots(ctx context.Context, height uint64) ([]uint64, *ferryv1.Failure) {
	res, failure := s.gateway.Inbox(ctx, height, &ledgerv1.InboxRequest{Service: s.service})
	return res.GetCrew(), failure
}

// checkPlace ends the stream of a copy that has no lot, unless it sits out beside others. Its worker then joins anew.
func (s *stream) checkPlace(lots []uint64) error {
	if len(lots) < txn.Lots || !s.crew.isIn(lots) && !s.crew.bench.lasts(s.stallLimit) {
		return cause.Error(cause.Unavailable("other copies have taken this one's pairs"))
	}
	return nil
}

// followCrew takes the lots as a read found them. It returns false if some have changed hands.
func (s *stream) followCrew(res *ledgerv1.InboxResponse) (bool, error) {
	c, before, keptBefore, kept := s.crew, s.crew.lots, s.crew.kept, keptOf(res)
	c.bench.followKept(kept, c.name)
	if err := s.checkPlace(res.Crew); err != nil {
		return false, err
	}
	if c.readAt = res.Height; len(c.summonses) > 0 {
		wake.Raise(s.calling)
	}
	if slices.Equal(before, res.Crew) && maps.Equal(keptBefore, kept) {
		return true, nil
	}
	// The list tells which of the pairs that it gains have calls whose stall limit runs.
	c.lots, c.kept, s.relist = res.Crew, kept, true
	if c.isIn(c.lots) {
		c.bench = bench{} // It may have stayed only as the last.
	}
	if len(before) == 0 {
		s.known = max(s.known, res.Height)
	}
	s.restart(func(o *offered) bool {
		return len(before) == 0 || shiftAmong(before, keptBefore, o.from, o.lot) != uint64(s.shiftOf(o))
	})
	s.callRoll(res.Height, time.Now())
	return false, nil
}
