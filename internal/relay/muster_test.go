package relay_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/api/ferry/muster/v1/musterv1connect"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/muster"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// A mockMuster is a real roll at one node of a mock ledger, on which each segment counts as a call.
type mockMuster struct {
	muster.Roll
	ledger *mockLedger
	node   *mockNode
}

func (l *mockLedger) addMuster(t *testing.T, node *mockNode) *mockMuster {
	m := &mockMuster{ledger: l, node: node}
	m.Open(muster.Ledger{Owed: m.owed, Peers: func() (peers []string) {
		l.net.do(func() { peers = slices.Collect(maps.Keys(l.outgoing)) })
		return peers
	}})
	t.Cleanup(m.Close)
	l.net.do(func() { l.musters = append(l.musters, m) })
	return m
}

func (m *mockMuster) owed(peers []string) (owed []broker.Owed) {
	l := m.ledger
	l.net.do(func() {
		for _, peer := range peers {
			head, cursor := l.head(peer), l.net.ledgers[peer].receiver(l.name).Cursor
			debt := broker.Owed{Receipts: cursor.Segment}
			if !slices.Equal(head.GetLink(), cursor.Link[:]) || l.awaits == peer {
				debt.Calls = 1
			}
			owed = append(owed, debt)
		}
	})
	return owed
}

// A faulty node sends no summons.
func (m *mockMuster) Attend(ctx context.Context, stream musterv1connect.MusterServiceAttendServerStream) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	attendant := m.Join(first.GetRank())
	defer attendant.Leave()
	m.ledger.net.running.Go(func() {
		for request, err := stream.Receive(); err == nil; request, err = stream.Receive() {
			attendant.Answer(request.GetRank())
		}
	})
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-attendant.Ready:
		}
		for m.withholds(ctx) {
			if !wake.Sleep(ctx, 10*time.Millisecond) {
				return ctx.Err()
			}
		}
		if summons := attendant.Next(); summons != nil {
			_ = stream.Send(summons) // ctx ends with a broken stream
		}
	}
}

func (m *mockMuster) Report(_ context.Context, request *musterv1.ReportRequest) (*musterv1.ReportResponse, error) {
	m.Roll.Report(request.GetLost())
	return new(musterv1.ReportResponse), nil
}

func (m *mockMuster) withholds(ctx context.Context) bool {
	_, muted := m.ledger.caller(ctx)
	m.ledger.net.do(func() { muted = muted || m.node.stuck || m.node.lie != nil })
	return muted
}

func ledgerNames(count int) []string {
	names := []string{"a", "b"}
	for len(names) < count {
		names = append(names, fmt.Sprint("c", len(names)))
	}
	return names
}

// strangerTo names a relay that attends none of some ledgers, and does attend another unless that is empty.
func (n *network) strangerTo(attended string, ledgers ...string) string {
	roster, all := rank.NewRoster(n.roster), slices.Collect(maps.Keys(n.ledgers))
	return n.roster[slices.IndexFunc(n.roster, func(name string) bool {
		posts := roster.Posts(name, all)
		return (attended == "" || slices.Contains(posts, attended)) &&
			!slices.ContainsFunc(ledgers, func(l string) bool { return slices.Contains(posts, l) })
	})]
}

// staff has relays that carry nothing answer every roll call at all ledgers, under a rank.
func (n *network) staff(rank uint32) {
	for _, l := range n.ledgers {
		for range 3 {
			attendant := l.musters[0].Join(rank)
			n.running.Go(func() {
				defer attendant.Leave()
				for {
					select {
					case <-n.t.Context().Done():
						return
					case <-attendant.Ready:
						attendant.Next()
						attendant.Answer(rank)
					}
				}
			})
		}
	}
}

func TestR16ARelayDialsOnlyTheLedgersThatItHasWorkFor(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(30)...)
	n.staff(1)
	n.start(n.order()[0])
	n.send("a", "b")
	n.do(func() {
		linked := slices.DeleteFunc(slices.Collect(maps.Values(n.ledgers)),
			func(l *mockLedger) bool { return len(l.streams) == 0 })
		// On a busy machine, a roll call may put it on duty at an outpost or on a visit.
		if len(linked) > 8 {
			t.Errorf("it has links to %d ledgers for one route", len(linked))
		}
	})
}

func TestR16AReserveCarriesWhenOwnerAndStandbyHang(t *testing.T) {
	n := newNetwork(t, 3, "a", "b")
	order := n.order()
	for _, name := range order {
		n.start(name)
	}
	n.sendUntil(order[0], deliveries)
	n.do(func() { n.ledgers["a"].mute[order[0]], n.ledgers["a"].mute[order[1]] = true, true })
	n.sendUntil(order[2], deliveries)
	n.do(func() { clear(n.ledgers["a"].mute) })
	n.sendUntil(order[2], nothing)
}

// At the pace of its visits, the survivor would need half an hour for all the ledgers.
func TestR16ASurvivorHurriesToLedgersThatItDoesNotAttend(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(200)...)
	n.start(n.strangerTo("", "a", "b"))
	n.send("a", "b")
	n.send("b", "a")
}

// visitedBy seals a segment on each ledger that a relay does not attend, and waits until it has carried all.
func (n *network) visitedBy(name string) {
	all := slices.Collect(maps.Keys(n.ledgers))
	posts := rank.NewRoster(n.roster).Posts(name, all)
	sources := slices.DeleteFunc(all, func(l string) bool { return slices.Contains(posts, l) })
	for _, source := range sources {
		n.do(func() { n.ledgers[source].seal(posts[0], []byte("call")) })
	}
	n.start(name)
	for _, source := range sources {
		n.arrive(source, posts[0])
	}
}

// Nothing at the relay's own posts is amiss. What it finds on its first visit makes it hurry to the rest.
func TestR16AVisitFindsLedgersWhoseRelaysAnswerAndCarryNothing(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(30)...)
	n.staff(0)
	n.visitedBy("relay-0")
}

// All is well at the finder's own posts, and its visits would need half an hour for all the ledgers.
func TestR16WordOfALostLedgerFindsTheRelayThatReachesIt(t *testing.T) {
	names := ledgerNames(200)
	n := newNetwork(t, 5000, names...)
	n.staff(0)
	owner := n.order()[0]
	posts := rank.NewRoster(n.roster).Posts(owner, names)
	n.do(func() { n.ledgers["a"].mute[owner] = true })
	n.start(n.strangerTo(posts[len(posts)-1], "a"))
	n.start(owner)
	n.send("a", "b")
}

// Ledger b awaits nothing for its receipts, and so can only leave them to the caller's ledger.
func TestR16ACallerSummonsRelaysForItsReceipts(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(12)...)
	n.staff(0)
	a, b := n.ledgers["a"], n.ledgers["b"]
	b.musters[0].Close()
	n.start(n.strangerTo("a", "b"))
	n.do(func() { a.awaits = "b" })
	n.send("a", "b")
	n.send("b", "a")
}

func TestR19ANewKeyReachesLedgersThatHaveSentNothing(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(12)...)
	n.staff(1)
	a := n.ledgers["a"]
	announce := func(number uint64) {
		claim := route.Claim{Topic: route.KeyTopic, Ledger: "a", Value: route.Key{Number: number}.Append(nil)}
		proof := route.Commit([][]byte{claim.Statement()}).Prove(0, nil).Append(nil)
		for s := range a.streams {
			a.respond(s, &ledgerv1.CarryResponse{Announcement: route.EncodeAnnouncement(nil, proof)})
		}
	}
	n.start(n.order()[0])
	n.awaitInterest(n.order()[0], heads)
	n.do(func() {
		announce(1)
		announce(2)
	})
	for name, l := range n.ledgers {
		n.await(name+" has the key", func() bool { return l == a || l.announcements > 0 })
	}
}

func TestR19ARelayThatMissedAChangeOfKeySpreadsItAtOnce(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(10)...)
	n.staff(1)
	a := n.ledgers["a"]
	a.musters[0].SetKeyReplaced(true)
	claim := route.Claim{Topic: route.KeyTopic, Ledger: "a", Value: route.Key{Number: 2}.Append(nil)}
	announcement := route.EncodeAnnouncement(nil, route.Commit([][]byte{claim.Statement()}).Prove(0, nil).Append(nil))
	n.start(n.order()[0])
	n.awaitInterest(n.order()[0], heads)
	n.do(func() {
		for s := range a.streams {
			a.respond(s, &ledgerv1.CarryResponse{Announcement: announcement})
		}
	})
	// announce_test.go checks the pace, on a clock that no busy machine slows.
	lacksKey := func(l *mockLedger) bool { return l != a && l.announcements == 0 }
	n.await("all have the key", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(n.ledgers)), lacksKey)
	})
}

// The faulty relays answer every roll call, and the sound one's own ledgers have no calls for which to summon it.
func TestR16FaultyRelaysDoNotKeepTheLastSoundOneFromALedger(t *testing.T) {
	n := newNetwork(t, 5000, ledgerNames(30)...)
	n.staff(0)
	sound := n.start(n.strangerTo("", "a", "b"))
	n.do(func() {
		n.ledgers["a"].seal("b", []byte("call"))
		n.ledgers["a"].push("b")
	})
	visits := func() float64 { return n.metric(sound, "visits_total", "") }
	n.await("it comes to the route, or to any ledger in its turn", func() bool {
		return n.ledgers["b"].receiver("a").Cursor.Segment > 0 || visits() > 0
	})
	var wrong error
	if visits() > 0 {
		wrong = errors.New("only its regular visits can bring it there")
	}
	openbug.Shows(t, "Faulty relays can keep the last sound one from a ledger for minutes", wrong)
}
