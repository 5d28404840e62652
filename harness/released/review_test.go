package released_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// review asks again about every call that has ended, and reads each ledger's outcomes from its first block.
func (l *load) review() {
	l.Helper()
	ended := map[string][]*made{}
	var asking errgroup.Group
	asking.SetLimit(256)
	for _, c := range l.callers {
		ended[nameOf(c.pair)] = c.calls()
		for _, call := range ended[nameOf(c.pair)] {
			asking.Go(func() error { return l.askAgain(call) })
		}
	}
	l.Must(asking.Wait())

	for _, member := range members {
		info, err := l.clients[member].Info(l.ctx)
		l.Must(err)
		streamed := map[string][]*ferryv1.Outcome{}
		for response, err := range l.clients[member].Outcomes(l.ctx, &ferryv1.OutcomesRequest{}) {
			l.Must(err)
			for _, outcome := range response.Outcomes {
				streamed[nameOf(outcome.Pair)] = append(streamed[nameOf(outcome.Pair)], outcome)
			}
			if hasAll(streamed, ended, member) || response.Height > info.Height {
				break
			}
		}
		for pair, calls := range ended {
			if strings.HasPrefix(pair, member+"/") {
				l.expectOutcomes("a stream from the start", streamed[pair], calls)
			}
		}
	}
}

func hasAll(streamed map[string][]*ferryv1.Outcome, ended map[string][]*made, member string) bool {
	for pair, calls := range ended {
		if strings.HasPrefix(pair, member+"/") && len(streamed[pair]) < len(calls) {
			return false
		}
	}
	return true
}

// askAgain finds a call by its key and by its index, and sends it once more (R7).
func (l *load) askAgain(call *made) error {
	c, was := l.clientOf(call.From), call.ended
	byKey, keyErr := c.Lookup(l.ctx, call.From, call.Key)
	byIndex, indexErr := c.LookupIndex(l.ctx, was.Pair, was.Index)
	saved, sendErr := c.Send(l.ctx, call.Call)
	if err := errors.Join(keyErr, indexErr, sendErr); err != nil {
		return fmt.Errorf("call %s: %w", call.Key, err)
	}
	duplicate := client.Saved{Key: was.Key, Index: was.Index, Height: was.SavedHeight, Duplicate: true}
	if !proto.Equal(byKey, was) || !proto.Equal(byIndex, was) || saved != duplicate {
		return fmt.Errorf("a call was\n%v\nand is by its key\n%v\nby its index\n%v\nand sent again %+v", was, byKey,
			byIndex, saved)
	}
	return nil
}

// expectOutcomes wants a pair's outcomes to begin with those of the calls.
func (l *load) expectOutcomes(source string, outcomes []*ferryv1.Outcome, calls []*made) {
	l.Helper()
	if len(outcomes) < len(calls) {
		l.Fatalf("%s has %d outcomes of %v, want %d", source, len(outcomes), calls[0].ended.Pair, len(calls))
	}
	for i, call := range calls {
		got, want := outcomes[i], call.ended
		sameCall := got.Index == want.Index && got.Key == want.Key
		sameEnd := got.Verdict == want.Verdict && got.Reason == want.Reason && bytes.Equal(got.Result, want.Result)
		if !sameCall || !sameEnd {
			l.Fatalf("%s has %v, want %v", source, got, want)
		}
	}
}

// checkDestinations wants each call decided once, as its caller heard. The load must have stopped.
func (l *load) checkDestinations() {
	var permits []string
	for _, c := range l.callers {
		pair, calls := nameOf(c.pair), c.calls()
		var stamped []string
		for _, call := range calls {
			if result := string(call.ended.Result); strings.HasPrefix(result, "permit ") {
				permits = append(permits, result)
			} else if strings.HasPrefix(result, "stamped ") {
				stamped = append(stamped, string(call.Payload))
			}
		}
		var heard []*ferryv1.Outcome
		var committed []string
		l.until("the stream and the worker have all of "+pair, func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			heard, committed = l.heard[pair], l.committed[pair]
			return len(heard) >= len(calls) && len(committed) >= len(stamped)
		})
		l.expectOutcomes("the stream that ran throughout", heard, calls)
		if len(heard) != len(calls) || !slices.Equal(committed, stamped) {
			l.Errorf("%s had %d calls and %d outcomes. Its worker committed\n%q, want\n%q", pair, len(calls),
				len(heard), committed, stamped)
		}
		sameVerdict := func(decided *ferryv1.EndedCall, call *made) bool {
			was := call.ended
			return decided.Index == was.Index && decided.Verdict == was.Verdict && decided.Reason == was.Reason
		}
		if decided := l.decided(c.pair); !slices.EqualFunc(decided, calls, sameVerdict) {
			l.Errorf("the destination of the %d calls of %s lists %v", len(calls), pair, decided)
		}
	}
	for number := range len(permits) {
		if !slices.Contains(permits, fmt.Sprint("permit ", number+1)) {
			l.Fatalf("nobody got permit %d of %d", number+1, len(permits))
		}
	}
}

// decided lists a pair's calls at its destination.
func (l *load) decided(pair *ferryv1.Pair) (calls []*ferryv1.EndedCall) {
	request := &ferryv1.ListCallsRequest{Service: pair.To, Incoming: true, Peer: pair.From}
	for {
		page, err := l.clientOf(pair.To).ListCalls(l.ctx, request)
		l.Must(err)
		for _, call := range page.Calls {
			if call.Pair.Lane == pair.Lane {
				calls = append(calls, call)
			}
		}
		if request.Cursor = page.Next; page.Next == nil {
			return calls
		}
	}
}

// proof is an exported file, with the arguments that verify it and what it must show.
type proof struct {
	arguments string
	shows     []string
}

// exportProofs has an operator's build prove the first call and the latest from each ledger, at both their ends.
func (l *load) exportProofs(build *testnet.Operator) {
	l.Helper()
	l.settleSome()
	for i := 0; i < len(l.callers); i += 2*lanes + 1 {
		pair, calls := l.callers[i].pair, l.callers[i].calls()
		decided := l.decided(pair)
		for _, call := range []*made{calls[0], calls[len(calls)-1]} {
			l.keepProof(build, call)
			index, file := call.ended.Index, filepath.Join(l.TempDir(), "verdict")
			build.Expect(fmt.Sprintf("proof %s --caller %s --lane %d --index %d --height %d --out %s", pair.To,
				pair.From, pair.Lane, index, decided[index-1].Height, file), 0)
			l.proofs = append(l.proofs, proof{file, []string{pair.From, pair.To, verdictOf(call)}})
		}
	}
}

func (l *load) keepProof(build *testnet.Operator, call *made) {
	l.Helper()
	dir := l.TempDir()
	file, payload := filepath.Join(dir, "outcome"), filepath.Join(dir, "payload")
	build.OK("proof", call.From, call.Key, "--out", file)
	l.Must(os.WriteFile(payload, call.Payload, 0o600))
	l.proofs = append(l.proofs, proof{file + " --payload " + payload, []string{call.Key, verdictOf(call)}})
}

func verdictOf(call *made) string {
	if call.ended.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
		return "executed"
	}
	return "rolled back"
}

// verifyProofs has both builds verify what either exported.
func (l *load) verifyProofs() {
	for _, p := range l.proofs {
		l.Expect("verify "+p.arguments, 0, p.shows...)
		l.old.Expect("verify "+p.arguments, 0, p.shows...)
	}
}
