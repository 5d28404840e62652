package mux

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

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

func TestPatientMessagesOutliveTheirSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const procedure = "/test.Service/Carry"
		handled, services := 0, connect.NewServer()
		services.Register(connect.Method{
			Spec: connect.Spec{Procedure: procedure, StreamType: connect.StreamTypeBidi},
			Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
				for stream.Receive(new(ledgerv1.CarryRequest)) == nil && ctx.Err() == nil {
					handled++
					time.Sleep(time.Millisecond) // the connection's reader gets to its end meanwhile
				}
				return nil
			},
		})
		config := Config{MaxMessageBytes: 100, Decode: proto.Unmarshal, Ping: time.Hour}
		server := Server{Config: config, Services: services}
		near, far := net.Pipe()
		go func() {
			tacit, _ := proto.Marshal(&ledgerv1.CarryRequest{Tacit: true})
			send := func(k kind, body []byte) {
				_, _ = far.Write(append(header{uint32(len(body)), 1, k}.append(nil), body...))
			}
			send(kindOpen, []byte(procedure))
			send(kindMessage, tacit)
			synctest.Wait()
			send(kindMessage, tacit)
			send(kindMessage, tacit)
			_ = far.Close()
		}()
		server.Serve(t.Context(), near)
		if handled != 3 {
			t.Errorf("%d of 3 messages were handled", handled)
		}
	})
}
