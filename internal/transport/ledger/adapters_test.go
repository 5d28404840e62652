package ledger_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// An attached ledger lists no validators.
const attached = 0

func TestThreeAdaptersWithstandOne(t *testing.T) {
	for _, faulty := range []*witness{says(7, "lie"), refuses(connect.CodeNotFound), withholds()} {
		nodes := serve(t, attached, faulty, says(7, "truth"), says(7, "truth"))
		for range 3 * orders {
			response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
			if string(response.GetRegistry()) != "truth" {
				t.Fatalf("got %q: %v", response.GetRegistry(), err)
			}
		}
	}
}

// Each of two adapters stands in for the other, so neither can be asked to bear the other out.
func TestOneOfTwoAdaptersIsNotBelieved(t *testing.T) {
	nodes := serve(t, attached, says(7, "lie"), refuses(connect.CodeUnavailable))
	var wrong error
	if response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		wrong = fmt.Errorf("the read gives %q", response.GetRegistry())
	}
	openbug.Shows(t, "One of one or two adapters is believed", wrong)
}
