package ledger_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// A congested node answers nothing while it takes deliveries, as if the questions were queued behind them.
type congested struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	taking, left atomic.Bool
	asked        atomic.Int32
}

func (n *congested) Carry(_ context.Context, stream ledgerv1connect.LedgerServiceCarryServerStream) error {
	defer n.left.Store(true)
	for {
		if _, err := stream.Receive(); err != nil {
			return err
		}
		n.taking.Store(true)
	}
}

func (n *congested) Info(ctx context.Context, _ *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	if n.taking.Load() {
		n.asked.Add(1)
		<-ctx.Done()
	}
	return &ledgerv1.InfoResponse{Height: 7}, ctx.Err()
}

func TestARelayStaysWithANodeThatIsTakingItsDeliveries(t *testing.T) {
	nodes := []*congested{{}, {}, {}, {}}
	client := clientOf(t, serve(t, 4, nodes...))
	stream, err := client.Carry(t.Context())
	must(t, err)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stream.Close()
	sending.Go(func() {
		request := &ledgerv1.CarryRequest{Echo: 1, Deliveries: [][]byte{make([]byte, 100<<10)}}
		for stream.Send(request) == nil && wake.Sleep(t.Context(), 20*time.Millisecond) {
			client.Compare()
		}
	})
	for asked := int32(0); asked < 6; time.Sleep(10 * time.Millisecond) {
		asked = 0
		for _, node := range nodes {
			if asked += node.asked.Load(); node.left.Load() {
				t.Fatal("the client has left it")
			}
		}
	}
}
