package cli_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// callAfterBackup has port make a call that is executed, stops the network, and puts these ledgers back to before that.
// No gateway is a witness of the call.
func callAfterBackup(t *testing.T, ledgers ...string) *testnet.Operator {
	o := testnet.Running(t)
	t.Cleanup(o.LogOnFailure)
	all := []string{"port.gateway0", "customs.gateway0", "relay-0", "port.node0", "customs.node0"}
	o.Expect("call port/echo customs/echo first --key first", 0, "executed")
	o.Stop(all...)
	var putBack []func()
	for _, ledger := range ledgers {
		putBack = append(putBack, snapshot(o, nodesOf(o, ledger)...))
	}
	o.Start()
	o.Succeeds("call port/echo customs/echo pay --key pay", "executed")
	o.Stop(all...)
	for i, ledger := range ledgers {
		putBack[i]()
		reboot(o, ledger)
		o.Must(os.RemoveAll(o.Layout.SeenFile(ledger + ".gateway0")))
	}
	return o
}

// deniesTheCall waits until port answers.
func deniesTheCall(o *testnet.Operator) (wrong error) {
	waitUntil(o, "port answers", func() bool {
		_, stderr, code := o.Try("trace", "pay", "--from", "port")
		if strings.Contains(stderr, "no call is saved") {
			wrong = errors.New("port denies a call that was executed")
		}
		return code == 0 || wrong != nil
	})
	return wrong
}

func TestAWrongWordOfTheOperatorLosesNoCall(t *testing.T) {
	o := callAfterBackup(t, "port")
	o.Start("port.node0")
	waitForLog(o, []string{"port.node0"}, awaitsPeer)
	o.OK("proceed", "port", "--without", "customs")
	o.Start("port.gateway0")
	openbug.Shows(t, "An operator's wrong word can lose calls", deniesTheCall(o))
}

func TestALedgerThatIsPutBackWithItsWitnessLosesNoCall(t *testing.T) {
	o := callAfterBackup(t, "port", "customs")
	o.Start()
	openbug.Shows(t, "A ledger with no off-site blocks forgets calls if it is put back and no witness is left",
		deniesTheCall(o))
}

func TestADefaultLedgerComesBackFromTheLossOfADisk(t *testing.T) {
	o := testnet.Running(t)
	defer o.LogOnFailure()
	o.Expect("call port/echo customs/echo pay", 0, "executed")
	nodes := nodesOf(o, "port")
	o.Stop(nodes...)
	o.Must(os.RemoveAll(o.Layout.NodeData(nodes[0])))
	var wrong error
	if _, said, code := o.Try("restore", "port"); code != 0 && len(nodes) == 1 {
		wrong = errors.New("it has no other node, and a restore says: " + said)
	}
	openbug.Shows(t, "A simulated ledger is gone with its one disk", wrong)
}
