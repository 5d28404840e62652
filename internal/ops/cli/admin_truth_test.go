package cli_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// O10, O11.
func TestDoctorNamesAMemberThatHasBegunToRetire(t *testing.T) {
	port, bank := twoMembers(t)
	bank.Stop("bank.node0")
	port.Expect("call port/echo bank/echo --detach", 0)
	port.RunsOut("member retire port --wait 3s", "--without")
	port.Eventually("call port/echo bank/echo --detach", "port is retiring")
	bank.Start()
	for _, o := range []*testnet.Operator{port, bank} {
		o.Eventually("doctor", "retiring member: port", "ferry member retire port")
		o.Expect("status", 0, "retiring: port")
	}
	port.Expect("member retire port --undo", 0)
	port.Eventually("doctor", "0 problems")
}

// O5, O23.
func TestCallingOffAnUpgradeCanBeRepeatedButNotOnceItIsInForce(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
	network := o.Network()
	network.Ledger("port").Rules = broker.OldestRules
	o.Must(network.Write(o.Layout.File))
	o.Start()
	o.Expect("admin upgrade port --at 1000000", 0)
	o.Expect("admin upgrade port", 1, "still planned for block 1000000", "--cancel")
	o.Expect("admin upgrade port --cancel", 0, "final at height")
	o.Expect("admin upgrade port --cancel", 0, "already so")
	o.Expect("admin upgrade port", 0)
	o.Expect("admin upgrade port --cancel", 1, "no upgrade is planned", fmt.Sprint("rules ", broker.NewestRules))
}

// O5: the first run was cut short once its record was final.
func TestAddingAGatewayCanBeRepeated(t *testing.T) {
	o := soleMember(t)
	machine, add := forgetRecords(o), "admin gateway add port port.door "+spareAddress(o)
	o.Expect(add, 0)
	o.Must(os.Remove(o.Layout.Certificate("port.door")))
	o.Expect(add+machine, 0, "already so", "certificate: ")
}

func TestTraceDoesNotTakeAMistypedServiceForAnUnsavedCall(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("call port/echo customs/echo --key k", 0)
	o.Expect("trace k --from port/ehco", 1, `no service "ehco"`)
}

// O17: a full route's calls take longer to list than a ledger has to show that it runs.
func TestListingAPeersCallsMayTakeLong(t *testing.T) {
	o := testnet.Running(t)
	node := o.Group.Process("port.node0").Pid()
	o.Must(syscall.Kill(node, syscall.SIGSTOP))
	defer time.AfterFunc(inspect.ReadTimeout+time.Second, func() { _ = syscall.Kill(node, syscall.SIGCONT) }).Stop()
	defer syscall.Kill(node, syscall.SIGCONT) //nolint:errcheck // It only lets the node stop.
	o.Expect("admin peer calls port customs", 0, "Listed 0 calls")
}
