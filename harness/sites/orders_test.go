package sites_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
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

func TestUnseatedValidatorsThatComeBackConfirmNothing(t *testing.T) {
	e := newEstate(t)
	e.killPort()
	dark := e.machines[1:]
	e.machines = e.machines[:1]
	e.carryOut(e.order())
	e.startAll()
	e.Eventually("call port/echo bank/echo --detach --key payment", "index 2")
	for _, m := range dark {
		m.Start()
	}
	for _, m := range dark {
		e.until(m.node+" stands down", func() bool {
			log, _ := os.ReadFile(m.Layout.Log(m.node))
			return bytes.Contains(log, []byte("shows the admins' order"))
		})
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
