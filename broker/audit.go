package broker

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
)

// Audit is for tests, since it reads all of the state that the block has left. It reports each record that does not
// decode to what the block had in memory, and each count that differs from its records. It must follow End, and come
// before the broker's next Begin.
func (b *Block) Audit(state MemoryStore) error {
	stored := b.broker.View(state)
	var errs []error
	compare := func(name string, kept, read any) {
		if field := differingField(reflect.ValueOf(kept).Elem(), reflect.ValueOf(read).Elem()); field != "" {
			errs = append(errs, fmt.Errorf("%q%s", name, field))
		}
	}
	if b.agenda.due() {
		compare("agenda", &b.agenda, new(stored.readAgenda()))
	}
	compare("memory", b.memory(), stored.memory())
	for _, peer := range slices.Sorted(maps.Keys(b.decoded.routes)) {
		r, read := *b.decoded.routes[peer], *stored.routesWith(peer)
		if r.unsealed.calls.len() == 0 {
			r.flight.limit = read.flight.limit // Each block then sets that anew.
		}
		compare(peer, &r, &read)
	}
	for i, id := range b.decoded.pairs.ids {
		if p := b.decoded.pairs.records.at(i); p.routes != nil {
			read := stored.pairByID(id)
			p.settled.tail = read.settled.tail // The block has used that buffer for its next pair.
			compare(string(id), p, read)
		}
	}
	for i, key := range b.decoded.shares.ids {
		if s := b.decoded.shares.records.at(i); s.loaded {
			compare(string(key), s, decodeShare(state.Get(key)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.decoded.workers)) {
		compare(name, b.decoded.workers[name], stored.worker(name))
	}
	return errors.Join(append(errs, stored.recount(state))...)
}

func decodeShare(stored []byte) *share {
	s := new(share)
	s.read(new(codec.NewReader(stored)))
	return s
}

// fleeting names the fields that last for one block, beside pointers and maps. So a new field is compared by default.
var fleeting = strings.Fields(`dirty loaded wished outdated unasked landed heard tookEnding sides tried placedBytes
	woken unfinished settling windowed firstArrival lastArrival trial savingFirst followingFirst following key`)

// differingField describes the first, or returns "".
func differingField(kept, read reflect.Value) string {
	switch kept.Kind() {
	case reflect.Pointer, reflect.Map:
		return ""
	case reflect.Struct:
		for i := range kept.NumField() {
			if field := differingField(kept.Field(i), read.Field(i)); field != "" {
				if name := kept.Type().Field(i).Name; !slices.Contains(fleeting, name) {
					return "." + name + field
				}
			}
		}
		return ""
	case reflect.Slice, reflect.Array:
		same := kept.Len() == read.Len()
		for i := 0; same && i < kept.Len(); i++ {
			same = differingField(kept.Index(i), read.Index(i)) == ""
		}
		if same {
			return ""
		}
	default:
		if kept.Equal(read) {
			return ""
		}
	}
	return fmt.Sprintf(" was %v, and decodes as %v", kept, read)
}
