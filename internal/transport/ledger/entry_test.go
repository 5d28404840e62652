package ledger_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
)

func TestClientsStartWithAFewNodesThatIncludeASoundOne(t *testing.T) {
	for size, want := range map[int]int{2: 2, 4: 4, 10: 4, 16: 6} {
		config := ledger.Config{Key: identity.NewKey(), OnDemand: true}
		for i := range size {
			config.Nodes = append(config.Nodes,
				ledger.Node{Name: fmt.Sprint(i), Address: "127.0.0.1:1", Key: identity.Public(config.Key)})
		}
		used := map[string]bool{}
		for range 150 { // one of six is left out with a chance of 10^-11
			client, err := ledger.Dial(config)
			must(t, err)
			used[client.Node().Name] = true
			client.Close()
		}
		if len(used) != want {
			t.Errorf("the clients of %d nodes start with %d of them, not %d", size, len(used), want)
		}
	}
}
