package rpcserver

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/mux"
)

var dozy = connect.Method{
	Spec: connect.Spec{Procedure: "/test.Service/Dozy", StreamType: connect.StreamTypeBidi},
	// It dozes for good after the first request, and sends each back.
	Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
		for request := new(ledgerv1.CarryRequest); stream.Receive(request) == nil; {
			Dozer(ctx)(true)
			if err := stream.Send(request); err != nil {
				return err
			}
		}
		return nil
	},
}

func TestAnUrgentMessageOfAnySizeWakesADozingServer(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		stream, err := f.dial(identity.NewKey()).CallClientStream(ctx, dozy.Spec)
		f.must(err)
		defer stream.Close()
		f.must(stream.Send(&ledgerv1.CarryRequest{Tacit: true}))
		f.must(stream.Receive(new(ledgerv1.CarryRequest)))
		for _, size := range []int{0, mux.WakeBytes - 100, mux.WakeBytes, 16 << 10, 300 << 10} {
			f.must(stream.Send(&ledgerv1.CarryRequest{Tacit: true}))
			f.must(stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{make([]byte, size)}}))
			for _, tacit := range []bool{true, false} {
				got := new(ledgerv1.CarryRequest)
				if f.must(stream.Receive(got)); got.GetTacit() != tacit {
					t.Fatalf("a request of %d bytes passed a patient one", size)
				}
			}
		}
	})
}
