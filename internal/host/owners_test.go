package host

import (
	"testing"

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
	found := newRoles(current).owners
	for _, relay := range current.Relays {
		if found[relay.Key] != owners[relay.Name] {
			t.Errorf("%s counts against %q", relay.Name, found[relay.Key])
		}
	}
}
