// Package switchboard joins each fetch of a document to a gateway or relay that stands ready to supply it. It keeps
// nothing, and cannot read what it passes on. proto/ferry/carriage/v1 describes the path.
package switchboard

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// unreadCalls bounds the errands that a stand has yet to read.
	unreadCalls = 1024
	// maxStands bounds one key's streams. It needs one, and others are left from before a cut.
	maxStands = 4
	// patience is how long a piece may take to come, or to go.
	patience = 70 * time.Second
)

// Party is a gateway or a relay.
type Party struct {
	Key     registry.Key
	Gateway bool
	// Owner is a relay's member.
	Owner string
}

// Board is safe for concurrent use, and ready once its exported fields are set.
type Board struct {
	Ledger string
	// Summon is told of each gateway's fetch that fails or is slow.
	Summon func(lender string)
	// LentTo returns the peer that a ticket is for, or "" if that is not known.
	LentTo func(ticket []byte) string

	mu      sync.Mutex
	stands  []*stand
	errands map[uint64]*errand
	last    uint64
	faults  faults
}

type stand struct {
	Party
	calls chan *carriagev1.StandResponse
	// ctx ends with the stream.
	ctx context.Context
	end context.CancelFunc
}

// callOff frees a supplier that may be waiting for a ledger which hangs. One that does not hear it gives up later.
func (s *stand) callOff(errand uint64) {
	select {
	case s.calls <- &carriagev1.StandResponse{Errand: errand}:
	default:
	}
}

type errand struct {
	number            uint64
	fetcher, supplier Party
	// peer is the ledger at the other end: the lender, or the one that a document is lent to.
	peer string
	// aside says that it is a gateway's probe, which counts only against its lender.
	aside  bool
	pieces chan *carriagev1.SupplyRequest
	// ctx ends with the fetch.
	ctx         context.Context
	end         context.CancelCauseFunc
	taken, slow bool
}

// Stand gives a party errands until ctx ends.
func (b *Board) Stand(ctx context.Context, who Party, send func(*carriagev1.StandResponse) error) error {
	s := &stand{Party: who, calls: make(chan *carriagev1.StandResponse, unreadCalls)}
	s.ctx, s.end = context.WithCancel(ctx)
	defer s.end()
	b.join(s)
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.stands = slices.DeleteFunc(b.stands, func(other *stand) bool { return other == s })
	}()
	for call := new(carriagev1.StandResponse); ; {
		if err := send(call); err != nil {
			return err
		}
		select {
		case call = <-s.calls:
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
}

func (b *Board) join(s *stand) {
	b.mu.Lock()
	defer b.mu.Unlock()
	own := slices.DeleteFunc(slices.Clone(b.stands), func(other *stand) bool { return other.Key != s.Key })
	for _, oldest := range own[:max(0, len(own)+1-maxStands)] {
		oldest.end()
	}
	b.stands = append(b.stands, s)
}

// Fetch passes on the pieces that one party of the other kind supplies.
func (b *Board) Fetch(ctx context.Context, who Party, fetch *carriagev1.FetchRequest, send carriage.Take) error {
	e := &errand{
		fetcher: who, peer: fetch.GetLender(), aside: who.Gateway && carriage.IsProbe(fetch),
		pieces: make(chan *carriagev1.SupplyRequest),
	}
	if !who.Gateway {
		e.peer = b.LentTo(fetch.GetTicket())
	}
	e.ctx, e.end = context.WithCancelCause(ctx)
	defer e.end(nil)
	s, err := b.open(e, fetch)
	if err == nil {
		var waited time.Duration
		pieces := min(fetch.GetCount(), carriage.MostPieces)
		waited, err = b.pass(e, s, pieces, send)
		e.slow = carriage.IsSlow(int(pieces), waited)
		b.close(e, s, err != nil)
	}
	if who.Gateway && (err != nil || e.slow) {
		b.Summon(e.peer)
	}
	return err
}

// pass also returns how long it has waited for the supplier.
func (b *Board) pass(e *errand, s *stand, pieces uint32, send carriage.Take) (waited time.Duration, _ error) {
	stalled := time.AfterFunc(patience, func() { e.end(b.unavailable("the document has stopped coming")) })
	defer stalled.Stop()
	gone := s.ctx.Done()
	for range pieces {
		since := time.Now()
		select {
		case supplied := <-e.pieces:
			waited += time.Since(since)
			if failure := supplied.GetFailure(); failure != "" {
				return waited, connect.Errorf(connect.CodeUnavailable, "%.300s", failure)
			}
			if err := send(supplied.GetPiece()); err != nil {
				return waited, err
			}
			spare.Put(supplied.GetPiece())
			gone = nil // Its supply has a stream of its own.
			stalled.Reset(patience)
		case <-gone:
			return waited, b.unavailable("whoever had the errand has left")
		case <-e.ctx.Done():
			return waited, context.Cause(e.ctx)
		}
	}
	return waited, nil
}

func (b *Board) close(e *errand, s *stand, failed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if delete(b.errands, e.number); failed {
		s.callOff(e.number)
	}
	if e.fetcher.Gateway && (failed || e.slow) {
		b.faults.note(path{s.Key, e.peer})
	}
}

func (b *Board) unavailable(why string) error {
	return connect.Errorf(connect.CodeUnavailable, "at a node of %s, %s", b.Ledger, why)
}

func (b *Board) open(e *errand, fetch *carriagev1.FetchRequest) (*stand, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasRoomFor(e) {
		return nil, b.unavailable("too many documents are on their way")
	}
	s := b.choose(e, fetch.GetChoice())
	switch {
	case s == nil && e.fetcher.Gateway:
		return nil, b.unavailable("no relay that carries documents is free")
	case s == nil:
		return nil, b.unavailable("no gateway that keeps documents is at hand")
	}
	b.last++
	e.number, e.supplier = b.last, s.Party
	select {
	case s.calls <- &carriagev1.StandResponse{Errand: e.number, Fetch: fetch}:
	default:
		return nil, b.unavailable("whoever should have the errand does not read")
	}
	if b.errands == nil {
		b.errands = map[uint64]*errand{}
	}
	b.errands[e.number] = e
	return s, nil
}

// Supply takes the pieces of an errand that the party was given. A fetch that has had all it wants ends it.
// The board owns each piece that is received, and gives its buffer back.
func (b *Board) Supply(who Party, receive func() (*carriagev1.SupplyRequest, error)) error {
	supplied, err := receive()
	if err != nil {
		return err
	}
	e := b.take(who, supplied.GetErrand())
	if e == nil {
		return connect.NewError(connect.CodeNotFound, "the errand is over, or is another's")
	}
	for ; err == nil; supplied, err = receive() {
		select {
		case e.pieces <- supplied:
		case <-e.ctx.Done():
			return nil
		}
	}
	select {
	case e.pieces <- &carriagev1.SupplyRequest{Failure: "the supply of the document was cut"}:
	case <-e.ctx.Done():
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (b *Board) take(who Party, number uint64) *errand {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.errands[number]
	if e == nil || e.taken || e.supplier.Key != who.Key {
		return nil
	}
	e.taken = true
	return e
}
