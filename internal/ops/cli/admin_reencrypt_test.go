package cli_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// One block makes its read current, one retires the key, and one adopts another. This ledger makes no block unasked.
func TestReencryptTakesThreeBlocks(t *testing.T) {
	t.Parallel()
	port := testnet.Ledger("port")
	port.EmptyBlocks = new(false)
	n := testnet.Start(t, port)
	n.OK("admin", "reencrypt", "port")
	height := func() float64 { return n.Metric("port.node0", "ferry_ledger_height") }
	before := height()
	n.Expect("admin reencrypt port", 0, "encryption_key")
	if took := height() - before; took > 3 {
		t.Errorf("it took %v blocks", took)
	}
}
