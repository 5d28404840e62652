package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
)

// Manifest lists the parts that hold a run of blocks. It is a secret, since it has their key.
type Manifest struct {
	// First is the height of the first block.
	First uint64
	parts []part
	// key is empty if the run is under the shared key.
	key []byte
	// Note is whatever the writer wanted kept with the blocks.
	Note []byte
	// blockBytes is what Allowing set.
	blockBytes int64
}

// part is one object of consecutive blocks.
type part struct {
	blocks uint64
	// digest is that of the object, after encryption.
	digest [sha256.Size]byte
}

// Encode is reversed by DecodeManifest. A key comes first, after a zero, which is no height.
func (m Manifest) Encode() (out []byte) {
	if len(m.key) > 0 {
		out = append([]byte{0}, m.key...)
	}
	out = codec.AppendBytes(codec.AppendUints(out, m.First), m.Note)
	for _, p := range m.parts {
		out = append(codec.AppendUints(out, p.blocks), p.digest[:]...)
	}
	return out
}

// DecodeManifest returns a manifest that shares the memory of encoded. It must be that of blocks first to last.
func DecodeManifest(encoded []byte, first, last uint64) (m Manifest, err error) {
	r := codec.NewReader(encoded)
	m.First = r.Uint()
	if m.First == 0 {
		m.key, m.First = r.Take(keyBytes), r.Uint()
	}
	m.Note = r.Bytes()
	next := first
	for r.Len() > 0 && next <= last {
		p := part{r.UpTo(last + 1 - next), r.Hash()}
		if p.blocks == 0 {
			r.Fail()
		}
		m.parts, next = append(m.parts, p), next+p.blocks
	}
	if r.Done() != nil || m.First != first || next != last+1 {
		return Manifest{}, ErrDamaged
	}
	return m, nil
}

// SameParts reports whether two manifests read the same objects with the same key.
func (a *Archive) SameParts(m, other Manifest) bool {
	return slices.Equal(m.parts, other.parts) && bytes.Equal(a.WithKey(m).key, a.WithKey(other).key)
}

// placed yields each part with the height of its first block.
func (m Manifest) placed(yield func(uint64, part) bool) {
	first := m.First
	for _, p := range m.parts {
		if !yield(first, p) {
			return
		}
		first += p.blocks
	}
}

// partOf returns the part that holds a block, and the height of that part's first.
func (m Manifest) partOf(height uint64) (p part, first uint64, found bool) {
	for first, p := range m.placed {
		if first <= height && height < first+p.blocks {
			return p, first, true
		}
	}
	return part{}, 0, false
}

func (m Manifest) last() uint64 {
	next := m.First
	for _, p := range m.parts {
		next += p.blocks
	}
	return next - 1
}

func (a *Archive) manifestName(first uint64, slot int) string {
	if slot == 0 {
		return a.place(first) + ".manifest"
	}
	return fmt.Sprintf("%s.%d.manifest", a.place(first), slot)
}

// Manifests yields what the archive offers for the run of blocks first to last, none of which need be true. One that
// does not open comes as ErrDamaged. Any other error means that the archive does not answer.
func (a *Archive) Manifests(ctx context.Context, first, last uint64) iter.Seq2[Manifest, error] {
	return a.manifests(ctx, first, last, a.pairWithPresent)
}

// AnyonesManifests is Manifests, and also opens those whose writer is no present node. That may be one that has left,
// or whoever else can write to the archive.
func (a *Archive) AnyonesManifests(ctx context.Context, first, last uint64) iter.Seq2[Manifest, error] {
	return a.manifests(ctx, first, last, a.pairWithAnyone)
}

func (a *Archive) manifests(ctx context.Context, first, last uint64, pairWith pairing) iter.Seq2[Manifest, error] {
	return func(yield func(Manifest, error) bool) {
		for slot := range a.lastSlot + 1 {
			m, err := a.manifest(ctx, a.manifestName(first, slot), first, last, pairWith)
			if !errors.Is(err, ErrMissing) {
				if !yield(m, err) {
					return
				}
			} else if slot == 0 {
				return // No node uses its own slot while this one is free.
			}
		}
	}
}

func (a *Archive) manifest(
	ctx context.Context, name string, first, last uint64, pairWith pairing,
) (m Manifest, err error) {
	content, err := get(ctx, a.bucket, name, mostObjectBytes)
	if err == nil {
		content, err = a.unsealManifest(name, content, pairWith)
	}
	if err == nil {
		m, err = DecodeManifest(content, first, last)
	}
	if err != nil {
		return m, objectError(name, err)
	}
	return m, nil
}

// Publish makes sure that the archive has a manifest of these parts which this node can open. A ledger's only node
// also makes it the last one, since nobody else can say later which is true.
func (a *Archive) Publish(ctx context.Context, m Manifest) error {
	slot, published := 0, false
	for offered, err := range a.Manifests(ctx, m.First, m.last()) {
		if err != nil && !IsLoss(err) {
			return err
		}
		if err == nil {
			published = a.SameParts(m, offered)
		}
		if published && a.lastSlot > 1 {
			break
		}
		slot = a.ownSlot
	}
	if published {
		return nil
	}
	return a.Put(ctx, m, slot)
}

// Put writes a manifest over whatever is in a slot.
func (a *Archive) Put(ctx context.Context, m Manifest, slot int) error {
	name := a.manifestName(m.First, slot)
	if !a.HasKey(m) {
		return objectError(name, errNoSecret)
	}
	if err := a.bucket.put(ctx, name, a.sealManifest(name, m)); err != nil {
		return objectError(name, err)
	}
	return nil
}
