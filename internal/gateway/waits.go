package gateway

import (
	"context"
	"strings"
	"sync/atomic"
)

// onStreams is no ledger's name. It stands for the waits of a token's call streams.
const onStreams = "/"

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
