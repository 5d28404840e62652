package sites_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

var (
	sequenceSeed  = flag.Uint64("sequence-seed", 1, "the first seed of the random sequences of recoveries")
	sequences     = flag.Uint64("sequences", 2, "how many such sequences are run")
	sequenceSteps = flag.Int("sequence-steps", 5, "how many steps each has")
)

var steps = map[string]func(*estate){
	"rotate": (*estate).rotate, "replace": (*estate).replace, "reseat": (*estate).reseat,
	"move": (*estate).moveArchive, "restore": (*estate).comeBack,
}

func TestAfterAnySequenceOfChangesEachMachineProvesEveryBlock(t *testing.T) {
	t.Parallel()
	names := slices.Sorted(maps.Keys(steps))
	for seed := *sequenceSeed; seed < *sequenceSeed+*sequences; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			e, random := newEstate(t), rand.New(rand.NewPCG(seed, 0))
			for range *sequenceSteps {
				// Each step acts on the first machines.
				random.Shuffle(len(e.machines), reflect.Swapper(e.machines))
				name := names[random.IntN(len(names))]
				t.Log(name, e.machines[0].node)
				steps[name](e)
				e.check()
			}
			e.comeBack()
			e.check()
		})
	}
}

func TestALedgerComesBackAfterTwoRotations(t *testing.T) {
	e := newEstate(t)
	for range 2 {
		e.rotateAndCheckpoint()
	}
	e.comeBack()
	e.check()
}

func TestALedgerComesBackAfterAReseatAndARotation(t *testing.T) {
	e := newEstate(t)
	e.reseat()
	e.awaitHealth()
	e.rotateAndCheckpoint()
	e.check()
	e.comeBack()
	e.check()
}

func TestAnAcceptedLossCostsOnlyTheLostBlock(t *testing.T) {
	e := newEstate(t)
	// The lost block is early in a span, which is then not archived before the site is lost.
	var lost struct {
		Settled uint64 `json:"settled_height"`
	}
	for lost.Settled < 64 || lost.Settled%64 < 3 || lost.Settled%64 > 16 {
		e.call()
		e.Decode(e.OK("call", "port/echo", "bank/echo", "--json", "--key", e.keys[len(e.keys)-1]), &lost)
	}
	at := len(e.keys) - 1
	e.rotateAndCheckpoint()
	e.loseSite()
	for _, pattern := range []string{
		fmt.Sprintf("port.recovery/*/b*/h%012d.*", lost.Settled), fmt.Sprintf("port/*/%012d.*", lost.Settled/64*64+1),
	} {
		for _, path := range objects(e.archive, pattern) {
			e.Must(os.Remove(path))
		}
	}
	e.machines[0].Expect("restore port", 1, "--accept-loss")
	e.restore("--accept-loss")
	e.call()
	e.Eventually("proof port/echo "+e.keys[at], "data_loss")
	for _, key := range []string{e.keys[0], e.keys[at-1], e.keys[at+1]} {
		e.Expect("call port/echo bank/echo --key "+key, 0, "executed")
	}
}

func TestAFormerPlaceOfTheArchiveIsRefused(t *testing.T) {
	e := newEstate(t)
	m, former := e.machines[0], e.archive
	e.moveArchive()
	e.killPort()
	e.archive = former
	e.setArchive(m.Layout)
	m.Expect("calls port/echo --from archive", 1, "have moved the archive")
}

func TestAfterAPruningBothCheckpointsRestore(t *testing.T) {
	e := newEstate(t)
	// The first pruning deletes the copies before the first checkpoint, which is in the middle of a span.
	for heavy := strings.Repeat("x", 100_000); len(objects(e.archive, "port.recovery/*/b*/h000000000001.*")) > 0; {
		if e.keys = append(e.keys, fmt.Sprintf("heavy-%03d", len(e.keys))); len(e.keys) > 2000 {
			t.Fatal("the validators delete nothing")
		}
		e.OK("call", "port/echo", "bank/echo", heavy, "--key", e.keys[len(e.keys)-1])
	}
	e.killPort()
	m := e.machines[0]
	m.Expect("calls port/echo --from archive", 0, e.keys...)
	manifests := objects(e.archive, "port.recovery/*/c*")
	latest, _, _ := strings.Cut(filepath.Base(manifests[len(manifests)-1]), ".")
	for _, path := range objects(e.archive, "port.recovery/*/"+latest+".*") {
		e.Must(os.Remove(path))
	}
	m.Expect("calls port/echo --from archive", 0, e.keys...)
}

func TestALastBlockWithOneCopyIsRunAgain(t *testing.T) {
	e := leaveOneCopy(t)
	e.restore()
	e.call()
}

// The restored validators are lost before they have copied that block again.
func TestAGenerationWhoseBaseHasOneCopyIsRestored(t *testing.T) {
	e := leaveOneCopy(t)
	var first struct{ Generation string }
	e.Decode(e.machines[2].OK("restore", "port", "--json"), &first)
	folder := filepath.Join(e.archive, "port.recovery", "g"+first.Generation)
	e.Must(errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "begun"), nil, 0o600)))
	m := e.machines[0]
	m.Expect("restore port --old-validators-gone archive@"+first.Generation, 0, "Restored port")
	m.Expect("calls port/echo --from "+m.Layout.NodeData(m.node), 0, e.keys[0])
}

// leaveOneCopy loses the site, whose archive has only one copy of the last call's block.
func leaveOneCopy(t *testing.T) *estate {
	e := newEstate(t)
	e.Stop("bank.node0", "port.relay-0")
	var saved struct {
		Height uint64 `json:"saved_height"`
	}
	e.Decode(e.OK("call", "port/echo", "bank/echo", "--detach", "--json", "--key", "last"), &saved)
	e.keys = append(e.keys, "last")
	e.loseSite()
	// A replica that lags has only the first object from that block on.
	first := objects(e.archive, fmt.Sprintf("port.recovery/*/b*/h%012d.*", saved.Height))[0]
	for _, path := range objects(e.archive, "port.recovery/*/b*/h*") {
		if path > first {
			e.Must(os.Remove(path))
		}
	}
	for _, path := range objects(e.archive, "port.recovery/*/c*") {
		e.Must(os.Remove(path))
	}
	e.Must(os.RemoveAll(filepath.Join(e.archive, "port")))
	e.Start("bank.node0")
	return e
}

func TestAMoveDoesNotEndOffSiteBlocksUnasked(t *testing.T) {
	e := newEstate(t)
	m := e.machines[0]
	m.Stop(m.node)
	e.archive = t.TempDir()
	e.setArchive(m.Layout)
	text, err := os.ReadFile(m.Layout.File)
	e.Must(errors.Join(err, os.WriteFile(m.Layout.File, bytes.ReplaceAll(text, []byte("off_site = true"), nil), 0o600)))
	m.Expect("ledger "+m.node, 1, "add `off_site = true`")
}

func TestAnArchiveMeansOffSiteBlocksUnlessTheyAreDeclined(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]bool{"comet": true, "comet --off-site=false": false, "sim": false} {
		o := testnet.New(t)
		if o.Expect("init --archive archive --engine "+flags, 0); o.Network().Ledger("port").OffSite != want {
			t.Errorf("with --engine %s, off_site is not %v", flags, want)
		}
	}
}
