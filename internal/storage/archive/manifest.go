package archive

import (
	"crypto/sha256"

	"tidewater.example/ferry/internal/wire/codec"
)

// Manifest lists the parts that hold a run of blocks.
type Manifest struct {
	// First is the height of the first block.
	First uint64
	parts []part
	// Note is whatever the writer wanted kept with the blocks.
	Note []byte
}

// part is one object of consecutive blocks.
type part struct {
	blocks uint64
	// digest is that of the object, after encryption.
	digest [sha256.Size]byte
}

// Encode is reversed by DecodeManifest.
func (m Manifest) Encode() []byte {
	out := codec.AppendBytes(codec.AppendUints(nil, m.First), m.Note)
	for _, p := range m.parts {
		out = append(codec.AppendUints(out, p.blocks), p.digest[:]...)
	}
	return out
}

// DecodeManifest returns a manifest that shares the memory of encoded.
func DecodeManifest(encoded []byte) (Manifest, error) {
	r := codec.NewReader(encoded)
	m := Manifest{First: r.Uint(), Note: r.Bytes()}
	for r.Len() > 0 {
		m.parts = append(m.parts, part{r.Uint(), r.Hash()})
	}
	return m, r.Done()
}

// partOf returns the part that holds a block, and the height of that part's first.
func (m Manifest) partOf(height uint64) (p part, first uint64, found bool) {
	first = m.First
	for _, p := range m.parts {
		if first <= height && height-first < p.blocks {
			return p, first, true
		}
		first += p.blocks
	}
	return part{}, 0, false
}
