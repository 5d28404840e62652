package broker_test

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// greeting is the one segment that follows a route's first calls (R26).
const greeting = 1

func TestR10ABlockCutsSeveralBoundedSegments(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, many(strings.Repeat("x", 256<<10), 3)...)...)
	f.equal(len(f.a.Blocks[0].Segments), 3+greeting)
	f.equal(f.b.Step(f.a.Delivery("b", 1, 3)).Stats.Decided, 3)
}

func TestR12TheCursorIsTheFence(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for range 3 {
		f.a.Do(f.calls(0, "ok")...)
	}
	f.unchanged(f.b, f.a.Delivery("b", 2, 3), route.ErrGap)
	f.unchanged(f.c, f.a.Delivery("b", 1, 3), route.ErrMisaddressed)
	altered := f.a.Delivery("b", 1, 3)
	altered[len(altered)-1] ^= 1
	f.unchanged(f.b, altered, route.ErrProof)
	f.equal(f.b.Step(f.a.Delivery("b", 1, 3), f.a.Delivery("b", 1, 3+greeting)).Errors, []error{nil, nil})
	f.unchanged(f.b, f.a.Delivery("b", 3, 3), route.ErrReplay)
	f.unchanged(f.b, f.a.Delivery("b", 1, 1), route.ErrReplay)
	f.runs(f.b, "run1 run2 run3")
}

func TestR13SegmentsStayUntilAcked(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.a.Do(f.calls(0, "ok")...)
	head, _, _ := f.a.View().Outgoing("b")
	f.b.Receive(f.a)
	_, kept := f.a.View().Segment("b", head.Segment)
	f.equal(kept, true)
	f.equal(len(f.a.Receive(f.b).Segments), 0)
	_, kept = f.a.View().Segment("b", head.Segment)
	f.equal(kept, false)
}

func TestR14RotationsTravelOnTheRoute(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for _, label := range []string{"second", "third"} {
		f.a.Do(f.calls(0, "ok")...)
		keys, root := brokertest.Validators(label)
		f.a.Keys = append(f.a.Keys, keys...)
		f.admin(f.a, registry.Change{Rotate: &root})
	}
	f.unchanged(f.b, f.a.Delivery("b", 1, 3+greeting), route.ErrProof)
	f.roundTrip()

	raised := f.b.View().Registry().Peers[0]
	raised.Accept.IntakeMessages++
	f.admin(f.b, registry.Change{SetPeer: &raised})
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.runs(f.b, "run1 run2 run3")
	f.unchanged(f.b, f.lie(route.Cursor{}), route.ErrProof)

	raised.Accept.IntakeMessages--
	f.equal(f.b.Admin(registry.Change{SetPeer: &raised}).Code, event.Rejected)
}

// lie is a's next segment for b, with any content, attested by a's first validators.
func (f *fixture) lie(ack route.Cursor, messages ...route.Message) []byte {
	var body []byte
	for _, message := range messages {
		body = message.AppendTo(body)
	}
	receiver, _, _ := f.b.View().Receiver("a")
	hash, _, _ := new(merkle.Builder).HashRecords(body)
	seal := route.Seal{
		Network: brokertest.Network, Source: "a", Destination: "b", Head: receiver.Cursor.Next(hash), Ack: ack,
	}
	commitment := route.Commit([][]byte{seal.Statement()})
	keys, root := brokertest.Validators("a")
	attestation, err := quorum.Attest(root, keys,
		quorum.Header{Height: 99, TimeMs: f.a.Env.Time.UnixMilli(), Commitment: commitment.Root()})
	f.equal(err, nil)
	return route.EncodeDelivery(receiver.Cursor.Link, [][]byte{body}, commitment.Prove(0, attestation))
}

func TestR15AttestedNonsenseFreezesThatPeerAlone(t *testing.T) {
	message := func(kind route.Kind, index uint64) route.Message {
		return route.Message{Kind: kind, Pair: route.Pair{From: "app", To: "app"}, Index: index, DeadlineMs: 1 << 60}
	}
	first, oversized := message(route.Call, 1), message(route.Call, 2)
	oversized.Body = make([]byte, 1001)
	_, root := brokertest.Validators("next")
	for name, lie := range map[string]struct {
		ack      route.Cursor
		messages []route.Message
		kind     string
	}{
		"follows index 1":  {kind: "out of order", messages: []route.Message{first, message(route.Call, 3)}},
		"was never sent":   {kind: "out of order", messages: []route.Message{first, message(route.Receipt, 1)}},
		"cancelled before": {kind: "out of order", messages: []route.Message{first, message(route.Cancel, 2)}},
		"beyond the window": {
			kind: "terms", messages: []route.Message{first, message(route.Call, 2), message(route.Call, 3)},
		},
		"over the size":      {kind: "terms", messages: []route.Message{first, oversized}},
		"malformed encoding": {kind: "malformed", messages: []route.Message{first, message(9, 2)}},
		"not the last message": {
			kind: "malformed", messages: []route.Message{{Kind: route.Rotation, Body: root.Encode()}, first},
		},
		"one or more": {
			kind: "malformed", messages: []route.Message{
				first, {Kind: route.Rotation, Body: route.TrustRoot{Kind: quorum.Kind}.Encode()},
			},
		},
		"never made": {kind: "never made", ack: route.Cursor{Segment: 1}, messages: []route.Message{first}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, smallWindows())
			evidence := f.lie(lie.ack, lie.messages...)
			f.equal(strings.Contains(frozenFor(f.b.Step(evidence)), name), true)
			if status := f.b.View().Routes()[0]; !strings.Contains(status.Frozen, lie.kind) || status.Cursor != 0 {
				t.Fatalf("the route is %v", status)
			}
			kept, _ := f.b.View().Evidence("a")
			f.equal(kept.Delivery, evidence)
			f.equal(f.pair(f.b, 0).Received, uint64(0))
			f.unchanged(f.b, f.lie(route.Cursor{}, first), broker.ErrFrozen)
			toA := f.calls(0, "ok")[0]
			toA.Peer.Ledger = "a"
			f.codes(f.b.Do(toA), event.PeerFrozen)
			f.c.Do(f.calls(0, "ok")...)
			f.equal(f.b.Receive(f.c).Stats.Decided, 1)

			f.thaw(0)
			f.pardoned(evidence)
			f.a.Do(f.calls(0, "ok")...)
			f.roundTrip()
			f.reasons(contract.Executed)
		})
	}
}

func TestR15APeerThatAnswersCallsCannotWithholdItsAck(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	toA := f.calls(0, "ok")[0]
	toA.Peer.Ledger = "a"
	f.b.Do(toA)
	block := f.b.Step(f.lie(route.Cursor{},
		route.Message{Kind: route.Receipt, Pair: route.Pair{From: "app", To: "app"}, Index: 1}))
	f.equal(strings.HasSuffix(frozenFor(block), "its segment is not acked"), true)
	f.equal(f.b.View().Routes()[0].Frozen, "it sends a message out of order")
	f.runs(f.b, "lock1")
}

func TestR15ARestoredSourceIsFrozenAndTakesNoWrongReceipt(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	backup := maps.Clone(f.a.State)
	first := f.a.Sign("admin", f.calls(0, "restored")...)
	for range 3 {
		f.a.Do(f.calls(0, "ok")...)
	}
	f.b.Receive(f.a)

	f.a.State, f.a.Blocks, f.a.Env.Height = backup, nil, 0
	f.a.Step(first)
	fork := f.a.Delivery("b", 1, 1)
	decoded, _ := route.DecodeDelivery(fork)
	_, err := f.b.View().Rewound("a", 1).Check(brokertest.Verifiers(), decoded)
	f.equal(errors.Is(err, route.ErrFork), true)
	f.equal(frozenFor(f.b.Step(fork)), "attested fork of the route at segment 1")
	f.equal(f.b.View().Routes()[0].Frozen, "attested fork of the route")
	f.a.Receive(f.b)
	f.runs(f.a, "lock1")
}

// Terms are never lowered, so a delivery that no block holds would stop its route for good.
func TestR10TermsCannotOutgrowABlock(t *testing.T) {
	f := newFixture(t, registry.DefaultTerms(1000, 1<<20, time.Second))
	f.a.Env.Bytes = 1 << 20
	peer := f.a.View().Registry().Peers[0]
	peer.Accept.DeliveryBytes = 1 << 20
	f.admin(f.a, registry.Change{SetPeer: &peer})
	peer.Accept.DeliveryBytes++
	f.equal(f.a.Admin(registry.Change{SetPeer: &peer}).Code, event.Rejected)
}

// frozenFor is the reason in the block's notice of a freeze.
func frozenFor(block brokertest.Block) string {
	for notice, err := range event.Notices(block.Events.Notices) {
		if err == nil && notice.Kind == event.Frozen {
			return notice.Text
		}
	}
	return ""
}
