package gateway_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/procfs"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

var greedFor = flag.Duration("greed", 0, "have a greedy token keep up each of its loads for so long, and then all")

// A greed is one way to use all that the limits allow. So many callers each do it again and again.
type greed struct {
	name    string
	callers int
	// perLink of the callers share a connection.
	perLink int
	do      func(ctx context.Context, link *client.Link) error
}

// keepOpen takes a stream's first answer, and no more.
func keepOpen[Answer any](ctx context.Context, stream interface{ Receive() (Answer, error) }, err error) error {
	if err == nil {
		if _, err = stream.Receive(); err == nil {
			<-ctx.Done()
		}
	}
	return err
}

// callsOf returns so many calls that are refused once they are read.
func callsOf(count, bytes int) []*ferryv1.Call {
	return slices.Repeat([]*ferryv1.Call{{From: "echo", To: "nowhere", Payload: make([]byte, bytes)}}, count)
}

func sendUnread(calls []*ferryv1.Call) func(context.Context, *client.Link) error {
	return func(ctx context.Context, link *client.Link) error {
		stream, err := link.CallStream(ctx)
		for err == nil {
			err = stream.Send(&ferryv1.CallStreamRequest{Calls: calls})
		}
		return err
	}
}

func greeds() []greed {
	large := callsOf(28, 250<<10)
	idle := func(ctx context.Context, link *client.Link) error {
		stream, err := link.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{"clerk"}, Live: true})
		return keepOpen(ctx, stream, err)
	}
	return []greed{
		{"idle streams", 32_000, 4000, idle},
		{"connections", 8000, 1, idle},
		{"idle workers", 8000, 1000, func(ctx context.Context, link *client.Link) error {
			stream, err := link.Offers(ctx, &ferryv1.OffersRequest{Service: "clerk", Concurrency: 8})
			return keepOpen(ctx, stream, err)
		}},
		{"waits", 32_000, 4000, func(ctx context.Context, link *client.Link) error {
			_, err := link.Lookup(ctx, &ferryv1.LookupRequest{Service: "echo", Key: "open", Wait: true})
			return err
		}},
		{"large batches", 100, 2, func(ctx context.Context, link *client.Link) error {
			_, err := link.CallBatch(ctx, &ferryv1.CallBatchRequest{Calls: large})
			return err
		}},
		{"unread answers", 400, 4, sendUnread(callsOf(2000, 100))},
		{"streams that were busy once", 8000, 500, func(ctx context.Context, link *client.Link) error {
			stream, err := link.CallStream(ctx)
			if err == nil {
				_, err = stream.Receive()
			}
			if err == nil && wake.Sleep(ctx, time.Second) { // By then the others are open too.
				err = stream.Send(&ferryv1.CallStreamRequest{Calls: callsOf(1000, 0)})
			}
			if err != nil {
				return err
			}
			return drain(stream.Receive)
		}},
		{"unread history", 400, 4, func(ctx context.Context, link *client.Link) error {
			stream, err := link.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{"echo"}})
			return keepOpen(ctx, stream, err)
		}},
		{"proofs", 64, 4, func(ctx context.Context, link *client.Link) error {
			_, err := link.Prove(ctx, &ferryv1.ProveRequest{Service: "echo", Key: strconv.Itoa(rand.IntN(oldCalls))})
			return err
		}},
	}
}

const oldCalls = 600

// run begins the callers a few at a time. They pause when they are refused.
func (g greed) run(ctx context.Context, n *testnet.Net, callers *sync.WaitGroup) {
	var link *client.Link
	refused := new(atomic.Int64)
	for i := 0; i < g.callers && refused.Load() < 500 && ctx.Err() == nil; i++ {
		if i%g.perLink == 0 {
			var err error
			link, err = client.Dial(n.Gateways("port")[0], n.Token("port"))
			n.Must(err)
			context.AfterFunc(ctx, link.Close)
		}
		own := link
		callers.Go(func() {
			for ctx.Err() == nil {
				try, end := context.WithCancel(ctx)
				err := g.do(try, own)
				if end(); err != nil {
					refused.Add(1)
					wake.Sleep(ctx, time.Second)
				}
			}
		})
		if i%20 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

func chartMiB(t *testing.T) int {
	values, err := os.ReadFile("../../deploy/helm/ferry/values.yaml")
	found := regexp.MustCompile(`(?s)\ngateway:.*?memory: (\d+)(Mi|Gi)`).FindSubmatch(values)
	if found == nil {
		t.Fatalf("the chart requests no memory for a gateway (%v)", err)
	}
	count, _ := strconv.Atoi(string(found[1]))
	return count * map[string]int{"Mi": 1, "Gi": 1 << 10}[string(found[2])]
}

func startAsCharted(t *testing.T) (*testnet.Net, *client.Link) {
	limit := fmt.Sprintf("GOMEMLIMIT=%dMiB", chartMiB(t))
	n, port := start(t, func(l *netfile.LedgerPlan) { l.BlockMS, l.BlockMiB = 200, 32 })
	n.Ctx, n.Env = t.Context(), func(string) []string { return []string{limit} }
	n.Stop("port.gateway0")
	n.Start("port.gateway0")
	return n, port
}

// A gateway that refused everything would fit any memory.
func TestATokenHasThousandsOfStreamsInTheMemoryThatTheChartRequests(t *testing.T) {
	t.Parallel()
	n, port := startAsCharted(t)
	for range 2048 {
		stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
		n.Must(err)
		defer stream.Close()
		_, err = stream.Receive()
		n.Must(err)
	}
}

// Both tokens always have requests waiting for the gateway's one core, and all cost it the same.
func TestATokenWithFewRequestsGetsItsShareOfABusyGateway(t *testing.T) {
	const requests = 2000
	n, _ := start(t, func(*netfile.LedgerPlan) {})
	n.Env = func(string) []string { return []string{"GOMAXPROCS=1"} }
	n.Stop("port.gateway0")
	n.Start("port.gateway0")
	var all, few atomic.Int64
	var callers sync.WaitGroup
	var links []*client.Link
	setToken(n, "few", "echo")
	setToken(n, "many", "echo")
	for _, token := range append([]string{"few", "few"}, slices.Repeat([]string{"many"}, 64)...) {
		links = append(links, n.Link("port", token))
	}
	req := &ferryv1.CallBatchRequest{Calls: callsOf(500, 0)}
	for i, link := range links {
		callers.Go(func() {
			for all.Add(1) <= requests {
				if _, err := link.CallBatch(n.Ctx, req); err == nil && i < 2 {
					few.Add(1)
				}
			}
		})
	}
	callers.Wait()
	var wrong error
	if few.Load() < requests/4 {
		wrong = fmt.Errorf("one of two tokens had %d of %d answers", few.Load(), requests)
	}
	openbug.Shows(t, "One token that floods a gateway can take all its CPU", wrong)
}

// Meanwhile another token's calls must find room. They may fail for want of CPU, which no account shares out.
func TestATokenWithinItsLimitsFitsTheMemoryThatTheChartRequests(t *testing.T) {
	limitMiB := chartMiB(t)
	n, port := startAsCharted(t)
	setToken(n, "bystander", "desk")
	d := &bed{Net: n, port: port, payload: make([]byte, 200<<10)}
	d.settle(oldCalls)
	_, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: &ferryv1.Call{
		From: "echo", To: "bank/desk", Key: "open", TimeoutMs: uint32(time.Hour.Milliseconds()),
	}})
	n.Must(err)
	bystander, calls := n.Link("port", "bystander"), 0
	gateway, err := procfs.NewProc(n.Process("port.gateway0").Pid())
	n.Must(err)

	try := func(name string, greeds ...greed) {
		ctx, end := context.WithTimeout(n.Ctx, cmp.Or(*greedFor, 8*time.Second))
		var callers sync.WaitGroup
		defer callers.Wait()
		defer end()
		for _, g := range greeds {
			callers.Go(func() { g.run(ctx, n, &callers) })
		}
		var slowest time.Duration
		var peakMiB uint64
		for ctx.Err() == nil {
			calls++
			began := time.Now()
			_, err := bystander.Call(n.Ctx, &ferryv1.CallRequest{Wait: true, Call: &ferryv1.Call{
				From: "desk", To: "bank/echo", Key: strconv.Itoa(calls), Payload: make([]byte, 20<<10),
			}})
			if slowest = max(slowest, time.Since(began)); connect.CodeOf(err) == connect.CodeResourceExhausted {
				t.Errorf("beside %s, another token's call is refused: %v", name, err)
			} else if err != nil {
				t.Logf("beside %s, another token's call fails: %v", name, err)
				wake.Sleep(ctx, time.Second)
			}
			status, err := gateway.NewStatus()
			if n.Must(err); status.VmHWM>>20 > uint64(limitMiB) {
				t.Fatalf("with %s the gateway has taken %d MiB of %d", name, status.VmHWM>>20, limitMiB)
			}
			peakMiB = max(peakMiB, status.VmRSS>>20)
		}
		t.Logf("%s: %d MiB, and another's slowest call took %v", name, peakMiB, slowest.Round(time.Millisecond))
	}
	for _, g := range greeds() {
		if *greedFor > 0 {
			try(g.name, g)
		}
	}
	try("all at once", greeds()...)
}
