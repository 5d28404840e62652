package route_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// cut makes a delivery of one message. Join checks no attestation, so it has none.
func cut(t *testing.T, after, ack route.Cursor, message []byte) *route.Delivery {
	t.Helper()
	body := codec.AppendBytes(nil, message)
	root, _, err := new(merkle.Builder).HashRecords(body)
	if err != nil {
		t.Fatal(err)
	}
	seal := route.Seal{Network: "n", Source: "a", Destination: "b", Head: after.Next(root), Ack: ack}
	proof := route.Proof{Statement: seal.Statement()}
	delivery, err := route.DecodeDelivery(route.EncodeDelivery(after.Link, [][]byte{body}, proof))
	if err != nil {
		t.Fatal(err)
	}
	return delivery
}

func TestR15JoinHidesNothingThatTheOlderSealSays(t *testing.T) {
	call, ack := []byte{byte(route.Call)}, route.Cursor{Segment: 5, Link: route.Hash{5}}
	older, rotation := cut(t, route.Cursor{}, ack, call), cut(t, route.Cursor{}, ack, []byte{byte(route.Rotation)})
	head := older.Seal.Head
	altered := cut(t, route.Cursor{}, ack, call)
	altered.Bodies[0][1]++
	for name, test := range map[string]struct {
		older, newer *route.Delivery
		joins        bool
	}{
		"the same ack":     {older, cut(t, head, ack, call), true},
		"a later ack":      {older, cut(t, head, route.Cursor{Segment: 6}, call), true},
		"an earlier ack":   {older, cut(t, head, route.Cursor{Segment: 4}, call), false},
		"another ack":      {older, cut(t, head, route.Cursor{Segment: 5}, call), false},
		"another link":     {older, cut(t, route.Cursor{Segment: 1}, ack, call), false},
		"a gap":            {older, cut(t, head.Next(route.Hash{}), ack, call), false},
		"a rotation":       {rotation, cut(t, rotation.Seal.Head, ack, call), false},
		"altered segments": {altered, cut(t, head, ack, call), false},
		"too many bytes":   {older, cut(t, head, ack, make([]byte, limit.ProofBytes)), false},
	} {
		encoded := route.Join(test.older, test.newer)
		if (encoded != nil) != test.joins {
			t.Errorf("with %s, joined is %v", name, !test.joins)
		}
		if encoded == nil {
			continue
		}
		joined, err := route.DecodeDelivery(encoded)
		if err != nil || joined.CheckChain() != nil || joined.Start != older.Start ||
			!bytes.Equal(joined.Proof.Statement, test.newer.Proof.Statement) {
			t.Errorf("with %s, the result is %+v, %v", name, joined, err)
		}
	}
}
