package catalog

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

func blockAt(height uint64, calls int) *ledgerv1.Block {
	block := &ledgerv1.Block{Height: height, TimeUnixMs: 1000 * int64(height), Statements: [][]byte{{byte(height)}}}
	for i := range calls {
		place := event.Place{Peer: fmt.Sprint("peer", i%300), Pair: route.Pair{From: "gate", To: "clearance"}}
		if i%7 < 4 {
			block.Outcomes = (&event.Outcome{Place: place}).AppendTo(block.Outcomes)
		} else {
			block.Verdicts = (&event.Verdict{Place: place, Reason: contract.Refused}).AppendTo(block.Verdicts)
		}
	}
	return block
}

func smallBlock(height uint64) *ledgerv1.Block { return blockAt(height, int(height%9)) }

func pageOf(span uint64) *Page {
	page := &Page{Span: span}
	for height := FirstOf(span); height <= LastOf(span); height++ {
		page.Add(LineOf(smallBlock(height)))
	}
	return page
}

// The vector is part of the rules.
func TestBothEnginesEnterTheDigestOfEachWholePage(t *testing.T) {
	const first, last = 10, 4*SpanBlocks + 1
	const vector = "682aab8e99fd0afd1097c4529ec7af7b 638f63d7d6d8f0f1becc64395adcaa5d"
	own, previous := kv.Memory{}, kv.Memory{}
	for height := uint64(first); height <= last; height++ {
		Add(own, smallBlock(height), route.Seed{1})
		last := smallBlock(height - 1)
		AddPrevious(previous, last, TopicsOf(last), event.DigestOf(smallBlock(height)), route.Seed{1})
	}
	for _, state := range []kv.Memory{own, previous} {
		for span := range uint64(5) {
			entry, entered := EntryOf(state, span)
			if whole := span > 0 && span < 4; entered != whole || whole && entry.Digest != pageOf(span).Digest() {
				t.Errorf("span %d has the entry %x", span, entry)
			}
		}
		if entry, _ := EntryOf(state, 1); fmt.Sprintf("%.16x %.16x", entry.Digest, entry.Key) != vector {
			t.Errorf("the entry has changed to %.16x %.16x", entry.Digest, entry.Key)
		}
		line, _ := RecentLine(state, last-100)
		if _, kept := RecentLine(state, last-200); kept || line.Leaf != Leaf(smallBlock(last-100)) {
			t.Errorf("a recent line is %v, and an old one is kept: %v", line, kept)
		}
	}
}

func TestNoOtherPageHasAPagesDigest(t *testing.T) {
	page := pageOf(1)
	for at := -1; at < len(page.Encode()); at++ {
		encoded := page.Encode()
		if at >= 0 {
			encoded[at] ^= 1
		}
		decoded, err := DecodePage(1, encoded)
		if passes := err == nil && decoded.Digest() == page.Digest(); passes != (at < 0) {
			t.Fatalf("with byte %d changed, it passes: %v", at, passes)
		}
	}
}

func TestAnOldSpanIsEnteredOnlyOnTheWordOfASoundValidator(t *testing.T) {
	var keys []ed25519.PrivateKey
	var validators []ed25519.PublicKey
	for range 5 {
		public, private, _ := ed25519.GenerateKey(nil)
		keys, validators = append(keys, private), append(validators, public)
	}
	state, now := kv.Memory{}, Hearing{Height: 2*SpanBlocks + 1, Previous: route.Hash{1}}
	truth, lie, early := []Opinion{{0, route.Hash{7}}}, []Opinion{{0, route.Hash{8}}}, []Opinion{{1, route.Hash{9}}}
	say := func(h Hearing, opinions []Opinion, by int) []byte {
		return h.Testify(context.Background(), kv.Memory{}, opinions, keys[by])
	}
	now.Hear(state, say(now, lie, 4), validators[1:], route.Seed{}) // This validator then leaves.
	later := Hearing{Height: 1000, Previous: now.Previous}
	for _, testimony := range [][]byte{
		say(now, lie, 0), say(now, lie, 0), say(now, lie, 4), say(Hearing{now.Height, route.Hash{2}}, lie, 1),
		slices.Concat(validators[1], say(now, lie, 0)[ed25519.PublicKeySize:]), say(now, lie, 1)[:40],
		say(later, early, 0), say(later, early, 1), say(now, truth, 2),
	} {
		now.Hear(state, testimony, validators[:4], route.Seed{})
	}
	if keys := slices.Collect(maps.Keys(state)); len(keys) != 1 || keys[0] != string(stateKey(tallyKind, 0)) {
		t.Fatalf("the state has %q", keys)
	}
	if now.Testify(context.Background(), state, truth, keys[2]) != nil {
		t.Error("a validator says again what has been counted")
	}
	for _, testimony := range [][]byte{say(now, truth, 3), say(now, lie, 0), say(now, lie, 1)} {
		now.Hear(state, testimony, validators[:4], route.Seed{})
	}
	if entry, _ := EntryOf(state, 0); entry.Digest != truth[0].Digest || len(state) != 1 {
		t.Errorf("the entry is %x, among %d keys", entry, len(state))
	}
}

// One iteration lists one block, whose calls are with 300 peers.
func BenchmarkAddPrevious(b *testing.B) {
	for _, calls := range []int{0, 2000, 20_000} {
		b.Run(fmt.Sprint(calls, " calls"), func(b *testing.B) {
			state, block := kv.Memory{}, blockAt(0, calls)
			for b.Loop() {
				block.Height++
				AddPrevious(state, block, TopicsOf(block), route.Hash{}, route.Seed{})
			}
		})
	}
}
