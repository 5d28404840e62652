package broker

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"reflect"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// The registry's lists that grow with the network have a key for each entry, and the rest of it is one JSON value. So a
// change writes what it changes, and whoever has decoded any other version reads only the pages that differ.
// See journal/registry-entries.md.

const (
	// entryRules is the first version of the rules that stores entries apart. Earlier ones have all in the JSON value.
	entryRules  = 5
	pageEntries = 32
)

// entryList is the stored form of one list.
type entryList[T any] struct {
	tag    byte
	name   func(*T) string
	equal  func(a, b *T) bool
	encode func(*T) []byte
	decode func([]byte) (T, error)
}

var peerEntries = entryList[registry.Peer]{
	tag:   'p',
	name:  func(p *registry.Peer) string { return p.Name },
	equal: func(a, b *registry.Peer) bool { return reflect.DeepEqual(a, b) },
	encode: func(p *registry.Peer) []byte {
		encoded, _ := json.Marshal(p) // every field has a type that marshals
		return encoded
	},
	decode: func(stored []byte) (p registry.Peer, err error) {
		err = json.Unmarshal(stored, &p)
		return p, err
	},
}

var relayEntries = entryList[registry.Node]{
	tag:    'r',
	name:   func(n *registry.Node) string { return n.Name },
	equal:  func(a, b *registry.Node) bool { return *a == *b },
	encode: func(n *registry.Node) []byte { return append(codec.AppendBytes(nil, n.Name), n.Key[:]...) },
	decode: func(stored []byte) (registry.Node, error) {
		in := codec.NewReader(stored)
		return registry.Node{Name: in.Text(), Key: registry.Key(in.Hash())}, in.Done()
	},
}

var memberEntries = entryList[*member.Record]{
	tag:    'm',
	name:   func(r **member.Record) string { return (*r).Name },
	equal:  func(a, b **member.Record) bool { return *a == *b || reflect.DeepEqual(*a, *b) },
	encode: func(r **member.Record) []byte { return (*r).Encode() },
	// A store's value may be part of something much larger, which the record would keep in memory.
	decode: func(stored []byte) (*member.Record, error) { return member.Decode(bytes.Clone(stored)) },
}

func (l entryList[T]) indexKey() []byte { return []byte{tagEntry, l.tag} }

func (l entryList[T]) key(position int) []byte {
	return binary.BigEndian.AppendUint32(l.indexKey(), uint32(position))
}

// listIndex has a stamp for each page of a list, which is a hash of all changes that the page has had.
type listIndex struct {
	length int
	stamps []route.Hash
}

func pagesOf(entries int) int { return (entries + pageEntries - 1) / pageEntries }

func (l entryList[T]) index(reader kv.Reader) (index listIndex) {
	stored := reader.Get(l.indexKey())
	if stored == nil {
		return index
	}
	in := codec.NewReader(stored)
	index.length = int(in.Uint())
	index.stamps = make([]route.Hash, min(pagesOf(index.length), len(stored)))
	for page := range index.stamps {
		index.stamps[page] = in.Hash()
	}
	mustDecode("registry's index", in.Done())
	return index
}

// arrange leaves each entry that stays at its position. New entries fill the gaps, and then the last ones do.
func (l entryList[T]) arrange(old, next []T) []T {
	var gaps []int
	kept := 0
	for position := range old {
		if kept < len(next) && l.name(&next[kept]) == l.name(&old[position]) {
			kept++
		} else {
			gaps = append(gaps, position)
		}
	}
	if len(gaps) == 0 {
		return next
	}
	arranged := make([]T, len(next))
	for position := range arranged {
		if len(gaps) > 0 && gaps[0] == position {
			arranged[position], next, gaps = next[len(next)-1], next[:len(next)-1], gaps[1:]
		} else {
			arranged[position], next = next[0], next[1:]
		}
	}
	return arranged
}

// save replaces old, which is the list as it is stored.
func (l entryList[T]) save(store kv.Store, old, next []T) {
	if registry.Shared(old, next) {
		return
	}
	next = l.arrange(old, next)
	positions := max(len(old), len(next))
	stamps := make([]route.Hash, pagesOf(positions))
	copy(stamps, l.index(store).stamps)
	for position := range positions {
		var encoded []byte
		switch {
		case position >= len(next):
			store.Delete(l.key(position))
		case position < len(old) && l.equal(&old[position], &next[position]):
			continue
		default:
			encoded = l.encode(&next[position])
			store.Set(l.key(position), encoded)
		}
		stamp := &stamps[position/pageEntries]
		*stamp = sha256.Sum256(slices.Concat(stamp[:], l.key(position), encoded))
	}
	index := codec.AppendUints(nil, uint64(len(next)))
	for _, stamp := range stamps[:pagesOf(len(next))] {
		index = append(index, stamp[:]...)
	}
	store.Set(l.indexKey(), index)
}

// loadedList is a list as one state has it.
type loadedList[T any] struct {
	listIndex
	entries []T
}

// load shares with known all that is the same there. known may be from any state of any ledger, or empty.
func (l entryList[T]) load(reader kv.Reader, known loadedList[T]) loadedList[T] {
	index := l.index(reader)
	if slices.Equal(index.stamps, known.stamps) {
		return known
	}
	entries := make([]T, index.length)
	shared := copy(entries, known.entries)
	for page, stamp := range index.stamps {
		if page < len(known.stamps) && stamp == known.stamps[page] {
			continue
		}
		first := page * pageEntries
		for i, entry := range l.read(reader, first, min(first+pageEntries, index.length)) {
			if at := first + i; at >= shared || !l.equal(&entry, &entries[at]) {
				entries[at] = entry
			}
		}
	}
	return loadedList[T]{index, entries}
}

func (l entryList[T]) read(reader kv.Reader, first, end int) []T {
	keys, entries := make([][]byte, end-first), make([]T, end-first)
	for i := range keys {
		keys[i] = l.key(first + i)
	}
	if prefetcher, can := reader.(kv.Prefetcher); can {
		prefetcher.Prefetch(slices.Values(keys))
	}
	for i, key := range keys {
		var err error
		entries[i], err = l.decode(reader.Get(key))
		mustDecode("registry's entry", err)
	}
	return entries
}

// entries are the lists that a state has apart. Before entryRules they are empty.
type entries struct {
	peers   loadedList[registry.Peer]
	relays  loadedList[registry.Node]
	members loadedList[*member.Record]
}

// saveRegistry may put relays and members in another order. A lift from before entryRules moves the lists apart.
func saveRegistry(store kv.Store, stored entries, next registry.Registry) {
	var indexes []byte
	peerEntries.save(store, stored.peers.entries, next.Peers)
	relayEntries.save(store, stored.relays.entries, next.Relays)
	memberEntries.save(store, stored.members.entries, next.Members)
	next.Peers, next.Relays, next.Members = nil, nil, nil
	for _, key := range [][]byte{peerEntries.indexKey(), relayEntries.indexKey(), memberEntries.indexKey()} {
		indexes = codec.AppendBytes(indexes, store.Get(key))
	}
	encoded := next.Encode()
	hash := sha256.New()
	hash.Write(encoded)
	hash.Write(indexes)
	store.Set(registryKey, encoded)
	store.Set(registryHashKey, hash.Sum(nil))
}

func loadRegistry(reader kv.Reader, known entries) (*registry.Registry, entries) {
	r, err := registry.Decode(reader.Get(registryKey))
	mustDecode("registry", err)
	if r.Versions.Rules < entryRules {
		return r, entries{}
	}
	stored := entries{
		peerEntries.load(reader, known.peers), relayEntries.load(reader, known.relays),
		memberEntries.load(reader, known.members),
	}
	r.Peers, r.Relays, r.Members = stored.peers.entries, stored.relays.entries, stored.members.entries
	return r, stored
}
