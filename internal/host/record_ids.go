package host

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

// recordIDs is for comparing a registry's records with those that a caller holds.
type recordIDs struct {
	records []*member.Record
	ids     []uint64
	digest  [sha256.Size]byte
}

// after hashes only the records that have changed.
func (r *recordIDs) after(records []*member.Record) *recordIDs {
	ids, all := make([]uint64, len(records)), make([]byte, 0, 8*len(records))
	for i, record := range records {
		if i < len(r.records) && r.records[i] == record {
			ids[i] = r.ids[i]
		} else {
			ids[i] = record.ID()
		}
		all = binary.BigEndian.AppendUint64(all, ids[i])
	}
	return &recordIDs{records, ids, sha256.Sum256(all)}
}

// beyond encodes the records that are not among those held.
func (r *recordIDs) beyond(held []uint64) (lacking [][]byte) {
	held = slices.Sorted(slices.Values(held))
	for i, id := range r.ids {
		if _, has := slices.BinarySearch(held, id); !has {
			lacking = append(lacking, r.records[i].Encode())
		}
	}
	return lacking
}
