package brokertest

import (
	"crypto/sha256"
	"maps"

	"tidewater.example/ferry/internal/wire/registry"
)

// These are keys of the broker's state.
const registryKey, registryHashKey, memoryKey, movedKey = "R", "H", "F", "I"

// entryTag starts the keys of the registry's entries.
const entryTag = 'M'

// Age makes the state of a ledger that has saved no call into what rules 2 would have left: it names no rules, and
// groups no keys. The next block lifts it. edit, if set, changes the registry too.
func (l *Ledger) Age(edit func(*registry.Registry)) {
	l.t.Helper()
	aged, err := registry.Decode(l.View().Registry().Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	maps.DeleteFunc(l.State, func(key string, _ []byte) bool { return key[0] == entryTag || key == movedKey })
	aged.Versions.Rules = 0
	if edit != nil {
		edit(aged)
	}
	hash, memory := sha256.Sum256(aged.Encode()), l.State[memoryKey]
	l.State[registryKey], l.State[registryHashKey], l.State[memoryKey] = aged.Encode(), hash[:], memory[:len(memory)-1]
}
