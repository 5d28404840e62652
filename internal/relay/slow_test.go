package relay_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/transport/ledger"
)

// A throttle stands before a node. While it is on, each connection brings 2 KiB from there in each pause.
type throttle struct {
	pause time.Duration
	on    atomic.Bool
	// passed counts the bytes since then.
	passed atomic.Int64
}

func (n *network) throttle(node *ledger.Node, kibPerSecond int) *throttle {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { listener.Close() })
	th, behind := &throttle{pause: 2 * time.Second / time.Duration(kibPerSecond)}, node.Address
	node.Address = listener.Addr().String()
	n.running.Go(func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", behind)
			if err != nil {
				near.Close()
				continue
			}
			n.running.Go(func() { defer far.Close(); _, _ = io.Copy(far, near) })
			n.running.Go(func() { defer near.Close(); th.pass(near, far) })
		}
	})
	return th
}

func (th *throttle) pass(to io.Writer, from io.Reader) {
	for buffer := make([]byte, 2<<10); ; {
		count, err := from.Read(buffer)
		if th.on.Load() {
			th.passed.Add(int64(count))
			time.Sleep(th.pause)
		}
		if _, failed := to.Write(buffer[:count]); err != nil || failed != nil {
			return
		}
	}
}

// slowSource has a relay carry from a to b, and then slows its connections to a's four nodes.
func slowSource(t *testing.T, kibPerSecond int) (*network, []*throttle) {
	n := newNetwork(t, 1)
	n.nodes = 4
	n.addLedger(t, "a")
	n.addLedger(t, "b")
	source := n.ledgers["a"]
	var throttles []*throttle
	for i := range source.nodes {
		throttles = append(throttles, n.throttle(&source.nodes[i], kibPerSecond))
	}
	n.start("relay-0")
	n.awaitCarrying("relay-0")
	for _, th := range throttles {
		th.on.Store(true)
	}
	return n, throttles
}

// News of the small segments waits behind the large one, at whichever node.
func TestALargeSegmentCrossesASlowLinkWhileSmallOnesFollow(t *testing.T) {
	n, throttles := slowSource(t, 100)
	source := n.ledgers["a"]
	const size = 1 << 20
	var large uint64
	n.do(func() {
		source.seal("b", make([]byte, size))
		source.push("b")
		large = source.head("b").GetSegment()
	})
	sealed := time.Now()
	n.await("the large segment is carried", func() bool {
		if time.Since(sealed) > 250*time.Millisecond {
			source.seal("b", []byte("call"))
			source.push("b")
			sealed = time.Now()
		}
		return n.ledgers["b"].receiver("a").Cursor.Segment >= large
	})
	whole := slices.DeleteFunc(throttles, func(th *throttle) bool { return th.passed.Load() < size })
	if len(whole) > 1 {
		t.Errorf("%d nodes have sent all of it", len(whole))
	}
}

// On one link, two copies get 3 KiB/s each, and the relay gives up a connection that is so slow.
func TestASlowBacklogComesFromOneNodeAtATime(t *testing.T) {
	n, throttles := slowSource(t, 6)
	n.do(func() {
		n.ledgers["a"].seal("b", make([]byte, 300<<10))
		// With so many behind it, it is read as a backlog, and not as a tail.
		for range 20 {
			n.ledgers["a"].seal("b", []byte("call"))
		}
		n.ledgers["a"].push("b")
	})
	// An audit may move the relay in the first seconds, so only what follows the first third counts.
	var reader *throttle
	n.await("a third of the segment has come", func() bool {
		for _, th := range throttles {
			if th.passed.Load() >= 100<<10 {
				reader = th
			}
		}
		return reader != nil
	})
	for _, th := range throttles {
		th.passed.Store(0)
	}
	var wrong error
	for deadline, carried := time.Now().Add(2*time.Minute), false; !carried && wrong == nil; {
		if <-time.After(100 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the segment is neither carried nor read twice")
		}
		n.do(func() { carried = n.ledgers["b"].receiver("a").Cursor.Segment >= n.ledgers["a"].head("b").GetSegment() })
		repeats := func(th *throttle) bool { return th != reader && th.passed.Load() >= 24<<10 }
		if slices.ContainsFunc(throttles, repeats) {
			wrong = errors.New("a second node is sending the segment")
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}
