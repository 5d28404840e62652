package archive

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"io"
	"sync/atomic"
)

// checksumSeed never leaves the process, so nobody can make another object with the same checksum.
var checksumSeed = maphash.MakeSeed()

// checksums has those of objects that were lately found true, each in the slot that its digest picks. One tells a
// changed object for much less than the digest does. See journal/expired-keys.md.
type checksums [1024]atomic.Pointer[checksum]

type checksum struct {
	part
	sum uint64
}

func (c *checksums) slot(p part) *atomic.Pointer[checksum] {
	return &c[int(binary.BigEndian.Uint16(p.digest[:]))%len(c)]
}

func (c *checksums) note(p part, object []byte) {
	c.slot(p).Store(&checksum{p, maphash.Bytes(checksumSeed, object)})
}

// Lost returns the heights in a manifest whose parts are missing or damaged now, whatever was read before.
// It reads only the parts that have a block from one height to another.
func (a *Archive) Lost(ctx context.Context, m Manifest, from, to uint64) (heights []uint64, err error) {
	for first, p := range m.placed {
		if first > to || first+p.blocks <= from {
			continue
		}
		err := a.confirm(ctx, a.partName(first, p), p, m.mostBytes(p))
		if IsLoss(err) {
			a.cached(p).Store(nil)
			for i := range p.blocks {
				heights = append(heights, first+i)
			}
		} else if err != nil {
			return nil, objectError(a.partName(first, p), err)
		}
	}
	return heights, nil
}

func (a *Archive) confirm(ctx context.Context, name string, p part, mostBytes int64) error {
	known := a.checksums.slot(p).Load()
	if known == nil || known.part != p {
		_, err := measure(ctx, a.bucket, name, p, mostBytes)
		return err
	}
	sum := new(maphash.Hash)
	sum.SetSeed(checksumSeed)
	_, err := stream(ctx, a.bucket, name, mostBytes, sum)
	if err == nil && sum.Sum64() != known.sum {
		return ErrDamaged
	}
	return err
}

// stream passes at most so many bytes of an object on.
func stream(ctx context.Context, from bucket, name string, mostBytes int64, to io.Writer) (int64, error) {
	passing, _, err := openWatched(ctx, from, name)
	if err != nil {
		return 0, err
	}
	defer passing.Close()
	return io.Copy(to, io.LimitReader(passing, mostBytes))
}
