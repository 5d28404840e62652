// Package recall completes the status of a settled call from the ledger's history.
//
// The broker's state keeps little of a settled call: its place and the block that settled it, and for a
// dated key, after a while, nothing. The rest is the outcome in that block. Running a block never comes here.
package recall

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// The cache is bounded both ways. Most look-ups are for calls that have just settled.
const (
	cachedBlocks = 256
	cachedBytes  = 32 << 20
)

// History reads a finalized block's record. It must be safe for concurrent use.
type History func(height uint64) (*ledgerv1.Block, error)

// Since returns a height before which every block is earlier than a time. The higher, the less is read.
type Since func(timeMs int64) (uint64, error)

// Calls answers for one ledger. It is safe for concurrent use.
type Calls struct {
	ledger string
	since  Since
	blocks *lru.Cache[uint64, *block]
	// searches has how far each has come.
	searches *lru.Cache[sought, unread]

	// mu guards size, and so every change to blocks.
	mu   sync.Mutex
	size int
}

// block is one block's outcomes.
type block struct {
	height   uint64
	timeMs   int64
	outcomes []byte
	tokens   event.Tokens
	// records maps each outcome's place to its encoding.
	records func() map[event.Place]placed
}

type placed struct {
	record   []byte
	position uint64
}

// New returns a ledger's Calls.
func New(ledger string, since Since) *Calls {
	c := &Calls{ledger: ledger, since: since}
	// The sizes are positive.
	c.searches, _ = lru.New[sought, unread](rememberedSearches)
	c.blocks, _ = lru.NewWithEvict(cachedBlocks, func(_ uint64, b *block) { c.size -= cap(b.outcomes) })
	return c
}

func (c *Calls) block(history History, height uint64) (*block, error) {
	if found, cached := c.blocks.Get(height); cached {
		return found, nil
	}
	record, err := history(height)
	if err != nil {
		return nil, err
	}
	b := &block{height: height, timeMs: record.GetTimeUnixMs(), outcomes: record.GetOutcomes()}
	b.tokens, b.records = event.TokensIn(record.GetNotices()), sync.OnceValue(b.index)
	c.mu.Lock()
	defer c.mu.Unlock()
	if found, had, _ := c.blocks.PeekOrAdd(height, b); had {
		return found, nil
	}
	for c.size += cap(b.outcomes); c.size > cachedBytes && c.blocks.Len() > 1; {
		c.blocks.RemoveOldest()
	}
	return b, nil
}

func (b *block) index() map[event.Place]placed {
	records := map[event.Place]placed{}
	for section, position := codec.NewReader(b.outcomes), uint64(0); section.Len() > 0; position++ {
		record := placed{section.Bytes(), position}
		r := codec.NewReader(record.record)
		outcome := event.ReadOutcome(&r)
		records[outcome.Place] = record
		for i := 1; outcome.Deal != nil && i < len(outcome.Deal.Legs); i++ {
			records[outcome.Deal.Place(i)] = record
		}
	}
	return records
}

// Complete returns the whole status, given a service's status from broker.View in the block at latest.
// A key that stays forgotten was either never saved or withdrawn, but nothing proves it.
func (c *Calls) Complete(
	history History, latest uint64, service string, status *ferryv1.CallStatus,
) (*ferryv1.CallStatus, error) {
	switch {
	case status.GetStage() == ferryv1.Stage_STAGE_FORGOTTEN:
		return c.search(history, latest, service, status)
	case status.GetStage() != ferryv1.Stage_STAGE_SETTLED || status.GetVerdict() != ferryv1.Verdict_VERDICT_UNSPECIFIED:
		return status, nil
	}
	b, err := c.block(history, status.GetSettledHeight())
	if err != nil {
		return nil, err
	}
	_, from, _ := strings.Cut(status.GetPair().GetFrom(), "/")
	peer, to, _ := strings.Cut(status.GetPair().GetTo(), "/")
	place := event.Place{
		Peer: peer, Pair: route.Pair{From: from, To: to, Lane: uint8(status.GetPair().GetLane())},
		Index: status.GetIndex(),
	}
	found := b.records()[place]
	r := codec.NewReader(found.record)
	outcome := event.ReadOutcome(&r)
	if outcome.Token = b.tokens.At(found.position); r.Done() != nil {
		return nil, fmt.Errorf("block %d of %s lacks the outcome of call %d from %s to %s/%s", b.height, c.ledger,
			place.Index, from, peer, to)
	}
	return c.statusOf(&outcome, b)
}

// statusOf shares no memory with the block, since one answer may have calls of many.
func (c *Calls) statusOf(outcome *event.Outcome, b *block) (*ferryv1.CallStatus, error) {
	status := new(ferryv1.CallStatus)
	encoded, err := proto.Marshal(outcome.Status(c.ledger, b.height, b.timeMs))
	return status, cmp.Or(err, proto.Unmarshal(encoded, status))
}
