package process

import (
	"errors"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
)

// upgradedStore has a block of rules version 1, and then one of later rules that makes a statement.
func upgradedStore(t *testing.T, statement string) *store.Store {
	blocks, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = blocks.Close() })
	for _, record := range []*ledgerv1.Block{
		{Height: 1, Attestation: []byte("a header")},
		{Height: 2, Attestation: []byte{0}, Statements: [][]byte{[]byte(statement)}},
	} {
		blocks.Begin().Seal()
		if err := errors.Join(blocks.Commit(record), blocks.Attest(record)); err != nil {
			t.Fatal(err)
		}
	}
	return blocks
}

func TestBlocksOfTheFirstRulesShowNoSharedHistory(t *testing.T) {
	own := upgradedStore(t, "true")
	for statement, want := range map[string]bool{"true": true, "false": false} {
		if got := (donor{Store: upgradedStore(t, statement)}).shares(own, 1); got != want {
			t.Errorf("the %s history counts as shared: %t", statement, got)
		}
	}
}
