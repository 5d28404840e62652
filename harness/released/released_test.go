// Package released_test starts this build on networks that a released build left in the middle of their work.
// testdata/make.sh made the archives, and says what is in them. It also upgrades a network of the last release while
// that runs.
package released_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
)

func TestMain(m *testing.M) { testnet.Main(m, trade.Contracts()) }

func TestANetworkGoesOnFromAReleasedBuildsData(t *testing.T) {
	archives, _ := filepath.Glob("testdata/*.tar.xz")
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, archive := range archives {
		t.Run(strings.TrimSuffix(filepath.Base(archive), ".tar.xz"), func(t *testing.T) {
			t.Parallel()
			n := unpack(t, archive)
			n.startLedgers()
			n.checkRegistries()
			n.checkRecords()
			n.checkCounters()
			n.checkKeys()
			n.checkProofs()
			n.Expect("admin peer calls bank carrier", 0, `"desk-2"`, `"sealed"`, `"last"`)
			n.finishOpenCalls()
			n.thaw()
			n.finishLongCalls()
			n.checkOutcomes()

			// What the first start migrated must open too.
			for _, p := range n.Group.Processes() {
				p.Kill()
			}
			n.Start()
			n.checkRecords()
			n.checkKeys()
			n.Expect("call bank/echo carrier/echo again --lane 3", 0, "executed", "index 3")

			n.raiseRules()
			n.checkRecords()
			n.checkProofs()
			n.Expect("call bank/echo carrier/echo newest --lane 3", 0, "executed", "index 4")
		})
	}
}

// network is an unpacked archive.
type network struct {
	*testnet.Operator
	ctx     context.Context
	clients map[string]*client.Client
	// records are the released build's last answers about its calls.
	records []*ferryv1.CallStatus
}

func unpack(t *testing.T, archive string) *network {
	turn.Wait(t, 12)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	n := &network{Operator: testnet.New(t), ctx: ctx, clients: map[string]*client.Client{}}
	n.OwnMemory = true // Every run of an archive has the same keys.
	t.Cleanup(n.LogOnFailure)
	n.Must(exec.CommandContext(ctx, "tar", "--extract", "--xz", "--no-same-owner", "--file", archive,
		"--directory", n.Layout.Dir).Run())
	// The ports are fixed, so each run takes a loopback address of its own.
	host := fmt.Appendf(nil, "127.%d.%d.1:", 1+rand.IntN(250), rand.IntN(250))
	n.Must(os.WriteFile(n.Layout.File, bytes.ReplaceAll(n.read("network.toml"), []byte("127.0.0.1:"), host), 0o600))

	for line := range bytes.Lines(n.read("records.jsonl")) {
		record := new(ferryv1.CallStatus)
		n.Must(protojson.Unmarshal(line, record))
		n.records = append(n.records, record)
	}
	for _, ledger := range n.Network().Ledgers {
		n.renewTrust(&ledger)
		token, err := identity.LoadToken(n.Layout.Token(ledger.Name, netfile.AppToken))
		n.Must(err)
		c, err := client.Open(n.Layout.File, ledger.Name, token)
		n.Must(err)
		t.Cleanup(c.Close)
		n.clients[ledger.Name] = c
	}
	return n
}

// renewTrust does what an operator must, once the stored network has been off for a trusting period.
func (n *network) renewTrust(l *netfile.Ledger) {
	if !l.Traits().Consensus {
		return
	}
	anchor, err := light.OriginOf(n.Network().Name, l).KeptIn(n.Layout).Anchor()
	if n.Must(err); anchor.Expired() {
		n.OK("trust", l.Name, "--fingerprint", light.Fingerprint(anchor.Root))
	}
}

func (n *network) read(name string) []byte {
	content, err := os.ReadFile(filepath.Join(n.Layout.Dir, name))
	n.Must(err)
	return content
}

func (n *network) clientOf(service string) *client.Client {
	ledger, _, _ := strings.Cut(service, "/")
	return n.clients[ledger]
}

// startLedgers leaves the relay down, so that what was in flight stays so.
func (n *network) startLedgers() {
	var names []string
	for _, p := range n.Network().Processes() {
		if p.Role != netfile.RoleRelay {
			names = append(names, p.Name)
		}
	}
	n.Start(names...)
}

func (n *network) raiseRules() {
	for ledger := range n.clients {
		n.Eventually("admin upgrade "+ledger, "final at height")
		n.Eventually("admin show "+ledger, fmt.Sprint("in force rules ", broker.NewestRules))
	}
}

func (n *network) checkRegistries() {
	for ledger := range n.clients {
		var was, is map[string]any
		n.Must(json.Unmarshal(n.read(ledger+".registry.json"), &was))
		// The nodes have another build now, and it lifts older rules.
		delete(was, "nodes")
		versions, _ := was["versions"].(map[string]any)
		delete(versions, "rules")
		n.Eventually("admin show "+ledger, "echo")
		n.Decode(n.OK("admin", "show", ledger, "--json"), &is)
		if !holds(is, was) {
			n.Errorf("the registry of %s is\n%v\nand was\n%v", ledger, is, was)
		}
	}
}

// holds reports whether a JSON value has all of an earlier one. It may have gained fields.
func holds(is, was any) bool {
	switch was := was.(type) {
	case map[string]any:
		fields, _ := is.(map[string]any)
		for name, value := range was {
			if !holds(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := is.([]any)
		for i := range was {
			if len(items) != len(was) || !holds(items[i], was[i]) {
				return false
			}
		}
		return true
	}
	return reflect.DeepEqual(is, was)
}

// checkRecords finds each call by its key and by its index. One that was open may have ended since.
func (n *network) checkRecords() {
	for _, was := range n.records {
		c := n.clientOf(was.Pair.From)
		byKey, err := c.Lookup(n.ctx, was.Pair.From, was.Key)
		n.Must(err)
		byIndex, err := c.LookupIndex(n.ctx, was.Pair, was.Index)
		n.Must(err)
		for _, is := range []*ferryv1.CallStatus{byKey, byIndex} {
			if was.Stage == ferryv1.Stage_STAGE_SAVED && is.Stage == ferryv1.Stage_STAGE_SETTLED {
				is.Stage, is.Verdict, is.Reason, is.Result, is.SettledHeight, is.SettledUnixMs = was.Stage,
					0, 0, nil, 0, 0
			}
			if !proto.Equal(is, was) {
				n.Errorf("call %s is\n%v\nand was\n%v", was.Key, is, was)
			}
		}
	}
}

func (n *network) checkCounters() {
	for _, ledger := range []string{"bank", "carrier"} {
		var recorded ferryv1.PairsResponse
		n.Must(protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(n.read(ledger+".pairs.json"), &recorded))
		for _, was := range recorded.Pairs {
			found, err := n.clients[ledger].Pairs(n.ctx, was.Pair)
			n.Must(err)
			is := found[0]
			same := is.Outbound == was.Outbound && is.Callback == was.Callback && is.Received == was.Received &&
				is.Window.Calls == was.Window.Calls
			// The destination may have found by now that its open calls have expired.
			decided := is.Inbound == was.Inbound && is.Rollback == was.Rollback ||
				is.Inbound > was.Inbound && n.pastDeadlines()
			if !same || !decided {
				n.Errorf("on %s a pair is\n%v\nand was\n%v", ledger, is, was)
			}
		}
	}
	n.Expect("query bank/payments ann", 0, `{"balance":700,"escrow":200}`)
}

// pastDeadlines reports whether the archive is older than the longest timeout, which all its calls have.
func (n *network) pastDeadlines() bool { return time.Now().UnixMilli() > n.records[0].DeadlineUnixMs }

// checkKeys sends each call again (R7).
func (n *network) checkKeys() {
	records := map[string]*ferryv1.CallStatus{}
	for _, record := range n.records {
		records[record.Key] = record
	}
	var resending sync.WaitGroup
	for line := range bytes.Lines(n.read("sent.jsonl")) {
		var sent struct{ Key, Payload string }
		n.Must(json.Unmarshal(line, &sent))
		was := records[sent.Key]
		call := client.Call{
			From: was.Pair.From, To: was.Pair.To, Lane: uint8(was.Pair.Lane), Key: was.Key,
			Payload: []byte(sent.Payload),
		}
		resending.Go(func() {
			saved, err := n.clientOf(call.From).Send(n.ctx, call)
			if want := (client.Saved{
				Key: was.Key, Index: was.Index, Height: was.SavedHeight, Duplicate: true,
			}); err != nil || saved != want {
				n.Errorf("sent again, %s gives %+v and %v, want %+v", was.Key, saved, err, want)
			}
		})
	}
	resending.Wait()
	n.Expect("call bank/echo carrier/echo other --lane 3 --key echoed", 1, "other content")
	n.Expect("call bank/echo carrier/echo --key withdrawn", 1, "withdrawn")
}

// checkProofs verifies the proofs that the released build exported, and new ones of the same outcomes.
func (n *network) checkProofs() {
	for key, from := range map[string]string{"paid": "bank/payments", "echoed": "bank/echo"} {
		old, fresh := filepath.Join(n.Layout.Dir, "proofs", key+".json"), filepath.Join(n.TempDir(), key)
		n.Expect("verify "+old, 0, key, "executed")
		n.OK("proof", from, key, "--out", fresh)
		n.Expect("verify "+fresh, 0, key, "executed")
	}
}

// finishOpenCalls starts the relay and the worker, and lets the held payment go.
func (n *network) finishOpenCalls() {
	n.Start()
	working, stop := context.WithCancel(n.ctx)
	committed, ended := make(chan string, 16), make(chan struct{})
	go func() {
		defer close(ended)
		if err := n.clients["carrier"].Work(working, desk(committed)); working.Err() == nil {
			n.Errorf("the worker ended: %v", err)
		}
	}()
	n.Cleanup(func() { stop(); <-ended })
	n.Expect("call port/gate carrier/cargo s2", 0, "executed", "index 2")

	// The worker had voted for this one before the stop, so only its receipt was on the way.
	n.expectOutcome("bank/echo", "decided", "stamped", false)
	n.expectOutcome("bank/payments", "held", "released", true)
	for key, result := range map[string]string{
		"desk-2": "stamped", "desk-3": "stamped", "sealed": "on its way", "next-to-last": "before", "last": "after",
	} {
		n.expectOutcome("bank/echo", key, result, true)
	}
	if got := n.await("bank/echo", "cancelled").Reason; got != ferryv1.Reason_REASON_CANCELLED &&
		(got != ferryv1.Reason_REASON_EXPIRED || !n.pastDeadlines()) {
		n.Errorf("the cancelled call ended with %v", got)
	}
	balance := 700
	if n.await("bank/payments", "held").Verdict == ferryv1.Verdict_VERDICT_ROLLED_BACK {
		balance += 200
	}
	n.Expect("query bank/payments ann", 0, fmt.Sprintf(`{"balance":%d,"escrow":0}`, balance))

	// The worker has no cursor, so it hears the decisions from before the stop too.
	for _, want := range []string{"form 1", "form 4"} {
		select {
		case got := <-committed:
			if got != want {
				n.Errorf("the worker committed %q, want %q", got, want)
			}
		case <-n.ctx.Done():
			n.Fatalf("the worker never committed %q", want)
		}
	}
}

// finishLongCalls ends the deferred call and the deal of a release that had them.
func (n *network) finishLongCalls() {
	var was struct{ Versions struct{ Rules uint32 } }
	n.Must(json.Unmarshal(n.read("port.registry.json"), &was))
	if was.Versions.Rules < 5 {
		return
	}
	if !n.pastDeadlines() {
		n.Expect("complete carrier/desk port/echo 1 cleared --lane 5", 0)
	}
	n.expectOutcome("port/echo", "deferred", "cleared", true)
	n.expectOutcome("port/echo", "deal", "", true)
}

// desk stamps every form, and reports those that were executed.
func desk(committed chan<- string) client.Worker {
	return client.Worker{
		Service: "desk",
		Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
			for _, offer := range run.Offers {
				votes = append(votes, client.Vote{Result: []byte("stamped"), Prepare: offer.Deal != nil})
			}
			return votes, nil
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			for _, decision := range decisions {
				if decision.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
					committed <- string(decision.Payload)
				}
			}
			return nil
		},
	}
}

func (n *network) await(from, key string) *ferryv1.CallStatus {
	status, err := n.clientOf(from).Await(n.ctx, from, client.Saved{Key: key})
	n.Must(err)
	return status
}

// expectOutcome wants a call executed, unless it was undecided at the stop and its deadline has passed since.
func (n *network) expectOutcome(from, key, result string, undecided bool) {
	got := n.await(from, key)
	expired := undecided && got.Reason == ferryv1.Reason_REASON_EXPIRED && got.SettledUnixMs > got.DeadlineUnixMs
	if !expired && (got.Verdict != ferryv1.Verdict_VERDICT_EXECUTED || string(got.Result) != result) {
		n.Errorf("call %s ended with %v, %v and %.40q, want %.40q", key, got.Verdict, got.Reason, got.Result, result)
	}
}

// thaw follows the runbook for a peer that sent more than its terms allow (R15).
func (n *network) thaw() {
	n.Eventually("doctor", "frozen route: port -> bank", "size", "in the terms")
	n.Expect("call bank/echo port/echo", 1, "frozen")
	n.Expect("admin evidence bank port --disclose", 0, "delivery")
	n.Expect("admin peer raise bank port --accept payload_bytes=262144", 0)
	n.Expect("admin thaw bank port", 0)
	n.expectOutcome("port/echo", "oversized", string(make([]byte, 262144)), true)
}

// checkOutcomes reads bank's stream from its start, and again from a cursor as the released build gave them.
func (n *network) checkOutcomes() {
	var wanted, later []*ferryv1.CallStatus
	refused := n.await("bank/payments", "refused")
	for _, was := range n.records {
		if strings.HasPrefix(was.Pair.From, "bank/") {
			is := n.await(was.Pair.From, was.Key)
			if wanted = append(wanted, is); is.SettledHeight >= refused.SettledHeight {
				later = append(later, is)
			}
		}
	}
	n.expectStream(nil, wanted)
	n.expectStream(&ferryv1.Cursor{Height: refused.SettledHeight}, later)
}

func (n *network) expectStream(from *ferryv1.Cursor, wanted []*ferryv1.CallStatus) {
	missing, last := map[string]*ferryv1.CallStatus{}, map[string]uint64{}
	for _, call := range wanted {
		missing[call.Key] = call
	}
	for response, err := range n.clients["bank"].Outcomes(n.ctx, &ferryv1.OutcomesRequest{Cursor: from}) {
		n.Must(err)
		for _, got := range response.Outcomes {
			pair := got.Pair.String()
			if before, seen := last[pair]; seen && got.Index != before+1 {
				n.Errorf("outcome %d of %s follows %d", got.Index, pair, before)
			}
			if last[pair] = got.Index; strings.HasPrefix(got.Key, "filler") {
				continue
			}
			want := missing[got.Key]
			if want == nil || got.Index != want.Index || got.Reason != want.Reason ||
				!bytes.Equal(got.Result, want.Result) || response.Height != want.SettledHeight {
				n.Errorf("block %d streams %v, want %v", response.Height, got, want)
			}
			delete(missing, got.Key)
		}
		if len(missing) == 0 {
			return
		}
	}
}
