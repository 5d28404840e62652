package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// The admin copies what it does not mean to change from a registry that is false, or merely old.
func TestAChangeOnAFalseBasisChangesNothing(t *testing.T) {
	_, strangers := brokertest.Validators("strangers")
	_, successors := brokertest.Validators("successors")
	for name, c := range map[string]struct {
		falsify func(*registry.Registry)
		derive  func(*registry.Registry) registry.Change
	}{
		"a peer's root": {
			func(r *registry.Registry) { r.Peers[0].Root = strangers },
			func(r *registry.Registry) registry.Change {
				peer := r.Peers[0]
				peer.Suspended = true
				return registry.Change{SetPeer: &peer}
			},
		},
		"a peer's absence": {
			func(r *registry.Registry) { r.Peers = r.Peers[1:] },
			func(*registry.Registry) registry.Change {
				terms := brokertest.Terms()
				return registry.Change{SetPeer: &registry.Peer{Name: "b", Root: strangers, Send: terms, Accept: terms}}
			},
		},
		"a service's callers": {
			func(r *registry.Registry) { r.Services[0].Callers = []string{"c/thief"} },
			func(r *registry.Registry) registry.Change {
				service := r.Services[0]
				service.StallLimitMs = 1
				return registry.Change{SetService: &service}
			},
		},
		"a token's hash": {
			func(r *registry.Registry) { r.Tokens[0].Hash = registry.Key{2} },
			func(r *registry.Registry) registry.Change {
				token := r.Tokens[0]
				token.Services = []string{"*"}
				return registry.Change{SetToken: &token}
			},
		},
		"the validators": {
			func(r *registry.Registry) { r.Root = strangers },
			func(*registry.Registry) registry.Change { return registry.Change{Rotate: &successors} },
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.admin(f.a, registry.Change{SetToken: &registry.Token{Name: "shop", Hash: registry.Key{1}}})
			truth := f.a.View().Registry()
			told, err := registry.Decode(truth.Encode())
			f.equal(err, nil)
			c.falsify(told)
			f.equal(f.a.Admin(told.Bind(c.derive(told))).Code, event.Conflict)
			f.equal(f.a.View().Registry(), truth)
			f.equal(f.a.Admin(truth.Bind(c.derive(truth))).Code, event.Done)
		})
	}
}
