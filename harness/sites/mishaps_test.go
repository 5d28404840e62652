package sites_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// mishaps add to the steps what operators get wrong.
var mishaps = map[string]func(*estate){
	"rehearse": (*estate).rehearseInPlace, "give up a restore": (*estate).giveUpARestore,
	"vouch behind": (*estate).vouchBehind, "restore a backup": (*estate).restoreAnOldBackup,
}

// Promise 1. Each check reads every call back from the gateway, the archive and a backup.
func TestNoSequenceOfRecoveriesAndMishapsLosesACall(t *testing.T) {
	t.Parallel()
	for seed := *sequenceSeed; seed < *sequenceSeed+*sequences; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			e, random := newEstate(t), rand.New(rand.NewPCG(seed, 1))
			for step := range *sequenceSteps {
				random.Shuffle(len(e.machines), reflect.Swapper(e.machines))
				// The mishaps come in turn, so that two seeds meet them all.
				kinds, at := mishaps, int(seed)+step/2
				if step%2 == 1 {
					kinds, at = steps, random.Int()
				}
				name := slices.Sorted(maps.Keys(kinds))[at%len(kinds)]
				t.Log(name, e.machines[0].node)
				kinds[name](e)
				e.check()
			}
		})
	}
}

// rehearseInPlace runs a rehearsal at the real nodes' addresses, where the real relay and bank dial it.
func (e *estate) rehearseInPlace() {
	e.killPort()
	var drills []*machine
	flags := []string{"restore", "port", "--rehearsal", "--json"}
	for i, m := range e.machines {
		drill := &machine{Operator: testnet.New(e.TB), node: m.node}
		drill.OwnMemory, drills = true, append(drills, drill)
		e.Cleanup(drill.LogOnFailure)
		kit := filepath.Join(e.TempDir(), "kit.tar")
		m.OK("kit", kit)
		e.Must(os.MkdirAll(drill.Layout.Dir, 0o700))
		e.Must(untar(e.Context(), kit, drill.Layout.Dir))
		if i < 2 {
			var done struct{ Generation string }
			drill.Decode(drill.OK(flags...), &done)
			flags = append(flags, "--generation", done.Generation)
		}
	}
	for _, drill := range drills {
		drill.Start()
	}
	e.until("the rehearsal runs", func() bool {
		return !slices.ContainsFunc(drills, func(m *machine) bool { return !m.hasLogged("caught up, and answering") })
	})
	for _, drill := range drills {
		drill.Group.Process(drill.node).Kill()
	}
	e.startAll()
}

// giveUpARestore loses the site again once one restored node has started.
func (e *estate) giveUpARestore() {
	e.loseSite()
	m, gates := e.machines[0], func() []string { return objects(e.archive, "port.recovery/f*/v????????????????") }
	before := len(gates())
	m.OK("restore", "port")
	m.Start()
	e.until("its gate is open", func() bool { return len(gates()) > before })
	e.comeBack()
}

func (e *estate) vouchBehind() {
	m := e.machines[0]
	m.Stop(m.node)
	e.call()
	m.Expect("vouch port --old-validators-gone", 1, "the archive has block")
	m.Start()
}

func (e *estate) restoreAnOldBackup() {
	m, backup := e.machines[0], filepath.Join(e.TempDir(), "backup")
	m.OK("backup", "port", backup)
	e.call()
	e.loseSite()
	m.Expect("restore port --old-validators-gone --without bank "+backup, 1)
	e.restore()
}

func untar(ctx context.Context, kit, dir string) error {
	return exec.CommandContext(ctx, "tar", "-xmf", kit, "-C", dir).Run()
}
