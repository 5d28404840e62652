package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// loseAllData stops port after two calls, and leaves its nodes empty. It returns a copy of the latest data.
func loseAllData(t *testing.T, o *testnet.Operator) (whole string, height uint64) {
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	o.Expect("call port/echo customs/echo pay --key invoice", 0, "executed")
	o.Expect("call port/echo customs/echo later", 0, "executed")
	latest, height := stopAttested(o, nodes)
	whole = filepath.Join(t.TempDir(), "whole")
	copyDir(o, o.Layout.NodeData(latest), whole)
	for _, node := range nodes {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
	}
	return whole, height
}

// copyWithDamage makes the data of a node that cannot read some of its blocks.
func copyWithDamage(o *testnet.Operator, from, to string, damaged ...uint64) {
	o.Helper()
	o.Must(os.MkdirAll(to, 0o700))
	copyStateAlone(o, from, to)
	sound, errSound := store.Open(filepath.Join(from, "ledger"), store.Options{})
	holed, errHoled := store.Open(filepath.Join(to, "ledger"), store.Options{})
	o.Must(errors.Join(errSound, errHoled))
	var records []*ledgerv1.Block
	for height := uint64(1); height < sound.Attested(); height++ {
		record, err := sound.Block(height)
		o.Must(err)
		if slices.Contains(damaged, height) {
			record = store.Hole(height)
		}
		records = append(records, record)
	}
	o.Must(errors.Join(holed.Backfill(records), holed.Close(), sound.Close()))
}

func expectUnreadable(t *testing.T, o *testnet.Operator, node string, want ...uint64) {
	t.Helper()
	blocks, err := store.Open(filepath.Join(o.Layout.NodeData(node), "ledger"), store.Options{})
	o.Must(err)
	var got []uint64
	for height := uint64(1); height <= blocks.Height(); height++ {
		if _, err := blocks.Block(height); err != nil {
			got = append(got, height)
		}
	}
	if blocks.Height() == 0 || !slices.Equal(got, want) {
		t.Errorf("of its %d blocks %s cannot read %v, want %v", blocks.Height(), node, got, want)
	}
	o.Must(blocks.Close())
}

// Promise 1: two copies of the gap are damaged in different blocks, and both in its last.
func TestRestoreFillsAGapFromEveryCopy(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	o.Expect("call customs/echo port/echo first", 0, "executed")
	whole, height := loseAllData(t, o)
	young := t.TempDir()
	copyStateAlone(o, whole, young)
	copyWithDamage(o, whole, o.Layout.NodeData("port.node0"), 1, 3, height-1)
	copyWithDamage(o, whole, o.Layout.NodeData("port.node1"), 2, height-1)

	o.Expect("restore port "+young, 0, "Restored port")
	expectUnreadable(t, o, "port.node3", height-1)
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}

// Promise 1: the source has damaged blocks, and the data that it replaces has all but one of them.
func TestRestoreMendsItsSourceFromTheDataThatItReplaces(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	whole, height := loseAllData(t, o)
	source := t.TempDir()
	copyWithDamage(o, whole, source, 1, 2, height-1)
	copyWithDamage(o, whole, o.Layout.NodeData("port.node2"), 1)

	// The first node has sound blocks of another history.
	other, err := store.Open(filepath.Join(o.Layout.NodeData("port.node0"), "ledger"), store.Options{})
	o.Must(err)
	for other.Height() < height {
		other.Begin().Seal()
		record := &ledgerv1.Block{Height: other.Height() + 1, Statements: [][]byte{{1}}, Attestation: []byte{0}}
		o.Must(errors.Join(other.Commit(record), other.Attest(record)))
	}
	o.Must(other.Close())

	o.Expect("restore port "+source, 0, "Restored port")
	expectUnreadable(t, o, "port.node3", 1)
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}

// Promise 1: a power cut has left the only copy of the gap in a node's log.
func TestRestoreFillsAGapFromALog(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	whole, _ := loseAllData(t, o)
	young := t.TempDir()
	copyStateAlone(o, whole, young)
	for _, name := range []string{"history", "offsets"} {
		o.Must(os.Truncate(filepath.Join(whole, "ledger", name), 0))
	}
	copyDir(o, whole, o.Layout.NodeData("port.node2"))

	o.Expect("restore port "+young, 0, "Restored port")
	expectUnreadable(t, o, "port.node3")
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
	proof := filepath.Join(t.TempDir(), "proof")
	o.Succeeds("proof port/echo invoice --out " + proof)
	o.Succeeds("verify " + proof)
}
