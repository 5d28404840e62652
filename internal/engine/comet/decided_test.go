package comet

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// Siblings that have gone on tell no result of the block, so only its attestation can end the wait.
func TestAnAttestedResultIsKeptThoughItsBlocksTimeIsNotItsStampR24(t *testing.T) {
	c, record := newCouncil(4), &ledgerv1.Block{Height: 10, TimeUnixMs: 5000}
	n := &node{ballot: &ballot{height: 10}, shared: shared{
		disk: &disk{watermark: must(watermark.Open(vfs.NewMem(), "watermark", true))},
		core: decide.New(decide.Config{Pacer: decide.Pacer{Interval: time.Second}}),
	}}
	n.core.Begin(time.Now(), time.Now(), decide.Ballot{Height: 10, Turns: c.Turns})
	supports := map[route.Hash]decide.Support{event.CommitmentOf(record): decide.Shared, {1}: decide.Outvoted}
	for _, stampMs := range []int64{5000, 1000, 9000} {
		stamped := &content{manifest: &manifest{stamp: time.UnixMilli(stampMs)}}
		ran := &ranBlock{executed: &executed{record: record}, content: stamped}
		for commitment, want := range supports {
			n.ballot.attested = &route.Attested{Height: 10, TimeMs: record.TimeUnixMs, Commitment: commitment}
			if got := n.supportFor(ran, decide.Result{}); got != want {
				t.Errorf("with stamp %d and commitment %x attested, the support is %v", stampMs, commitment[:4], got)
			}
		}
	}
}
