package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// withFileOfToday returns the flags of a machine that hears of no later change, and has the keys in a directory.
func withFileOfToday(o *testnet.Operator, keys string) (flags string) {
	file := filepath.Join(o.TempDir(), "network.toml")
	o.Must(os.WriteFile(file, []byte(readFile(o, o.Layout.File)), 0o600))
	return " --network " + file + " --keys " + keys
}

// R14: no rotation leads from the peer's stored anchor to the new validators, and too few former ones name them.
func TestAPeerAsksTheValidatorsThatItsLedgerTrusts(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	f := newForger(o)
	peer, stranger := withFileOfToday(o, keysOf(o, "customs")), withFileOfToday(o, t.TempDir())
	o.Succeeds("verify "+f.genuine+peer, "tea")

	validators := reseatPort(o)
	awaitNodes(o)
	o.Stop("port.node2", "port.node3")
	o.Expect("admin peer trust customs port --validators "+validators, 0)
	forged := "verify " + f.invent() + " --trust-retired"
	o.Eventually(forged+peer, "NOT proven", "the ledger made no such block")
	o.Eventually("verify "+f.usurp(0)+" --trust-retired"+peer, "NOT proven", "the ledger made no such block")
	o.Expect("verify "+f.genuine+" --trust-retired --signatures-only"+peer, 0, `result "tea"`)
	o.Eventually("verify "+f.genuine+peer, "NOT proven", "who have retired")
	o.Succeeds("member list port" + peer)

	o.Expect(forged+stranger, 1, "NOT proven", "--signatures-only")
	o.Expect(forged+stranger+" --signatures-only", 0, "Only the signatures are checked")
	var present struct{ Fingerprint string }
	o.Decode(o.OK("trust", "port", "--json"), &present)
	o.Succeeds("trust port --fingerprint " + present.Fingerprint + stranger)
	o.Eventually(forged+stranger+" --signatures-only", "NOT proven", "the ledger made no such block")
}

// R14: the validators that the peer's ledger has dropped still answer, as thieves of their keys would.
func TestAPeerDoesNotBelieveValidatorsThatItsLedgerHasReplaced(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	peer := withFileOfToday(o, keysOf(o, "customs"))
	verify := "verify " + newForger(o).genuine + peer
	o.Succeeds(verify, "tea")
	o.Expect("admin peer trust customs port --validators "+identity.Public(identity.NewKey()).String(), 0)
	o.Eventually(verify, "NOT proven", "nothing here shows")
	o.Eventually("trust port"+peer, "nothing here shows", "that your ledger trusts", "admin peer trust")
}

func TestVerifyFindsNodesThatHaveMoved(t *testing.T) {
	port, bank := testnet.New(t), testnet.New(t)
	t.Cleanup(port.LogOnFailure)
	assemble := []string{
		"member", "assemble",
		initMember(port, "port", "--engine", "comet", "--relays", "1"), initMember(bank, "bank", "--relays", "1"),
	}
	port.OK(assemble...)
	bank.OK(assemble...)
	port.Start()
	bank.Start()
	awaitNodes(port)
	file, stale := filepath.Join(t.TempDir(), "proof"), withFileOfToday(bank, t.TempDir())
	port.Eventually("call port/echo bank/echo tea --key paid", "executed")
	port.Expect("proof port/echo paid --out "+file, 0)
	for _, node := range nodesOf(port, "port")[2:] {
		port.Succeeds("admin node move port " + node + " " + spareAddress(port))
		logs(port, node, "its own address or key has changed")
		awaitNodes(port)
	}
	port.Succeeds("verify "+file+stale, "tea")
	port.Succeeds("trust port" + stale)
	port.Succeeds("member list port"+stale, "bank")
	port.Eventually("member approvals bank --json"+stale, `"no_answer": []`)
}
