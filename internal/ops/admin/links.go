package admin

import (
	"context"
	"maps"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/ledger"
)

// alone returns a link that gives one node's word.
func (a *Admin) alone(name string) (*ledger.Client, error) {
	config := a.config
	config.Origin = light.Origin{}
	config.Nodes = slices.DeleteFunc(ledger.AtTheirWord(config.Nodes...), func(n ledger.Node) bool {
		return n.Name != name
	})
	return ledger.Dial(config)
}

// idleAt asks each of some nodes which nodes it does not see signing. One that does not answer has no entry.
func (a *Admin) idleAt(ctx context.Context, names []string) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	idle := map[string][]string{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, name := range names {
		asking.Go(func() {
			client, err := a.alone(name)
			if err != nil {
				return
			}
			defer client.Close()
			if routes, err := client.Routes(ctx, &ledgerv1.RoutesRequest{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				idle[name] = routes.GetValidators().GetIdleNodes()
			}
		})
	}
	asking.Wait()
	return idle
}

// keepLinked leaves only nodes that all see each other signing. A node with a wrong consensus address still answers,
// and keeps the links that it dials itself. The one at odds with the most goes first, so a liar costs only its seat.
func (s *Seats) keepLinked(idle map[string][]string) {
	maps.DeleteFunc(s.held, func(name string, _ []identity.PublicKey) bool {
		unseen, answered := idle[name]
		return !answered || slices.Contains(unseen, name)
	})
	for {
		worst, most := "", 0
		for _, name := range slices.Sorted(maps.Keys(s.held)) {
			odds := 0
			for other := range s.held {
				if slices.Contains(idle[name], other) || slices.Contains(idle[other], name) {
					odds++
				}
			}
			if odds > most {
				worst, most = name, odds
			}
		}
		if most == 0 {
			return
		}
		delete(s.held, worst)
	}
}
