package documents_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// filing is what one app sent, and what it heard.
type filing struct {
	key, kind, id string
	// sum is the content's SHA-256, and sample its first bytes.
	sum    string
	sample []byte
	status *ferryv1.CallStatus
	// erased says that the sender's erasure, which raced with the call, has succeeded.
	erased bool
}

// audit records what apps and a worker send and get back, and checks that against docs/apps/documents.md.
type audit struct {
	*world
	mu      sync.Mutex
	filings []*filing
	// decided has the worker's last verdict on each key.
	decided map[string]ferryv1.Verdict
	// keys has the key of each place on a pair.
	keys  map[string]string
	ended atomic.Int64
}

func sumOf(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

func causeOf(err error) ferryv1.Cause {
	if refusal, is := errors.AsType[*client.Refusal](err); is {
		return refusal.Cause
	}
	return 0
}

func (a *audit) read(c *client.Client, service, id string) (sum string, _ error) {
	var got bytes.Buffer
	_, err := c.Download(a.Ctx, service, id, &got)
	return sumOf(got.Bytes()), err
}

// vote takes payloads of a key and a SHA-256. It answers a plain call with the document that it got.
func (a *audit) vote(offer *ferryv1.Offer) client.Vote {
	key, want, _ := strings.Cut(string(offer.Payload), " ")
	if want == "" {
		return client.Vote{}
	} else if len(offer.Attachments) != 1 {
		a.Errorf("%s is offered with %d documents", key, len(offer.Attachments))
		return client.Vote{Refuse: true}
	}
	switch got, err := a.read(a.customs, "desk", offer.Attachments[0].Id); {
	case a.Ctx.Err() != nil:
	case got != want || err != nil:
		a.Errorf("%s is offered, and its document reads as %s, %v", key, got, err)
	case offer.Long:
		return client.Vote{Defer: offer.Deal == nil, Prepare: offer.Deal != nil}
	}
	return client.Vote{Attachments: offer.Attachments}
}

func (a *audit) commit(ctx context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
	for _, d := range decisions {
		key, sum, _ := strings.Cut(string(d.Payload), " ")
		if d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED && sum != "" && len(d.Attachments) != 1 {
			a.Errorf("%s is decided with %d documents", key, len(d.Attachments))
		}
		if d.Verdict == ferryv1.Verdict_VERDICT_PENDING && d.DealId == "" {
			// The call may have been cancelled since.
			_, _ = a.customs.Complete(ctx,
				&ferryv1.CompleteRequest{Pair: d.Pair, Index: d.Index, Attachments: d.Attachments})
		}
		a.mu.Lock()
		place := fmt.Sprint(d.Pair.GetLane(), " ", d.Index)
		a.keys[place] = cmp.Or(a.keys[place], key) // A long call's last verdict has no payload.
		a.decided[a.keys[place]] = d.Verdict
		a.mu.Unlock()
	}
	return nil
}

var kinds = []string{"plain", "long", "deal", "cancelled", "brief", "raced", "bare"}

func (a *audit) file(app, number int) {
	f := &filing{key: fmt.Sprint("k", app, "-", number), kind: kinds[(app+number)%len(kinds)]}
	call := client.Call{From: "echo", To: "customs/desk", Lane: uint8(app % 3), Key: f.key, Payload: []byte(f.key),
		Timeout: 5 * time.Minute, Long: f.kind == "long"}
	if f.kind != "bare" {
		content := random(32 + rand.N([]int{1000, 3 * mib}[number%2]))
		attachment, err := a.port.Upload(a.Ctx, client.Document{Service: "echo", Content: bytes.NewReader(content)})
		if err != nil {
			a.Errorf("the upload for %s: %v", f.key, err)
			return
		}
		f.id, f.sum, f.sample = attachment.Id, sumOf(content), bytes.Clone(content[:32])
		call.Payload, call.Attachments = []byte(f.key+" "+f.sum), []*client.Attachment{attachment}
	}
	var beside sync.WaitGroup
	switch f.kind {
	case "deal":
		call = client.Call{From: "echo", Key: f.key, Timeout: call.Timeout, Legs: []client.Leg{
			{To: call.To, Lane: call.Lane, Payload: call.Payload, Attachments: call.Attachments}, {To: "bank/echo"},
		}}
	case "brief":
		call.Timeout = time.Second
	case "raced":
		beside.Go(func() {
			_, err := a.port.Erase(a.Ctx, "echo", f.id)
			// An attempt that had no answer may take effect later, so only a success ends the doubt.
			for doubted := errors.Is(err, client.ErrUnknown); doubted && causeOf(err) == ferryv1.Cause_CAUSE_IN_USE; {
				_, err = a.port.Erase(a.Ctx, "echo", f.id)
			}
			if f.erased = err == nil; err != nil && causeOf(err) != ferryv1.Cause_CAUSE_IN_USE {
				a.Errorf("the erasure beside %s: %v", f.key, err)
			}
		})
	}
	saved, err := a.port.Send(a.Ctx, call)
	if err == nil && f.kind == "cancelled" {
		_, err = a.port.Cancel(a.Ctx, "echo", f.key)
	}
	if err == nil {
		f.status, err = a.port.Await(a.Ctx, "echo", saved)
	}
	if beside.Wait(); err != nil && (!f.erased || causeOf(err) != ferryv1.Cause_CAUSE_ERASED) {
		a.Errorf("%s call %s: %v", f.kind, f.key, err)
	}
	if executed := f.status.GetVerdict() == ferryv1.Verdict_VERDICT_EXECUTED; !executed && f.status != nil &&
		f.kind != "cancelled" && f.kind != "brief" {
		a.Errorf("%s call %s has ended as %v", f.kind, f.key, f.status)
	} else if executed && f.kind != "bare" && f.kind != "deal" &&
		(len(f.status.ResultAttachments) != 1 || f.status.ResultAttachments[0].Id != f.id) {
		a.Errorf("%s call %s has lost its result's document: %v", f.kind, f.key, f.status)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.filings = append(a.filings, f)
	a.ended.Add(1)
}

// disturb kills or pauses each process in turn, and lets some calls end after each.
func (a *audit) disturb() {
	names := []string{"relay-0"}
	for _, ledger := range []string{"port", "customs"} {
		for _, process := range []string{"gateway0", "gateway1", "node0", "node1"} {
			names = append(names, ledger+"."+process)
		}
	}
	for i, name := range append(names, names...) {
		if i < len(names) {
			a.Revive(name)
		} else {
			a.Pause(a.Process(name))
			time.Sleep(1500 * time.Millisecond) // That is the fault's length.
			a.Must(a.Process(name).Signal(syscall.SIGCONT))
		}
		before := a.ended.Load()
		a.Until("calls end after the fault of "+name, func() bool { return a.ended.Load() >= before+6 })
	}
}

// check reads and erases both members' copies.
func (a *audit) check(f *filing) {
	executed := f.status.GetVerdict() == ferryv1.Verdict_VERDICT_EXECUTED
	for _, side := range []struct {
		*client.Client
		service string
		has     bool
	}{{a.port, "echo", !f.erased}, {a.customs, "desk", executed}} {
		got, err := a.read(side.Client, side.service, f.id)
		if (side.has || err == nil) && (got != f.sum || err != nil) {
			a.Errorf("%s reads the document of %s call %s as %s, %v", side.service, f.kind, f.key, got, err)
		} else if f.erased && side.service == "echo" && causeOf(err) != ferryv1.Cause_CAUSE_ERASED {
			a.Errorf("the erased document of %s reads as %v", f.key, err)
		}
		for _, err = side.Erase(a.Ctx, side.service, f.id); causeOf(err) == ferryv1.Cause_CAUSE_IN_USE; {
			_, err = side.Erase(a.Ctx, side.service, f.id) // The release of a result's may be on its way.
		}
		if err != nil && (side.has || causeOf(err) != ferryv1.Cause_CAUSE_NOT_FOUND) {
			a.Errorf("%s cannot erase the document of %s call %s: %v", side.service, f.kind, f.key, err)
		}
	}
}

func TestDocumentsKeepTheirPromisesWhileProcessesFailUnderLoad(t *testing.T) {
	t.Parallel()
	a := &audit{decided: map[string]ferryv1.Verdict{}, keys: map[string]string{}}
	a.world = start(t, func(port, customs *member) {
		port.Engine, port.BlockMS, customs.Engine, customs.BlockMS = netfile.Comet, 100, netfile.Comet, 100
	}, testnet.Ledger("bank"))
	a.OK("admin", "service", "set", "customs/desk", "--stall-limit", "5m")
	working, stop := context.WithCancel(a.Ctx)
	var worker, apps sync.WaitGroup
	var over atomic.Bool
	defer func() { over.Store(true); apps.Wait(); stop(); worker.Wait() }()
	worker.Go(func() {
		err := a.customs.Work(working, client.Worker{
			Service: "desk", ReadsAttachments: true, Commit: a.commit,
			Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
				for _, offer := range run.Offers {
					votes = append(votes, a.vote(offer))
				}
				return votes, nil
			},
		})
		if working.Err() == nil {
			a.Errorf("the worker has ended: %v", err)
		}
	})
	for app := range 8 {
		apps.Go(func() {
			for number := 0; !over.Load() && a.Ctx.Err() == nil; number++ {
				a.file(app, number)
			}
		})
	}
	a.disturb()
	over.Store(true)
	apps.Wait()

	counts, samples := map[string]int{}, [][]byte(nil)
	for _, f := range a.filings {
		counts[fmt.Sprint(f.kind, " ", f.status.GetReason(), " ", f.status.GetVerdict())]++
		a.Until("the worker agrees on "+f.key, func() bool {
			a.mu.Lock()
			defer a.mu.Unlock()
			return a.decided[f.key] == f.status.GetVerdict() || a.decided[f.key] == 0 &&
				f.status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED
		})
		if f.id != "" {
			samples = append(samples, f.sample)
			apps.Go(func() { a.check(f) })
		}
	}
	apps.Wait()
	t.Logf("%d calls: %v", len(a.filings), counts)
	if left := a.holdersOfAny(a.Layout.Dir, samples); left != nil {
		t.Errorf("after every erasure, these have a document's bytes: %v", left)
	}
}
