package archive

import (
	"context"
	"crypto/sha256"
	"io"
)

// slackBytes covers a part's encryption, and the attestation and timings in which copies of a block differ.
const slackBytes = 1 << 20

// Allowing returns a manifest that can read blocks of this size. Any node may have written a manifest, so one reads
// no more than mostObjectBytes until its user has grounds to allow it.
func (m Manifest) Allowing(blockBytes int64) Manifest {
	m.blockBytes = blockBytes
	return m
}

// getPart returns an object that has the part's digest. A large one is hashed in passing before any room is made.
func (a *Archive) getPart(ctx context.Context, from bucket, m Manifest, first uint64, p part) ([]byte, error) {
	name := a.partName(first, p)
	object, err := get(ctx, from, name)
	if err == nil && len(object) == mostObjectBytes && p.blocks == 1 {
		object, err = getLarge(ctx, from, name, p, m.blockBytes+slackBytes)
	}
	if err == nil && sha256.Sum256(object) != p.digest {
		return nil, ErrDamaged
	}
	return object, err
}

func getLarge(ctx context.Context, from bucket, name string, p part, mostBytes int64) ([]byte, error) {
	passing, _, err := from.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer passing.Close()
	digest := sha256.New()
	size, err := io.Copy(digest, io.LimitReader(passing, mostBytes))
	if err != nil {
		return nil, err
	}
	if [sha256.Size]byte(digest.Sum(nil)) != p.digest {
		return nil, ErrDamaged
	}
	again, _, err := from.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer again.Close()
	object := make([]byte, size)
	_, err = io.ReadFull(again, object)
	return object, err
}
