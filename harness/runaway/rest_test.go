package runaway_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const rests = "the node quarantines its pair"

// holdStill leaves a simulated ledger in a handler that hangs, for longer than a test takes.
func holdStill(o *testnet.Operator) {
	node := nodes(o)[0]
	until(o, "its log", func() string { return logOf(o, node) }, rests)
	o.Stop(node.Name)
	o.Start(node.Name)
}

// R23
func TestAHandlerThatHangsHoldsUpOnlyItsServiceUntilItIsSkipped(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		send(o, "hang")
		o.Eventually("doctor", "stuck handler: customs", culprit)
		o.Expect("call port/echo customs/echo x --wait 80s --timeout 10m", 0, "executed")
		o.Expect("call customs/desk port/echo x --detach", 0, "saved")
		obey(o, "Execute port/echo customs/desk 2")
		o.Eventually("trace behind", "executed")
		o.Expect("trace culprit", 0, "failed", "skipped")
	})
}

// R23
func TestARestEndsAtItsCallsDeadline(t *testing.T) {
	o := running(t, "sim")
	o.Expect("call port/echo customs/desk behave", 0, "executed")
	o.Expect("call port/echo customs/desk hang --key culprit --timeout 15s --detach", 0, "saved")
	o.Expect("call port/echo customs/desk behave --wait 80s --timeout 10m", 0, "executed", "index 3")
	o.Expect("trace culprit", 0, "expired")
	until(o, "its log", func() string { return logOf(o, nodes(o)[0]) }, rests)
}

// R23
func TestARestOutlastsAKill(t *testing.T) {
	o := running(t, "sim")
	send(o, "hang")
	node := nodes(o)[0]
	until(o, "its log", func() string { return logOf(o, node) }, rests)
	node.Kill()
	o.Start(node.Name)
	o.Expect("call port/echo customs/echo x --wait 60s --timeout 10m", 0, "executed")
	o.Eventually("doctor", "stuck handler: customs", culprit)
}

// R23
func TestARestBeginsWhileTheOtherMembersAreAway(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		o.Expect("call customs/echo port/echo x", 0, "executed")
		for _, node := range o.Network().Ledger("port").Nodes {
			o.Group.Process(node.Name).Kill()
		}
		o.RunsOut("call customs/desk port/echo hang-first --detach --wait 2s")
		o.Expect("call customs/echo port/echo x --detach --wait 80s", 0, "saved")
	})
}

// R23. The app has given up, so no block ever meets its call again.
func TestTheAdminEndsTheRestOfASendThatNobodyRepeats(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		o.RunsOut("call customs/desk port/echo hang-first --key k --wait 2s")
		o.Expect("call customs/echo port/echo x --wait 80s --timeout 10m", 0, "executed")
		report := awaitStuck(o, "Send customs/desk port/echo k`")
		command := printedOrder.FindStringSubmatch(report)[1]
		for range 2 {
			o.Expect(command, 0, "recorded by")
		}
		o.Expect("call customs/desk port/echo behave", 0, "executed", "index 1")
		o.Expect("call customs/desk port/echo hang-first --key k", 1, "skipped")
		o.Expect(command, 0, "skipped", "in block")
	})
}

const hungSend = "call customs/desk port/echo hang-first --key k"

// skipWhileOneIsDown rests a Send on every node, and orders its skip once one is killed. It returns that one's name.
func skipWhileOneIsDown(o *testnet.Operator) string {
	for _, node := range nodes(o) {
		until(o, "its log", func() string {
			o.Try(strings.Fields(hungSend + " --wait 1s")...)
			return logOf(o, node)
		}, rests)
	}
	// With no gateway, and once the mempools have drained, nothing brings the call again.
	o.Stop("customs.gateway0")
	for range 4 {
		o.Expect("call port/echo customs/echo x --wait 80s --timeout 10m", 0, "executed")
	}
	command := printedOrder.FindStringSubmatch(awaitStuck(o, "Send customs/desk port/echo k`"))[1]
	absent := nodes(o)[3]
	absent.Kill()
	o.Expect(command, 0, "recorded by")
	return absent.Name
}

// R23
func TestARestEndsOnANodeThatWasDownDuringTheSkip(t *testing.T) {
	o := running(t, "comet")
	absent := skipWhileOneIsDown(o)
	o.Start("customs.gateway0")
	o.Expect(hungSend, 1, "skipped")
	// As once the order has lapsed, no block carries it any more.
	for _, node := range nodes(o)[:3] {
		o.Stop(node.Name)
		o.Must(os.Remove(filepath.Join(o.Layout.NodeState(node.Name), "skip-orders")))
		o.Start(node.Name)
	}
	for range 20 { // A node that is only a few blocks behind would run them.
		o.Expect("call customs/echo port/echo x", 0, "executed")
	}
	if strings.Contains(logOf(o, o.Group.Process(absent)), "no longer quarantines") {
		t.Fatalf("%s had ended its rest before it went down", absent)
	}
	o.Must(os.RemoveAll(o.Layout.NodeData(absent)))
	o.Start(absent)
	until(o, "its log", func() string { return logOf(o, o.Group.Process(absent)) }, "no longer quarantines")
}

// R23. The app has given up, so no block skips the call.
func TestARestEndsOnANodeThatMissedTheOrder(t *testing.T) {
	o := running(t, "comet")
	absent := skipWhileOneIsDown(o)
	o.Start(absent)
	until(o, "its log", func() string {
		o.Try("call", "port/echo", "customs/echo", "x")
		return logOf(o, o.Group.Process(absent))
	}, "no longer quarantines")
}

// R23
func TestAHandlerThatHangsHoldsUpOnlyItsPair(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		send(o, "hang")
		o.Eventually("doctor", "stuck handler: customs", culprit)
		o.Expect("call port/clerk customs/desk behave --wait 80s --timeout 10m", 0, "executed")
		o.Expect("call port/echo customs/desk behave --lane 1 --wait 80s --timeout 10m", 0, "executed")
		o.Expect("call customs/desk port/echo behave --wait 80s --timeout 10m", 0, "executed")
		o.Eventually("doctor", "stuck handler: customs", culprit)
	})
}

func TestAHandlerThatHangsDelaysNoOtherService(t *testing.T) {
	o := running(t, "sim")
	send(o, "hang")
	until(o, "its log", func() string { return logOf(o, nodes(o)[0]) }, "a handler is taking long")
	o.Expect("call port/echo customs/echo x --wait 80s --timeout 10m", 0, "executed")
	var wrong error
	if strings.Contains(logOf(o, nodes(o)[0]), rests) {
		wrong = errors.New("the call waited until the node had started afresh")
	}
	openbug.Shows(t, "A handler that hangs stops its ledger for 10 s", wrong)
}
