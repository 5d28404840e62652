package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// copyStateAlone makes the data of a node that has copied another's state, and none of its history yet.
func copyStateAlone(o *testnet.Operator, from, to string) {
	o.Helper()
	copyDir(o, filepath.Join(from, "consensus"), filepath.Join(to, "consensus"))
	whole, errWhole := store.Open(filepath.Join(from, "ledger"), store.Options{})
	young, errYoung := store.Open(filepath.Join(to, "ledger"), store.Options{})
	o.Must(errors.Join(errWhole, errYoung))
	record, errRecord := whole.Block(whole.Attested())
	state, errState := whole.Export(whole.Attested())
	o.Must(errors.Join(errRecord, errState))
	chunk, _, errChunk := state.Chunk(nil, 1<<20)
	state.Release()
	incoming, errImport := young.BeginImport(record)
	o.Must(errors.Join(errChunk, errImport))
	o.Must(errors.Join(incoming.Add(chunk), incoming.Install(), whole.Close(), young.Close()))
}

// Promise 1: the latest data is that of a node which was still copying the history.
func TestRestoreGivesOutNoDataThatLacksOldBlocks(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	whole, young := filepath.Join(t.TempDir(), "whole"), t.TempDir()
	o.Expect("call port/echo customs/echo pay --key invoice", 0, "executed")
	o.Expect("call port/echo customs/echo later", 0, "executed")
	o.Stop(nodes...)
	copyDir(o, o.Layout.NodeData(nodes[3]), whole)
	copyStateAlone(o, whole, young)
	for _, node := range nodes {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
	}
	o.Expect("restore port "+young, 1, "lacks blocks 1 to")

	copyDir(o, whole, o.Layout.NodeData(nodes[2]))
	o.Expect("restore port "+young, 0, "Restored port")
	o.Start()
	o.Eventually("calls port/echo", "invoice")
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}
