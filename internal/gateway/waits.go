package gateway

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"

	"tidewater.example/ferry/internal/wire/txn"
)

// onStreams is no ledger's name. It stands for the waits of a token's call streams.
const onStreams = "/"

// dealShares bounds the shares that a token's waits for deals have.
const dealShares = 256

// awaitedFrom names the share of a call's wait: its peer's, or for a deal one that its set of ledgers picks. So a leg
// that is down fills no share of a sound leg's calls.
func awaitedFrom[Leg any](to string, legs []Leg, toOf func(Leg) string) string {
	if len(legs) == 0 {
		return txn.AddressOf(to).Ledger
	}
	var sum uint32
	for _, leg := range legs {
		sum += crc32.ChecksumIEEE([]byte(txn.AddressOf(toOf(leg)).Ledger))
	}
	return fmt.Sprint(onStreams, sum%dealShares)
}

func (t *grant) waitsFor(peer string) *atomic.Int64 {
	entry, _ := t.waits.LoadOrStore(strings.Clone(peer), new(atomic.Int64))
	return entry.(*atomic.Int64)
}

// beginWait moves a request that is about to wait for an outcome from its token's requests to the waits for the peer.
// So a peer that is down fills no room but its own (P5). Unless it fails, the caller must call end.
func (g *gateway) beginWait(ctx context.Context, peer string) (end func(), ok bool) {
	t := grantOf(ctx)
	own := t.waitsFor(peer)
	if !g.waits.Take(own, 1) {
		g.waits.GiveBack(own, 1)
		return nil, false
	}
	g.requests.GiveBack(&t.requests, 1)
	return func() {
		g.waits.GiveBack(own, 1)
		g.requests.Take(&t.requests, 1) // It has little left to do, and is let in whatever the count.
	}, true
}
