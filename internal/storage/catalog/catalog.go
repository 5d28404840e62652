// Package catalog is what a ledger's state says of its own history, so that one copy of a block proves itself.
//
// Each block has a line: a hash of all that the nodes agree on, its time, and the kinds of call that ended in it. The
// lines of a span of blocks are a page. The state has the latest lines, and for good each page's digest and the key
// of its span in the archive. Spans from before the catalog began are entered on the validators' testimony.
//
// All of it is deterministic, and reads no old block. docs/operate/history.md has the encodings. See
// journal/catalog.md.
package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Rules is the first version of the rules under which the state has a catalog.
	Rules = 5
	// SpanBlocks is how many blocks are listed, indexed and archived together. One word has a bit for each.
	SpanBlocks = 64
	// recentLines gives every node a span's time to copy a page that has just been completed.
	recentLines = 2 * SpanBlocks

	keyDomain = "ferry/span-key/v1"
)

// Each key is stateTag, one of the kinds, and a number. These are part of the stored format.
const (
	stateTag = 'T'

	entryKind  = 'e' // span: its Entry
	foldKind   = 'f' // zero: the first height whose line is folded
	lineKind   = 'l' // height, modulo recentLines: a block's line
	eventsKind = 'p' // zero: the digest of the last block's events, until that block has a line
	tallyKind  = 't' // span: each validator's key and the digest that it has testified to, until the span is entered
)

func stateKey(kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{stateTag, kind}, number)
}

// FirstOf returns the first height of a span. Spans count from 0.
func FirstOf(span uint64) uint64 { return span*SpanBlocks + 1 }

// LastOf returns the last height of a span.
func LastOf(span uint64) uint64 { return (span + 1) * SpanBlocks }

// SpanOf returns the span of a height.
func SpanOf(height uint64) uint64 { return (height - 1) / SpanBlocks }

// Entry is what the state keeps of a span. It never changes.
type Entry struct {
	// Digest is that of the span's page.
	Digest route.Hash
	// Key is a secret, which encrypts and names the span in the archive.
	Key route.Hash
}

// EntryOf reports false for a span that is not complete, or is old and has not been entered.
func EntryOf(state kv.Reader, span uint64) (_ Entry, entered bool) {
	r := codec.NewReader(state.Get(stateKey(entryKind, span)))
	entry := Entry{r.Hash(), r.Hash()}
	return entry, r.Done() == nil
}

func enter(state kv.Store, span uint64, digest route.Hash, seed route.Seed) {
	key := sha256.Sum256(slices.Concat([]byte(keyDomain), seed[:], digest[:]))
	state.Set(stateKey(entryKind, span), slices.Concat(digest[:], key[:]))
}

// RecentLine returns the line of one of the last blocks.
func RecentLine(state kv.Reader, height uint64) (_ Line, found bool) {
	return decodeLine(recentLine(state, height))
}

// recentLine returns nil unless the height's place has its line.
func recentLine(state kv.Reader, height uint64) []byte {
	encoded := state.Get(stateKey(lineKind, height%recentLines))
	if r := codec.NewReader(encoded); r.Uint() != height {
		return nil
	}
	return encoded
}

// Add lists a block in its own state. The seed is a secret random.
func Add(state kv.Store, record *ledgerv1.Block, seed route.Seed) {
	add(state, LineOf(record), seed)
}

// AddPrevious is Add for an engine whose blocks state their own writes, so that only the next can list them. It comes
// in every block, with the digest of that block's events, which it keeps so that no events are hashed twice. The topics
// are those of the previous block.
func AddPrevious(state kv.Store, previous *ledgerv1.Block, topics []Topic, events route.Hash, seed route.Seed) {
	kept := state.Get(stateKey(eventsKind, 0))
	state.Set(stateKey(eventsKind, 0), events[:])
	if kept != nil {
		add(state, lineWith(previous, route.Hash(kept), topics), seed)
	}
}

func add(state kv.Store, line Line, seed route.Seed) {
	state.Set(stateKey(lineKind, line.Height%recentLines), AsListed(state, line).encode())
	span := SpanOf(line.Height)
	if line.Height != LastOf(span) {
		return
	}
	lines := make([][]byte, SpanBlocks)
	for i := range lines {
		if lines[i] = recentLine(state, FirstOf(span)+uint64(i)); lines[i] == nil {
			return // The catalog began within this span.
		}
	}
	enter(state, span, digestOf(lines), seed)
}
