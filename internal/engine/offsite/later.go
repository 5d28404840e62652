package offsite

import (
	"slices"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

// Later returns a block after a height that an honest validator has run, or zero. It heeds no generation before one
// that the caller knows of, since that may have been disowned.
func (r *Reader) Later(height uint64, known generation.Generation) (_ uint64, failure error) {
	furthest, err := r.furthest()
	if err != nil || furthest <= height || generation.Compare(r.lineage[0].generation, known) < 0 {
		return 0, err
	}
	// The last may have too few copies, and any node can add to the end.
	for _, later := range []uint64{furthest, max(furthest-1, height+1), height + 1} {
		signers := map[route.Hash][]identity.PublicKey{}
		for c := range r.copies(later, &failure) {
			signers[c.commitment] = append(signers[c.commitment], c.validator)
			if r.isProved(c, signers[c.commitment]) {
				return later, nil
			}
		}
	}
	if archive.IsLoss(failure) {
		return 0, nil
	}
	return 0, failure
}

// isProved reports whether validators that the machine knows have attested a block, or enough of them have signed it.
func (r *Reader) isProved(c *blockCopy, signers []identity.PublicKey) bool {
	return slices.ContainsFunc(r.roots, func(root route.TrustRoot) bool {
		return vouched(root, signers) || attests(r.verifiers, root, c.record.GetAttestation(), c.record)
	})
}
