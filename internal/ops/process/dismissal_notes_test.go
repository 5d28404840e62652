package process

import (
	"encoding/json"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestAnOperatorCanOverruleAnyNoteThatANodeHeeds(t *testing.T) {
	for member, heeded := range map[string]bool{"ghost": true, "two,names": false, "": false} {
		w, tip, shown := shownAnOrder(t, 3, 0, 2)
		w.Name, w.PrivateKey, w.Layout = "port.node0", identity.NewKey(), netfile.Layout{Data: t.TempDir()}
		w.Ledger.Nodes = []netfile.Node{{Name: w.Name, Key: identity.Public(w.PrivateKey)}}
		w.Network.Ledgers = []netfile.Ledger{*w.Ledger}
		w.Latest = &latest{network: w.Network}
		note, err := json.Marshal(dismissalNote{Member: member, Shown: shown})
		if err != nil {
			t.Fatal(err)
		}
		if dismissal := w.heedNotes(tip, [][]byte{note}); (dismissal != nil) != heeded {
			t.Errorf("a note from %q gives %v", member, dismissal)
		} else if !heeded {
			continue
		}
		if err := w.proceed([]string{member}); err != nil || w.heedNotes(tip, [][]byte{note}) != nil {
			t.Errorf("a note from %q still counts: %v", member, err)
		}
	}
}
