package sighting

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
)

// keeperOfPort is a book of customs. Every key is of customs too, but for one of port's, once knows says so.
func keeperOfPort(t *testing.T, author identity.PublicKey, knows func() bool) *Book {
	return Open(Config{
		File: filepath.Join(t.TempDir(), "book"), Ledger: "customs", Key: identity.NewKey(),
		LedgersOf: func(key identity.PublicKey) []string {
			if key == author && knows() {
				return []string{"port"}
			}
			return []string{"customs"}
		},
	}, discard)
}

func TestAListOutlastsAnOldKitAndARestore(t *testing.T) {
	author, always := identity.PublicKey{1}, func() bool { return true }
	lender := keeperOfPort(t, author, always)
	must(t, lender.keep("port", author, listOf(nil, &sightingv1.Handover{Height: 1, Attestation: []byte("block")})))

	var asked atomic.Bool
	fromKit := keeperOfPort(t, author, func() bool { return asked.Swap(true) })
	if fromKit.copyLists(t.Context(), serve(t, lender)); len(fromKit.allLists()) != 1 {
		t.Error("a node that has learnt of the author late lacks its list")
	}
	restored := keeperOfPort(t, author, always)
	if must(t, restored.Adopt(lender.config)); len(restored.allLists()) != 1 {
		t.Error("restored data lacks the list of the data that it replaces")
	}
}
