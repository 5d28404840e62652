package mempool

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

const room = 200_000

// bounded is a ledger whose blocks have far less room than capacity.
type bounded struct {
	*ledger
	sources   map[string]*source
	sequences map[byte]uint64
}

func newBounded(t *testing.T, peers ...string) bounded {
	l := bounded{newLedger(t, peers...), map[string]*source{}, map[byte]uint64{}}
	l.config.BlockSteps, l.config.BlockBytes = 60_000, 64<<20
	l.SetRoom(room)
	for _, peer := range peers {
		l.sources[peer] = &source{name: peer, validator: validator}
	}
	return l
}

func names(prefix string, count int) (peers []string) {
	for i := range count {
		peers = append(peers, fmt.Sprint(prefix, i))
	}
	return peers
}

// bring has a peer deliver so many calls of a size, one at a time.
func (l bounded) bring(peer string, count, size int) {
	l.t.Helper()
	for range count {
		l.expect(l.sources[peer].deliver(l.t, calls(1, size)), Accepted)
	}
}

// submit has a signer submit a batch for each of the peers.
func (l bounded) submit(signer byte, kind txn.Kind, size int, peers ...string) {
	l.t.Helper()
	for _, peer := range peers {
		op := txn.Op{Kind: kind, Service: "a", Peer: contract.Address{Ledger: peer, Service: "b"}}
		if op.Body = make([]byte, size); kind == txn.Send {
			op.Key = "k"
		} else {
			op.Index, op.Accept = 1, true
		}
		l.sequences[signer]++
		b := txn.Batch{Session: sessionOf(signer, 1), Sequence: l.sequences[signer], Ops: []txn.Op{op}}
		l.expect(b.Sign(target, keyOf(signer)), Accepted)
	}
}

// block makes one, and returns how many transactions each queue had in it, and its work.
func (l bounded) block(refused string) (had map[string]int, work int) {
	l.t.Helper()
	var txs []*txn.Tx
	had = map[string]int{}
	l.Plan().Within(room).Fill(func(tx *txn.Tx) Fate {
		if QueueOf(tx.Raw) == refused {
			return NoRoom
		}
		txs, work = append(txs, tx), work+loadOf(tx).work()
		had[QueueOf(tx.Raw)]++
		return Taken
	})
	l.run(txs...)
	return had, work
}

func queueOfSigner(signer byte) string {
	key := publicOf(signer)
	return string(key[:])
}

func TestABurstGetsOnlyTheRoomThatOtherRoutesLeave_R9(t *testing.T) {
	calm := names("calm", 10)
	l := newBounded(t, append(calm, "burst")...)
	l.bring("burst", 200, 10_000)
	for range 2 * LapseBlocks {
		for _, peer := range calm {
			l.bring(peer, 2, 3000)
		}
		// The gateway has more than any peer, but it is for ten routes.
		l.submit(gateway, txn.Send, 6000, calm...)
		had, work := l.block("")
		for _, peer := range calm {
			if had[peer] != 2 {
				t.Fatalf("%s had %d of its 2 deliveries in the block", peer, had[peer])
			}
		}
		if had[queueOfSigner(gateway)] != len(calm) || work < room*9/10 || work > room*11/10 {
			t.Fatalf("the gateway had %d batches in a block of %d", had[queueOfSigner(gateway)], work)
		}
	}
}

func TestALocalBurstCountsAsOneRoute_R9(t *testing.T) {
	calm := names("calm", 10)
	l := newBounded(t, calm...)
	for range 100 {
		l.submit(gateway, txn.Send, 5000, "calm0")
	}
	for _, peer := range calm {
		l.bring(peer, 4, 3000)
	}
	had, _ := l.block("")
	for _, peer := range calm {
		if had[peer] != 4 {
			t.Errorf("%s had %d of its 4 deliveries in the block", peer, had[peer])
		}
	}
	if batches := had[queueOfSigner(gateway)]; batches < 4 || batches > 10 {
		t.Errorf("the burst had %d batches", batches)
	}
}

func TestVotesAndAnAdminFindRoomWhenEveryRouteIsBehind_R9(t *testing.T) {
	peers := names("behind", 100)
	l := newBounded(t, peers...)
	for _, peer := range peers {
		l.bring(peer, 10, 1000)
	}
	for range 50 {
		l.submit(gateway, txn.Vote, 100, "behind0")
	}
	l.submit(admin, txn.Send, 20_000, "behind0")
	had, work := l.block("")
	if had[queueOfSigner(gateway)] != 50 || had[queueOfSigner(admin)] != 1 || work > room*5/4 {
		t.Errorf("a block of %d had %d of 50 votes, and %d of the admin's", work, had[queueOfSigner(gateway)],
			had[queueOfSigner(admin)])
	}
}

// A block holds one of these calls, so each waits for many more blocks than a queue that nobody wants would last.
func TestTheLargestCallsTakeTurnsAndDelayNoSmallOne_R9(t *testing.T) {
	large := names("large", 3*LapseBlocks)
	l := newBounded(t, append(large, "small", "steady")...)
	for _, peer := range large {
		l.bring(peer, 2, limit.PayloadBytes)
	}
	served := map[string]int{}
	for range len(large) + len(large)/2 {
		l.bring("small", 1, 2000)
		l.bring("steady", 3, 2000)
		had, _ := l.block("")
		if had["small"] != 1 {
			t.Fatal("the small call missed its block")
		}
		for peer, count := range had {
			served[peer] += count
		}
	}
	for _, peer := range large {
		if served[peer] == 0 {
			t.Errorf("%s has had no turn", peer)
		}
		l.expectPending(peer, 2)
	}
}

func TestTheShareOfARouteThatCannotMoveGoesToTheOthers_R9(t *testing.T) {
	l := newBounded(t, "stuck", "burst")
	l.bring("stuck", 100, 10_000)
	l.bring("burst", 100, 10_000)
	if _, work := l.block("stuck"); work < room*9/10 {
		t.Errorf("the block has %d", work)
	}
}

func TestAQueueLapsesOnceBlocksHaveRoomForIt(t *testing.T) {
	l := newBounded(t, "stuck", "calm")
	l.bring("stuck", 100, 10_000)
	for range LapseBlocks {
		l.expectPending("stuck", 100)
		l.bring("calm", 1, 1000)
		l.block("stuck")
	}
	l.expectPending("stuck", 0)
}

func TestASignerIsToldWhatOthersLeaveOfTheRoom_R9(t *testing.T) {
	l := newBounded(t, "calm")
	l.bring("calm", 12, 10_000)
	l.submit(gateway, txn.Send, 20_000, "calm")
	l.block("")
	own, other := l.RoomFor(sessionOf(gateway, 1)), l.RoomFor(sessionOf(otherGateway, 1))
	if own < 60_000 || own > room-120_000 || other > own-20_000 {
		t.Errorf("the gateway is told of %d, and the other of %d", own, other)
	}
}

func TestRoutesCountAsBehindOnlyBeyondALoneBurst(t *testing.T) {
	peers := names("peer", 4)
	l := newBounded(t, append(peers, "idle")...)
	for bursts, want := range []float64{0, 0, 0.25, 0.5, 0.75} {
		for _, peer := range peers[:bursts] {
			l.bring(peer, 40, 30_000)
		}
		for range 2 {
			for _, peer := range peers[bursts:] {
				l.bring(peer, 1, 1000)
			}
			l.block("")
		}
		if l.Behind() != want {
			t.Errorf("with %d bursts on 4 busy routes, %v are behind", bursts, l.Behind())
		}
	}
}

func TestBatchesTakeNoneOfTheHalfOfABlockThatDeliveriesHave_R9(t *testing.T) {
	l := newBounded(t, "large")
	l.config.BlockBytes = 300_000
	l.submit(gateway, txn.Send, 4000, names("peer", 30)...)
	l.bring("large", 1, 150_000)
	if had, _ := l.block(""); had["large"] != 1 {
		t.Error("the delivery that was over its share found no room after the batches")
	}
}
