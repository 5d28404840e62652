package comet_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// older is a ledger whose genesis names rules that are no longer run.
type older struct {
	*switchboard
	// waiting has why each node last said that it does not answer.
	waiting [4]atomic.Value
}

// stoppedOlder returns one whose nodes are stopped, and have never met.
func stoppedOlder(t *testing.T, edits ...func(*comet.Config)) *older {
	o, apart := new(older), true
	o.switchboard = newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		cfg.Genesis.Versions.Rules = broker.OldestRules - 1
		if apart {
			cfg.BlockSteps += node
		}
		for _, edit := range edits {
			edit(cfg)
		}
		o.waiting[node].Store("")
		cfg.Waiting = func(reason string) { o.waiting[node].Store(reason) }
	})
	o.stop(o.all()...)
	apart = false
	return o
}

func (o *older) awaitReason(part string, nodes ...int) {
	o.t.Helper()
	for _, node := range nodes {
		o.until("a node says: "+part, func() bool { return strings.Contains(o.waiting[node].Load().(string), part) })
	}
}

func TestR17NoNodeLiftsItsLedgerBesideOneOfAnEarlierRelease(t *testing.T) {
	o := stoppedOlder(t)
	o.follow(func(p *comet.Packet) [][]byte {
		if p.From == 3 {
			return [][]byte{bytes.ReplaceAll(p.Raw, []byte("lifts_to"), []byte("unknown"))}
		}
		if p.Kind() == "draft" || p.Kind() == "precommit" {
			t.Errorf("node %d sent a %s", p.From, p.Kind())
		}
		return [][]byte{p.Raw}
	})
	o.start(o.all()...)
	o.until("node 3 goes ahead", func() bool {
		return strings.Contains(o.log.String(), `lifting the ledger" node=3`)
	})
	o.awaitReason("start bank.node3 on this release", 0, 1, 2)
	o.heal()
	o.audit(0, o.save(0))
}

func TestR17TheBlockThatLiftsALedgerIsFenced(t *testing.T) {
	dir := t.TempDir()
	o := stoppedOlder(t, func(cfg *comet.Config) { giveArchive(t, cfg, dir, true) })
	o.drop(func(p *comet.Packet) bool {
		if p.Kind() == "signature" && p.Height() == 1 {
			if gates, _ := filepath.Glob(filepath.Join(dir, "*", "f*", "v*")); len(gates) == 0 {
				t.Errorf("node %d has signed the lift with no gate", p.From)
			}
		}
		return false
	})
	o.start(o.all()...)
	o.audit(0, o.save(0))
}

func TestR17NoNodeLiftsItsLedgerToAFenceThatItsStoreCannotKeep(t *testing.T) {
	var heeds atomic.Bool
	bucket, err := buckettest.StartBehind(t.TempDir(), "127.0.0.1:0", func(bucket http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !heeds.Load() {
				r.Header.Del("If-None-Match")
			}
			bucket.ServeHTTP(w, r)
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	buckettest.UseCredentials()
	address, _ := url.Parse(bucket.URL)
	o := stoppedOlder(t, func(cfg *comet.Config) { giveArchiveAt(t, cfg, archive.Config{Bucket: address}, true) })
	o.start(o.all()...)
	ended := func(node int) bool { return o.ended[node].Load() }
	o.until("a node exits", func() bool { return slices.ContainsFunc(o.all(), ended) })
	for _, node := range o.all() {
		if hasEnded, err := ended(node), o.tryStop(node); hasEnded && !errors.Is(err, archive.ErrUnfit) {
			t.Errorf("node %d ended with %v", node, err)
		}
	}
	if strings.Contains(o.log.String(), "lifting the ledger") {
		t.Fatal("a node lifted it")
	}
	heeds.Store(true)
	o.start(o.all()...)
	o.audit(0, o.save(0))
}

// forgetNotes makes all that the stopped nodes have done look like an earlier release's work.
func (o *older) forgetNotes() {
	for _, node := range o.all() {
		o.check(os.RemoveAll(filepath.Join(o.data(node), "consensus", "lift")))
	}
}

func TestR17ALedgerThatStoppedWithALockedBlockIsLifted(t *testing.T) {
	o := stoppedOlder(t)
	locked := false
	o.drop(func(p *comet.Packet) bool {
		forBlock := p.Kind() == "precommit" && !p.ForNothing()
		locked = locked || forBlock
		return forBlock
	})
	o.start(o.all()...)
	o.await("a node is locked", func() bool { return locked })
	o.stop(o.all()...)
	o.forgetNotes()
	o.heal()
	o.start(o.all()...)
	o.audit(0, o.save(0))
}

// runOnly has some nodes sign block 1, and then leaves them with its decision and no result.
func (o *older) runOnly(nodes ...int) {
	signed := map[int]bool{}
	o.drop(func(p *comet.Packet) bool {
		if p.Kind() == "signature" {
			signed[p.From] = true
		}
		decides := p.Kind() == "precommit" && !p.ForNothing() || p.Kind() == "decision"
		return p.Kind() == "signature" || decides && !slices.Contains(nodes, p.To)
	})
	o.start(o.all()...)
	o.await("those nodes have signed block 1", func() bool { return len(signed) == len(nodes) })
	o.stop(o.all()...)
	o.forgetNotes()
	for _, node := range nodes {
		o.check(os.RemoveAll(filepath.Join(o.data(node), "ledger")))
	}
	o.heal()
}

func TestR17ABlockThatTooFewHaveRunToAttestIsLiftedByTheOthers(t *testing.T) {
	o := stoppedOlder(t)
	o.runOnly(3)
	before := len(o.log.String())
	o.start(o.all()...)
	o.audit(3, o.save(3))
	if strings.Contains(o.log.String()[before:], `lifting the ledger" node=3`) {
		t.Error("node 3 ran a block that it may have signed under older rules")
	}
}

// With one that lies, those two have attested the block.
func TestR17NoNodeLiftsABlockThatOverAThirdHaveRun(t *testing.T) {
	o := stoppedOlder(t)
	o.runOnly(2, 3)
	lifts := strings.Count(o.log.String(), "lifting the ledger")
	o.start(o.all()...)
	o.awaitReason("block 1 was begun under them", o.all()...)
	if strings.Count(o.log.String(), "lifting the ledger") > lifts {
		t.Error("a node lifted it")
	}
	openbug.Shows(t, "A ledger under rules 6 or older needs its earlier release once more if its nodes were killed",
		errors.New(o.waiting[0].Load().(string)))
}

func TestR17AnEmptyNodeJoinsALedgerThatHasLeftTheRulesOfItsGenesis(t *testing.T) {
	o := stoppedOlder(t)
	o.start(o.all()...)
	o.save(3)
	o.stop(3)
	o.wipe(3)
	o.start(3)
	o.audit(3, o.save(3))
}

func TestR17NoNodeLiftsItsLedgerOverABlockThatWasDecidedAndNotStored(t *testing.T) {
	o := stoppedOlder(t)
	signed := map[int]bool{}
	o.drop(func(p *comet.Packet) bool {
		if p.Kind() == "signature" {
			signed[p.From] = true
		}
		return p.Kind() == "signature"
	})
	o.start(o.all()...)
	o.await("every node has signed block 1", func() bool { return len(signed) == 4 })
	o.stop(o.all()...)
	for _, node := range o.all() {
		o.check(os.RemoveAll(filepath.Join(o.data(node), "ledger")))
		// This is the note of a release that lifted block 1 to older rules.
		o.check(os.WriteFile(filepath.Join(o.data(node), "consensus", "lift"), []byte("1\n"), 0o600))
	}
	o.start(o.all()...)
	// A node logs only a reason that has lasted, here through its attempts to copy the block.
	o.until("every node has logged why", func() bool {
		return strings.Count(o.log.String(), "block 1 was begun under them") >= 4
	})
}
