package load

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// What a scripted gateway does with an attempt, beside the three fates.
const (
	silence ferryv1.Fate = 100 + iota
	breakStream
)

// gateway meets the attempts of every call with the same script, and keeps silent once that runs out.
// Each of its outcome streams breaks after one outcome.
type gateway struct {
	ferryv1connect.UnimplementedGatewayServiceHandler
	script []ferryv1.Fate

	mu       sync.Mutex
	attempts map[string]int
	indices  map[string]uint64
	outcomes []*ferryv1.Outcome
}

func (g *gateway) CallStream(_ context.Context, stream ferryv1connect.GatewayServiceCallStreamServerStream) error {
	response := new(ferryv1.CallStreamResponse)
	for position := uint64(0); stream.Send(response) == nil; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response.Answers = nil
		for _, call := range request.Calls {
			answer := g.answer(call, position)
			if position++; answer.Fate == breakStream {
				return errors.New("broken as scripted")
			} else if answer.Fate != silence {
				response.Answers = append(response.Answers, answer)
			}
		}
	}
	return nil
}

func (g *gateway) answer(call *ferryv1.Call, position uint64) *ferryv1.Answer {
	g.mu.Lock()
	defer g.mu.Unlock()
	answer := &ferryv1.Answer{Position: position, Fate: silence}
	if g.attempts[call.Key]++; g.attempts[call.Key] <= len(g.script) {
		answer.Fate = g.script[g.attempts[call.Key]-1]
	}
	if answer.Fate == ferryv1.Fate_FATE_SAVED {
		if g.indices[call.Key] == 0 {
			g.indices[call.Key] = uint64(len(g.outcomes) + 1)
			g.outcomes = append(g.outcomes, &ferryv1.Outcome{
				Pair: &ferryv1.Pair{From: "port-0/" + call.From, To: call.To}, Key: call.Key,
				Index: g.indices[call.Key], Verdict: ferryv1.Verdict_VERDICT_EXECUTED,
			})
		}
		answer.Index = g.indices[call.Key]
	}
	return answer
}

func (g *gateway) Outcomes(
	_ context.Context, request *ferryv1.OutcomesRequest, stream ferryv1connect.GatewayServiceOutcomesServerStream,
) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	from := request.GetCursor().GetHeight()
	to := min(from+1, uint64(len(g.outcomes)))
	return stream.Send(&ferryv1.OutcomesResponse{Outcomes: g.outcomes[from:to], Cursor: &ferryv1.Cursor{Height: to}})
}

func (g *gateway) Info(context.Context, *ferryv1.InfoRequest) (*ferryv1.InfoResponse, error) {
	return &ferryv1.InfoResponse{TimeUnixMs: time.Now().UnixMilli()}, nil
}

func (g *gateway) Withdraw(context.Context, *ferryv1.WithdrawRequest) (*ferryv1.WithdrawResponse, error) {
	return &ferryv1.WithdrawResponse{Call: &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_WITHDRAWN}}, nil
}

// drive runs a few calls against the script until all are resolved.
func drive(t *testing.T, clients string, script []ferryv1.Fate) *record.Client {
	s, err := scenario.Parse("test", []byte(`name = "test"
load_s = 0.05
drain_s = 0
ledgers = [ { group = "port", count = 2, block_ms = 100 } ]
relays = { count = 1 }
hot = [ { name = "gate", from = "port/0", to = "port/1", rps_each = 200 } ]
clients = { `+clients+` }`))
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	listener, err := rpcserver.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, server := identity.NewKey(), connect.NewServer()
	ferryv1connect.RegisterGatewayServiceHandler(server,
		&gateway{script: script, attempts: map[string]int{}, indices: map[string]uint64{}})
	running.Go(func() { _ = rpcserver.Serve(ctx, listener, server, rpcserver.ServerConfig{Key: key, Anonymous: true}) })

	plan := scenario.NewPlan(s)
	driver, err := New(Config{
		Plan: plan, Calls: NewRecord(plan).AddClient(7), Token: "token", Tick: time.Millisecond,
		Gateways: []client.Gateway{{Address: listener.Addr().String(), Key: key.Public().(ed25519.PublicKey)}},
	})
	if err != nil || driver.Calls.Len() < 2 {
		t.Fatalf("no driver, or one with too few calls: %v", err)
	}
	running.Go(func() {
		if err := driver.Run(ctx, func() { driver.Start(time.Now()) }); err != nil {
			t.Error(err)
			cancel()
		}
	})
	for driver.Calls.Open() > 0 {
		if !sleep(ctx, time.Millisecond) {
			t.Fatalf("%d calls are open; last error: %v", driver.Calls.Open(), driver.LastError())
		}
	}
	return driver.Calls
}

// R7: a call is resent under its key until it is answered, and one in doubt is withdrawn.
func TestEveryCallEndsHeardOrRefused(t *testing.T) {
	const saved, refused, unknown = ferryv1.Fate_FATE_SAVED, ferryv1.Fate_FATE_REFUSED, ferryv1.Fate_FATE_UNKNOWN
	for name, test := range map[string]struct {
		clients          string
		script           []ferryv1.Fate
		leastAttempts    uint16
		heard, withdrawn bool
	}{
		"unknown is resent": {"", []ferryv1.Fate{unknown, saved, saved, saved}, 2, true, false},
		"a broken stream is resent": {
			"", []ferryv1.Fate{breakStream, saved, saved, saved, saved, saved, saved, saved}, 2, true, false,
		},
		"silence is resent":            {"retry_after_s = 0.05", []ferryv1.Fate{silence, saved}, 2, true, false},
		"duplicates are heard once":    {"duplicate_share = 1", []ferryv1.Fate{saved, saved}, 2, true, false},
		"a refusal is not retried":     {"", []ferryv1.Fate{refused, saved}, 1, false, false},
		"a refusal after silence bars": {"retry_after_s = 0.05", []ferryv1.Fate{silence, refused}, 2, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for id, call := range drive(t, test.clients, test.script).All() {
				if call.Attempts < test.leastAttempts || (call.HeardUs != 0) != test.heard ||
					(call.Marks == record.Withdrawn) != test.withdrawn {
					t.Errorf("call %d: %+v", id.Number(), call)
				}
			}
		})
	}
}

func TestLatenessQuantiles(t *testing.T) {
	var late Lateness
	for range 99 {
		late.add(1250)
	}
	late.add(5_000_000)
	if p99, most := late.Quantile(0.99), late.Quantile(1); p99 < 1250*time.Microsecond || p99 > 1263*time.Microsecond ||
		most != 5*time.Second {
		t.Errorf("p99 %v, max %v", p99, most)
	}
}
