package sites_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// startWithTwoPeers returns port, which is fenced through a bucket, beside bank and mint.
func startWithTwoPeers(t *testing.T) (w *world, bucketDir string) {
	return startBehind(t, func(*http.Request) {})
}

func startBehind(t *testing.T, front func(*http.Request)) (w *world, bucketDir string) {
	t.Parallel()
	port, bucketDir := testnet.Ledger("port", [2]string{"hangs", "hangs"}), t.TempDir()
	port.Engine, port.BlockMS = netfile.Comet, 100
	port.Archive, port.OffSite = frontedBucketIn(t, bucketDir, front), true
	w = &world{Net: testnet.Start(t, port, testnet.Ledger("bank"), testnet.Ledger("mint"))}
	w.Eventually("call port/echo bank/echo --key first", "executed")
	// A node notes within moments that its start is over.
	w.Until("each gate shows a finished start", func() bool {
		started := 0
		for _, path := range objects(bucketDir, "port.recovery/f*/v*") {
			if gate, _ := os.ReadFile(path); strings.Contains(string(gate), `"started":true`) {
				started++
			}
		}
		return started == len(portNodes)
	})
	return w, bucketDir
}

const stillUnheard = "bank has not answered since this ledger's cold start"

func (w *world) notesDoubt(node string) bool {
	note, _ := os.ReadFile(filepath.Join(w.Layout.NodeState(node), hindsight.File))
	return strings.Contains(string(note), "in_doubt")
}

// B6: only the pairs with the member that is down wait for it.
func TestAFencedLedgerComesBackFromAPowerCutWhileAnotherMemberIsDown(t *testing.T) {
	w, _ := startWithTwoPeers(t)
	w.Stop("bank.node0")
	w.cutPower()
	w.startPort()
	w.Succeeds("call port/echo mint/echo --key afterwards", "executed")
	w.Eventually("call port/echo bank/echo --key second --wait 1s", stillUnheard)

	t.Log("nodes that start warm, on machines that have lost their notes, share the doubt")
	for _, node := range portNodes {
		w.Stop(node)
		w.Must(os.RemoveAll(filepath.Join(w.Layout.NodeState(node), hindsight.File)))
		w.Start(node)
		w.Succeeds("call port/echo mint/echo --key after-"+node, "executed")
		w.Until(node+" has asked for itself", func() bool { return w.notesDoubt(node) })
	}
	w.Revive("port.gateway0")
	w.Eventually("call port/echo bank/echo --key second --wait 1s", stillUnheard)
	w.Start()
	w.Succeeds("call port/echo bank/echo --key second", "executed", "index 2")
}

// B1: such a gateway may have been paused since a snapshot, and then has seen no block that the nodes have lost.
func TestTheNodesRefuseACallToAnUnheardPeerFromAGatewayThatRanOn(t *testing.T) {
	w := bootBesideItsGateway(t)
	w.Eventually("call port/echo bank/echo --key second --detach --wait 3s", stillUnheard)
	w.Eventually("withdraw port/echo unknown --wait 3s", stillUnheard)
	w.Start()
	w.Succeeds("call port/echo bank/echo --key second", "executed", "index 2")
	w.Succeeds("withdraw port/echo unknown", "withdrawn")
}

// proceedOn tells only some of port's nodes to go on without bank.
func (w *world) proceedOn(nodes ...string) {
	for _, node := range portNodes {
		if key := w.Layout.ProcessKey(node); !slices.Contains(nodes, node) {
			w.Must(os.Rename(key, key+".away"))
			defer func() { w.Must(os.Rename(key+".away", key)) }()
		}
	}
	w.Eventually("proceed port --without bank", "port")
}

// bootBesideItsGateway makes a cold start without bank, of which the gateway knows nothing.
func bootBesideItsGateway(t *testing.T) *world {
	w, _ := startWithTwoPeers(t)
	w.Stop("bank.node0")
	nodes := slices.DeleteFunc(w.portProcesses(), func(p netfile.Process) bool { return p.Name == "port.gateway0" })
	w.kill(nodes)
	for _, p := range nodes {
		w.forget(p)
	}
	w.Start(portNodes...)
	w.Succeeds("call port/echo mint/echo --key afterwards", "executed")
	return w
}

// B1: a node that alone was told to go on is like a faulty one. The withdrawals fall into several proposers' turns.
func TestOneValidatorEndsNoDoubtInItsOwnBlocks(t *testing.T) {
	w := bootBesideItsGateway(t)
	w.Until("node 0 is in doubt", func() bool { return w.notesDoubt("port.node0") })
	w.proceedOn("port.node0")
	w.Until("node 0 has gone on", func() bool { return !w.notesDoubt("port.node0") })
	for key := range 12 {
		if said, _, code := w.Try("withdraw", "port/echo", "unknown-"+strconv.Itoa(key), "--wait", "1s"); code == 0 {
			t.Fatal(said)
		}
	}
	w.Eventually("withdraw port/echo unknown --wait 1s", stillUnheard)
}

// E5
func TestOverAThirdOfTheValidatorsEndTheDoubtForAllAndForGood(t *testing.T) {
	w := bootBesideItsGateway(t)
	told := portNodes[:2]
	w.proceedOn(told...)
	for _, node := range portNodes[2:] {
		w.Until(node+" has dropped its doubt", func() bool { return w.hasLogged("every peer has now answered", node) })
	}
	for _, node := range told {
		w.Stop(node)
		w.Start(node)
		w.Succeeds("withdraw port/echo after-"+node, "withdrawn")
	}
	w.Stop(portNodes[3])
	w.Succeeds("call port/echo bank/echo --key second --detach", "index 2")
}

// E5: it may be another bucket than the ledger's own, however few blocks that has.
func TestAnEmptyBucketIsNoWitnessOfAYoungLedgersColdStart(t *testing.T) {
	w, bucketDir := startWithTwoPeers(t)
	w.Succeeds("call port/echo mint/echo --key second", "executed")
	w.cutPower()
	for _, path := range objects(bucketDir, "port*") {
		w.Must(os.RemoveAll(path))
	}
	w.startPort()
	w.Until("a node waits for the archive", func() bool { return w.hasLogged("has no checkpoint", portNodes...) })
}

// E5: a node that waits copies its own last block, so copies alone do not show that a bucket has been the ledger's.
func TestABucketWithNoCheckpointIsNoWitnessOfAColdStart(t *testing.T) {
	w, _ := startBehind(t, func(r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/c0000") {
			panic(http.ErrAbortHandler)
		}
	})
	w.Until("the ledger is past its first span", func() bool {
		w.OK("call", "port/echo", "bank/echo", "--detach")
		return w.height() > 70
	})
	w.cutPower()
	w.startPort()
	w.Until("a node waits for the archive", func() bool { return w.hasLogged("has no checkpoint", portNodes...) })
	w.Eventually("proceed port --without port.archive", "port")
	w.Succeeds("call port/echo mint/echo --key second", "executed")
}

// loseAPayment leaves port stopped, and put back with its bucket to before a call that only bank has seen.
func loseAPayment(t *testing.T, beforeTheLoss ...func(*world)) (_ *world, lostHeight uint64) {
	return loseBlocksOf(t, func(w *world) {
		w.Succeeds("call port/echo bank/echo --key payment", "executed", "index 2")
		for _, do := range beforeTheLoss {
			do(w)
		}
	})
}

func loseBlocksOf(t *testing.T, work func(*world)) (_ *world, lostHeight uint64) {
	w, bucketDir := startWithTwoPeers(t)
	w.Stop("mint.node0")
	w.kill(w.portProcesses())
	dirs := []string{bucketDir, filepath.Dir(w.Layout.AnchorFile("port"))}
	for _, node := range portNodes {
		dirs = append(dirs, w.Layout.NodeData(node), w.Layout.NodeState(node))
	}
	snapshot := t.TempDir()
	for i, dir := range dirs {
		w.copy(dir, filepath.Join(snapshot, strconv.Itoa(i)))
	}
	w.startPort()
	work(w)
	lostHeight = w.height()
	w.cutPower()
	w.Stop("relay-0")
	for i, dir := range dirs {
		w.Must(errors.Join(os.RemoveAll(dir), os.Rename(filepath.Join(snapshot, strconv.Itoa(i)), dir)))
	}
	return w, lostHeight
}

// B1: the ledger has made other blocks of the lost ones' heights by the time that bank is back.
func TestADoubtOutlastsRestartsAndRotations(t *testing.T) {
	roll := func(w *world, forgetting bool) {
		for _, node := range portNodes {
			w.Stop(node)
			if forgetting {
				w.Must(os.RemoveAll(filepath.Join(w.Layout.NodeState(node), hindsight.File)))
			}
			w.Start(node)
			w.Until(node+" is in doubt", func() bool { return w.notesDoubt(node) })
			w.Succeeds("call port/echo mint/echo --detach --key after-" + node)
		}
	}
	rotate := func(w *world) { w.Succeeds("admin rotate port") }
	for name, meanwhile := range map[string]func(*world){
		"restarts":     func(w *world) { roll(w, false) },
		"new machines": func(w *world) { roll(w, true) },
		"a boot with no notes": func(w *world) {
			w.cutPower()
			for _, node := range portNodes {
				w.Must(os.RemoveAll(filepath.Join(w.Layout.NodeState(node), hindsight.File)))
			}
			w.startPort()
			w.Succeeds("call port/echo mint/echo --detach --key booted")
		},
		"a rotation and restarts": func(w *world) { rotate(w); roll(w, false) },
	} {
		t.Run(name, func(t *testing.T) {
			w, lostHeight := loseAPayment(t)
			w.Stop("bank.node0")
			w.Start("mint.node0")
			w.startPort()
			w.Until("port is past the lost blocks", func() bool {
				w.Try("call", "port/echo", "mint/echo", "--detach", "--wait", "1s")
				return w.height() > lostHeight+4
			})
			meanwhile(w)
			for _, node := range portNodes {
				w.Must(os.Truncate(w.Layout.Log(node), 0))
			}
			w.Start("bank.node0")
			w.Until("port stops, or takes bank for heard", func() bool {
				return w.hasLogged("two histories", portNodes...) || w.hasLogged("every peer has now", portNodes...)
			})
			if w.hasLogged("every peer has now", portNodes...) {
				t.Error("a node has dropped its doubt")
			}
			w.kill(w.portProcesses())
		})
	}
}

// B1: bank has only its cursor, as after a restore, and port has made other segments of those numbers by its return.
func TestARestoredPeerStaysUnheardThoughTheLedgerHasMadeAsManySegments(t *testing.T) {
	w, _ := loseAPayment(t)
	w.Stop("bank.node0")
	data := w.Layout.NodeData("bank.node0")
	w.Must(os.Remove(filepath.Join(data, "sightings.json")))
	w.Must(os.RemoveAll(filepath.Join(data, "handovers")))
	w.Start("mint.node0")
	w.startPort()
	for range 3 { // Each makes a segment for every peer.
		w.Succeeds("admin rotate port")
	}
	w.kill(w.portProcesses())
	for _, node := range portNodes {
		w.Must(os.Truncate(w.Layout.Log(node), 0))
	}
	w.startPort()
	w.Succeeds("call port/echo mint/echo --detach --key restarted")
	w.Start("bank.node0")
	const heard = "every peer has now"
	for _, node := range portNodes {
		w.Until(node+" has bank's answer", func() bool {
			return w.hasLogged("has taken a segment that this node lacks", node) || w.hasLogged(heard, portNodes...)
		})
	}
	w.Eventually("call port/echo bank/echo --key another --detach --wait 1s", stillUnheard)
	if w.hasLogged(heard, portNodes...) {
		t.Error("a node has dropped its doubt")
	}
}

// B1
func TestADoubtOutlastsAHandlerThatHangs(t *testing.T) {
	w, _ := loseAPayment(t)
	w.Stop("bank.node0")
	w.Start("mint.node0", "relay-0")
	w.startPort()
	w.Succeeds("call mint/echo port/hangs --detach --key hangs")
	for _, node := range portNodes {
		w.Until(node+" starts afresh", func() bool { return w.hasLogged("to be rid of a handler", node) })
	}
	w.Succeeds("call port/echo mint/echo --key afterwards", "executed")
	for _, node := range portNodes {
		if !w.notesDoubt(node) {
			t.Fatal(node, "has dropped its doubt")
		}
	}
	w.Eventually("withdraw port/echo payment --wait 1s", stillUnheard)
}

// B1: no note of the doubt is left, and the generation begins after the lost blocks' heights.
func TestARestoreOfALedgerInDoubtStillWaitsForItsWitness(t *testing.T) {
	w, lostHeight := loseAPayment(t)
	w.Stop("bank.node0")
	w.Start("mint.node0")
	w.startPort()
	for range 3 { // Each makes a segment for every peer.
		w.Succeeds("admin rotate port")
	}
	w.Until("port is past the lost blocks", func() bool {
		w.Try("call", "port/echo", "mint/echo", "--detach", "--wait", "1s")
		return w.height() > lostHeight+4
	})
	w.cutPower()
	for _, node := range portNodes {
		w.Must(errors.Join(os.RemoveAll(w.Layout.NodeData(node)), os.Truncate(w.Layout.Log(node), 0),
			os.Remove(filepath.Join(w.Layout.NodeState(node), hindsight.File))))
	}
	w.Start("bank.node0")
	w.Eventually("restore port --old-validators-gone", "Restored port")
	w.startPort()
	const serving = "caught up, and answering"
	w.Until("port names bank, or serves", func() bool {
		said, _, _ := w.Try("doctor")
		return strings.Contains(said, "bank.node0: it holds an attestation of another block") ||
			w.hasLogged(serving, portNodes...)
	})
	if w.hasLogged(serving, portNodes...) {
		t.Error("a node has gone on")
	}
}

// outrunAKeptCall leaves port in doubt of bank, which is stopped, and has a lost call only as port's keeper.
func outrunAKeptCall(t *testing.T) *world {
	w, lostHeight := loseBlocksOf(t, func(w *world) {
		w.Stop("relay-0")
		w.Succeeds("call port/echo bank/echo --key payment --detach", "index 2")
		saved := w.height() // That may be an empty block, which no keeper is told of.
		w.Succeeds("call port/echo bank/echo --key later --detach", "index 3")
		w.Until("bank keeps that block", func() bool {
			lists := objects(w.Layout.NodeData("bank.node0"), "handovers/port/*")
			return slices.ContainsFunc(lists, func(list string) bool {
				return slices.ContainsFunc(sighting.ReadList(list).GetHandovers(), func(h *sightingv1.Handover) bool {
					return h.GetHeight() >= saved
				})
			})
		})
	})
	w.Stop("bank.node0")
	w.Start("mint.node0")
	w.startPort()
	w.Until("port is past the lost blocks", func() bool {
		w.Try("call", "port/echo", "mint/echo", "--detach", "--wait", "1s")
		return w.height() > lostHeight+4
	})
	return w
}

// B1: no relay has carried the call, so bank has it only as port's keeper, in a block of validators that have left.
func TestAKeepersProofOutlastsARotationAndARestartInDoubt(t *testing.T) { rotateInDoubt(t, 1) }

// B1
func TestAKeepersProofOutlastsAnyNumberOfRotationsInDoubt(t *testing.T) { rotateInDoubt(t, 10) }

func rotateInDoubt(t *testing.T, rotations int) {
	w := outrunAKeptCall(t)
	for range rotations {
		w.Succeeds("admin rotate port")
	}
	w.kill(w.portProcesses())
	for _, node := range portNodes {
		w.Must(os.Truncate(w.Layout.Log(node), 0))
	}
	w.startPort()
	w.Succeeds("call port/echo mint/echo --detach --key restarted")
	w.Start("bank.node0")
	w.Until("port stops, or takes bank for heard", func() bool {
		return w.hasLogged("two histories", portNodes...) || w.hasLogged("every peer has now", portNodes...)
	})
	if w.hasLogged("every peer has now", portNodes...) {
		t.Error("a node has dropped its doubt")
	}
	w.kill(w.portProcesses())
}

// B1: the restored nodes doubt nobody yet while they wait for bank.
func TestAStartThatWaitsForItsKeeperLeavesItsProofAlone(t *testing.T) {
	w := outrunAKeptCall(t)
	w.Succeeds("admin rotate port")
	w.cutPower()
	for _, node := range portNodes {
		w.Must(errors.Join(os.RemoveAll(w.Layout.NodeData(node)), os.Truncate(w.Layout.Log(node), 0),
			os.Remove(filepath.Join(w.Layout.NodeState(node), hindsight.File))))
	}
	w.Start("bank.node0")
	w.Eventually("restore port --old-validators-gone", "Restored port")
	w.startPort()
	const serving = "caught up, and answering"
	w.Until("port names bank, or serves", func() bool {
		said, _, _ := w.Try("doctor")
		return strings.Contains(said, "bank.node0: it holds an attestation of another block") ||
			w.hasLogged(serving, portNodes...)
	})
	// No event marks a telling that is left out. One would come within 2 s, and the next question within 5 s.
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if w.hasLogged(serving, portNodes...) {
			t.Fatal("a node has gone on")
		}
	}
	w.Eventually("proceed port --without bank", "port")
	w.Succeeds("call port/echo mint/echo --detach --key afterwards")
	w.kill(w.portProcesses())
}

// B1: the bucket has gone back with the disks, and the one member that saw the last call is slow.
func TestASnapshotWithItsBucketDeniesNoCallAndReusesNoIndex(t *testing.T) {
	w, _ := loseAPayment(t)
	w.Pause(w.Process("bank.node0"))
	w.Start("mint.node0")
	w.startPort()

	w.Eventually("call port/echo bank/echo --key another --detach --wait 1s", stillUnheard)
	w.Eventually("withdraw port/echo payment --wait 1s", stillUnheard)
	w.Eventually("trace payment --from port/echo", "cannot tell that the ledger lacks a call")
	w.Must(w.Process("bank.node0").Signal(syscall.SIGCONT))
	w.Until("bank shows port the later blocks", func() bool {
		return w.hasLogged("holds an attestation of block", portNodes[0]) || w.hasLogged("two histories", portNodes[0])
	})
	w.kill(w.portProcesses())
}
