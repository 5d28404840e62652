package adapter_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/chain"
)

// R22. The same validator runs the chain again from its genesis, under the same ID.
func TestAnAdapterRefusesAChainThatLacksABlockThatItHasProven(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	config.StateDir = t.TempDir()
	beside := patient(config)
	stop := run(t, config)
	proven := reach(t, open(t, beside), 30)
	stop()

	config.KeysDir, config.DataDir, config.StateDir = t.TempDir(), t.TempDir(), t.TempDir()
	run(t, config)
	const reason = "lacks the last block that this machine has proven"
	awaitRefusal(t, open(t, beside), reason)
	reach(t, open(t, patient(config)), proven+10)
	awaitRefusal(t, open(t, beside), reason)
}

// The operator has given up the later blocks, of which `ferry cosmos trust` deletes the record.
func TestARunningAdapterEndsOnceItsLedgerIsShorter(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	config.StateDir = t.TempDir()
	beside := patient(config)
	stop, opened := run(t, config), open(t, beside)
	reach(t, opened, 30)
	stop()
	awaitRefusal(t, opened, "")

	must(t, os.Remove(filepath.Join(beside.StateDir, "cosmos-head")))
	config.KeysDir, config.DataDir, config.StateDir = t.TempDir(), t.TempDir(), t.TempDir()
	config.EmptyBlocks = false
	run(t, config)
	awaitRefusal(t, opened, chain.ErrRewound.Error())
}
