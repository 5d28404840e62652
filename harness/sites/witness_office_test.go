package sites_test

import (
	"testing"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/ledger"
)

// A recovery may have replaced such a node, and its successor may have seen later blocks of the ledger that asks.
func TestANodeThatCannotReadItsGateIsNoWitness(t *testing.T) {
	t.Parallel()
	bucket := newSwitchedBucket(t)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket.url, true })
	w.Eventually("call bank/echo port/echo --key first", "executed")
	key, err := identity.LoadKey(w.Layout.ProcessKey("bank.node0"))
	w.Must(err)
	denies := func() bool {
		_, err := sighting.Ask(w.Ctx, ledger.NodesOf(w.Network.Ledger("port"))[0], key,
			sighting.Question{Ledger: "bank", Height: 1 << 40, Head: 1 << 40})
		return err == nil
	}
	w.Until("it denies a later block", denies)
	if bucket.lost.Store(true); denies() {
		t.Error("it denies a later block without its bucket")
	}
	bucket.lost.Store(false)
	w.Until("it does so again", denies)
}

func TestAnUpgradeMayLeaveOutAnyNumberOfSpares(t *testing.T) {
	t.Parallel()
	w := start(t, func(port *netfile.LedgerPlan) { port.Rules = 7 })
	w.Eventually("call port/echo bank/echo", "executed")
	w.OK("member", "publish", "port", "--new-key")
	for _, spare := range []string{"port.node4", "port.node5"} {
		w.OK("admin", "node", "add", "port", spare, ports.Reserve(t), "--consensus", ports.Reserve(t))
	}
	w.Expect("admin upgrade port --without port.node0,port.node1,port.node4,port.node5", 1, "would halt")
	w.Succeeds("admin upgrade port --without port.node4,port.node5", "rules 8")
}
