package cli_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// D4 and R6: a leg and a call in the other direction have the same services, lane and index.
func TestAWaiverOfALegLeavesTheCallTheOtherWay(t *testing.T) {
	o := testnet.Running(t, "--ledgers", "port,customs,bank", "--service", "port/books=broken",
		"--service", "customs/books=echo")
	o.Expect("call port/books customs/books --key back --detach", 0)
	o.Eventually("trace back --from port", "the books are closed")
	o.Eventually("deal customs/books port/books a bank/echo b --key sale --detach", "stage")
	o.Eventually("pending port/books", "the till is jammed")

	o.Expect("admin waive --leg customs/books port/books 1", 0, "final at height")
	o.Eventually("trace sale --from customs", "done settled")
	o.Expect("admin waive port/books customs/books 1", 0, "final at height")
	o.Eventually("trace back --from port", "handler waived")
	o.Expect("admin waive --leg customs/books port/books 1", 1, "leg 1 is not waiting")
}
