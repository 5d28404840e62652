package ledger_test

import (
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// Three of the four present validators run, and the four spares are off. One reader's file still has seven validators.
func TestAReaderNeedsNoMoreNodesThanAShrunkSetHasAtWork(t *testing.T) {
	read := func(validatorsInFile int) error {
		up, off := says(7, "true"), refuses(connect.CodeUnavailable)
		nodes := serve(t, validatorsInFile, up, up, up, off, off, off, off, off)
		_, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
		return err
	}
	if err := read(4); err != nil {
		t.Fatal(err)
	}
	openbug.Shows(t, "A gateway does not learn that its ledger has fewer validators", read(7))
}
