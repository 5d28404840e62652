package archive

import (
	"context"
	"crypto/sha256"
)

// slackBytes covers a part's encryption, and the attestation and timings in which copies of a block differ.
const slackBytes = 1 << 20

// Allowing returns a manifest that can read blocks of this size. Any node may have written a manifest, so one reads
// no more than mostObjectBytes until its user has grounds to allow it.
func (m Manifest) Allowing(blockBytes int64) Manifest {
	m.blockBytes = blockBytes
	return m
}

func (m Manifest) mostBytes(p part) int64 {
	if p.blocks > 1 {
		return mostObjectBytes
	}
	return max(mostObjectBytes, m.blockBytes+slackBytes)
}

// getPart returns an object that has the part's digest. A large one is measured before any room is made.
func (a *Archive) getPart(ctx context.Context, from bucket, m Manifest, first uint64, p part) ([]byte, error) {
	name := a.partName(first, p)
	object, err := get(ctx, from, name, mostObjectBytes)
	if err == nil && len(object) == mostObjectBytes {
		var size int64
		if size, err = measure(ctx, from, name, p, m.mostBytes(p)); err == nil {
			object, err = get(ctx, from, name, size)
		}
	}
	if err == nil && sha256.Sum256(object) != p.digest {
		return nil, ErrDamaged
	}
	return object, err
}

// measure returns the size of an object that has the part's digest, and keeps none of it.
func measure(ctx context.Context, from bucket, name string, p part, mostBytes int64) (int64, error) {
	digest := sha256.New()
	size, err := stream(ctx, from, name, mostBytes, digest)
	if err == nil && [sha256.Size]byte(digest.Sum(nil)) != p.digest {
		return 0, ErrDamaged
	}
	return size, err
}
