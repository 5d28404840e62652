package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/limit"
)

// bed is two real ledgers with 100 ms blocks, roomy enough not to be the limit for small calls.
type bed struct {
	*testnet.Net
	b       *testing.B
	port    *client.Link
	payload []byte
}

// eachSize runs a benchmark with small payloads, usual ones and the largest. An op is one call.
func eachSize(b *testing.B, run func(*bed)) {
	for _, size := range []int{100, 5000, limit.PayloadBytes} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			n, port := start(b, func(l *netfile.LedgerPlan) { l.BlockMS, l.BlockSteps, l.BlockMiB = 100, 200_000, 64 })
			b.SetBytes(int64(size))
			run(&bed{n, b, port, bytes.Repeat([]byte("x"), size)})
		})
	}
}

// measure times run, and reports the rate and what it cost one gateway.
func (d *bed) measure(gateway string, run func()) {
	cpu := func() float64 { return d.Metric(gateway, "process_cpu_seconds_total") }
	before := cpu()
	d.b.ResetTimer()
	run()
	d.b.StopTimer()
	d.b.ReportMetric(float64(d.b.N)/d.b.Elapsed().Seconds(), "calls/s")
	d.b.ReportMetric((cpu()-before)*1e6/float64(d.b.N), "gateway-µs/call")
	d.b.ReportMetric(d.Metric(gateway, "process_resident_memory_bytes")/(1<<20), "gateway-MiB")
}

// share has callers take the benchmark's calls in runs of step.
func (d *bed) share(callers, step int, do func(first, count int) error) {
	var next atomic.Int64
	var group errgroup.Group
	for range callers {
		group.Go(func() (err error) {
			for err == nil {
				first := int(next.Add(int64(step))) - step
				if first >= d.b.N {
					break
				}
				err = do(first, min(step, d.b.N-first))
			}
			return err
		})
	}
	d.Must(group.Wait())
}

// fit is how many calls, up to most, have this many bytes between them.
func (d *bed) fit(most, size int) int { return min(most, size/len(d.payload)) }

// stream saves calls in order on one pair, through the Go client.
func (d *bed) stream(to string, count int) {
	sender := d.Client("port").NewSender()
	var last *client.Pending
	for i := range count {
		var err error
		last, err = sender.Send(d.Ctx, client.Call{From: "echo", To: to, Key: strconv.Itoa(i), Payload: d.payload})
		d.Must(err)
	}
	saved, err := last.Wait(d.Ctx)
	if d.Must(err); saved.Index != uint64(count) {
		d.b.Fatalf("the last of %d calls has index %d", count, saved.Index)
	}
}

// indices checks that calls which race for one pair's indices get each exactly once.
type indices []atomic.Bool

func (taken indices) take(index uint64) error {
	if index < 1 || index > uint64(len(taken)) || taken[index-1].Swap(true) {
		return fmt.Errorf("index %d was given twice, or is not among the first %d", index, len(taken))
	}
	return nil
}

// wantEcho checks the record of the call that stream sent at a position.
func (d *bed) wantEcho(position int, key string, index uint64, verdict ferryv1.Verdict, result []byte) error {
	if key != strconv.Itoa(position) || index != uint64(position+1) || verdict != ferryv1.Verdict_VERDICT_EXECUTED ||
		!bytes.Equal(result, d.payload) {
		return fmt.Errorf("call %d has key %q, index %d, %v and a result of %d bytes", position, key, index,
			verdict, len(result))
	}
	return nil
}

func (d *bed) settle(count int) {
	d.stream("bank/echo", count)
	_, err := d.port.Lookup(d.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: strconv.Itoa(count - 1), Wait: true})
	d.Must(err)
}

func (d *bed) jsonLink() ferryv1connect.GatewayServiceClient {
	gateway, header := d.Network.Ledger("port").Gateways[0], "Bearer "+d.Token("port")
	link, err := rpc.NewClient(rpc.ClientConfig{
		Address: gateway.Address, Server: gateway.Key, Options: []connecthttp.Option{connecthttp.WithProtoJSON()},
		Interceptors: []connect.ClientInterceptor{func(next connect.ClientFunc) connect.ClientFunc {
			return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
				info, _ := connect.CallInfoForClientContext(ctx)
				info.RequestHeader().Set("Authorization", header)
				return next(ctx, spec)
			}
		}},
	})
	d.Must(err)
	d.b.Cleanup(link.Close)
	service := ferryv1connect.NewGatewayServiceClient(link.Client)
	_, err = service.Info(d.Ctx, &ferryv1.InfoRequest{})
	d.Must(err)
	return service
}

func BenchmarkSingleJSONCall(b *testing.B) {
	eachSize(b, func(d *bed) {
		link, text, taken := d.jsonLink(), string(d.payload), make(indices, d.b.N)
		d.measure("port.gateway0", func() {
			d.share(d.fit(2000, 16<<20), 1, func(i, _ int) error {
				for {
					res, err := link.Call(d.Ctx,
						&ferryv1.CallRequest{Call: &ferryv1.Call{
							From: "echo", To: "bank/echo", Key: strconv.Itoa(i), Text: text,
						}})
					if err == nil {
						return taken.take(res.Index)
					} else if connect.CodeOf(err) != connect.CodeResourceExhausted {
						return err
					}
				}
			})
		})
	})
}

func BenchmarkCallBatch(b *testing.B) {
	eachSize(b, func(d *bed) {
		taken := make(indices, d.b.N)
		d.measure("port.gateway0", func() {
			d.share(32, d.fit(2000, 1<<20), func(first, count int) error {
				calls := make([]*ferryv1.Call, count)
				for i := range calls {
					calls[i] = &ferryv1.Call{
						From: "echo", To: "bank/echo", Key: strconv.Itoa(first + i), Payload: d.payload,
					}
				}
				for len(calls) > 0 {
					res, err := d.port.CallBatch(d.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
					if err != nil {
						return err
					}
					var again []*ferryv1.Call
					for i, a := range res.Answers {
						if a.Failure.GetRetry() == ferryv1.Retry_RETRY_SAME_KEY {
							again = append(again, calls[i])
						} else if err := taken.take(a.Index); err != nil {
							return err
						}
					}
					if calls = again; len(calls) > 0 {
						time.Sleep(10 * time.Millisecond)
					}
				}
				return nil
			})
		})
	})
}

func BenchmarkCallStream(b *testing.B) {
	eachSize(b, func(d *bed) { d.measure("port.gateway0", func() { d.stream("bank/echo", d.b.N) }) })
}

// Each of the Go client's calls waits for its outcome.
func BenchmarkCallAndWait(b *testing.B) {
	eachSize(b, func(d *bed) {
		port, taken := d.Client("port"), make(indices, d.b.N)
		d.measure("port.gateway0", func() {
			d.share(d.fit(4000, 16<<20), 1, func(int, int) error {
				status, err := port.Call(d.Ctx, client.Call{From: "echo", To: "bank/echo", Payload: d.payload})
				if err != nil || !bytes.Equal(status.Result, d.payload) {
					return fmt.Errorf("the call ended as %v: %w", status.GetVerdict(), err)
				}
				return taken.take(status.Index)
			})
		})
	})
}

// 5,000 streams hear nothing of 2,000 calls a second.
func BenchmarkBesideQuietStreams(b *testing.B) {
	n, port := start(b, func(l *netfile.LedgerPlan) { l.BlockMS = 1000 })
	d := &bed{n, b, port, make([]byte, 100)}
	for range 5000 {
		stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Services: []string{"desk"}, Live: true})
		n.Must(err)
		go func() { _ = drain(stream.Receive) }()
	}
	time.Sleep(10 * time.Second)
	d.measure("port.gateway0", func() {
		sender, began := n.Client("port").NewSender(), time.Now()
		for i := range b.N {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 2000)))
			pending, err := sender.Send(n.Ctx, client.Call{From: "echo", To: "bank/echo", Payload: d.payload})
			if n.Must(err); i == b.N-1 {
				_, err = pending.Wait(n.Ctx)
				n.Must(err)
			}
		}
	})
}

// Look-ups go one at a time, so ns/op is their latency.
func BenchmarkLookup(b *testing.B) { eachSize(b, func(d *bed) { d.lookUp(1) }) }

func BenchmarkConcurrentLookups(b *testing.B) { eachSize(b, func(d *bed) { d.lookUp(256) }) }

func (d *bed) lookUp(callers int) {
	const calls = 16
	d.settle(calls)
	d.measure("port.gateway0", func() {
		d.share(callers, 1, func(i, _ int) error {
			res, err := d.port.Lookup(d.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: strconv.Itoa(i % calls)})
			if err != nil {
				return err
			}
			return d.wantEcho(i%calls, res.Call.Key, res.Call.Index, res.Call.Verdict, res.Call.Result)
		})
	})
}

// This is what `ferry status` does once it has started, new connections included.
func BenchmarkStatus(b *testing.B) {
	eachSize(b, func(d *bed) {
		const calls = 16
		d.settle(calls)
		d.measure("port.gateway0", func() {
			for range d.b.N {
				in, err := inspect.Open(d.Network, d.Layout)
				d.Must(err)
				port := in.Snapshot(d.Ctx).Ledger("port")
				if in.Close(); port.Saved != calls || port.Unsettled != 0 || len(port.Down) > 0 {
					d.b.Fatalf("port is %+v", port)
				}
			}
		})
	})
}

// The stream reads the same history again and again.
func BenchmarkOutcomes(b *testing.B) {
	eachSize(b, func(d *bed) {
		history := d.fit(100_000, 64<<20)
		d.settle(history)
		d.measure("port.gateway0", func() {
			d.share(1, history, func(_, count int) error {
				stream, err := d.port.Outcomes(d.Ctx, &ferryv1.OutcomesRequest{})
				d.Must(err)
				for i, o := range take(d.Net, stream, count) {
					d.Must(d.wantEcho(i, o.Key, o.Index, o.Verdict, o.Result))
				}
				return stream.Close()
			})
		})
	})
}

func BenchmarkWorker(b *testing.B) { eachSize(b, func(d *bed) { work(d, 4096) }) }

func BenchmarkWorkerWithNoMaxRun(b *testing.B) { eachSize(b, func(d *bed) { work(d, 0) }) }

// These are the peak's ledgers. A call takes two steps on each, so they allow 10,000 calls a second.
func BenchmarkWorkerOnSlowBlocks(b *testing.B) {
	n, port := start(b, func(l *netfile.LedgerPlan) { l.BlockMS, l.FinalityMS, l.BlockSteps = 1000, 500, 20_000 })
	work(&bed{n, b, port, make([]byte, 100)}, 4096)
}

// work has one worker serve one pair. The time runs from the first send to the last commit.
func work(d *bed, maxRun int) {
	bank, errDone, done := d.Client("bank"), errors.New("done"), 0
	d.measure("bank.gateway0", func() {
		stopped := make(chan error, 1)
		go func() {
			stopped <- bank.Work(d.Ctx, client.Worker{
				Service: "clerk", MaxRun: maxRun,
				Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					return make([]client.Vote, len(run.Offers)), nil
				},
				Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
					for _, decision := range decisions {
						if done++; decision.Index != uint64(done) ||
							decision.Verdict != ferryv1.Verdict_VERDICT_EXECUTED ||
							!bytes.Equal(decision.Payload, d.payload) {
							return fmt.Errorf("decision %d is %v for index %d", done, decision.Verdict, decision.Index)
						}
					}
					if done == d.b.N {
						return errDone
					}
					return nil
				},
			})
		}()
		d.stream("bank/clerk", d.b.N)
		if err := <-stopped; !errors.Is(err, errDone) {
			d.Must(err)
		}
	})
}
