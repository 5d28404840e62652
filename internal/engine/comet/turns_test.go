package comet

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/codec"
)

// fan is a forwarder with three peers, whose links send only when the test pulls.
type fan struct {
	*forwarder
	t     *testing.T
	seats decide.Seats
}

func newFan(t *testing.T) fan {
	f := fan{newPair(t).start(0).forwarder, t, decide.Seats{Validators: 4, Own: true, Peers: []int{1, 2, 3}}}
	f.mu.Lock()
	for _, peer := range f.seats.Peers {
		f.feeds[peer] = &feed{Link: new(mesh.Link)}
	}
	f.mu.Unlock()
	f.advance(1, nil, f.seats)
	return f
}

// flood forwards large transactions that share a queue.
func (f fan) flood(count int) (txs [][]byte) {
	for i := range count {
		txs = append(txs, bytes.Repeat([]byte{byte(200 + i)}, 512<<10))
		f.forward(txs[i], "", 0)
	}
	return txs
}

// write is one write on a peer's link.
func (f fan) write(peer int) []mesh.Message { return f.pull(f.feeds[peer]) }

// drain has some links write by turns until they have nothing, and returns the bodies that the first has sent.
func (f fan) drain(peers ...int) (bodies [][]byte) {
	for idle := 0; idle < 2*len(peers); {
		for _, peer := range peers {
			messages := f.write(peer)
			if idle++; len(messages) > 0 {
				idle = 0
			}
			for _, m := range messages {
				if peer == peers[0] && m.Head[0] != againMessage && m.Body != nil {
					bodies = append(bodies, m.Body)
				}
			}
		}
	}
	return bodies
}

func (f fan) expect(what string, got [][]byte, want ...[]byte) {
	f.t.Helper()
	if !slices.EqualFunc(got, want, bytes.Equal) {
		f.t.Errorf("%s: the link sent %d bodies, and not the right %d in order", what, len(got), len(want))
	}
}

func TestR9AFloodOnTheLinksDelaysNoOtherQueue(t *testing.T) {
	f := newFan(t)
	flood, quiet := f.flood(20), batchOf("bank", identity.NewKey(), 1, 1)
	f.forward(quiet, "", 0)
	f.expect("after a flood", f.drain(1, 2), slices.Insert(flood, 1, quiet)...)
}

func TestNoPeerIsSentWhatAQuorumHasNoRoomFor(t *testing.T) {
	f := newFan(t)
	flood := f.flood(20)
	f.expect("with one link moving", f.drain(1), flood[0])
	if _, position := f.bodies.identify(flood[1]); position <= f.spread(f.seats) {
		t.Error("the node itself would propose the next")
	}
	f.expect("with two", f.drain(1, 2), flood[1:]...)
}

func TestWhatABlockNeedsGoesFirstAndOnce(t *testing.T) {
	f := newFan(t)
	flood := f.flood(6)
	f.drain(1, 2)
	block := contentOf(2, flood[0], flood[4])
	must(0, f.recent.keep(block))
	f.write(3)
	for range 3 {
		r := codec.NewReader(codec.AppendUints(append(codec.AppendUints(nil, 2), block.id[:]...), 0, 1))
		f.sendBodies(f.feeds[3], &r)
	}
	f.expect("to the slow peer", f.drain(3), flood[4], flood[1], flood[2], flood[3], flood[5])
}

func TestASlowPeerIsNotSentWhatABlockHasHeld(t *testing.T) {
	f := newFan(t)
	flood := f.flood(4)
	f.drain(1, 2)
	f.advance(2, []hash{sha256.Sum256(flood[0]), sha256.Sum256(flood[1])}, f.seats)
	f.expect("after the block", f.drain(3), flood[2:]...)
}

func TestRequestsForTheMempoolDoNotAddUp(t *testing.T) {
	p := newPair(t)
	f := fan{forwarder: p.start(0).forwarder, t: t}
	f.feeds[1] = &feed{Link: new(mesh.Link)}
	missed, owed := batchOf("bank", p.gateway, 1, 1), batchOf("bank", p.gateway, 2, 1)
	f.host.Offer(missed, "")
	f.host.Offer(owed, "")
	f.forward(owed, "", 0)
	for range 3 {
		f.resend(f.feeds[1], nil)
	}
	f.expect("after three requests", f.drain(1), missed, owed)
}

func TestWhatLeavesTheMempoolWaitsForNoTurn(t *testing.T) {
	f := newFan(t)
	flood := f.flood(4) // The mempool has none of them.
	f.advance(2, nil, f.seats)
	f.expect("after a block", f.drain(1, 2), flood[0])
	if f.advance(2*keptHeights, nil, f.seats); len(f.bodies.held) > 0 {
		t.Errorf("%d bodies are kept for good", len(f.bodies.held))
	}
}

func TestAPeerThatKeepsAskingForABodyGetsItAgain(t *testing.T) {
	to, body, now := new(feed), forwarded{raw: make([]byte, largeBytes)}, time.Now()
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 1}, {time.Hour, 0}, {crossing / 2, 0}, {crossing / 2, 1}} {
		now = now.Add(step.after)
		if to.need([]forwarded{body}); len(to.next(now)) != step.want {
			t.Errorf("%v later it is not sent %d times", step.after, step.want)
		}
	}
}

func TestABacklogThatASeniorPeerIsSendingWaitsWhileBlocksTakeIt(t *testing.T) {
	f := newFan(t)
	flood, now := f.flood(4), time.Now()
	yields := func(after time.Duration) bool {
		now = now.Add(after)
		f.yieldTo(flood[0], now)
		f.mu.Lock()
		defer f.mu.Unlock()
		_, taken := f.waiting.take(now)
		return !taken
	}
	if !yields(0) || !yields(yieldFor/2) {
		t.Error("both nodes send it")
	}
	if yields(yieldFor / 2) {
		t.Error("it waits on, though no block has taken any of it")
	}
	f.waiting.noteSpared("", sparedBytes)
	if !yields(0) {
		t.Error("both nodes send it, though blocks take the other's")
	}
}

func TestASeniorPeersWordHoldsUpOneBurstAndNotEach(t *testing.T) {
	f := newFan(t)
	first := f.flood(4)
	f.yieldTo(first[0], time.Now().Add(-yieldFor))
	f.expect("after the yield", f.drain(1, 2), first...)

	second := [][]byte{first[0][1:], first[1][1:], first[2][1:]}
	for _, raw := range second {
		f.forward(raw, "", 0)
	}
	f.yieldTo(second[0], time.Now())
	f.expect("after a yield that spared nothing", f.drain(1, 2), second...)
}

func TestAYieldEndsThoughNoBlockOrWriteFollows(t *testing.T) {
	f := newFan(t)
	flood := f.flood(2)
	f.yieldTo(flood[0], time.Now().Add(-yieldFor*9/10))
	f.drain(1, 2)
	for limit := time.Now().Add(10 * yieldFor); ; time.Sleep(10 * time.Millisecond) {
		if _, position := f.bodies.identify(flood[1]); position != unspread {
			return
		} else if time.Now().After(limit) {
			t.Fatal("the transaction still waits for its turn, so no node may propose it")
		}
	}
}

func TestAPeerThatNeverReadsIsOwedOneClock(t *testing.T) {
	f := newFan(t)
	f.mu.Lock()
	defer f.mu.Unlock()
	for range 100 {
		f.measureLag()
	}
	if owed := len(f.feeds[1].fresh); owed != 1 {
		t.Errorf("it is owed %d", owed)
	}
}

func TestABacklogsBodiesStayForAsLongAsItWaitsInTheMempool(t *testing.T) {
	p := newPair(t)
	f, waiting := p.start(0).forwarder, batchOf("bank", p.gateway, 1, 1)
	f.offer(nil, waiting, "")
	for height := range int64(3 * keptHeights) {
		f.advance(height+1, nil, f.seats)
	}
	if !f.bodies.holds(waiting) {
		t.Error("a block that names it would wait for its proposer to send it again")
	}
}
