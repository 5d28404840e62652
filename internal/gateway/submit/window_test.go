package submit

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// slotLedger cuts a block each second of a test's fake time, from the batches that reached its proposer.
type slotLedger struct {
	// capacity is the operations that a block takes. A batch needs forwarding to reach the proposer, a
	// block runs for busy, and it is final after finality more.
	capacity                   int
	forwarding, busy, finality time.Duration
	unplanned                  bool
	// idling says that the time for which a block runs is not work.
	idling bool
	// blockSteps is what the gateway is told that a block holds, or modelSteps.
	blockSteps int
	// roundTrip, if set, is the blocks after which a call's receipt takes a step of the capacity too.
	roundTrip int
	// ran counts the calls of each block, and receipts those that wait. gaveWay says that they had the whole of the
	// last block.
	ran      map[int]int
	receipts int
	gaveWay  bool
	// crowded has the room of the blocks that other work nearly fills.
	crowded map[int]int
	// statesRoom has the ledger tell the gateway of capacity.
	statesRoom bool
	// paused has the slots in which there is no block.
	paused map[int]bool

	start time.Time
	mu    sync.Mutex
	// pool holds the batches from sequence waiting on.
	pool    []arrival
	waiting uint64
	// late has, for each service, how many blocks after its first possible one each call ran.
	// lateAtFirst is the same for the blocks in which the gateway learns.
	late, lateAtFirst map[string][]int
	// longestWait is from a call's sending to its block.
	longestWait time.Duration
	// sent has the time of each call, by its position.
	sent []time.Time
}

type arrival struct {
	*txn.Batch
	at time.Duration
}

func (l *slotLedger) Move() {}
func (l *slotLedger) Shun() {}

func (l *slotLedger) SubmitWithin(
	_ context.Context, _ time.Duration, req *ledgerv1.SubmitRequest,
) (*ledgerv1.SubmitResponse, error) {
	time.Sleep(200 * time.Microsecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.start)
	for _, raw := range req.Transactions {
		tx, err := txn.Parse(txn.Target{}, raw)
		if err != nil {
			return nil, err
		}
		l.pool = append(l.pool, arrival{tx.Batch, now + l.forwarding})
	}
	res := &ledgerv1.SubmitResponse{
		Admission: ledgerv1.Admission_ADMISSION_ACCEPTED, WaitingSequence: l.waiting,
		NextSequence: l.waiting + uint64(len(l.pool)),
	}
	if l.statesRoom {
		res.Room = uint64(txn.Work(l.capacity, l.capacity*modelOpBytes))
	}
	if cut := time.Second - now%time.Second; !l.unplanned {
		res.CutsInUs = []int64{cut.Microseconds(), (cut + time.Second).Microseconds()}
	}
	return res, nil
}

// block makes one. A call's timeout is an hour more than the time at which its app sent it.
func (l *slotLedger) block(height int, s *Submitter) {
	l.mu.Lock()
	var results []byte
	taken, room := 0, l.room(height)
	for _, a := range l.pool {
		if l.ran[height]+len(a.Ops) > room || a.at > time.Since(l.start) {
			break
		}
		l.ran[height] += len(a.Ops)
		for _, op := range a.Ops {
			sent := op.Timeout - time.Hour
			l.longestWait = max(l.longestWait, time.Since(l.start)-sent)
			l.late[op.Service] = append(l.late[op.Service], height-1-int((sent+l.forwarding)/time.Second))
		}
		answer := event.BatchResult{Session: a.Session, Sequence: a.Sequence, Results: make([]event.Result, len(a.Ops))}
		for i := range answer.Results {
			answer.Results[i].Code = event.Saved
		}
		results, taken = answer.AppendTo(results), taken+1
	}
	l.receipts = max(0, l.receipts-(l.capacity-l.ran[height]))
	busy := l.busy
	l.mu.Unlock()
	time.Sleep(busy)
	l.mu.Lock()
	l.pool, l.waiting = l.pool[taken:], l.waiting+uint64(taken)
	l.mu.Unlock()
	if l.idling {
		busy = 0
	}
	time.AfterFunc(l.finality, func() {
		_ = s.Settle(&ledgerv1.Block{Height: uint64(height), BusyUs: busy.Microseconds()}, results)
	})
}

// room is what a block has for calls. As in the mempool, receipts claim half, but may have all of one block.
func (l *slotLedger) room(height int) int {
	if room, ok := l.crowded[height]; ok {
		return room
	}
	if l.roundTrip > 0 {
		l.receipts += l.ran[height-l.roundTrip]
	}
	if l.gaveWay = !l.gaveWay && l.receipts > l.capacity/2 && l.receipts <= l.capacity; l.gaveWay {
		return l.capacity - l.receipts
	}
	return l.capacity - min(l.receipts, l.capacity/2)
}

// run offers load at each millisecond.
func (l *slotLedger) run(t *testing.T, learning, measured int, load func(tick int, send func(*Mailbox, string, int))) {
	l.start, l.waiting, l.late, l.ran = time.Now(), 1, map[string][]int{}, map[int]int{}
	steps := cmp.Or(l.blockSteps, modelSteps)
	s := newSubmitter(l, LimitsFor(steps, steps<<10, time.Second, l.finality))
	s.Fit(modelSteps/20, maxBatchBytes)
	ctx, stop := context.WithCancel(t.Context())
	go s.Run(ctx)
	go func() {
		for tick := 0; ctx.Err() == nil; tick++ {
			load(tick, func(box *Mailbox, service string, count int) {
				entries := sends(service, count, 1)
				for i := range entries {
					entries[i].Op.Timeout = time.Hour + time.Since(l.start) + time.Millisecond
				}
				s.Add(box, uint64(len(l.sent)), entries)
				l.sent = append(l.sent, slices.Repeat([]time.Time{time.Now()}, count)...)
			})
			time.Sleep(time.Millisecond)
		}
	}()
	for height := 1; height <= learning+measured; height++ {
		time.Sleep(time.Duration(height)*time.Second - time.Since(l.start))
		if l.paused[height] {
			continue
		}
		if l.block(height, s); height == learning {
			l.lateAtFirst, l.late = l.late, map[string][]int{}
		}
	}
	stop()
	time.Sleep(time.Minute)
}

const modelSteps, modelOpBytes = 2000, 32

func TestABurstAtALedgerWithLittleRoomCostsAQuietServiceTwoBlocksAtMostR9(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks, burst = 8, 5 * modelSteps / 2
		l := &slotLedger{capacity: modelSteps / 2, blockSteps: 20 * modelSteps, busy: 50 * time.Millisecond}
		l.statesRoom = true
		flooder, other := NewMailbox(new(Usage)), NewMailbox(new(Usage))
		l.run(t, 0, blocks, func(tick int, send func(*Mailbox, string, int)) {
			if tick == 1500 {
				send(flooder, "burst", burst)
			}
			if tick%50 == 0 {
				send(other, "quiet", 1)
			}
		})
		if worst, saved := slices.Max(l.late["quiet"]), len(l.late["burst"]); worst > mempoolBlocks || saved < burst {
			t.Errorf("a quiet call was %d blocks late, and the burst saved %d", worst, saved)
		}
	})
}

// A few slow blocks leave a backlog. What is signed when one block has run then misses the next, though that has room.
func TestASlowWayToTheProposerIsNotTakenForAFullBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const learning, blocks, perSecond = 12, 6, 8000
		l := &slotLedger{
			capacity: 3 * perSecond / 2, blockSteps: 50 * modelSteps, statesRoom: true,
			busy: 300 * time.Millisecond, forwarding: 800 * time.Millisecond, crowded: map[int]int{2: 500, 3: 500},
		}
		box := NewMailbox(new(Usage))
		l.run(t, learning, blocks, func(_ int, send func(*Mailbox, string, int)) { send(box, "bulk", perSecond/1000) })
		if worst, saved := slices.Max(l.late["bulk"]), len(l.late["bulk"]); worst > 1 || saved < blocks*perSecond {
			t.Errorf("%d calls were saved, up to %d blocks late", saved, worst)
		}
	})
}

func TestAFloodCostsAQuietServiceOneBlockAtMostR9(t *testing.T) {
	for name, l := range map[string]*slotLedger{
		"whole blocks":    {capacity: modelSteps, busy: 50 * time.Millisecond},
		"half blocks":     {capacity: modelSteps / 2, busy: 50 * time.Millisecond},
		"slow finality":   {capacity: modelSteps / 2, busy: 50 * time.Millisecond, finality: 3 * time.Second},
		"far validators":  {capacity: modelSteps / 2, busy: 300 * time.Millisecond, forwarding: 40 * time.Millisecond},
		"a busy ledger":   {capacity: modelSteps / 2, busy: 600 * time.Millisecond},
		"a ledger's part": {capacity: modelSteps / 5, busy: 50 * time.Millisecond},
		"no plan":         {capacity: modelSteps / 2, busy: 50 * time.Millisecond, unplanned: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const blocks = 12
				flooder, other := NewMailbox(new(Usage)), NewMailbox(new(Usage))
				// A flood begins by filling the window, which is a whole block until the ledger has taken less.
				// Blocks take batches whole, which may waste a quarter of them. What the sibling sent in that
				// time takes as long again to drain, since it sends half of its equal part at most.
				onset := modelSteps*4/3/l.capacity + 1
				l.run(t, 2*onset+1, blocks, func(tick int, send func(*Mailbox, string, int)) {
					send(flooder, string(rune('a'+tick%8)), 4)
					if tick%50 == 0 {
						send(flooder, "sibling", 1)
						send(other, "quiet", 1)
					}
				})
				if worst := slices.Max(l.lateAtFirst["quiet"]); worst >= onset {
					t.Errorf("at the flood's start a quiet call was %d blocks late", worst)
				}
				if worst := slices.Max(l.lateAtFirst["sibling"]); worst > onset {
					t.Errorf("at the flood's start a call with the flood's token was %d blocks late", worst)
				}
				total := 0
				for service, calls := range l.late {
					total += len(calls)
					for _, late := range calls {
						if len(service) > 1 && late > 1 {
							t.Fatalf("a call of %s was %d blocks late", service, late)
						}
					}
				}
				if quiet := len(l.late["quiet"]); quiet < 19*blocks || total < l.capacity*blocks*9/10 {
					t.Errorf("%d blocks of %d ran %d calls, %d of them the quiet service's", blocks, l.capacity,
						total, quiet)
				}
			})
		})
	}
}

func TestAFloodsFirstReceiptsCostAQuietServiceOneBlockAtMostR9(t *testing.T) {
	for roundTrip := 2; roundTrip <= 4; roundTrip++ {
		for _, startTick := range []int{0, 300, 700} {
			synctest.Test(t, func(t *testing.T) {
				l := &slotLedger{capacity: modelSteps, busy: 50 * time.Millisecond, roundTrip: roundTrip}
				flooder, other := NewMailbox(new(Usage)), NewMailbox(new(Usage))
				l.run(t, 0, 20, func(tick int, send func(*Mailbox, string, int)) {
					if tick >= startTick {
						send(flooder, "flood", 4)
					}
					if tick%50 == 0 {
						send(other, "quiet", 1)
					}
				})
				if worst, saved := slices.Max(l.late["quiet"]), len(l.late["flood"]); worst > 1 ||
					saved < 20*modelSteps/2*9/10 {
					t.Errorf("with receipts after %d blocks a quiet call was %d late, and the flood saved %d",
						roundTrip, worst, saved)
				}
			})
		}
	}
}

func TestOneCrowdedBlockDelaysOnlyTheCallsThatItLeaves(t *testing.T) {
	const perBlock = 600
	for _, room := range []int{0, 100, 300, 500} {
		t.Run(strconv.Itoa(room), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := &slotLedger{
					capacity: modelSteps, busy: 20 * time.Millisecond, finality: 500 * time.Millisecond,
					crowded: map[int]int{8: room},
				}
				box := NewMailbox(new(Usage))
				l.run(t, 5, 15, func(tick int, send func(*Mailbox, string, int)) {
					if tick%5 == 0 {
						send(box, "steady", perBlock/200)
					}
				})
				late := 0
				for _, blocks := range l.late["steady"] {
					late += max(blocks, 0)
				}
				if left := perBlock - l.ran[8]; late > left+perBlock/50 {
					t.Errorf("a block left %d calls, and %d were late", left, late)
				}
			})
		})
	}
}

func TestTheLeadGrowsToTheWayToTheProposer(t *testing.T) {
	for _, forwarding := range []time.Duration{
		0, 15 * time.Millisecond, 40 * time.Millisecond, 120 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			l, box := &slotLedger{capacity: modelSteps, forwarding: forwarding}, NewMailbox(new(Usage))
			l.run(t, 10, 20, func(_ int, send func(*Mailbox, string, int)) { send(box, "a", 1) })
			missed := 0
			for _, late := range l.late["a"] {
				missed += max(late, 0)
			}
			if missed > len(l.late["a"])/200 {
				t.Errorf("%v from the proposer, holding cost %d of %d calls their block", forwarding, missed,
					len(l.late["a"]))
			}
		})
	}
}

func TestTheBacklogTakesTokensAndServicesInTurnR9(t *testing.T) {
	var b backlog
	push := func(box *Mailbox, service string, count, weight int) {
		share := new(Usage)
		for i := range count {
			b.push(line{[]txn.Op{{Service: service, Index: uint64(i)}},
				[]ticket{{box: box, service: share, weight: weight}}}, 0)
		}
	}
	many, one := NewMailbox(new(Usage)), NewMailbox(new(Usage))
	push(many, "small", 1000, 1)
	push(many, "large", 1000, 10)
	push(one, "alone", 1000, 1)
	pulled := b.pull(line{}, 800, 4)
	ops, tickets := pulled.ops, pulled.tickets
	got, next := map[string]int{}, map[string]uint64{}
	for i, op := range ops {
		if op.Index != next[op.Service] {
			t.Fatalf("%s's operation %d came in place of %d", op.Service, op.Index, next[op.Service])
		}
		got[op.Service], next[op.Service] = got[op.Service]+tickets[i].weight, op.Index+1
	}
	for service, want := range map[string]int{"small": 200, "large": 200, "alone": 400} {
		if got[service] < want-15 || got[service] > want+15 {
			t.Errorf("%s had %d of 800, want %d", service, got[service], want)
		}
	}
	if rest := b.pull(line{}, 1<<30, 4).ops; len(ops)+len(rest) != 3000 || b.weight != 0 ||
		len(b.tokens.byUsage) != 0 {
		t.Errorf("%d and %d operations came out, and %+v is left", len(ops), len(rest), b)
	}
}

func TestATokenOfManyServicesLeavesRoomForOthersR8(t *testing.T) {
	s, flooder := newSubmitter(nil, Limits{Calls: 8000, Bytes: 1 << 30}), NewMailbox(new(Usage))
	for i := range 8000 {
		s.Add(flooder, 0, sends(string(rune('a'+i)), 1, 1))
	}
	if refused := s.Add(NewMailbox(new(Usage)), 0, sends("quiet", 400, 1)); refused > 0 {
		t.Errorf("%d calls of another token were refused", refused)
	}
}

// The gateway cannot know of an overload before blocks have shown it, and by then it has admitted too much.
func TestCallsThatCameBeforeAnOverloadWasKnownAreRefusedUnsignedR8(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Its blocks take 3 s, and it is offered three times what they hold.
		const room, offered = 1000, 30_000
		l := &slotLedger{capacity: room, busy: 3 * time.Second, blockSteps: 50 * modelSteps}
		box := NewMailbox(new(Usage))
		l.run(t, 0, 15, func(tick int, send func(*Mailbox, string, int)) {
			if tick < offered {
				send(box, "flood", 1)
			}
		})
		saved, replies := l.late["flood"], box.Take()
		if l.longestWait >= 10*time.Second || len(saved) < 8*room || len(replies) != offered {
			t.Errorf("%d of %d calls were answered, and %d saved, after up to %v", len(replies), offered,
				len(saved), l.longestWait)
		}
		refused := slices.DeleteFunc(replies, func(r Reply) bool { return r.Fate() != ferryv1.Fate_FATE_REFUSED })
		if len(refused)+len(saved) != offered {
			t.Errorf("of %d calls, %d were refused and %d ran", offered, len(refused), len(saved))
		}
	})
}
