package inspect

import (
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/skip"
)

func TestS2OneNodeDoesNotChooseTheCallToSkip(t *testing.T) {
	names := func(node string, index uint64) probed {
		order := skip.Order{Height: 5, Call: skip.Call{Handler: "Execute", Index: index}}
		said := &ledgerv1.RoutesResponse{StuckHandler: "for index 2", StuckOrder: skip.Encode(order)}
		return probed{Down: Down{Name: node}, said: said}
	}
	seats := light.Named("a", "b", "c", "d")
	var l Ledger
	l.noteStuck([]probed{names("a", 2), names("b", 2), names("c", 2), names("d", 3)}, seats, 4)
	if !strings.HasSuffix(l.Skip, " 2") || len(l.StuckNodes) != 3 {
		t.Errorf("%v are said to want %q", l.StuckNodes, l.Skip)
	}
	l = Ledger{}
	l.noteStuck([]probed{names("d", 3), names("spare", 3)}, seats, 4)
	if l.Skip != "" || !strings.Contains(l.StuckHandler, "index 3") {
		t.Errorf("one validator and a spare get %q printed for %q", l.Skip, l.StuckHandler)
	}
}
