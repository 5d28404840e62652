package cli_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// failureOfCall gives a call five seconds.
func failureOfCall(o *testnet.Operator, from, to string) error {
	if out, problem, code := o.Try("call", from, to, "--wait", "5s"); code != 0 {
		return errors.New(out + problem)
	}
	return nil
}

func TestAGatewayFindsItsOnlyNodeAfterANewKeyThatItMissed(t *testing.T) {
	port, _ := twoMembers(t)
	machine := testnet.New(t)
	t.Cleanup(machine.LogOnFailure)
	machine.Expect("member fetch "+rollOf(port), 0)
	port.Stop("port.gateway0")
	gatewayKey, err := identity.LoadKey(port.Layout.ProcessKey("port.gateway0"))
	port.Must(err)
	port.Must(identity.WriteKey(machine.Layout.ProcessKey("port.gateway0"), gatewayKey))

	node := port.Network().Ledger("port").Nodes[0]
	port.Must(os.Remove(port.Layout.ProcessKey(node.Name)))
	key, err := identity.CreateKey(port.Layout.ProcessKey(node.Name))
	port.Must(err)
	port.Expect(fmt.Sprintf("admin node move port port.node0 %s --key %s", node.Address, key), 0)
	logs(port, node.Name, "its own address or key has changed")
	port.Stop(node.Name)
	port.Start(node.Name)
	port.Succeeds("admin show port")
	machine.Start()
	wrong := failureOfCall(port, "port/echo", "bank/echo")

	machine.Succeeds("member fetch " + rollOf(port))
	port.Eventually("call port/echo bank/echo", "executed")
	openbug.Shows(t, "A gateway that was down while its ledger's only node got a new key reaches nothing", wrong)
}

func TestANewcomerThatHasRotatedGetsCallsOnceItIsApproved(t *testing.T) {
	port := soleMember(t)
	bank, approve := joined(t, "bank", rollOf(port), "--engine", "comet", "--validators", "1", "--block-ms", "100")
	bank.Succeeds("admin show bank")
	bank.Expect("admin rotate bank", 0)
	port.Expect(approve, 0)
	port.Eventually("call port/echo bank/echo", "executed")
	bank.Eventually("call bank/echo port/echo", "executed")
}

func TestANewcomerGetsTheCallsOfAMemberThatRotatedBeforeAdmittingIt(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			port := soleMember(t, "--engine", "comet", "--validators", "1")
			bank, approve := joined(t, "bank", rollOf(port),
				"--engine", engine, "--validators", "1", "--block-ms", "100")
			bank.Succeeds("admin show bank")
			port.Expect("admin rotate port", 0)
			port.Expect(approve, 0)
			port.Eventually("call port/echo bank/echo", "executed")
			bank.Eventually("call bank/echo port/echo", "executed")
		})
	}
}

func TestANewcomersCallOutlastsItsRotationBeforeItsAdmission(t *testing.T) {
	port := soleMember(t)
	bank, approve := joined(t, "bank", rollOf(port), "--engine", "comet", "--validators", "1", "--block-ms", "100")
	call := "call bank/echo port/echo --key early --timeout 1h"
	bank.Succeeds(call + " --detach")
	bank.Expect("admin rotate bank", 0)
	port.Expect(approve, 0)
	var wrong error
	if _, said, code := bank.Try(strings.Fields(call + " --wait 5s")...); code != 0 {
		wrong = errors.New(said)
	}
	bank.Expect("admin peer reseal bank port", 0)
	bank.Eventually("trace early", "executed")
	openbug.Shows(t, "A newcomer's calls can wait if it rotates before its admission", wrong)
}
