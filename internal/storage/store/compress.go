package store

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"tidewater.example/ferry/internal/wire/codec"
)

// compressor shortens the bodies of frames. A compressed body is the length of the plain one, and then pieces.
// Each starts with twice its length, plus one if it is an S2 block. All three are uvarints.
type compressor struct{ scratch, buffer []byte }

// compress returns a body in parts, which last until the next call. What does not shrink is not copied.
func (c *compressor) compress(plain [][]byte) (parts [][]byte) {
	out := binary.AppendUvarint(c.buffer[:0], uint64(sizeOf(plain)))
	start := 0
	for _, part := range plain {
		for piece := range slices.Chunk(part, pieceBytes) {
			if len(out) >= keptBufferBytes/2 { // rather than copy it to grow
				parts, out, start = append(parts, out[start:]), make([]byte, 0, keptBufferBytes/2+2*pieceBytes), 0
			}
			if c.shrinks(piece) {
				out = append(binary.AppendUvarint(out, 2*uint64(len(c.scratch))+1), c.scratch...)
				continue
			}
			out = binary.AppendUvarint(out, 2*uint64(len(piece)))
			if len(piece) < uncopiedBytes {
				out = append(out, piece...)
				continue
			}
			parts, start = append(parts, out[start:], piece), len(out)
		}
	}
	if cap(out) <= keptBufferBytes {
		c.buffer = out
	}
	return append(parts, out[start:])
}

// shrinks reports whether a piece is worth compressing, and if so leaves it in scratch. A long one is judged by a
// sample first, since payloads are often encrypted or compressed already.
func (c *compressor) shrinks(piece []byte) bool {
	if len(piece) < leastPieceBytes || len(piece) >= 4*sampleBytes && !c.shrinks(piece[len(piece)/2:][:sampleBytes]) {
		return false
	}
	c.scratch = s2.Encode(c.scratch[:cap(c.scratch)], piece)
	return len(c.scratch) < len(piece)-len(piece)/leastSaving
}

// decompress takes a body that has passed its checksum.
func decompress(body []byte) (plain []byte, ok bool) {
	r := codec.NewReader(body)
	size := r.Uint()
	plain = make([]byte, 0, size)
	for r.Len() > 0 {
		head := r.Uint()
		piece := r.Take(head / 2)
		if head%2 == 0 {
			plain = append(plain, piece...)
			continue
		}
		decoded, err := s2.Decode(plain[len(plain):cap(plain)], piece)
		if err != nil || len(decoded) > cap(plain)-len(plain) {
			return nil, false
		}
		plain = plain[:len(plain)+len(decoded)]
	}
	return plain, r.Done() == nil && uint64(len(plain)) == size
}
