package offsite

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

func (h *history) read(roots ...route.TrustRoot) *Reader {
	h.Helper()
	reader, err := Read(h.Context(), *h.Site, attest.NewVerifiers(), roots)
	h.must(err)
	return reader
}

func (h *history) rebuild(r *Reader) (Rebuilt, error) {
	return r.Rebuild(h.TempDir(), func(uint64, route.Hash) bool { return false })
}

func (h *history) addMany(count int) {
	for range count {
		h.add(fmt.Sprint(h.last.GetHeight()+1), 4)
	}
}

// rotate makes a block that hands the ledger to four new keys.
func (h *history) rotate() {
	keys, root := newValidators()
	h.stating = route.Claim{
		Topic: route.RotationTopic, Network: "test", Ledger: "port", Height: h.last.Height + 1, Value: root.Encode(),
	}.Statement()
	h.addMany(1)
	h.keys, h.root, h.stating = keys, root, nil
}

func (h *history) recover() {
	h.generation = generation.Generation{Number: 1, Height: h.last.Height, Commitment: event.CommitmentOf(h.last)}
}

func (h *history) plant(name, content string) {
	path := filepath.Join(h.dir, "port.recovery", name)
	h.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
}

func TestTheSetInOfficeProvesACheckpointOfTheOneBefore(t *testing.T) {
	h := newHistory(t)
	genesis, forger := h.root, h.rival()
	h.addMany(1)
	h.rotate()
	h.addMany(2)
	h.checkpoint(2)
	h.addMany(1)
	h.rotate()
	h.addMany(1)
	// Validators that never held office have signed a later one.
	forger.keys, forger.root = newValidators()
	for range 5 {
		forger.add("forged", 0)
	}
	forger.checkpoint(4)
	done, err := h.rebuild(h.read(genesis, h.root))
	if err != nil || done.Doubt != nil || done.Checkpoint != 4 || done.Height != 7 || !done.Current {
		t.Errorf("rebuilt %+v: %v", done, err)
	}
}

func TestALaterGenerationThatCannotBeProvedIsARefusal(t *testing.T) {
	h := newHistory(t)
	stale := h.root
	h.addMany(2)
	h.recover()
	h.keys, h.root = newValidators()
	h.addMany(2)
	if _, err := h.rebuild(h.read(stale)); !errors.Is(err, ErrWhichGeneration) {
		t.Errorf("a rebuild gave %v", err)
	}
	if later, err := h.read(stale).Later(2, generation.Generation{}); err == nil {
		t.Errorf("the later block is %d", later)
	}
}

func TestARehearsalHidesNothing(t *testing.T) {
	h := newHistory(t)
	drill := h.rival()
	h.addMany(2)
	drill.addMany(2)
	drill.recover()
	drill.addMany(1)
	h.addMany(3)
	if _, err := h.rebuild(h.read(h.root)); !errors.Is(err, ErrWhichGeneration) {
		t.Errorf("a rebuild gave %v", err)
	}
	named := h.read(h.root)
	h.must(named.Follow(generation.Generation{}))
	if done, err := h.rebuild(named); err != nil || done.Doubt != nil || done.Height != 5 {
		t.Errorf("rebuilt %+v: %v", done, err)
	}
	var told string
	k := h.keeping()
	k.keepers[0].config.Misuse = func(reason string) { told = reason }
	if k.attempt(); !strings.Contains(told, drill.generation.String()) {
		t.Errorf("a validator tells %q", told)
	}
}

func TestJunkNeitherCastsADoubtNorHidesABlock(t *testing.T) {
	h := newHistory(t)
	h.addMany(3)
	h.must(h.putBlock(t.Context(), h.keys[0], Block{Record: h.last}))
	h.must(os.Mkdir(filepath.Join(h.dir, "port.recovery/g0/b0000000009"), 0o700))
	for _, height := range []uint64{4, 300} {
		h.plant(fmt.Sprintf("%s%012d.0123456789abcdef", h.blocksPrefix(height/folderBlocks), height), "junk")
	}
	for height, want := range map[uint64]uint64{1: 3, 3: 0} {
		if later, err := h.read(h.root).Later(height, h.generation); later != want || err != nil {
			t.Errorf("after block %d comes %d: %v", height, later, err)
		}
	}
	h.wantRebuilt(nil, 0, "3")
}

// The third and fourth validators have other contracts.
func TestAnotherResultOfOneDecisionIsNoOtherHistory(t *testing.T) {
	h := newHistory(t)
	odd := h.rival()
	odd.keys = slices.Concat(h.keys[2:], h.keys[:2])
	h.add("sound", 1)
	odd.add("odd", 2)
	k := NewKeeper(Config{Site: *h.Site, Verifiers: attest.NewVerifiers(), Rival: func(uint64) {}})
	h.must(k.checkUnrivalled(t.Context(), Seat{h.root, h.keys[0]}, h.last))
	h.recover()
	if later, err := h.read(h.root).Later(1, h.generation); later != 0 || err != nil {
		t.Errorf("after the base comes %d: %v", later, err)
	}
	// That result has been attested, or a reseating is in its place.
	h.must(odd.putBlock(t.Context(), odd.keys[0], Block{Record: odd.last}))
	if later, err := h.read(h.root).Later(1, h.generation); later != 1 {
		t.Errorf("beside an attestation, the later block is %d: %v", later, err)
	}
}

// Promise 1: the old data ends with a block that it has yet to sign.
func TestAValidatorComparesEachBlockThatTheArchiveHadAtItsStart(t *testing.T) {
	h, rivals := newHistory(t), 0
	h.addMany(1)
	own := h.last
	h.addMany(1)
	k := NewKeeper(Config{Site: *h.Site, Verifiers: attest.NewVerifiers(), Rival: func(uint64) { rivals++ }})
	seat := Seat{h.root, h.keys[0]}
	h.must(k.checkUnrivalled(t.Context(), seat, own))
	next := &ledgerv1.Block{Height: 2, TimeUnixMs: h.last.GetTimeUnixMs() + 1}
	if err := k.checkUnrivalled(t.Context(), seat, next); err == nil || rivals != 1 {
		t.Errorf("another block 2 gives %v", err)
	}
}

func TestOneValidatorsDateMakesNoRival(t *testing.T) {
	for liar := range 4 {
		h := newHistory(t)
		h.addMany(1)
		misdated := &ledgerv1.Block{Height: 1, TimeUnixMs: h.last.TimeUnixMs + 1, Statements: h.last.Statements}
		h.must(h.putBlock(t.Context(), h.keys[liar], Block{Record: misdated, Writes: [][]byte{}}))
		k := NewKeeper(Config{Site: *h.Site, Verifiers: attest.NewVerifiers(), Rival: func(uint64) {}})
		h.must(k.checkUnrivalled(t.Context(), Seat{h.root, h.keys[0]}, h.last))
	}
}

func TestACopyThatNoBlocksLeadToCastsNoDoubt(t *testing.T) {
	h := newHistory(t)
	h.Gapless = true
	h.addMany(3)
	first := h.root
	strangers, _ := newValidators()
	h.must(h.putBlock(t.Context(), h.keys[0], Block{Record: &ledgerv1.Block{Height: 1e9}}))
	h.must(h.putBlock(t.Context(), strangers[0], Block{Record: &ledgerv1.Block{Height: 20}}))
	if later, err := h.read(first).Later(3, h.generation); later != 0 || err != nil {
		t.Errorf("after the last block comes %d: %v", later, err)
	}
	// Nor does it hide true blocks, whether or not their validators are known, or those before them are kept.
	h.rotate()
	h.addMany(3)
	wantNoDenial := func(heights ...uint64) {
		for _, height := range heights {
			if later, err := h.read(first).Later(height, h.generation); later == 0 && err == nil {
				t.Errorf("block %d passes for the last", height)
			}
		}
	}
	wantNoDenial(2, 3, 4, 5)
	pruned, _ := filepath.Glob(filepath.Join(h.dir, "port.recovery", h.blocksPrefix(0)+"00000000000[1-5].*"))
	for _, path := range pruned {
		h.must(os.Remove(path))
	}
	wantNoDenial(0, 1, 2, 3, 4)
}

func TestARotationDuringAnOutageHidesNoLaterBlock(t *testing.T) {
	h := newHistory(t)
	h.addMany(3)
	first := h.root
	h.rotate()
	h.addMany(3)
	missed, _ := filepath.Glob(filepath.Join(h.dir, "port.recovery", h.blocksPrefix(0)+"00000000000[45].*"))
	for _, path := range missed {
		h.must(os.Remove(path))
	}
	if later, err := h.read(first).Later(3, h.generation); later == 0 && err == nil {
		t.Error("the last block before the outage passes for the ledger's last")
	}
}

func TestOneValidatorsFalseCopyOfTheNextBlockCastsNoDoubt(t *testing.T) {
	h := newHistory(t)
	h.Gapless = true
	h.addMany(3)
	strangers, _ := newValidators()
	h.must(h.putBlock(t.Context(), strangers[0], Block{Record: &ledgerv1.Block{Height: 4}}))
	h.must(h.putBlock(t.Context(), h.keys[0], Block{Record: &ledgerv1.Block{Height: 4}}))
	for _, h.Gapless = range []bool{true, false} {
		if later, err := h.read(h.root).Later(3, h.generation); later != 0 || err != nil {
			t.Errorf("after the last block comes %d: %v", later, err)
		}
	}
}

// The archive is what TestARotationDuringAnOutageHidesNoLaterBlock has, to a machine that knows only the first set.
func TestOneValidatorsFalseCopyOfAFarBlockCastsNoDoubtWithoutOffSiteBlocks(t *testing.T) {
	h := newHistory(t)
	h.addMany(3)
	strangers, _ := newValidators()
	h.must(h.putBlock(t.Context(), strangers[0], Block{Record: &ledgerv1.Block{Height: 6}}))
	_, wrong := h.read(h.root).Later(3, h.generation)
	openbug.Shows(t, "One faulty validator can hold up the cold start of a ledger with no off-site blocks", wrong)
}

func TestALoneCopyIsNoProofAndNoDenial(t *testing.T) {
	h := newHistory(t)
	h.addMany(2)
	h.add("3", 1)
	h.plant(fmt.Sprintf("%s%012d.%s", h.blocksPrefix(0), 4, tagOf(h.keys[0])), "junk")
	if later, err := h.read(h.root).Later(2, h.generation); later != 0 || err != nil {
		t.Errorf("after block 2 comes %d: %v", later, err)
	}
	if err := h.read(h.root).CheckUnclaimed(3, h.generation); !errors.Is(err, errUnproved) {
		t.Errorf("block 3 gives %v", err)
	}
	h.must(h.read(h.root).CheckUnclaimed(4, h.generation))
}

func TestBlocksBeyondAMissingOneCastADoubt(t *testing.T) {
	h := newHistory(t)
	h.addMany(2)
	h.add("lost", 0)
	h.add("lost", 0)
	h.addMany(1)
	if done, err := h.rebuild(h.read(h.root)); err != nil || done.Doubt == nil {
		t.Errorf("rebuilt %+v: %v", done, err)
	}
}

// attemptDue makes a checkpoint whatever the blocks weigh.
func (k *keeping) attemptDue() {
	for _, keeper := range k.keepers {
		keeper.schedule.blocks, keeper.schedule.weight = 1, leastWeight
	}
	k.attempt()
}

func TestTwoLedgersInOneFolderLeaveEachOtherAlone(t *testing.T) {
	h, staging := newHistory(t), newHistory(t)
	node := identity.NewKey()
	shared, err := archive.Open(archive.Config{
		Dir: h.dir, Network: "staging", Ledger: "port", Key: node, Nodes: []identity.PublicKey{identity.Public(node)},
	})
	h.must(err)
	staging.Site = &Site{Recovery: shared.Recovery(), Network: "staging", Ledger: "port"}
	// The real ledger's validators are of a release that leaves no marks.
	for _, key := range staging.keys {
		h.must(staging.putMark(t.Context(), key, mark{}))
	}
	h.addMany(2)
	h.checkpoint(2)
	h.addMany(1)
	k := staging.keeping()
	for _, keeper := range k.keepers {
		keeper.config.Archived = func() uint64 { return 100 }
	}
	for range 3 {
		staging.addMany(4)
		k.attemptDue()
	}
	h.wantRebuilt(nil, 2, "3")
	staging.wantRebuilt(nil, 12, "12")
	if left, _ := filepath.Glob(filepath.Join(h.dir, "*/*/[cs]000000000004*")); left != nil {
		t.Errorf("it has not deleted its own %q", left)
	}
}

func TestAPlaceThatTheValidatorsHaveLeftIsInDoubtUntilTheyReturn(t *testing.T) {
	h := newHistory(t)
	h.addMany(2)
	for i, step := range []struct {
		validator int
		movedTo   string
		inDoubt   bool
	}{{0, "/next", false}, {1, "/next", true}, {1, "", false}, {1, h.dir, false}} {
		h.must(h.putMark(t.Context(), h.keys[step.validator], mark{uint64(i), step.movedTo}))
		done, err := h.rebuild(h.read(h.root))
		_, unknown := h.read(h.root).Later(2, h.generation)
		if h.must(err); (done.Doubt != nil) != step.inDoubt || (unknown != nil) != step.inDoubt {
			t.Errorf("after %+v the doubts are %v and %v", step, done.Doubt, unknown)
		}
	}
}

func TestAValidatorThatMayNotDeleteSaysSo(t *testing.T) {
	buckettest.UseCredentials()
	h, node := newHistory(t), identity.NewKey()
	bucket, err := buckettest.Start(h.dir, "127.0.0.1:0")
	h.must(err)
	defer bucket.Close()
	address, err := url.Parse(bucket.URL)
	h.must(err)
	denying, err := archive.Open(archive.Config{
		Bucket: address, Ledger: "port", Key: node, Nodes: []identity.PublicKey{identity.Public(node)},
	})
	h.must(err)
	h.Recovery = denying.Recovery()
	var told string
	k := h.keeping()
	k.keepers[1].config.Misuse = func(reason string) { told = reason }
	for range 3 {
		h.addMany(2)
		k.attemptDue()
	}
	if !strings.Contains(told, "may not delete") {
		t.Errorf("it tells %q", told)
	}
}

func TestANodeTakesNoCheckpointOfRetiredKeys(t *testing.T) {
	h := newHistory(t)
	h.addMany(2)
	h.checkpoint(2)
	h.rotate()
	h.addMany(2)
	rebuild := func() (Rebuilt, error) {
		r := h.read(h.root)
		_, err := r.FollowInOffice()
		h.must(err)
		return h.rebuild(r)
	}
	if done, err := rebuild(); !archive.IsLoss(err) {
		t.Errorf("it has gone on from block %d: %v", done.Checkpoint, err)
	}
	h.checkpoint(2)
	if done, err := rebuild(); err != nil || done.Height != 5 {
		t.Errorf("it ends at block %d: %v", done.Height, err)
	}
}

func TestBlocksThatComeDuringARebuildAreNoSignOfDamage(t *testing.T) {
	h := newHistory(t)
	h.addMany(2)
	h.checkpoint(2)
	h.add("3", 1)
	goOn := sync.OnceFunc(func() {
		for h.last.Height <= folderBlocks {
			h.add("later", 2)
		}
	})
	// This is asked of a lone last copy, once the folder has been listed.
	done, err := h.read(h.root).Rebuild(t.TempDir(), func(uint64, route.Hash) bool { goOn(); return true })
	if err != nil || done.IsDamaged() || h.last.Height <= folderBlocks {
		t.Errorf("it ends at block %d of %d: %v, %v", done.Height, h.last.Height, done.Doubt, err)
	}
}
