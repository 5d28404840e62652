package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// app is the far end of a request, on a connection of its own.
type app struct {
	request proto.Message
	read    func(response any) error
}

func (a *app) Receive(message any) error {
	if a.request == nil {
		return io.EOF
	}
	proto.Merge(message.(proto.Message), a.request)
	a.request = nil
	return nil
}

func (*app) SendHeaders() error { return nil }

func (a *app) Send(response any) error { return a.read(response) }

func (a *app) call(ctx context.Context, services *connect.Server, procedure string) error {
	own := wire{http.NewResponseController(httptest.NewRecorder()), fmt.Sprintf("%p", a)}
	return services.Call(context.WithValue(ctx, wireKey{}, own), procedure, new(connect.CallInfo), a)
}

func eventually(t *testing.T, holds func() bool) {
	for !holds() && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
}

func hasRoom(ctx context.Context, g *gateway, procedure string) (has bool) {
	_ = g.withMemory(func(ctx context.Context, _ connect.Spec, _ connect.ServerStream) error {
		has = holderOf(ctx).HasRoom()
		return nil
	})(context.WithValue(ctx, wireKey{}, wire{}), connect.Spec{Procedure: procedure}, nil)
	return has
}

func TestUnreadStreamsWaitWithinTheirTokensMemoryAndMissNothing(t *testing.T) {
	t.Parallel()
	const streams, outcomes, resultBytes = 200, 6, 200 << 10
	g := gatewayOf(t, nodeAt{})
	g.metrics, g.memory.Limit = newMetrics(g.feed, nil), 16<<20
	greedy, other := asAnyService(t, g), asAnyService(t, g)
	services := connect.NewServer(g.withMemory)
	ferryv1connect.RegisterGatewayServiceHandler(services, g)
	block := &ledgerv1.Block{Height: 1, TimeUnixMs: 1}
	for index := range uint64(outcomes) {
		place := event.Place{Peer: "bank", Pair: route.Pair{From: "echo", To: "echo"}, Index: index + 1}
		block.Outcomes = (&event.Outcome{Place: place, Result: make([]byte, resultBytes)}).AppendTo(block.Outcomes)
	}
	g.feed.Publish(block)

	var unread, most atomic.Int64
	follow := func(ctx context.Context, reads <-chan struct{}) {
		last := uint64(0)
		a := &app{new(ferryv1.OutcomesRequest), func(response any) error {
			for _, outcome := range response.(*ferryv1.OutcomesResponse).Outcomes {
				most.Store(max(most.Load(), unread.Add(resultBytes)))
				<-reads
				if unread.Add(-resultBytes); outcome.Index != last+1 {
					t.Errorf("outcome %d follows %d", outcome.Index, last)
				}
				if last = outcome.Index; last == outcomes {
					return io.EOF
				}
			}
			return nil
		}}
		if err := a.call(ctx, services, ferryv1connect.GatewayServiceOutcomesProcedure); last != outcomes {
			t.Errorf("a stream ended after %d outcomes: %v", last, err)
		}
	}
	later, now := make(chan struct{}), make(chan struct{})
	close(now)
	var following sync.WaitGroup
	for range streams {
		following.Go(func() { follow(greedy, later) })
	}
	eventually(t, func() bool {
		return unread.Load() == streams*resultBytes ||
			!hasRoom(greedy, g, ferryv1connect.GatewayServiceOutcomesProcedure)
	})
	for _, procedure := range []string{
		ferryv1connect.GatewayServiceOffersProcedure, ferryv1connect.GatewayServiceCallStreamProcedure,
		ferryv1connect.GatewayServiceVerdictsProcedure,
	} {
		if !hasRoom(greedy, g, procedure) {
			t.Errorf("a token's slow readers hold up its %s", procedure)
		}
	}
	follow(other, now)
	close(later)
	if following.Wait(); most.Load() > int64(g.memory.Limit)/2 {
		t.Errorf("one token has left %d MiB unread", most.Load()>>20)
	}
}

func TestAnAnswerWithNoRoomNeverSaysThatAChangeWasRefused(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, nodeAt{})
	ctx := asAnyService(t, g)
	defer holderOf(ctx).Force(maxHeldBytes)()
	ctx = context.WithValue(ctx, wireKey{}, wire{})
	large := g.withMemory(func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
		return stream.Send(&ferryv1.LookupResponse{Text: string(make([]byte, 1<<20))})
	})
	for procedure, want := range map[string]ferryv1.Cause{
		ferryv1connect.GatewayServiceLookupProcedure: ferryv1.Cause_CAUSE_GATEWAY_FULL,
		ferryv1connect.GatewayServiceCallProcedure:   ferryv1.Cause_CAUSE_UNANSWERED,
		ferryv1connect.GatewayServiceCancelProcedure: ferryv1.Cause_CAUSE_UNANSWERED,
	} {
		err := large(ctx, connect.Spec{Procedure: procedure}, &app{read: func(any) error { return nil }})
		if cause.Of(err).GetCause() != want {
			t.Errorf("%s got %v, want %v", procedure, err, want)
		}
	}
}

// bulkyNode sends each block in pieces.
type bulkyNode struct{ nodeAt }

const bulkyPieces, bulkyPieceBytes = 8, 256 << 10

func (bulkyNode) Follow(
	_ context.Context, req *ledgerv1.FollowRequest, stream ledgerv1connect.LedgerServiceFollowServerStream,
) (err error) {
	for piece := 1; piece <= bulkyPieces && err == nil; piece++ {
		block := &ledgerv1.Block{Height: req.From, Outcomes: make([]byte, bulkyPieceBytes)}
		err = stream.Send(&ledgerv1.FollowResponse{Block: block, More: piece < bulkyPieces})
	}
	return err
}

func TestReadsOfLargeBlocksTakeTurnsInTheirTokensMemory(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, bulkyNode{})
	g.memory.Limit = 8 * bulkyPieces * bulkyPieceBytes
	token := asAnyService(t, g)
	var reading sync.WaitGroup
	var inHand, refused atomic.Int32
	goOn := make(chan struct{})
	for height := range uint64(maxHistoryReads) {
		reading.Go(func() {
			holder := &quota.Holder{Memory: &g.memory, Token: &grantOf(token).memory}
			ctx := context.WithValue(token, holderKey{}, holder)
			count := sync.OnceFunc(func() { refused.Add(1) })
			err := inRoom(ctx, func() error {
				defer count()
				return g.fetchEach(ctx, &ledgerv1.FollowRequest{From: height + 1, To: height + 1},
					func(res *ledgerv1.FollowResponse) error {
						defer inHand.Add(-1)
						now, size := inHand.Add(1), len(res.Block.Outcomes)
						if now > 2 || size != bulkyPieces*bulkyPieceBytes {
							t.Errorf("%d blocks are in hand, and this has %d bytes", now, size)
						}
						<-goOn
						return nil
					})
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, func() bool { return inHand.Load()+refused.Load() >= maxHistoryReads })
	close(goOn)
	reading.Wait()
}
