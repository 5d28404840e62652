package cosmos

import (
	"errors"
	"fmt"
	"slices"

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

// Next returns the root that a block rotates to, if this root attests that block with these statements.
func (r Root) Next(untrustedStatements [][]byte, untrustedAttestation []byte) (Root, error) {
	block, err := Verifier{}.Verify(r.TrustRoot().Data, untrustedAttestation)
	if err != nil {
		return Root{}, err
	}
	at := slices.IndexFunc(untrustedStatements, route.RotationTopic.Matches)
	if at < 0 || route.Commit(untrustedStatements).Root() != block.Commitment {
		return Root{}, fmt.Errorf("block %d states no such rotation", block.Height)
	}
	claim, errClaim := route.DecodeClaim(route.RotationTopic, untrustedStatements[at])
	next, errRoot := route.DecodeTrustRoot(claim.Value)
	if err := errors.Join(errClaim, errRoot); err != nil {
		return Root{}, fmt.Errorf("the rotation of block %d: %w", block.Height, err)
	}
	return DecodeRoot(next.Data)
}
