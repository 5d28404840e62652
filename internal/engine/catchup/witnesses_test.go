package catchup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/kv"
)

// forge has nodes make up the blocks after one, with the first validators' keys.
func forge(after, to uint64, liars ...*member) {
	for _, liar := range liars {
		forged := *liar.chain
		forged.flavour, forged.forkAfter = 1, after
		liar.chain = &forged
		advance(to, liar)
	}
}

func (m *member) mustStayAt(height uint64) {
	m.t.Helper()
	if m.attempt(height+1) == nil || m.store.Height() != height {
		m.t.Errorf("liars took it from block %d to %d", height, m.store.Height())
	}
}

// Of the validators only the liars are in reach, and every spare lies too. They can even attest what they make up.
func TestValidatorsAndSparesSupplyNoFalseState(t *testing.T) {
	for validators, size := range map[int]int{4: 10, 5: 6, 7: 10} {
		for _, own := range []uint64{0, 2} {
			nodes := newLedger(t, newChainOf(validators, validators), size)
			for _, sound := range nodes[1+quorum.Faulty(validators) : validators] {
				sound.stop()
			}
			advance(own, nodes[0])
			forge(own, rotationHeight-1, nodes[1:1+quorum.Faulty(validators)]...)
			forge(own, rotationHeight-1, nodes[validators:]...)
			nodes[0].mustStayAt(own)
		}
	}
}

// A quorum is in office, and the one sound validator among the peers has lost its data. Two spares pose as programs
// that prove no keys.
func TestSparesBearOutNoValidatorsState(t *testing.T) {
	nodes := newLedger(t, newChain(), 7)
	nodes[3].stop()
	nodes[5].registers = func(services *connect.Server) {
		catchupv1connect.RegisterCatchUpServiceHandler(services, service{nodes[5].Node})
	}
	nodes[6].registers = func(*connect.Server) {}
	nodes[5].restart()
	nodes[6].restart()
	forge(0, 150, nodes[1], nodes[4], nodes[5])
	nodes[0].mustStayAt(0)
	if seats := nodes[0].config.Trust.Set().Count("node4", "node5", "node6"); seats > 0 {
		t.Errorf("the spares have %d seats", seats)
	}
}

// The node knows of four validators. There are seven by now, of which two lie, and so do two spares.
func TestValidatorsAndSparesSupplyNoFalseStateAfterTheSetHasGrown(t *testing.T) {
	nodes := newLedger(t, newChainOf(4, 7), 10)
	forge(0, 150, nodes[5:9]...)
	advance(150, nodes[1:5]...)
	for _, sound := range nodes[1:5] {
		sound.stop()
	}
	nodes[0].mustStayAt(0)
	for _, sound := range nodes[1:5] {
		sound.restart()
	}
	nodes[0].catchUp(150)
	nodes[0].check(150)
}

// As many validators as may fail have missed blocks, and as many of the others have since died.
func TestAnyQuorumOfValidatorsCatchesUp(t *testing.T) {
	for _, size := range []int{7, 10, 13} {
		running := quorum.Threshold(size)
		nodes, behind := withSparesOff(t, newChainOf(size, size), size, running), size-running
		advance(2, nodes[:behind]...)
		advance(rotationHeight+1, nodes[behind:running]...)
		must(t, nodes[0].attempt(rotationHeight+1))
	}
}

// Each node is a validator or spare that is off, but for node 0 and two of the four present validators.
func TestAValidatorThatMissedARotationNeedsOnlyThePresentOnes(t *testing.T) {
	for _, before := range []int{4, 6} {
		for from, to := range map[uint64]uint64{rotationHeight - 1: rotationHeight + 1, 2: 150, 0: 150} {
			nodes := withSparesOff(t, newChainOf(before, 4), 10, 3)
			advance(from, nodes[0])
			advance(to, nodes[1:3]...)
			nodes[0].catchUp(to)
			nodes[0].check(to)
		}
	}
}

// Of the validators that node 0 knows, only node 1 runs. Node 2 was a spare, and has the seat of one that is off.
func TestAValidatorThatMissedAHandoverCatchesUpWithoutTheFormerHolder(t *testing.T) {
	c := newChain()
	nodes := withSparesOff(t, c, 5, 3)
	nodes[2].hold(c.validators[1][3])
	advance(rotationHeight-1, nodes[:3]...)
	advance(rotationHeight+1, nodes[1:3]...)
	must(t, nodes[0].attempt(rotationHeight+1))
}

func TestASpareThatIsBehindKeepsNoValidatorFromCatchingUp(t *testing.T) {
	for _, spare := range []uint64{0, 2, rotationHeight + 5} {
		nodes := withSparesOff(t, newChain(), 7, 5)
		nodes[3].stop()
		advance(spare, nodes[4])
		advance(150, nodes[1:3]...)
		nodes[0].catchUp(150)
		nodes[0].check(150)
	}
}

func TestALoneValidatorGetsItsDataBackFromItsSpare(t *testing.T) {
	nodes := newLedger(t, newChainOf(1, 1), 2)
	advance(150, nodes[1])
	nodes[0].catchUp(150)
	nodes[0].check(150)
}

func TestOneDamagedCopyKeepsNoNodeFromTheHistoryWhileSparesAreOff(t *testing.T) {
	nodes := withSparesOff(t, newChain(), 7, 4)
	advance(150, nodes[1:4]...)
	nodes[1].scratch(12)
	nodes[0].catchUp(150)
	nodes[0].check(150)
}

// Nodes 1 and 2 have retired keys, and say that there was no rotation. With node 0's they are a quorum.
func TestHoldersOfRetiredKeysAreNotBelievedAgainstOneSoundNode(t *testing.T) {
	for _, forkAfter := range []uint64{2, rotationHeight - 2} {
		c := newChain()
		nodes := withSparesOff(t, c, 10, 4)
		nodes[1].hold(c.validators[0][1])
		nodes[2].hold(c.validators[0][2])
		advance(forkAfter, nodes[0])
		forge(forkAfter, rotationHeight+1, nodes[1:3]...)
		advance(rotationHeight+1, nodes[3])
		nodes[0].mustStayAt(forkAfter)
	}
}

// Nodes 1 and 2 hold only retired keys, and name the true validators for a false history.
func TestRetiredKeysAreNotBelievedByANodeThatHasTheRotation(t *testing.T) {
	const known = rotationHeight + 5
	c := newChain()
	nodes := withSparesOff(t, c, 7, 4)
	advance(known, nodes[:4]...)
	forged := *c
	forged.load = func(state kv.Store, _ *ledgerv1.Block) { state.Set(scriptKey(0), []byte("made up")) }
	for i, liar := range nodes[1:3] {
		liar.chain = &forged
		liar.hold(c.validators[0][1+i])
		advance(150, liar)
	}
	nodes[0].mustStayAt(known)
}

// Three nodes hold retired keys, and the sound ones are out of reach. Node 0 has lost its data, so only its anchor
// tells them from three sound validators.
func TestRetiredKeysSupplyNoFalseState(t *testing.T) {
	c := newChainOf(4, 10)
	nodes := withSparesOff(t, c, 10, 4)
	forge(rotationHeight-2, rotationHeight-1, nodes[1:4]...)
	node := nodes[0]
	node.origin.File = filepath.Join(t.TempDir(), "anchor")

	must(t, node.origin.Trust(c.root(1)))
	node.restart()
	node.mustStayAt(0)

	first, _ := json.Marshal(c.root(0))
	must(t, os.WriteFile(node.origin.File, fmt.Appendf(nil, `{"root":%s,"first":%q,"listed":1,"seen":%q}`, first,
		light.Fingerprint(c.root(0)), time.Now().Add(-light.TrustingPeriod-time.Hour).Format(time.RFC3339)), 0o600))
	node.restart()
	if err := node.attempt(1); !errors.Is(err, light.ErrExpired) {
		t.Errorf("a node that slept through the rotation gives %v", err)
	}
}
