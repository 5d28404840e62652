package rpc

import (
	"bytes"
	"runtime/debug"
	"testing"

	"google.golang.org/protobuf/proto"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/transport/spare"
)

func FuzzAPieceDecodesAsAnyBytesDo(f *testing.F) {
	for _, seed := range []string{
		"", "\x0a\x02ab", "\x08\x07\x12\x02ab\x1a\x01x", "\x12\x01a\x12\x00", "\x12\x01a\x12\x01b", "\x12\x05a",
		"\x10\x01\x7a\x01z", "\x1a\x01\xff", "\x92\x00\x01a",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, got := range []proto.Message{new(carriagev1.FetchResponse), &carriagev1.SupplyRequest{Errand: 9}} {
			want, lent := proto.Clone(got), bytes.Clone(encoded)
			errWant, err := proto.Unmarshal(encoded, want), decodeSparingly(lent, got)
			if clear(lent); (err == nil) != (errWant == nil) || err == nil && !proto.Equal(got, want) {
				t.Errorf("got %v, %v; want %v, %v", got, err, want, errWant)
			}
		}
	})
}

func TestAPieceTakesTheBufferOfTheLast(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	piece := make([]byte, 1<<20+16)
	for _, message := range []interface {
		proto.Message
		GetPiece() []byte
	}{&carriagev1.FetchResponse{Piece: piece}, &carriagev1.SupplyRequest{Errand: 1, Piece: piece}} {
		encoded, _ := proto.Marshal(message)
		last := spare.Get(len(piece))
		spare.Put(last)
		if err := DecodeLedgerMessage(encoded, message); err != nil || &message.GetPiece()[0] != &last[0] {
			t.Errorf("%T has a new buffer, or the error %v", message, err)
		}
	}
}
