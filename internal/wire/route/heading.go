package route

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// Heading is the part of a delivery that relays can read: where its segments start and end, and the
// proof of the last one's seal.
type Heading struct {
	// Start is the place before the first segment, and Seal.Head the place after the last.
	Start Cursor
	Seal  Seal
	Proof Proof
}

// Segments counts those that follow the heading.
func (h *Heading) Segments() int { return int(h.Seal.Head.Segment - h.Start.Segment) }

// AppendHeading encodes the link before so many segments, and the proof of the last one's seal.
func AppendHeading(out []byte, start Hash, proof Proof, segments int) []byte {
	return codec.AppendUints(proof.Append(append(out, start[:]...)), uint64(segments))
}

// SourceOf returns the ledger that an encoded delivery names as its source, or "". It reads no further than the seal.
func SourceOf(encoded []byte) string {
	r := codec.NewReader(encoded)
	if r.Byte() != DeliveryTag {
		return ""
	}
	r.Hash()
	seal, _ := DecodeSeal(r.Bytes())
	return seal.Source
}

// ReadHeading decodes what AppendHeading wrote. At least a byte must follow for each segment.
func ReadHeading(r *codec.Reader) Heading {
	h := Heading{Start: Cursor{Link: r.Hash()}, Proof: ReadProof(r)}
	count := r.UpTo(uint64(min(limit.DeliverySegments, r.Len())))
	var err error
	h.Seal, err = DecodeSeal(h.Proof.Statement)
	if err != nil || count == 0 || count > h.Seal.Head.Segment {
		r.Fail()
		return Heading{}
	}
	h.Start.Segment = h.Seal.Head.Segment - count
	return h
}
