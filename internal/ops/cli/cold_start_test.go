package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func onEachEngine(t *testing.T, test func(o *testnet.Operator, engine string)) {
	t.Parallel()
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine, "--ledgers", "port,customs,bank")
			defer o.LogOnFailure()
			test(o, engine)
		})
	}
}

func waitUntil(o *testnet.Operator, what string, holds func() bool) {
	o.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatalf("it never came to this: %s", what)
		}
	}
}

// waitForLog waits for all the parts in the log of any of some nodes.
func waitForLog(o *testnet.Operator, nodes []string, parts ...string) {
	o.Helper()
	waitUntil(o, strings.Join(parts, " ... "), func() bool {
		return slices.ContainsFunc(nodes, func(node string) bool {
			log, _ := os.ReadFile(o.Layout.Log(node))
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(string(log), part) })
		})
	})
}

// forgetSightings leaves stopped nodes with no attestation of any other ledger.
func forgetSightings(o *testnet.Operator, nodes ...string) {
	for _, node := range nodes {
		o.Must(os.RemoveAll(filepath.Join(o.Layout.NodeData(node), "sightings.json")))
		o.Must(os.RemoveAll(filepath.Join(o.Layout.NodeData(node), "handovers")))
	}
}

// Promises 1 and 6: bank knows nothing, and customs can prove nothing.
func TestAColdStartWaitsForItsOneWitnessBesideAPeerThatAnswers(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, _ string) {
		port, customs, bank := nodesOf(o, "port"), nodesOf(o, "customs"), nodesOf(o, "bank")
		o.Expect("call port/echo customs/echo first", 0, "executed")
		o.Stop(port...)
		putBack := snapshot(o, port...)
		o.Start()
		o.Eventually("call port/echo customs/echo pay --key pay --wait 5s", "executed", "index 2")
		o.Stop(slices.Concat(port, customs, bank)...)
		latest := snapshot(o, port...)

		putBack()
		reboot(o, "port")
		forgetSightings(o, slices.Concat(customs, bank)...)
		loseGateway(o)
		o.Start("port.gateway0")
		o.Start(slices.Concat(port, bank)...)
		o.Eventually("doctor", awaitsPeer, "no answer from customs (", "ferry proceed port --without")
		waitForLog(o, port, awaitsPeer, "no answer from customs (", "ferry proceed")
		o.Start(customs...)
		o.Eventually("doctor", awaitsPeer, "denied by customs (", "has taken segment")
		o.Stop(slices.Concat(port, customs, bank)...)

		// Sound data waits in the same way, until each member has answered or is named.
		latest()
		o.Start(port...)
		o.Eventually("doctor", "no answer from bank, customs (")
		o.Expect("proceed port", 0, "--without")
		o.Expect("proceed port --without customs,mint", 1, `no other member named "mint"`)
		o.Expect("proceed port --without bank", 0, "not to wait for bank")
		o.Eventually("doctor", "no answer from customs (")
		o.Start(customs...)
		o.Eventually("call port/echo customs/echo last --key last --wait 5s", "executed", "index 3")

		// The names were for that start alone.
		o.Stop(port...)
		reboot(o, "port")
		o.Start(port...)
		o.Eventually("doctor", "no answer from bank (")
	})
}

// Promise 1: the call was saved, and no relay has run since the backup.
func TestAColdStartHearsOfACallThatWasNeverRelayed(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, engine string) {
		port := nodesOf(o, "port")
		o.Expect("call port/echo customs/echo first", 0, "executed")
		o.Stop(append(port, "relay-0")...)
		putBack, backedUp := snapshot(o, port...), time.Now()
		o.Start(port...)
		o.Succeeds("call port/echo customs/echo --detach --key pay", "saved")
		waitUntil(o, "a peer keeps a later block", func() bool {
			lists, _ := filepath.Glob(filepath.Join(o.Layout.NodeData("bank.*"), "handovers", "port", "*"))
			return slices.ContainsFunc(lists, func(path string) bool {
				list := sighting.ReadList(path)
				return list != nil && list.GetHandovers()[0].GetTimeUnixMs() > backedUp.UnixMilli()
			})
		})
		o.Stop(port...)

		silenceGateway(o)
		putBack()
		reboot(o, "port")
		if engine == "sim" {
			o.Expect("ledger port", 1, "is old", "holds an attestation of block")
			return
		}
		o.Start(port...)
		o.Eventually("doctor", "holds an attestation of block")
	})
}

// Promise 1: `restore` could ask nobody, and its generation disowns nothing.
func TestARestoredLedgerStartsCold(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port, customs := nodesOf(o, "port"), nodesOf(o, "customs")
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.Stop(port...)
	backup := filepath.Join(t.TempDir(), "backup")
	copyDir(o, o.Layout.NodeData(port[3]), backup)
	o.Start()
	o.Eventually("call port/echo customs/echo pay --key pay --wait 5s", "executed")
	o.Stop(slices.Concat(port, customs)...)

	for _, node := range port {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
		keepOnlyKeys(o, node)
	}
	reboot(o, "port")
	loseGateway(o)
	o.Start("port.gateway0")
	o.Expect("restore port --old-validators-gone "+backup, 0, "Restored port")
	o.Start(port...)
	o.Eventually("doctor", awaitsPeer, "no answer from customs (")
	o.Start(customs...)
	o.Eventually("doctor", "holds an attestation of block")
}

// Promise 1: the backup has never heard of the only witness.
func TestAColdStartWaitsForAMemberThatWasApprovedSinceTheBackup(t *testing.T) {
	port, bank := twoMembers(t)
	defer port.LogOnFailure()
	port.Eventually("call port/echo bank/echo first --key first", "executed")
	customs, backup := testnet.New(t), filepath.Join(t.TempDir(), "backup")
	approve := approveIn(customs.OK(append(strings.Fields("member join customs "+rollOf(port)), testnet.Quick...)...))
	var own []string
	for _, p := range port.Group.Processes() {
		own = append(own, p.Name)
	}
	port.Stop(own...)
	copyDir(port, port.Layout.Dir, backup)
	port.Start()
	customs.Start()
	bank.Expect(approve, 0)
	bank.Stop("bank.node0")
	port.Expect(approve, 1, "customs would be the only witness of port")
	port.Expect(approve+" --without bank", 0)
	port.Eventually("call port/echo customs/echo pay --key pay --wait 5s", "executed")
	port.Stop(own...)
	customs.Stop("customs.node0")

	copyDir(port, backup, port.Layout.Dir)
	reboot(port, "port")
	// bank waits for customs too, so it answers from its disk.
	reboot(bank, "bank")
	bank.Start()
	port.Start("port.node0")
	port.Eventually("doctor", awaitsPeer, "no answer from customs (node customs.node0 of record")
	customs.Start()
	waitForLog(port, []string{"port.node0"}, "is old", "holds an attestation of block")
}

// Promise 1: a backup from before would never ask the newcomer, which takes port's blocks.
func TestNoCommandMakesANewcomerTheOnlyWitness(t *testing.T) {
	o := testnet.Running(t)
	defer o.LogOnFailure()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	add := "member add " + initMember(o, "bank", "--relays", "0")
	o.Expect(add+" --ledger customs", 0, "customs add peer bank")
	o.Stop("customs.node0")
	o.Stop("port.node0")
	o.Start("port.node0", "bank.node0")
	o.Eventually("proceed port --without customs", "Told")
	o.Succeeds("admin show port") // Its start ends a few seconds after that word.
	o.Expect(add+" --ledger port", 1, "bank would be the only witness of port")
	o.Expect("admin peer add bank --ledger port", 1, "bank would be the only witness of port")
	o.Expect("admin peer add bank --ledger port --without customs", 0, "port add peer bank final")
}

// P5: port has never approved customs.
func TestAStrangerThatIsDownHaltsNoColdStart(t *testing.T) {
	port, bank := twoMembers(t)
	defer port.LogOnFailure()
	customs := testnet.New(t)
	approve := approveIn(customs.OK(append(strings.Fields("member join customs "+rollOf(port)), testnet.Quick...)...))
	customs.Start()
	bank.Expect(approve, 0)
	customs.Stop("customs.node0")
	port.Stop("port.node0")
	reboot(port, "port")
	port.Start()
	var wrong error
	if _, stderr, code := port.Try("call", "port/echo", "bank/echo", "first", "--wait", "5s"); code != 0 {
		port.Eventually("doctor", awaitsPeer, "no answer from customs")
		wrong = errors.New(stderr)
	}
	openbug.Shows(t, "A member that only a peer has approved holds up a cold start", wrong)
}

func TestANewcomerStartsColdBesideAMemberThatHasNotApprovedIt(t *testing.T) {
	port, _ := twoMembers(t)
	customs := testnet.New(t)
	defer customs.LogOnFailure()
	approve := approveIn(customs.OK(append(strings.Fields("member join customs "+rollOf(port)), testnet.Quick...)...))
	customs.Start()
	port.Expect(approve, 0)
	customs.Stop("customs.node0")
	reboot(customs, "customs")
	customs.Start()
	customs.Eventually("call customs/echo port/echo first --key first --wait 5s", "executed")
}

// Promise 1: both ledgers are on backups, and customs can tell by its watermarks.
func TestAPeerThatKnowsItsOwnDataToBeOldEndsNoWait(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port, customs := nodesOf(o, "port"), nodesOf(o, "customs")
	all, kept := slices.Concat(port, customs), t.TempDir()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.Stop(all...)
	putBack := snapshot(o, all...)
	o.Start()
	o.Eventually("call port/echo customs/echo pay --key pay --wait 5s", "executed")
	o.Eventually("call port/echo customs/echo more --key more --wait 5s", "executed")
	o.Stop(all...)
	for _, node := range customs {
		o.Must(os.Rename(o.Layout.Watermark(node), filepath.Join(kept, node)))
	}
	silenceGateway(o)
	putBack()
	for _, node := range customs {
		o.Must(os.Rename(filepath.Join(kept, node), o.Layout.Watermark(node)))
	}
	reboot(o, "port")
	reboot(o, "customs")
	o.Start(all...)
	waitForLog(o, port, awaitsPeer, "it lacks blocks of its own ledger")
}

func TestANewDiskBecomesAWitness(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	keeps := func(node string) bool {
		lists, _ := filepath.Glob(filepath.Join(o.Layout.NodeData(node), "handovers", "port", "*"))
		return len(lists) > 0
	}
	waitUntil(o, "a sibling keeps a list", func() bool { return keeps("customs.node1") })
	o.Stop(append(nodesOf(o, "port"), "relay-0", "customs.node0")...)
	data := o.Layout.NodeData("customs.node0")
	o.Must(os.RemoveAll(data))
	o.Start("customs.node0")
	waitUntil(o, "it has an attestation of port", func() bool {
		book, _ := os.ReadFile(filepath.Join(data, "sightings.json"))
		return strings.Contains(string(book), `"port"`) && keeps("customs.node0")
	})
}

// P5: a node whose machine has booted needs no other ledger while its siblings run.
func TestAWarmStartNeedsNoOtherLedger(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port := nodesOf(o, "port")
	o.Expect("call port/echo customs/echo first", 0, "executed")
	for _, node := range port {
		waitForLog(o, []string{node}, "caught up, and answering")
	}
	o.Stop(append(nodesOf(o, "customs"), port[0], port[1])...)
	reboot(o, "port")
	o.Start(port[0])
	o.Succeeds("call port/echo customs/echo --detach --key next", "saved")
}

// Its kit may be older than every other member, so only the machine that has just made it knows that it is new.
func TestASoleLedgerBeginsUnaskedOnlyWhereItWasJustMade(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"sim", "comet"} {
		for _, booted := range []bool{false, true} {
			t.Run(fmt.Sprint(engine, " booted ", booted), func(t *testing.T) {
				o := testnet.New(t)
				t.Cleanup(o.LogOnFailure)
				o.Expect("init --ledgers port --validators 1 --block-ms 100 --relays 1 --engine "+engine, 0)
				if booted {
					reboot(o, "port")
				}
				if o.Start(); booted {
					o.Eventually("doctor", "it knows of no member")
					o.Succeeds("proceed port")
				}
				o.Succeeds("admin show port")
			})
		}
	}
}
