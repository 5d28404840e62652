package hindsight

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest"
)

// node has data that ends at block 8, which was made a minute ago, and has met the ledger "customs".
type node struct {
	t    *testing.T
	key  ed25519.PrivateKey
	disk *vfs.MemFS
	tip  Tip
}

func onNode(t *testing.T, test func(*node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{t: t, key: identity.NewKey(), disk: vfs.NewCrashableMem()}
		n.tip = Tip{
			Height: 8, TimeMs: ago(time.Minute), GenesisMs: ago(10 * time.Minute), Root: rootOf(n.key),
			Heads: map[string]uint64{"customs": 1}, Start: watermark.Start{Marked: 8},
		}
		test(n)
	})
}

func ago(age time.Duration) int64 { return time.Now().Add(-age).UnixMilli() }

func (n *node) block(height uint64, timeMs int64) []byte {
	return attestation(n.t, n.key, height, timeMs)
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// start follows a loss of power. It returns the first finding with which the node goes on or stops, and how long that
// took, or the last one after a day. It keeps any proof, as an engine does.
func (n *node) start(sources ...Source) (last Finding, took time.Duration) {
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	search, err := Open(n.disk, "/", attest.NewVerifiers(), Fixed(sources...))
	n.check(err)
	ctx, cancel := context.WithTimeout(n.t.Context(), 24*time.Hour)
	defer cancel()
	began := time.Now()
	n.check(search.Run(ctx, n.tip, func(found Finding) bool {
		last = found
		return found.Proof == nil && found.Awaited != ""
	}))
	if last.Proof != nil {
		n.check(search.Keep(last.Proof.Source, last.Proof.Attestation))
	}
	return last, time.Since(began)
}

// showing is a source that each request takes so long to reach.
func showing(name string, delay time.Duration, shown ...[]byte) Source {
	return Source{Name: name, Ask: func(ctx context.Context, _ Tip) ([][]byte, error) {
		select {
		case <-time.After(delay):
			return shown, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
}

const never = 1000 * time.Hour

func of(peer string, quorum int, source Source) Source {
	source.Peer, source.Quorum = peer, quorum
	return source
}

func TestSearchKeepsTheHighestAndOutwaitsNoSource(t *testing.T) {
	onNode(t, func(n *node) {
		released := make(chan struct{})
		defer close(released)
		hung := Source{Name: "hung", Ask: func(context.Context, Tip) ([][]byte, error) {
			<-released
			return nil, nil
		}}
		found, took := n.start(showing("near", 0, []byte("noise"), n.block(9, ago(0))), hung,
			showing("far", 0, n.block(51, ago(0))))
		if got := found.Proof.Explain(8); got != "far holds an attestation of block 51, and this data ends at block 8" {
			n.t.Error(got)
		}
		if len(found.Unknown) != 1 || !errors.Is(found.Unknown["hung"], errNotYet) || took != patience {
			n.t.Error(found.Unknown, took)
		}
	})
}

func TestASlowPeerIsWaitedFor(t *testing.T) {
	onNode(t, func(n *node) {
		slow := showing("slow", 8*time.Second, n.block(9, ago(0)))
		found, _ := n.start(showing("the archive", 0), of("customs", 1, slow))
		if found.Proof == nil {
			n.t.Errorf("it went on: %+v", found)
		}
	})
}

// To the node this is a restart beside one dead peer, after which it must go on.
func TestALedgerThatWasPutBackWaitsForItsOnlyWitness(t *testing.T) {
	onNode(t, func(n *node) {
		witness := of("customs", 1, showing("customs", time.Hour, n.block(9, ago(0))))
		var wrong error
		if found, took := n.start(witness, of("bank", 1, showing("bank", 0))); found.Proof == nil {
			wrong = fmt.Errorf("it went on after %v, though customs has seen a later block", took)
		}
		openbug.Shows(n.t, "A ledger that was put back cannot tell while all its witnesses are silent", wrong)
	})
}

func TestWhomALedgerWaitsFor(t *testing.T) {
	up := func(peer string, quorum, i int) Source { return of(peer, quorum, showing(fmt.Sprint(peer, i), 0)) }
	down := func(peer string, quorum, i int) Source { return of(peer, quorum, showing(fmt.Sprint(peer, i), never)) }
	empty := func(age time.Duration) func(*Tip) {
		return func(tip *Tip) { *tip = Tip{GenesisMs: ago(age), Root: tip.Root} }
	}
	for name, c := range map[string]struct {
		sources []Source
		edit    func(*Tip)
		waits   bool
	}{
		"no peer, and an archive that is down": {sources: []Source{showing("the archive", never)}},
		"its only peer is down":                {sources: []Source{down("customs", 1, 0)}, waits: true},
		"one of two peers is down":             {sources: []Source{down("customs", 1, 0), up("bank", 1, 0)}},
		"a peer that it never met is down":     {sources: []Source{down("bank", 1, 0)}},
		"two of a peer's four nodes answer": {waits: true, sources: []Source{
			up("customs", 3, 0), up("customs", 3, 1), down("customs", 3, 2), down("customs", 3, 3),
		}},
		"three of them do": {sources: []Source{
			up("customs", 3, 0), up("customs", 3, 1), up("customs", 3, 2), down("customs", 3, 3),
		}},
		"its machine remembers its last block": {
			sources: []Source{down("customs", 1, 0)}, edit: func(tip *Tip) { tip.Continuity = watermark.Unbroken },
		},
		"its machine remembers a later one, and one of two peers is down": {
			sources: []Source{down("customs", 1, 0), up("bank", 1, 0)}, waits: true,
			edit: func(tip *Tip) { tip.Continuity = watermark.WentBack },
		},
		"it is founded alone": {sources: []Source{down("customs", 1, 0)}, edit: empty(time.Minute)},
		"it is empty a day after that": {
			sources: []Source{down("customs", 1, 0)}, edit: empty(24 * time.Hour), waits: true,
		},
	} {
		onNode(t, func(n *node) {
			if c.edit != nil {
				c.edit(&n.tip)
			}
			found, took := n.start(c.sources...)
			if waited := strings.Contains(found.Awaited, "customs"); waited != c.waits || !waited && took > patience {
				n.t.Errorf("%s: after %v: %+v", name, took, found)
			}
		})
	}
}

func TestAProofOutlastsARestartUntilTheNodeHasThatBlock(t *testing.T) {
	onNode(t, func(n *node) {
		n.start(showing("a peer", 0, n.block(9, ago(0))))
		if found, _ := n.start(); found.Proof == nil || found.Proof.Source != "a peer" {
			n.t.Fatalf("after a restart: %+v", found)
		}
		n.tip.Height++
		if found, _ := n.start(); found.Proof != nil {
			n.t.Errorf("with that block: %+v", found)
		}
	})
}

func TestOnlyTheSecondOfTwoHistoriesIsStoppedByTheOther(t *testing.T) {
	onNode(t, func(n *node) {
		own, later := n.block(8, n.tip.TimeMs), n.block(9, ago(time.Second))
		older, newer := n.block(8, ago(2*time.Minute)), n.block(8, ago(2*time.Second))
		for name, shown := range map[string][][]byte{"the first": {older, later}, "both": {newer, own, later}} {
			n.disk = vfs.NewCrashableMem()
			if found, _ := n.start(showing("the archive", 0, shown...)); found.Proof == nil {
				n.t.Errorf("an archive with %s did not stop it", name)
			}
		}
		n.disk = vfs.NewCrashableMem()
		if found, _ := n.start(showing("the archive", 0, newer, later)); found.Proof != nil {
			n.t.Fatal("the second history stopped the first")
		}
		second := showing("the archive", 0, n.block(20, ago(time.Second)), n.block(21, ago(time.Second)))
		time.Sleep(time.Minute)
		n.tip.Height, n.tip.TimeMs = 20, ago(0)
		if found, _ := n.start(second); found.Proof != nil {
			n.t.Error("the second history stopped the first, once that had gone on")
		}
		if found, _ := n.start(second, showing("a peer", 0, n.block(21, ago(0)))); found.Proof == nil {
			n.t.Error("a later block of the first history did not stop it")
		}
	})
}

func TestAPeerThatReplacesItsNodesWhileItIsAwaitedIsAskedOnTheNewOnes(t *testing.T) {
	onNode(t, func(n *node) {
		gone := Source{Name: "gone", Ask: func(context.Context, Tip) ([][]byte, error) { return nil, errNotYet }}
		replaced := time.Now().Add(time.Minute)
		search, err := Open(n.disk, "/", attest.NewVerifiers(), func() []Source {
			second := gone
			if time.Now().After(replaced) {
				second = showing("new", 0)
			}
			return []Source{of("customs", 2, showing("kept", 0)), of("customs", 2, second)}
		})
		n.check(err)
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Hour)
		defer cancel()
		n.check(search.Run(ctx, n.tip, func(found Finding) bool { return found.Awaited != "" }))
		if late := time.Since(replaced); late < 0 || late > longestUrgentWait {
			n.t.Errorf("it went on %v after the change", late)
		}
	})
}

func TestDataWaitsForEveryPeerOnlyWhileItLacksWhatItsMachineRemembers(t *testing.T) {
	for traced, waits := range map[uint64]bool{0: true, 8: false, 9: false, 10: true} {
		onNode(t, func(n *node) {
			n.tip.Heads["bank"], n.tip.Start = 1, watermark.Start{Continuity: watermark.WentBack, Traced: traced}
			dead := of("bank", 1, showing("dead", never))
			if found, _ := n.start(dead, of("customs", 1, showing("sound", 0))); (found.Awaited != "") != waits {
				n.t.Errorf("with a trace of block %d: %+v", traced, found)
			}
			if found, _ := n.start(dead); found.Awaited == "" {
				n.t.Errorf("with a trace of block %d it waited for no peer", traced)
			}
		})
	}
}
