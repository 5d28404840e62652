package offsite

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/erasure"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// shardedLedger is fenced, and has made one small block.
type shardedLedger struct {
	*history
	all []*validator
	// dirs has each validator's store, which may be the same for all.
	dirs []string
}

func newShardedLedger(t *testing.T, seats int, isSpread bool) *shardedLedger {
	l := &shardedLedger{history: newHistory(t)}
	l.keys, l.root = newSeats(seats)
	for l.dirs = slices.Repeat([]string{l.dir}, seats); isSpread && l.dirs[0] == l.dir; {
		l.dirs = append(l.dirs[1:], t.TempDir())
	}
	for seat, dir := range l.dirs {
		l.all = append(l.all, l.validator(seat).restart(*l.in(l.open(dir, l.dirs))))
	}
	l.logs = []byte(rand.Text())
	l.addBy("first", l.all...)
	l.recoverFrom(l.dirs)
	return l
}

func (l *shardedLedger) open(own string, stores []string) *archive.Archive {
	a, err := archive.Open(archive.Config{
		Dir: own, Stores: stores, Network: "test", Ledger: "port", Key: l.node,
		Nodes: []identity.PublicKey{identity.Public(l.node)},
	})
	l.must(err)
	return a
}

func (l *shardedLedger) recoverFrom(stores []string) {
	l.Site = l.in(l.open(stores[0], stores).Whole())
}

// copyShard words the record as no other validator does.
func (v *validator) copyShard(b Block) {
	b.Record, b.Fenced, b.Sharded = catchup.Alias(b.Record), true, true
	b.Record.BusyUs = mathrand.Int64()
	v.h.must(v.put(v.h.Context(), v.seat, b))
}

func (l *shardedLedger) addBy(value string, validators ...*validator) {
	l.addCopied(value, func(b Block) {
		for _, v := range validators {
			v.copyShard(b)
		}
	})
}

// files has a validator's heads or its pieces, by their letter, of the block at a height.
func (l *shardedLedger) files(v *validator, letter string, height uint64) []string {
	found, _ := filepath.Glob(fmt.Sprintf("%s/*/*/b*/%s%012d*.%s", l.dirs[slices.Index(l.all, v)], letter, height,
		tagOf(v.seat.Key)))
	return found
}

func (l *shardedLedger) remove(files []string) {
	for _, file := range files {
		l.must(os.Remove(file))
	}
}

// large gives so many pieces to each shard.
func (l *shardedLedger) large(pieces int) string {
	value := make([]byte, (pieces-1)*(quorum.Faulty(len(l.all))+1)*erasure.PieceBytes+leastShardedBytes)
	_, _ = rand.Read(value)
	return string(value)
}

// lies are what a faulty validator may leave of a block that it signs.
var lies = []func(l *shardedLedger, v *validator, b Block){
	func(*shardedLedger, *validator, Block) {},
	func(_ *shardedLedger, v *validator, b Block) { // A sound shard of other writes, under the true statements.
		forged := slices.Concat(b.Writes...)
		forged[len(forged)/2] ^= 1
		v.copyShard(Block{Record: b.Record, Writes: [][]byte{forged}})
	},
	func(l *shardedLedger, v *validator, b Block) { // False pieces under the true layout, and under others' names.
		b.Sharded = true
		own, err := v.seat.shardOf(b)
		l.must(err)
		for _, piece := range own.pieces {
			piece[0] ^= 1
		}
		name, content, err := v.encodeBlock(l.Context(), v.seat.Key, b, own)
		l.must(errors.Join(err, v.Put(l.Context(), name, content...)))
		for stripe := 1; stripe < len(own.pieces); stripe++ {
			for _, sum := range own.layout.Sums(stripe) {
				name := v.pieceName(b.Record.GetHeight(), stripe, sum) + tagOf(v.seat.Key)
				l.must(v.PutUnder(l.Context(), name, sum, own.pieces[stripe]))
			}
		}
	},
	func(l *shardedLedger, v *validator, b Block) { // A head alone.
		v.copyShard(b)
		l.remove(l.files(v, "p", b.Record.GetHeight()))
	},
	func(l *shardedLedger, v *validator, b Block) { // Nothing that opens.
		l.must(v.Put(l.Context(), v.blockName(tagOf(v.seat.Key), b.Record.GetHeight()), []byte("junk")))
	},
}

// Promise 1. Each block has the fewest signers that attest it, and all the faulty seats are among those.
func TestEveryAttestedBlockIsRestoredFromShardsWhateverTheFaultySeatsDo(t *testing.T) {
	seed := mathrand.Uint64()
	t.Log("seed", seed)
	random := mathrand.New(mathrand.NewPCG(seed, 0))
	for range 24 {
		seats, isSpread := []int{4, 5, 7, 10}[random.IntN(4)], random.IntN(2) == 0
		l := newShardedLedger(t, seats, isSpread)
		order, faulty, value := random.Perm(seats), quorum.Faulty(seats), ""
		for range 2 {
			value = l.large(1 + random.IntN(2))
			sound := order[faulty:]
			random.Shuffle(len(sound), func(i, j int) { sound[i], sound[j] = sound[j], sound[i] })
			l.addCopied(value, func(b Block) {
				for _, seat := range order[:faulty] {
					lies[random.IntN(len(lies))](l, l.all[seat], b)
				}
				for _, seat := range order[faulty:quorum.Threshold(seats)] {
					l.all[seat].copyShard(b)
				}
			})
		}
		left := slices.Clone(l.dirs)
		for _, seat := range order[:random.IntN(faulty+1)] {
			left = slices.DeleteFunc(left, func(dir string) bool { return isSpread && dir == l.dirs[seat] })
		}
		l.recoverFrom(left)
		l.wantRebuilt(nil, 0, value)
		l.wantRecord(l.last)
	}
}

func (l *shardedLedger) wantRecord(want *ledgerv1.Block) {
	r := l.read(l.root)
	l.must(r.Follow(generation.Generation{}))
	for record, err := range r.Records(want.GetHeight()) {
		if err == nil && event.DigestOf(record) == event.DigestOf(want) {
			return
		}
	}
	l.Errorf("no record of block %d has its events", want.GetHeight())
}

func TestSevenShardsTakeUnderHalfTheBytesOfSevenCopiesAndArePruned(t *testing.T) {
	l := newShardedLedger(t, 7, false)
	value, stored := l.large(2), 0
	l.addBy(value, l.all...)
	for _, v := range l.all {
		for _, file := range slices.Concat(l.files(v, "h", 2), l.files(v, "p", 2)) {
			content, err := os.ReadFile(file)
			l.must(err)
			if stored += len(content); bytes.Contains(content, []byte(value[100:140])) {
				t.Errorf("%s is not encrypted", file)
			}
		}
	}
	if stored < len(value)*7/3 || stored > len(value)*5/2 {
		t.Errorf("a block of %d bytes takes %d", len(value), stored)
	}
	l.addBy("last", l.all...)
	v := l.all[0]
	v.owners, _ = l.readOwners(t.Context(), l.root)
	l.must(v.prune(t.Context(), 3))
	if left, _ := filepath.Glob(filepath.Join(l.dir, "*/*/b*/*")); len(left) != len(l.all) {
		t.Errorf("pruning has left %q", left)
	}
}

func TestTooFewShardsAreADoubtUnlessTheSeatsShowThatNoneHasSigned(t *testing.T) {
	// Two validators have finished their shards, and two more have landed only their heads.
	crash := func(isSpread bool) *shardedLedger {
		l := newShardedLedger(t, 7, isSpread)
		l.addBy(l.large(2), l.all[:4]...)
		l.remove(slices.Concat(l.files(l.all[2], "p", 2), l.files(l.all[3], "p", 2)))
		return l
	}
	unfinish := func(l *shardedLedger) { l.remove(slices.Concat(l.files(l.all[0], "p", 2), l.files(l.all[1], "p", 2))) }
	replicate := func(l *shardedLedger) {
		replica := t.TempDir()
		l.must(os.CopyFS(replica, os.DirFS(l.dir)))
		l.recoverFrom([]string{replica})
	}
	for name, c := range map[string]struct {
		then                            func(*shardedLedger)
		isSpread, isPassedOver, excuses bool
	}{
		"one store":            {then: func(*shardedLedger) {}, excuses: true},
		"a store each":         {then: func(*shardedLedger) {}, isSpread: true, excuses: true},
		"a lone shard":         {then: func(l *shardedLedger) { l.remove(l.files(l.all[1], "h", 2)) }, excuses: true},
		"a store that is lost": {then: func(l *shardedLedger) { l.recoverFrom(l.dirs[:6]) }, isSpread: true},
		"a replica":            {then: replicate},
		"heads alone":          {then: unfinish, isPassedOver: true},
		"a replica's heads":    {then: func(l *shardedLedger) { unfinish(l); replicate(l) }},
		"a damaged piece": {then: func(l *shardedLedger) {
			l.all[4].copyShard(l.lastBlock())
			l.must(os.Truncate(l.files(l.all[4], "p", 2)[0], 100))
		}},
		"a head of the block after": {then: func(l *shardedLedger) {
			unfinish(l)
			l.addBy(l.large(2), l.all[0])
			l.remove(l.files(l.all[0], "p", 3))
		}},
	} {
		l := crash(c.isSpread)
		c.then(l)
		done, err := l.rebuild(l.read(l.root))
		if err != nil || done.Height != 1 || (done.Doubt == nil) != c.isPassedOver {
			t.Errorf("with %s, it has rebuilt %+v: %v", name, done, err)
		} else if l.isExcused(done, 0) != c.excuses || l.isExcused(done, 2) || l.isExcused(done, 6) {
			t.Errorf("with %s, it excuses the wrong nodes: %+v", name, done)
		}
	}
}

// isExcused reports whether a seat may have signed the last block, though the rebuilt store lacks that.
func (l *shardedLedger) isExcused(done Rebuilt, seat int) bool {
	return done.Abandoned.Excuses(l.all[seat].state, l.last.GetHeight(), event.CommitmentOf(l.last))
}

// lastBlock is as a node that has restarted finds it in its store.
func (l *shardedLedger) lastBlock() Block {
	logged, err := l.blocks.Changes(l.last.GetHeight(), 1, 1)
	l.must(err)
	return Block{Record: logged[0].Record, Writes: [][]byte{logged[0].Writes}}
}

func TestARestartedValidatorFinishesAShardThatFitsTheOthers(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	value := l.large(2)
	l.addBy(value, l.all[:2]...)
	l.remove(l.files(l.all[0], "p", 2))
	l.all[0].restart(*l.all[0].Site).copyShard(l.lastBlock())
	l.wantRebuilt(nil, 0, value)
}

func TestShardsAreOfTheSeatsThatAttestTheirBlock(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	first := l.root
	keys, root := newSeats(7)
	l.stating = route.Claim{
		Topic: route.RotationTopic, Network: "test", Ledger: "port", Height: 2, Value: root.Encode(),
	}.Statement()
	l.addBy(l.large(2), l.all[2:]...)
	l.keys, l.root, l.stating, l.all = keys, root, nil, nil
	for seat := range 3 {
		l.all = append(l.all, l.validator(seat))
	}
	l.addBy(l.large(2), l.all...)
	if done, err := l.rebuild(l.read(first)); err != nil || done.Doubt != nil || done.Height != 3 {
		t.Errorf("it has rebuilt %+v: %v", done, err)
	}
}

func TestAMachineThatJoinsARestoreIsExcusedAsTheFirstWas(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	next := generation.Generation{Number: 1, Height: 1, Commitment: event.CommitmentOf(l.last)}
	l.addBy(l.large(1), l.all[:2]...) // The second has landed after the first machine's reading.
	l.must(l.DeclareWhole(t.Context(), next))
	r := l.read(l.root)
	r.Join(next, next.Height)
	done, err := l.rebuild(r)
	l.must(errors.Join(err, done.Doubt))
	for node, want := range []bool{true, true, false} {
		if done.Height != 1 || l.isExcused(done, node) != want {
			t.Errorf("for node %d, it has rebuilt %+v", node, done)
		}
	}
}

func TestACheckpointIsNotWholeWhileALaterBlockHasTooFewShards(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	l.checkpoint(2)
	l.addBy(l.large(1), l.all[0])
	for _, want := range []bool{false, true} {
		if seen, err := l.all[0].look(t.Context(), l.root, 2); err != nil || seen.whole != want {
			t.Errorf("it has seen %+v: %v", seen, err)
		}
		l.all[1].copyShard(l.lastBlock())
	}
}
