package cosmos

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	entryDomain = "ferry/cosmos-block/v1"
	// maxPath is the depth of the largest log.
	maxPath = 60
)

// Entry is a block's leaf in the log. Block h is leaf h, from the genesis at 0.
func Entry(block route.Attested) []byte {
	return append(codec.AppendUints([]byte(entryDomain), block.Height, uint64(block.TimeMs)), block.Commitment[:]...)
}

// Attest joins a block, its path in the log, and the encoded Anchor of that log's head.
func Attest(block route.Attested, path tlog.RecordProof, anchor []byte) []byte {
	out := append(codec.AppendUints(nil, block.Height, uint64(block.TimeMs)), block.Commitment[:]...)
	out = codec.AppendUints(out, uint64(len(path)))
	for _, sibling := range path {
		out = append(out, sibling[:]...)
	}
	return append(out, anchor...)
}

// Verify has no clock, so it is for the ledger that takes a delivery to see that the root has not expired.
func (v Verifier) Verify(trustedRoot, untrustedAttestation []byte) (route.Attested, error) {
	root, err := DecodeRoot(trustedRoot)
	if err != nil {
		return route.Attested{}, err
	}
	r := codec.NewReader(untrustedAttestation)
	block := route.Attested{Height: uint64(r.Int()), TimeMs: r.Int(), Commitment: r.Hash()}
	path := make(tlog.RecordProof, r.UpTo(maxPath))
	for i := range path {
		path[i] = r.Hash()
	}
	anchor := r.Rest()
	if err := r.Done(); err != nil {
		return route.Attested{}, fmt.Errorf("attestation: %w", err)
	}
	if !v.acrossRestarts && root.After > 0 && block.Height <= root.After {
		return route.Attested{},
			fmt.Errorf("block %d is from before the trust root, which follows block %d", block.Height, root.After)
	}
	head, err := v.check(root, anchor)
	if err != nil {
		return route.Attested{}, err
	}
	leaf := tlog.RecordHash(Entry(block))
	if err := tlog.CheckRecord(path, int64(head.Blocks), head.Tree, int64(block.Height), leaf); err != nil {
		return route.Attested{}, fmt.Errorf("block %d is not in the chain's log: %w", block.Height, err)
	}
	return block, nil
}
