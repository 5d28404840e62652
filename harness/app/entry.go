package app

import (
	"encoding/binary"
	"errors"
)

// Kind is the handler that ran.
type Kind uint8

// Sent is logged for a follow-on call too, though no Send handler runs for it.
const (
	Sent Kind = 1 + iota
	Executed
	CalledBack
	RolledBack
)

func (k Kind) String() string {
	if k < Sent || k > RolledBack {
		return "invalid"
	}
	return [...]string{"sent", "executed", "called_back", "rolled_back"}[k-Sent]
}

// Entry is the log of one handler's run.
type Entry struct {
	Kind  Kind
	Tag   Tag
	Index uint64
	ID    ID
	// Sum covers the payload for Sent and Executed, and otherwise the result.
	Sum uint32
	// Detail is the timeout in ms for Sent, the result's sum for Executed, and otherwise the reason.
	Detail uint32
}

func (e Entry) append(dst []byte) []byte {
	dst = append(dst, byte(e.Kind))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(e.Tag))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(e.ID))
	dst = binary.LittleEndian.AppendUint32(dst, e.Sum)
	dst = binary.AppendUvarint(dst, e.Index)
	return binary.AppendUvarint(dst, uint64(e.Detail))
}

var errEntry = errors.New("the log entry is not one of the harness app's")

// ParseEntry decodes what a handler logged.
func ParseEntry(data []byte) (Entry, error) {
	const fixedBytes = 21
	var index, detail uint64
	if len(data) < fixedBytes || Kind(data[0]) < Sent || Kind(data[0]) > RolledBack ||
		!uvarints(data[fixedBytes:], &index, &detail) {
		return Entry{}, errEntry
	}
	return Entry{
		Kind:   Kind(data[0]),
		Tag:    Tag(binary.LittleEndian.Uint64(data[1:])),
		ID:     ID(binary.LittleEndian.Uint64(data[9:])),
		Sum:    binary.LittleEndian.Uint32(data[17:]),
		Index:  index,
		Detail: uint32(detail),
	}, nil
}

// uvarints reports whether data is exactly one uvarint for each of values.
func uvarints(data []byte, values ...*uint64) bool {
	for _, value := range values {
		number, size := binary.Uvarint(data)
		if size <= 0 {
			return false
		}
		*value, data = number, data[size:]
	}
	return len(data) == 0
}
