package store

import (
	"bufio"
	"crypto/sha256"
	"net"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// The prefixes separate the digests from every other hash in Ferry.
const (
	digestPrefix       = "ferry/writes/v3\x00"
	sortedDigestPrefix = "ferry/writes/v2\x00"
)

// digestPieceBytes is the size of the pieces that are hashed apart, so that a large block can use several cores.
// Like largeValueBytes it is part of the digest's definition.
const digestPieceBytes = 1 << 20

// Digest hashes the block's writes as the log will have them: the last write to each key, in the order of the keys'
// first writes, with the large values after the others. It does not depend on reads or on what is cached, and a
// draft that applies those writes has the same digest.
func (d *Draft) Digest() [sha256.Size]byte {
	pieces := cut(d.pack().writes.parts(), digestPieceBytes)
	sums := append([]byte(digestPrefix), make([]byte, len(pieces)*sha256.Size)...)
	hash := func(i int) {
		h := sha256.New()
		_, _ = pieces[i].WriteTo(h)
		copy(sums[len(digestPrefix)+i*sha256.Size:], h.Sum(nil))
	}
	var others errgroup.Group
	others.SetLimit(runtime.GOMAXPROCS(0))
	for i := 1; i < len(pieces); i++ {
		others.Go(func() error { hash(i); return nil })
	}
	hash(0)
	_ = others.Wait()
	return sha256.Sum256(sums)
}

// cut divides the string that the parts make into pieces of a size, and a last one that is shorter, or empty.
func cut(parts [][]byte, size int) []net.Buffers {
	var pieces []net.Buffers
	var piece net.Buffers
	room := size
	for _, part := range parts {
		for len(part) >= room {
			pieces = append(pieces, append(piece, part[:room]))
			part, piece, room = part[room:], nil, size
		}
		piece, room = append(piece, part), room-len(part)
	}
	return append(pieces, piece)
}

// SortedDigest is the digest under rules 2. It hashes the last write to each key, in key order, less the deletions
// of keys that the block before did not have. It panics with a kv.Failure if the disk cannot be read.
func (d *Draft) SortedDigest() [sha256.Size]byte {
	w := d.work
	keys := keyList{keys: make([]byte, 0, len(w.written)*usualKeyBytes), ends: make([]int, 0, len(w.written))}
	for _, at := range w.written {
		keys.add(w.key(&w.entries[at]))
	}
	hash := sha256.New()
	out := bufio.NewWriter(hash) // Neither fails.
	_, _ = out.WriteString(sortedDigestPrefix)
	for _, i := range keys.order() {
		e := &w.entries[w.written[i]]
		if e.value != nil || d.parent.get(e.tag, w.key(e)) != nil {
			_, _ = out.Write(appendHead(out.AvailableBuffer(), w.key(e), len(e.value)))
			_, _ = out.Write(e.value)
		}
	}
	_ = out.Flush()
	return [sha256.Size]byte(hash.Sum(nil))
}
