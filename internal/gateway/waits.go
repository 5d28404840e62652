package gateway

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// onStreams is no ledger's name. It stands for the waits of a token's call streams.
const onStreams = "/"

// inLine begins the names of the shares of requests whose calls wait unsaved.
const inLine = "//"

// dealShares bounds the shares that a token's waits for deals have, and those of its waits in line.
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

// beginWait moves a request that is about to wait for a peer from its token's requests to the waits for that peer.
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

// awaitCalls is await for calls, which may stand in line for as long as a peer is down. A request that will join a line
// therefore counts as a wait for that peer. If there is no room for one, the calls for that peer are refused at once.
func (g *gateway) awaitCalls(ctx context.Context, entries []submit.Entry) []submit.Reply {
	for peer := g.submitter.FirstLine(entries); peer != ""; peer = g.submitter.FirstLine(entries) {
		// No ledger has yet checked the name.
		if end, ok := g.beginWait(ctx, fmt.Sprint(inLine, crc32.ChecksumIEEE([]byte(peer))%dealShares)); ok {
			defer end()
			break
		}
		refusal := cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, waitsRetry,
			peer+" is answering more slowly than it is called, and too many of the token's requests wait for it")
		for i := range entries {
			for to := range entries[i].Callees {
				if to.Ledger == peer {
					entries[i].Failure = refusal
				}
			}
		}
	}
	return g.await(ctx, entries...)
}
