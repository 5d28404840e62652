package released_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const (
	// lanes is the number of callers between two services. Those on even lanes make their own keys.
	lanes = 4
	// The results of so many calls of this size are more than the 16 MiB of a history's first file.
	fillers     = 70
	fillerBytes = 250_000
)

// load is the apps and workers of a network that upgrades.
type load struct {
	*upgrading
	callers  []*caller
	calling  sync.WaitGroup
	stopping atomic.Bool
	// open are the calls that stay undecided from before the upgrade until after it.
	open   []*made
	proofs []proof

	mu sync.Mutex
	// committed has the payloads that each pair's worker was told to apply, in order.
	committed map[string][]string
	// heard has what each ledger's stream gave, which is followed from before the upgrade until after it.
	heard map[string][]*ferryv1.Outcome
}

// caller makes one call after another on a pair.
type caller struct {
	pair *ferryv1.Pair
	mu   sync.Mutex
	made []*made
}

// made is a call, and the record with which it ended.
type made struct {
	client.Call
	ended *ferryv1.CallStatus
}

func (c *caller) calls() []*made {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.made)
}

func (n *upgrading) startLoad() *load {
	l := &load{upgrading: n, committed: map[string][]string{}, heard: map[string][]*ferryv1.Outcome{}}
	ctx, cancel := context.WithCancel(n.ctx)
	var following sync.WaitGroup
	n.Cleanup(func() { cancel(); l.stop(); following.Wait() })
	for _, service := range []string{"port/desk", "carrier/desk"} {
		following.Go(func() { l.work(ctx, service) })
	}
	for _, member := range members {
		following.Go(func() { l.listen(ctx, member) })
	}
	for _, ends := range [][2]string{
		{"port/echo", "bank/echo"}, {"port/echo", "carrier/desk"}, {"bank/echo", "port/clearance"},
		{"bank/echo", "carrier/echo"}, {"carrier/echo", "port/desk"}, {"carrier/echo", "bank/echo"},
	} {
		for lane := range uint32(lanes) {
			c := &caller{pair: &ferryv1.Pair{From: ends[0], To: ends[1], Lane: lane}}
			l.callers = append(l.callers, c)
			l.calling.Go(func() { l.call(ctx, c) })
		}
	}
	l.settleSome()
	return l
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.calling.Wait()
}

func (l *load) call(ctx context.Context, c *caller) {
	for index := uint64(1); !l.stopping.Load(); index++ {
		name, goods := fmt.Sprint(c.pair.To, "-", c.pair.Lane, "-", index), "tea"
		if index%3 == 0 {
			goods = "ivory"
		}
		call := client.Call{
			From: c.pair.From, To: c.pair.To, Lane: uint8(c.pair.Lane),
			Payload: fmt.Appendf(nil, `{"shipment":%q,"goods":%q}`, name, goods),
		}
		if call.Lane%2 == 0 {
			call.Key = strings.ReplaceAll(name, "/", "-")
		}
		ended, err := l.clientOf(call.From).Call(ctx, call)
		if ctx.Err() != nil {
			return
		}
		if err != nil || ended.Index != index || !endedRightly(call, ended) {
			l.Errorf("call %s ended with %v and %v", name, ended, err)
			return
		}
		call.Key = ended.Key
		c.mu.Lock()
		c.made = append(c.made, &made{call, ended})
		c.mu.Unlock()
	}
}

// endedRightly holds a call to what its service does. Customs and the workers refuse ivory.
func endedRightly(call client.Call, ended *ferryv1.CallStatus) bool {
	result, executed := string(ended.Result), ended.Verdict == ferryv1.Verdict_VERDICT_EXECUTED
	switch {
	case strings.HasSuffix(call.To, "/echo"):
		return executed && result == string(call.Payload)
	case isIvory(call.Payload):
		return ended.Reason == ferryv1.Reason_REASON_REFUSED && result == noIvory
	case strings.HasSuffix(call.To, "/clearance"):
		return executed && strings.HasPrefix(result, "permit ")
	}
	return executed && result == "stamped "+string(call.Payload)
}

const noIvory = "ivory may not be imported"

func isIvory(payload []byte) bool { return strings.Contains(string(payload), "ivory") }

func (l *load) work(ctx context.Context, service string) {
	err := l.clientOf(service).Work(ctx, client.Worker{
		Service: service,
		Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
			for _, offer := range run.Offers {
				vote := client.Vote{Result: append([]byte("stamped "), offer.Payload...)}
				if isIvory(offer.Payload) {
					vote = client.Vote{Refuse: true, Result: []byte(noIvory)}
				}
				votes = append(votes, vote)
			}
			return votes, nil
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			l.mu.Lock()
			defer l.mu.Unlock()
			for _, decision := range decisions {
				if pair := nameOf(decision.Pair); decision.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
					l.committed[pair] = append(l.committed[pair], string(decision.Payload))
				}
			}
			return nil
		},
	})
	if ctx.Err() == nil {
		l.Errorf("the worker of %s ended: %v", service, err)
	}
}

func nameOf(pair *ferryv1.Pair) string { return fmt.Sprint(pair.From, " ", pair.To, " ", pair.Lane) }

func (l *load) listen(ctx context.Context, member string) {
	for response, err := range l.clients[member].Outcomes(ctx, &ferryv1.OutcomesRequest{}) {
		if err != nil {
			if ctx.Err() == nil {
				l.Errorf("the outcomes of %s ended: %v", member, err)
			}
			return
		}
		l.mu.Lock()
		for _, outcome := range response.Outcomes {
			l.heard[nameOf(outcome.Pair)] = append(l.heard[nameOf(outcome.Pair)], outcome)
		}
		l.mu.Unlock()
	}
}

// settleSome returns once every caller has made a call from its start to its end.
func (l *load) settleSome() {
	l.Helper()
	var before []int
	for _, c := range l.callers {
		before = append(before, len(c.calls()))
	}
	for i, c := range l.callers {
		l.until("a call settles on "+nameOf(c.pair), func() bool { return len(c.calls()) >= before[i]+2 })
	}
}

// replace restarts one process after another with an operator's build, and sees calls settle after each.
func (l *load) replace(build *testnet.Operator, end ending, names ...string) {
	l.Helper()
	for _, name := range names {
		l.restart(build, end, name)
		l.settleSome()
	}
}

// leaveCallsOpen saves a payment that its contract holds, and a call to a worker that does not run yet.
func (l *load) leaveCallsOpen() {
	for _, call := range []client.Call{
		{
			From: "bank/payments", To: "carrier/cargo", Key: "held",
			Payload: []byte(`{"shipment":"s1","buyer":"ann","seller":"bob","amount":200}`),
		},
		{From: "port/gate", To: "bank/later", Payload: []byte("form")},
	} {
		call.Timeout = time.Hour
		saved, err := l.clientOf(call.From).Send(l.ctx, call)
		l.Must(err)
		call.Key = saved.Key
		l.open = append(l.open, &made{Call: call})
	}
}

// leaveFirstBlocksToTheArchive fills the first file of each node's history, and waits until the node has deleted that.
func (l *load) leaveFirstBlocksToTheArchive() {
	replicated, _ := filepath.Glob(filepath.Join(l.Layout.Data, "*", "ledger", "history"))
	simulated, _ := filepath.Glob(filepath.Join(l.Layout.Data, "*", "history"))
	firstFiles := append(replicated, simulated...)
	if len(firstFiles) != 4+4+1 {
		l.Fatalf("the nodes' histories are %q", firstFiles)
	}
	var calling errgroup.Group
	calling.SetLimit(12)
	for i := range fillers * len(members) {
		call := client.Call{
			From: members[i%len(members)] + "/echo", To: members[(i+1)%len(members)] + "/echo", Lane: lanes,
			Payload: make([]byte, fillerBytes),
		}
		_, _ = rand.Read(call.Payload) // A node would compress anything else.
		calling.Go(func() error {
			_, err := l.clientOf(call.From).Call(l.ctx, call)
			return err
		})
	}
	l.Must(calling.Wait())
	for _, file := range firstFiles {
		l.until(file+" is deleted", func() bool {
			_, err := os.Stat(file)
			return errors.Is(err, fs.ErrNotExist)
		})
	}
}

func (l *load) finishOpenCalls() {
	l.Expect("query bank/payments ann", 0, `{"balance":800,"escrow":200}`)
	ctx, cancel := context.WithCancel(l.ctx)
	var working sync.WaitGroup
	// The worker stays, since doctor finds one that has left verdicts unapplied.
	l.Cleanup(func() { cancel(); working.Wait() })
	working.Go(func() { l.work(ctx, "bank/later") })
	l.old.Expect("call port/gate carrier/cargo s1", 0, "executed")
	for i, want := range []string{"released", "stamped form"} {
		call := l.open[i]
		ended, err := l.clientOf(call.From).Await(l.ctx, call.From, client.Saved{Key: call.Key})
		l.Must(err)
		if ended.Verdict != ferryv1.Verdict_VERDICT_EXECUTED || string(ended.Result) != want {
			l.Errorf("the open call to %s ended with %v", call.To, ended)
		}
		l.keepProof(l.Operator, &made{call.Call, ended})
	}
	l.Expect("query bank/payments ann", 0, `{"balance":800,"escrow":0}`)
	l.Expect("query bank/payments bob", 0, `{"balance":1200,"escrow":0}`)
}
