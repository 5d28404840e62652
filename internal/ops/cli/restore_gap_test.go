package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// copyStateAlone makes the data of a node that has copied another's state, and none of its history yet.
func copyStateAlone(o *testnet.Operator, from, to string) {
	o.Helper()
	whole, errWhole := store.Open(filepath.Join(from, "ledger"), store.Options{})
	young, errYoung := store.Open(filepath.Join(to, "ledger"), store.Options{})
	o.Must(errors.Join(errWhole, errYoung))
	record, errRecord := whole.Block(whole.Attested())
	state, errState := whole.Export(whole.Attested())
	o.Must(errors.Join(errRecord, errState))
	chunk, _, errChunk := state.Chunk(nil, 1<<20)
	state.Release()
	incoming, errImport := young.BeginImport(record)
	entries, errJournal := whole.Journaled(whole.Attested())
	o.Must(errors.Join(errChunk, errImport, errJournal, young.Journal(whole.Attested(), entries)))
	o.Must(errors.Join(incoming.Add(chunk), incoming.Install(), whole.Close(), young.Close()))
}

// stopAttested stops the nodes at a moment when one has the attestation of the last block that any has, and names it.
// A copy of the state is of an attested block, and restore rightly refuses it if a node has signed a later one.
func stopAttested(o *testnet.Operator, nodes []string) (latest string, attested uint64) {
	for {
		o.Stop(nodes...)
		var signed uint64
		for _, node := range nodes {
			blocks, err := store.Open(filepath.Join(o.Layout.NodeData(node), "ledger"), store.Options{})
			o.Must(err)
			if signed = max(signed, blocks.Height()); blocks.Attested() > attested {
				latest, attested = node, blocks.Attested()
			}
			o.Must(blocks.Close())
		}
		if attested == signed {
			return latest, attested
		}
		o.Start(nodes...)
		o.Eventually("call port/echo customs/echo pay --key invoice", "executed", "index 1")
	}
}

// Promise 1: the latest data is that of a node which was still copying the history.
func TestRestoreGivesOutNoDataThatLacksOldBlocks(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	whole, young := filepath.Join(t.TempDir(), "whole"), t.TempDir()
	o.Expect("call port/echo customs/echo pay --key invoice", 0, "executed")
	o.Expect("call port/echo customs/echo later", 0, "executed")
	latest, _ := stopAttested(o, nodes)
	copyDir(o, o.Layout.NodeData(latest), whole)
	copyStateAlone(o, whole, young)
	for _, node := range nodes {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
	}
	o.Expect("restore port "+young, 1, "lacks blocks 1 to")

	copyDir(o, whole, o.Layout.NodeData(nodes[2]))
	o.Expect("restore port "+young, 0, "Restored port")
	o.Start()
	o.Succeeds("calls port/echo", "invoice")
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}

// Promise 1: the only copy of the old blocks has one of them damaged.
func TestRestoreTakesOldBlocksFromAroundADamagedOne(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	young := t.TempDir()
	o.Expect("call port/echo customs/echo pay --key invoice", 0, "executed")
	o.Expect("call port/echo customs/echo later", 0, "executed")
	whole, highest := stopAttested(o, nodes)
	copyStateAlone(o, o.Layout.NodeData(whole), young)
	damaged := t.TempDir()
	copyStateAlone(o, o.Layout.NodeData(whole), damaged)
	sound, errSound := store.Open(filepath.Join(o.Layout.NodeData(whole), "ledger"), store.Options{})
	holed, errHoled := store.Open(filepath.Join(damaged, "ledger"), store.Options{})
	o.Must(errors.Join(errSound, errHoled))
	records := []*ledgerv1.Block{store.Hole(1)}
	for height := uint64(2); height < highest; height++ {
		record, err := sound.Block(height)
		o.Must(err)
		records = append(records, record)
	}
	o.Must(errors.Join(holed.Backfill(records), holed.Close(), sound.Close()))
	for _, node := range nodes {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
	}
	copyDir(o, damaged, o.Layout.NodeData(nodes[2]))

	o.Expect("restore port "+young, 0, "Restored port")
	o.Start()
	o.Eventually("call port/echo customs/echo pay --key invoice", "executed", "index 1")
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}
