package mux

import (
	"io"
	"net"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestOnlyWhatFollowsAPatientMessageAndIsUrgentIsPadded(t *testing.T) {
	near, far := net.Pipe()
	c := newConn(t.Context(), near, Config{})
	s := c.newStream(c.ctx, 1)
	written := make(chan struct{})
	go func() {
		defer close(written)
		_ = c.write()
	}()
	defer func() {
		c.fail(nil)
		_ = far.Close()
		<-written
	}()
	expect := func(step int, want kind) {
		t.Helper()
		var encoded [headerBytes]byte
		_, _ = io.ReadFull(far, encoded[:])
		h := decodeHeader(&encoded)
		if _, err := io.CopyN(io.Discard, far, int64(h.length)); err != nil || h.kind != want {
			t.Fatalf("step %d: a frame of kind %d in place of %d: %v", step, h.kind, want, err)
		}
	}
	steps := []struct{ tacit, padded bool }{{false, false}, {true, false}, {false, true}, {true, false}, {false, true}}
	for i, step := range steps {
		if err := s.queueMessage(&ledgerv1.CarryRequest{Tacit: step.tacit}); err != nil {
			t.Fatal(err)
		}
		c.flush()
		if expect(i, kindMessage); step.padded {
			expect(i, kindPong)
		}
	}
}
