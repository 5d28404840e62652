package relay

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
)

func TestALinkIsBlamedToTheEndOfAMessage(t *testing.T) {
	var nodes []ledger.Node
	for _, name := range []string{"a0", "a1", "a2", "a3"} {
		nodes = append(nodes, ledger.Node{Name: name, Address: "127.0.0.1:1", Key: identity.Public(identity.NewKey())})
	}
	client, err := ledger.Dial(ledger.Config{Name: "a", Nodes: nodes, Key: identity.NewKey(), OnDemand: true})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	r, s := &relay{start: time.Now().Add(-2 * slowLinkFor)}, new(stream)
	l := &link{relay: r, client: client, lateMidway: map[string]time.Duration{"the node before": 0}}
	if !l.blamesTheLink(s) {
		t.Error("the node is left in the middle of a long message")
	}
	if s.heardAt.Store(int64(r.now())); l.blamesTheLink(s) {
		t.Error("one node's word keeps the link slow for good")
	}
}
