package host

import (
	"reflect"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestARelaysMemoryCountsAgainstItsMember(t *testing.T) {
	owners := map[string]string{"eu.port.a": "eu.port", "eu.port.b": "eu.port", "eu.bank.a": "eu.bank", "lone": "lone"}
	current := &registry.Registry{Members: []*member.Record{{Name: "eu.bank"}, {Name: "eu.port"}}}
	for name := range owners {
		key := registry.Key{1, byte(len(current.Relays))}
		current.Relays = append(current.Relays, registry.Node{Name: name, Key: key})
	}
	found := newRoles(current, nil).owner
	for _, relay := range current.Relays {
		if found(relay.Key) != owners[relay.Name] {
			t.Errorf("%s counts against %q", relay.Name, found(relay.Key))
		}
	}
}

func TestAMemberCannotTakeAnothersKeyOntoItsAccount(t *testing.T) {
	own, relay, node := registry.Key{1}, registry.Key{2}, registry.Key{3}
	relays := []registry.Node{
		{Name: "bank.a", Key: own}, {Name: "port.a", Key: relay}, {Name: "bank.b", Key: relay},
		{Name: "bank.c", Key: node}, {Name: "bank.d", Key: own},
	}
	for range 2 {
		slices.Reverse(relays)
		h := &Host{}
		h.config.Keyring.Siblings = live.Of([]ledger.Node{{Key: identity.PublicKey(node)}})
		h.chain.latest.Store(&Publication{roles: newRoles(&registry.Registry{
			Members: []*member.Record{{Name: "bank"}, {Name: "port"}}, Relays: relays,
		}, nil)})
		for key, want := range map[registry.Key]string{own: "bank", relay: "bank port", node: ""} {
			if owner := h.Claim(identity.PublicKey(key), "").Owner; owner != want {
				t.Errorf("key %d counts against %q, and not %q", key[0], owner, want)
			}
		}
	}
}

func TestARelayIsConnectedUnderItsOwnNameWhoeverElseListsItsKey(t *testing.T) {
	borrowed, absent := registry.Key{1}, registry.Key{2}
	listed := newRoles(&registry.Registry{Relays: []registry.Node{
		{Name: "port.a", Key: borrowed}, {Name: "port.b", Key: absent}, {Name: "bank.a", Key: borrowed},
	}}, nil)
	all := &streams{open: map[*stream]struct{}{
		{key: borrowed, allowed: Relay}: {}, {key: borrowed, allowed: Relay}: {}, {key: absent, allowed: Member}: {},
	}}
	if names, want := all.relays(listed), []string{"bank.a", "port.a"}; !slices.Equal(names, want) {
		t.Errorf("the connected relays are %v, and not %v", names, want)
	}
}

func TestARelayChoosesOnlyAmongTheNamesThatListItsKey(t *testing.T) {
	borrowed, other := registry.Key{1}, registry.Key{2}
	listed := newRoles(&registry.Registry{Relays: []registry.Node{
		{Name: "bank.a", Key: borrowed}, {Name: "port.a", Key: borrowed}, {Name: "port.b", Key: other},
	}}, nil)
	for claimed, want := range map[string]string{"bank.a": "bank.a", "port.b": "port.a", "": "port.a"} {
		if name := listed.relayName(borrowed, claimed); name != want {
			t.Errorf("a relay that claims %q is named %q, and not %q", claimed, name, want)
		}
	}
}

func TestRolesThatFollowEarlierOnesAreAsIfMadeAfresh(t *testing.T) {
	current := registry.Registry{Relays: []registry.Node{{Name: "bank.a", Key: registry.Key{2}}}}
	last := newRoles(new(current), nil)
	for step, edit := range []func(){
		func() { current.Members = []*member.Record{{Name: "bank"}} },
		func() { current.Members = []*member.Record{{Name: "bank", Number: 1}} },
		func() { current.Members = []*member.Record{{Name: "port"}} },
		func() { current.Admin = registry.Key{3} },
		func() { current.Gateways = []registry.Node{{Name: "g", Key: registry.Key{4}}} },
		func() { current.Relays = []registry.Node{{Name: "bank.a", Key: registry.Key{5}}} },
	} {
		edit()
		if last = newRoles(new(current), last); !reflect.DeepEqual(last, newRoles(new(current), nil)) {
			t.Errorf("after step %d the roles are %+v", step, last)
		}
	}
}
