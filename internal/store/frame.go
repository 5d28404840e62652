package store

import (
	"encoding/binary"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// frameHeaderBytes covers the height and the body's length (8 bytes each), the body's checksum and
// the header's own (4 each), all big-endian.
const frameHeaderBytes = 24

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
func (s salt) putHeader(header []byte, height uint64, parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	binary.BigEndian.PutUint64(header, height)
	binary.BigEndian.PutUint64(header[8:], uint64(length))
	binary.BigEndian.PutUint32(header[16:], s.checksum(parts...))
	binary.BigEndian.PutUint32(header[20:], s.checksum(header[:20]))
}

// header reports whether data starts with an intact header, and what it says.
func (s salt) header(data []byte) (height, length uint64, ok bool) {
	if len(data) < frameHeaderBytes {
		return 0, 0, false
	}
	height, length = binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])
	return height, length, height != 0 && binary.BigEndian.Uint32(data[20:]) == s.checksum(data[:20])
}

// body reports whether data starts with the intact frame of a height, and returns its body.
func (s salt) body(data []byte, height uint64) (body []byte, ok bool) {
	got, length, ok := s.header(data)
	if !ok || got != height || length > uint64(len(data)-frameHeaderBytes) {
		return nil, false
	}
	body = data[frameHeaderBytes:][:length:length]
	return body, binary.BigEndian.Uint32(data[16:]) == s.checksum(body)
}

// encoder encodes records in one buffer, so long as they are of a usual size.
type encoder struct{ buffer []byte }

// encode returns the record after some bytes for the caller to fill. They last until the next call.
func (e *encoder) encode(reserved int, record *ledgerv1.Block) ([]byte, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append(e.buffer[:0], make([]byte, reserved)...), record)
	if cap(encoded) <= keptBufferBytes {
		e.buffer = encoded
	}
	return encoded, err
}
