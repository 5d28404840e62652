package ledger_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// The reader's list has a node that was since replaced. It colludes with the one faulty validator of four.
func TestARemovedNodeBearsNoLiarOut(t *testing.T) {
	removed, faulty, outOfReach := says(7, "lie"), says(7, "lie"), refuses(connect.CodeUnavailable)
	nodes := serve(t, 4, removed, faulty, outOfReach, outOfReach)
	var wrong error
	if response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		wrong = fmt.Errorf("the read gives %q", response.GetRegistry())
	}
	openbug.Shows(t, "A removed node counts as a witness until its reader hears of the removal", wrong)
}
