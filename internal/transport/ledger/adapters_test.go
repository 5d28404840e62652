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

func TestOneOfTwoAdaptersIsNotBelieved(t *testing.T) {
	for _, other := range []*witness{refuses(connect.CodeUnavailable), says(7, "truth")} {
		nodes := serve(t, attached, says(7, "lie"), other)
		if response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
			t.Errorf("the read gives %q", response.GetRegistry())
		}
	}
	nodes := serve(t, attached, says(7, "truth"), says(7, "truth"))
	if _, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err != nil {
		t.Error(err)
	}
}

func TestALedgersOnlyAdapterIsEnough(t *testing.T) {
	nodes := serve(t, attached, says(7, "truth"))
	response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
	if string(response.GetRegistry()) != "truth" {
		t.Errorf("got %q: %v", response.GetRegistry(), err)
	}
}

func TestALedgersOnlyAdapterIsNotBelieved(t *testing.T) {
	nodes := serve(t, attached, says(7, "lie"))
	var wrong error
	if response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		wrong = fmt.Errorf("the read gives %q", response.GetRegistry())
	}
	openbug.Shows(t, "A Cosmos chain's only adapter is believed by its admin, and on loopback", wrong)
}

func TestASecondAdapterThatIsDownStopsNoRead(t *testing.T) {
	nodes := serve(t, attached, says(7, "truth"), refuses(connect.CodeUnavailable))
	_, wrong := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
	openbug.Shows(t, "Two adapters are less available than one", wrong)
}
