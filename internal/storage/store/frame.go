package store

import (
	"encoding/binary"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// frameHeaderBytes covers the height and the body's length (8 bytes each), the body's checksum and
// the header's own (4 each), all big-endian.
const frameHeaderBytes = 24

// compressedBit is set in the length of a compressed body.
const compressedBit = 1 << 63

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// salt is drawn for each data directory and starts every checksum in it. A frame from another
// directory, or one that a user hid in a payload, does not pass for one of ours.
type salt uint32

func (s salt) checksum(parts ...[]byte) uint32 {
	sum := uint32(s)
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// putHeader fills in the header of a frame whose body is the parts, joined.
func (s salt) putHeader(header []byte, height, flags uint64, parts ...[]byte) {
	binary.BigEndian.PutUint64(header, height)
	binary.BigEndian.PutUint64(header[8:], uint64(sizeOf(parts))|flags)
	binary.BigEndian.PutUint32(header[16:], s.checksum(parts...))
	binary.BigEndian.PutUint32(header[20:], s.checksum(header[:20]))
}

// header reports whether data starts with an intact header, and what it says.
func (s salt) header(data []byte) (height, length uint64, ok bool) {
	if len(data) < frameHeaderBytes {
		return 0, 0, false
	}
	height, length = binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])&^compressedBit
	return height, length, height != 0 && binary.BigEndian.Uint32(data[20:]) == s.checksum(data[:20])
}

// couldStart reports whether a file that is named for a height could have been written with this salt. Its first
// header lies within one sector, so a crash leaves all of that or none.
func (s salt) couldStart(file []byte, height uint64) bool {
	_, _, ok := s.header(file)
	return ok || len(file) < frameHeaderBytes || binary.BigEndian.Uint64(file) != height
}

// body reports whether data starts with the intact frame of a height, and returns its plain body and what follows it.
func (s salt) body(data []byte, height uint64) (body, rest []byte, ok bool) {
	got, length, ok := s.header(data)
	if !ok || got != height || length > uint64(len(data)-frameHeaderBytes) {
		return nil, nil, false
	}
	body, rest = data[frameHeaderBytes:][:length:length], data[frameHeaderBytes+length:]
	ok = binary.BigEndian.Uint32(data[16:]) == s.checksum(body)
	if ok && binary.BigEndian.Uint64(data[8:])&compressedBit != 0 {
		body, ok = decompress(body)
	}
	return body, rest, ok
}

// torn reports whether a tail that starts with a bad frame can be an unfinished write. Each frame is
// synced before the next is begun, so a later header proves that this one was once whole.
func (s salt) torn(tail []byte) bool {
	if _, length, ok := s.header(tail); ok {
		return length >= uint64(len(tail)-frameHeaderBytes)
	}
	return !s.hasHeader(tail)
}

// hasHeader reports whether an intact header starts anywhere in data.
func (s salt) hasHeader(data []byte) bool {
	for ; len(data) >= frameHeaderBytes; data = data[1:] {
		// The checksum has only 32 bits, so in a long tail it could match by chance.
		if height := binary.BigEndian.Uint64(data); height == 0 || height>>40 != 0 {
			continue
		}
		if _, length, ok := s.header(data); ok && length>>40 == 0 {
			return true
		}
	}
	return false
}

// encoder encodes records without copying their large sections.
type encoder struct{ buffer []byte }

// encode returns the record in parts, of which the first starts with some bytes for the caller to fill.
// They last until the next call.
func (e *encoder) encode(reserved int, record *ledgerv1.Block) (parts [][]byte, err error) {
	parts = make([][]byte, 1)
	if proto.Size(record) >= uncopiedBytes {
		record, parts = takeLargeSections(record, parts)
	}
	parts[0], err = proto.MarshalOptions{}.MarshalAppend(append(e.buffer[:0], make([]byte, reserved)...), record)
	if cap(parts[0]) <= keptBufferBytes {
		e.buffer = parts[0]
	}
	return parts, err
}

// takeLargeSections adds those to the parts, encoded, and returns a record of the rest.
func takeLargeSections(record *ledgerv1.Block, parts [][]byte) (*ledgerv1.Block, [][]byte) {
	rest := new(ledgerv1.Block)
	record.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Kind() != protoreflect.BytesKind || field.IsList() || len(value.Bytes()) < uncopiedBytes {
			rest.ProtoReflect().Set(field, value)
			return true
		}
		head := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
		parts = append(parts, protowire.AppendVarint(head, uint64(len(value.Bytes()))), value.Bytes())
		return true
	})
	return rest, parts
}

func sizeOf(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}
