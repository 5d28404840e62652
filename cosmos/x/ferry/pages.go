package ferry

import (
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The broker's keys are kept in pages, because each leaf of the SDK's tree costs far more than its bytes do.
// A page has the keys that differ only in their last six bits, such as the records of 64 calls in a row.
// It lists each one's slot and value. A large value has a leaf of its own, and is listed as empty.
const (
	pageSlots      = 64
	maxInlineBytes = 160
)

const (
	// maxKeyBytes is the longest of the broker's keys that the SDK's store takes, behind either prefix.
	maxKeyBytes = 1<<17 - 1 - len(pagePrefix)
	// hashedTag begins none of the broker's own keys.
	hashedTag = '#'
)

// ShortKey returns the key under which the module keeps one of the broker's. That is the key itself, or its hash if the
// SDK's store would panic at its length. A query may give either.
func ShortKey(key []byte) []byte {
	if len(key) <= maxKeyBytes {
		return key
	}
	hash := sha256.Sum256(key)
	return append([]byte{hashedTag}, hash[:]...)
}

// page has nil in each slot whose key is absent.
type page [pageSlots][]byte

// placeOf returns the store's key for the page of one of the broker's keys, and the slot in it.
func placeOf[Key string | []byte](key Key) (pageKey []byte, slot byte) {
	pageKey = append([]byte(pagePrefix), key...)
	last := &pageKey[len(pageKey)-1]
	slot = *last % pageSlots
	*last -= slot
	return pageKey, slot
}

func largeKey[Key string | []byte](key Key) []byte { return append([]byte(largePrefix), key...) }

func isLarge(listed []byte) bool { return listed != nil && len(listed) == 0 }

func (p *page) decode(encoded []byte) {
	for len(encoded) > 0 {
		value, size := protowire.ConsumeBytes(encoded[1:])
		if encoded[0] >= pageSlots || size < 0 {
			panic("ferry: a page of the broker's state is malformed")
		}
		p[encoded[0]], encoded = slices.Clip(value), encoded[1+size:]
	}
}

// encode returns nil for a page with no keys.
func (p *page) encode() (encoded []byte) {
	for slot, value := range p {
		if value != nil {
			encoded = protowire.AppendBytes(append(encoded, byte(slot)), value)
		}
	}
	return encoded
}

// brokerReader reads the broker's keys from a store.
type brokerReader struct {
	store interface{ Get(key []byte) []byte }
}

func (r brokerReader) Get(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	key = ShortKey(key)
	pageKey, slot := placeOf(key)
	var listed page
	listed.decode(r.store.Get(pageKey))
	if isLarge(listed[slot]) {
		return r.store.Get(largeKey(key))
	}
	return listed[slot]
}

// brokerStore holds a block's writes until flush. A nil value is a deletion.
type brokerStore struct {
	state   state
	written map[string][]byte
}

func newBrokerStore(s state) *brokerStore {
	return &brokerStore{state: s, written: map[string][]byte{}}
}

func (s *brokerStore) Get(key []byte) []byte {
	key = ShortKey(key)
	if value, found := s.written[string(key)]; found {
		return value
	}
	return brokerReader{s.state}.Get(key)
}

func (s *brokerStore) Set(key, value []byte) { s.written[string(ShortKey(key))] = value }

func (s *brokerStore) Delete(key []byte) { s.Set(key, nil) }

// flush returns the former values of the leaves that it deleted. Its order does not matter, because the SDK
// sorts a block's writes before they reach the tree.
func (s *brokerStore) flush() (deleted map[string][]byte) {
	byPage := map[string][]string{}
	for key := range s.written {
		pageKey, _ := placeOf(key)
		byPage[string(pageKey)] = append(byPage[string(pageKey)], key)
	}
	deleted = map[string][]byte{}
	write := func(key, value []byte) {
		if value != nil {
			s.state.Set(key, value)
		} else if former := s.state.Get(key); former != nil {
			deleted[string(key)] = former
			s.state.Delete(key)
		}
	}
	for pageKey, keys := range byPage {
		var listed page
		listed.decode(s.state.Get([]byte(pageKey)))
		for _, key := range keys {
			value, slot := s.written[key], key[len(key)-1]%pageSlots
			if len(value) > maxInlineBytes {
				write(largeKey(key), value)
				value = []byte{}
			} else if isLarge(listed[slot]) {
				write(largeKey(key), nil)
			}
			listed[slot] = value
		}
		write([]byte(pageKey), listed.encode())
	}
	return deleted
}
