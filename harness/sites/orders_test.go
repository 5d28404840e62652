package sites_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// carryOut restores the first machine from the archive, with an order.
func (e *estate) carryOut(order string) {
	e.Helper()
	m := e.machines[0]
	m.OK("restore", "port", "--order", order)
}

// goOnAlone starts a ledger that has been reseated on the first machine, and settles a call.
func (e *estate) goOnAlone() {
	e.Helper()
	e.startAll()
	e.reconnect()
	e.call()
}

func TestACorrectedOrderTakesThePlaceOfTheFirst(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	e.machines = e.machines[:2]
	e.order()
	e.machines = e.machines[:1]
	e.carryOut(e.order())
	e.goOnAlone()
}

func TestNoPeerFollowsAnOrderThatAnotherHasOvertaken(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	m := e.machines[0]
	e.machines = e.machines[:2]
	e.carryOut(e.order())
	e.machines = e.machines[:1]
	m.OK("restore", "port", m.Layout.NodeData(m.node), "--order", e.order())
	e.goOnAlone()
	m.OK("backup", "port", filepath.Join(t.TempDir(), "backup"))
	proof := filepath.Join(t.TempDir(), "proof")
	e.OK("proof", "port/echo", e.keys[1], "--out", proof)
	e.Expect("verify "+proof, 0, "executed")
	m.Stop(m.node)
	for _, path := range objects(e.archive, "port.recovery/*/c*") {
		e.Must(os.Remove(path))
	}
	m.Expect("calls port/echo --from archive", 0, e.keys...)
}

func TestAnOrderSeatsNoFormerSetAndFitsNoStaleArchive(t *testing.T) {
	e := newEstate(t)
	founders, stale := e.validators(), filepath.Join(t.TempDir(), "stale")
	e.killPort()
	e.Must(os.CopyFS(stale, os.DirFS(e.archive)))
	e.startAll()
	e.call()
	e.rotate()
	e.loseSite()
	e.Expect("admin reseat port "+filepath.Join(t.TempDir(), "order")+" --validators "+founders, 1,
		"held office before")

	e.Stop("bank.node0")
	e.Must(errors.Join(os.RemoveAll(e.archive), os.Rename(stale, e.archive)))
	e.machines = e.machines[:1]
	e.machines[0].Expect("restore port --without bank --order "+e.order(), 1, "it replaces the validators")
}

// leaveThreeBehind reseats the ledger on the first machine, and saves a call there. The others keep their disks.
func (e *estate) leaveThreeBehind() (dark []*machine) {
	e.killPortToRestore(e.machines[0])
	e.machines, dark = e.machines[:1], e.machines[1:]
	e.carryOut(e.order())
	e.startAll()
	e.Eventually("call port/echo bank/echo --detach --key payment", "index 2")
	return dark
}

// reseatedFolders matches the archive's folders of the generation that a first reseat begins.
const reseatedFolders = "port.recovery/g1-*"

func (e *estate) expectReseatInArchive() {
	e.Helper()
	if folders := objects(e.archive, reseatedFolders); len(folders) != 1 {
		e.Fatalf("the reseated ledger has saved a call, and its folders in the archive are %q", folders)
	}
}

func (e *estate) returnToFormer(formerFile []byte) {
	// Their site has its own gateway, and no archive tells them of the new generation.
	e.Must(errors.Join(os.WriteFile(e.Layout.File, formerFile, 0o600), os.RemoveAll(e.Layout.AnchorFile("port")),
		os.RemoveAll(e.Layout.NodeData("port.gateway0"))))
	for _, folder := range objects(e.archive, reseatedFolders) {
		e.Must(os.RemoveAll(folder))
	}
}

// wakeTheUnseated starts the three that a reseat has left behind, where they reach no reseated node.
func (e *estate) wakeTheUnseated() {
	formerFile, err := os.ReadFile(e.Layout.File)
	dark := e.leaveThreeBehind()
	e.killPort()
	e.Must(err)
	e.expectReseatInArchive()
	e.returnToFormer(formerFile)
	e.takeBackStops()
	e.machines = dark
	e.startAll()
}

func TestAMemberTellsUnseatedValidatorsOfTheOrder(t *testing.T) {
	e := newEstate(t)
	e.wakeTheUnseated()
	e.expectDismissal()
}

// reseatFromSeatless restores only the first machine, and seats some after it. It returns the rest.
func (e *estate) reseatFromSeatless(seats int) (dark []*machine) {
	e.killPortToRestore(e.machines[:1+seats]...)
	all := e.machines
	e.machines = all[1 : 1+seats]
	order := e.order()
	e.machines = all[:1+seats]
	e.handOutFile()
	all[0].OK("restore", "port", "--order", order)
	e.startAll()
	return all[1+seats:]
}

func TestAReseatFromAMachineThatGetsNoSeatStarts(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{1, 2} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			e := newEstate(t)
			began := time.Now()
			e.reseatFromSeatless(seats)
			// The first call must be saved. It gets more time only on a machine on which the reseat took that long.
			wait := max(15*time.Second, time.Since(began))
			e.Expect("call port/echo bank/echo --detach --key k --wait "+wait.String(), 0, "index 2")
			e.machines = e.machines[1:]
			e.reconnect()
			e.Eventually("call port/echo bank/echo --key k", "executed")
		})
	}
}

func TestAValidatorThatOnlyFollowedIntoAReseatVouchesForIt(t *testing.T) {
	e := newEstate(t)
	formerFile, err := os.ReadFile(e.Layout.File)
	e.Must(err)
	dark := e.reseatFromSeatless(1)
	e.until("the member has both machines' word", func() bool {
		return len(objects(e.Layout.NodeData("bank.node0"), "handovers/port/*.dismissal")) == 2
	})
	e.killPort()
	e.returnToFormer(formerFile)
	e.takeBackStops()
	e.machines = dark
	e.startAll()
	e.expectDismissal()
}

func TestTwoMachinesWordDismissesForASetOfFour(t *testing.T) {
	e := newEstate(t)
	formerFile, err := os.ReadFile(e.Layout.File)
	e.Must(err)
	e.killPortToRestore(e.machines[:2]...)
	e.machines[0].newKey()
	flags := []string{"--order", e.order()}
	for _, m := range e.machines[:2] {
		var done struct{ Generation string }
		m.Decode(m.OK(append([]string{"restore", "port", "--json"}, flags...)...), &done)
		flags = append(flags, "--generation", done.Generation)
	}
	e.Must(os.WriteFile(e.Layout.File, formerFile, 0o600))
	e.takeBackStops()
	e.machines = e.machines[2:]
	e.handOutFile()
	e.startAll()
	e.expectDismissal()
}

func (e *estate) expectDismissal() {
	e.Helper()
	for _, m := range e.machines {
		e.until(m.node+" stands down", func() bool { return m.dismissalsLogged() > 0 })
	}
	e.Expect("call port/echo bank/echo --detach --wait 2s", 1)
}

// pauseThreeBehind is leaveThreeBehind for validators that make no start. The function lets them run on.
func (e *estate) pauseThreeBehind() (dark []*machine, resume func()) {
	formerFile, err := os.ReadFile(e.Layout.File)
	dark = e.machines[1:]
	e.machines[0].Stop(e.machines[0].node)
	e.until("the others have copied its last block", func() bool { return !e.machines[0].isAheadOfArchive() })
	e.Stop("port.gateway0")
	for _, m := range dark {
		m.Pause(m.Group.Process(m.node))
	}
	e.machines = e.machines[:1]
	e.carryOut(e.order())
	e.machines[0].Start()
	e.Start()
	e.Eventually("call port/echo bank/echo --detach --key payment", "index 2")
	e.killPort()
	e.Must(err)
	e.expectReseatInArchive()
	e.returnToFormer(formerFile)
	return dark, func() {
		for _, m := range dark {
			e.Must(m.Group.Process(m.node).Signal(syscall.SIGCONT))
		}
	}
}

func TestUnseatedValidatorsThatNeverStoppedConfirmNothing(t *testing.T) {
	e := newEstate(t)
	dark, resume := e.pauseThreeBehind()
	e.takeBackStops()
	resume()
	e.Start()
	confirmsNothing := func() {
		if said, _, code := e.Try("call", "port/echo", "bank/echo", "--detach", "--wait", "10s"); code == 0 {
			t.Fatalf("they have confirmed a call: %s", said)
		}
	}
	// The other two are then no quorum.
	var at int
	e.until("one of them stands down", func() bool {
		confirmsNothing()
		at = slices.IndexFunc(dark, func(m *machine) bool { return m.dismissalsLogged() > 0 })
		return at >= 0
	})
	m := dark[at]
	node := m.Group.Process(m.node)
	e.until(m.node+" ends", func() bool { return node.State() != nil })
	if node.State().ExitCode() != 1 {
		t.Fatal(node.Failure())
	}

	// No member is left to tell them again.
	e.Stop("bank.node0")
	before := m.dismissalsLogged()
	for _, m := range dark {
		m.Start()
	}
	e.until(m.node+" stands down again", func() bool { return m.dismissalsLogged() > before })
	confirmsNothing()
}

func (m *machine) dismissalsLogged() int {
	log, _ := os.ReadFile(m.Layout.Log(m.node))
	return bytes.Count(log, []byte("their admins' order has replaced them"))
}

func TestUnseatedValidatorsThatReachNobodyConfirmNothing(t *testing.T) {
	e := newEstate(t)
	dark, resume := e.pauseThreeBehind()
	e.Stop("bank.node0")
	resume()
	e.Start("port.gateway0")
	e.expectStopped(dark)
}

func TestUnseatedValidatorsThatNoStopHasReachedConfirmNothing(t *testing.T) {
	e := newEstate(t)
	_, resume := e.pauseThreeBehind()
	e.takeBackStops()
	e.Stop("bank.node0")
	resume()
	e.Start("port.gateway0")
	var wrong error
	for deadline := time.Now().Add(90 * time.Second); wrong == nil && time.Now().Before(deadline); {
		if said, _, code := e.Try("call", "port/echo", "bank/echo", "--detach", "--wait", "10s"); code == 0 {
			wrong = fmt.Errorf("they have confirmed a call: %s", said)
		}
	}
	openbug.Shows(t, "Validators that a reseat could not stop run on while they reach no other member", wrong)
}

// A member that runs may tell them before the reseated node does, and they then end without its message.
func TestUnseatedValidatorsThatComeBackConfirmNothing(t *testing.T) {
	e := newEstate(t)
	dark := e.leaveThreeBehind()
	e.Stop("bank.node0")
	for _, m := range dark {
		m.Start()
	}
	for _, m := range dark {
		e.until(m.node+" stands down", func() bool { return m.hasLogged("shows the admins' order") })
	}
}

func (e *estate) until(what string, holds func() bool) {
	e.Helper()
	for deadline := time.Now().Add(*lifetime); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			e.Fatalf("gave up waiting until %s", what)
		}
	}
}
