package catalog

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/signature"
)

const (
	// MostOpinions bounds a testimony, which then has under 24 KiB.
	MostOpinions = 512

	testimonyDomain = "ferry/testimony/v1"
	voteBytes       = ed25519.PublicKeySize + len(route.Hash{})
)

// Opinion is the digest of the page that one node has made for a span from before the catalog began.
type Opinion struct {
	Span   uint64
	Digest route.Hash
}

// isOpen reports whether the block at a height may count an opinion. A later span is entered without any.
func (o Opinion) isOpen(state kv.Reader, height uint64) bool {
	_, entered := EntryOf(state, o.Span)
	return !entered && height > 1 && o.Span < SpanOf(height-1)
}

// Adopt enters the opinions of a ledger's only node, in the block at a height.
func Adopt(state kv.Store, height uint64, opinions []Opinion, seed route.Seed) {
	for _, o := range opinions {
		if o.isOpen(state, height) {
			enter(state, o.Span, o.Digest, seed)
		}
	}
}

// Hearing is the block in which a testimony is given.
type Hearing struct {
	Height uint64
	// Previous is the commitment of the block before, so that a testimony counts in no other history.
	Previous route.Hash
}

func (h Hearing) signed(opinions []byte) []byte {
	return slices.Concat([]byte(testimonyDomain), h.Previous[:], opinions)
}

// Testify signs those of a validator's opinions that the state has yet to count. It returns nil if there are none, or
// the key fails.
//
//	32-byte key, 64-byte signature, (uint span, 32-byte digest)*
func (h Hearing) Testify(ctx context.Context, state kv.Reader, opinions []Opinion, key crypto.Signer) []byte {
	public := key.Public().(ed25519.PublicKey)
	var said []byte
	for _, o := range opinions[:min(len(opinions), MostOpinions)] {
		counted := bytes.Contains(state.Get(stateKey(tallyKind, o.Span)), slices.Concat(public, o.Digest[:]))
		if !counted && o.isOpen(state, h.Height) {
			said = append(codec.AppendUints(said, o.Span), o.Digest[:]...)
		}
	}
	if said == nil {
		return nil
	}
	signed, err := signature.By(ctx, key, h.signed(said))
	if err != nil {
		return nil
	}
	return slices.Concat(public, signed, said)
}

// Hear counts a testimony, and enters each span on which more of the present validators agree than may lie. One that
// is not a present validator's changes nothing, so any is safe to decide.
func (h Hearing) Hear(state kv.Store, untrusted []byte, validators []ed25519.PublicKey, seed route.Seed) {
	isSeated := func(key []byte) bool {
		return slices.ContainsFunc(validators, func(seated ed25519.PublicKey) bool { return bytes.Equal(seated, key) })
	}
	r := codec.NewReader(untrusted)
	witness, signature, said := r.Take(ed25519.PublicKeySize), r.Take(ed25519.SignatureSize), r.Rest()
	if r.Done() != nil || !isSeated(witness) || !ed25519.Verify(witness, h.signed(said), signature) {
		return
	}
	r = codec.NewReader(said)
	for count := 0; count < MostOpinions && r.Len() > 0; count++ {
		o := Opinion{r.Uint(), r.Hash()}
		if r.Err() != nil || !o.isOpen(state, h.Height) {
			continue
		}
		tally, alike := slices.Concat(witness, o.Digest[:]), 1
		for vote := range slices.Chunk(state.Get(stateKey(tallyKind, o.Span)), voteBytes) {
			if key := vote[:ed25519.PublicKeySize]; isSeated(key) && !bytes.Equal(key, witness) {
				if tally = append(tally, vote...); bytes.HasSuffix(vote, o.Digest[:]) {
					alike++
				}
			}
		}
		if alike > quorum.Faulty(len(validators)) {
			state.Delete(stateKey(tallyKind, o.Span))
			enter(state, o.Span, o.Digest, seed)
		} else {
			state.Set(stateKey(tallyKind, o.Span), tally)
		}
	}
}
