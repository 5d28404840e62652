package hindsight

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest"
)

// node has data that ends at block 8, and has met the ledger "customs".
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
			Height: 8, GenesisMs: ago(10 * time.Minute), Root: rootOf(n.key),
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
	source.Of = Witness{Role: Member, Name: peer, Quorum: quorum}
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
		const want = "far holds an attestation of block 51, and this data ends at block 8; " +
			"later blocks are also shown by near"
		if got := found.Proof.Explain(8); got != want {
			n.t.Error(got)
		}
		if len(found.Unknown) != 1 || !errors.Is(found.Unknown["hung"], ErrNotYet) || took != patience {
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

func TestALedgerThatWasPutBackWaitsForItsOnlyWitness(t *testing.T) {
	onNode(t, func(n *node) {
		backAt, later := time.Now().Add(time.Hour), n.block(9, ago(0))
		witness := of("customs", 1, Source{Name: "customs", Ask: func(ctx context.Context, tip Tip) ([][]byte, error) {
			return showing("customs", time.Until(backAt), later).Ask(ctx, tip)
		}})
		if found, took := n.start(witness, of("bank", 1, showing("bank", 0))); found.Proof == nil {
			n.t.Errorf("it went on after %v, though customs has seen a later block", took)
		}
	})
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

func TestAPeerThatReplacesItsNodesWhileItIsAwaitedIsAskedOnTheNewOnes(t *testing.T) {
	onNode(t, func(n *node) {
		gone := Source{Name: "gone", Ask: func(context.Context, Tip) ([][]byte, error) { return nil, ErrNotYet }}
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

func TestAMemberThatTheLastAnswerNamesIsWaitedFor(t *testing.T) {
	onNode(t, func(n *node) {
		var named atomic.Bool
		bank := of("bank", 1, Source{Name: "bank", Ask: func(context.Context, Tip) ([][]byte, error) {
			named.Store(true)
			return nil, nil
		}})
		search, err := Open(n.disk, "/", attest.NewVerifiers(), func() []Source {
			if named.Load() {
				return []Source{bank, of("customs", 1, showing("customs", time.Second, n.block(9, ago(0))))}
			}
			return []Source{bank}
		})
		n.check(err)
		n.check(search.Run(n.t.Context(), n.tip, func(found Finding) bool {
			if found.Awaited == "" && found.Proof == nil {
				n.t.Error("it went on before customs answered")
			}
			return found.Awaited != ""
		}))
	})
}

func TestANodeLearnsThatAnAwaitedMemberHasRetired(t *testing.T) {
	onNode(t, func(n *node) {
		var heard atomic.Bool
		retires := time.Now().Add(time.Minute)
		bank := of("bank", 1, Source{Name: "bank", Ask: func(context.Context, Tip) ([][]byte, error) {
			heard.Store(time.Now().After(retires))
			return nil, nil
		}})
		search, err := Open(n.disk, "/", attest.NewVerifiers(), func() []Source {
			if heard.Load() {
				return []Source{bank}
			}
			return []Source{bank, of("customs", 1, showing("customs", never))}
		})
		n.check(err)
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Hour)
		defer cancel()
		n.check(search.Run(ctx, n.tip, func(found Finding) bool { return found.Awaited != "" }))
		if late := time.Since(retires); late < 0 || late > 2*longestUrgentWait {
			n.t.Errorf("it went on %v after the change", late)
		}
	})
}
