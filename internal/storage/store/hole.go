package store

import (
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Hole stands in for a block that is damaged everywhere. Once it is stored, that height reads as ErrCorrupt.
func Hole(height uint64) *ledgerv1.Block { return &ledgerv1.Block{Height: height} }

// IsHole reports whether a record is a Hole.
func IsHole(record *ledgerv1.Block) bool { return proto.Equal(record, Hole(record.GetHeight())) }
