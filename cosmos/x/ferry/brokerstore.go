package ferry

import "errors"

// brokerReader is the broker's part of the store.
type brokerReader struct{ state state }

func (r brokerReader) Get(key []byte) []byte {
	return r.state.Get(append([]byte(brokerPrefix), key...))
}

// brokerStore holds a block's writes until flush. A nil value is a deletion.
type brokerStore struct {
	under   brokerReader
	written map[string][]byte
}

func newBrokerStore(s state) *brokerStore {
	return &brokerStore{under: brokerReader{s}, written: map[string][]byte{}}
}

func (s *brokerStore) Get(key []byte) []byte {
	if value, found := s.written[string(key)]; found {
		return value
	}
	return s.under.Get(key)
}

func (s *brokerStore) Set(key, value []byte) { s.written[string(key)] = value }

func (s *brokerStore) Delete(key []byte) { s.written[string(key)] = nil }

// flush returns the former values of the keys that it deleted. Its order does not matter, because the SDK
// sorts a block's writes before they reach the tree.
func (s *brokerStore) flush() (deleted map[string][]byte) {
	deleted = map[string][]byte{}
	for key, value := range s.written {
		if value != nil {
			s.under.state.Set([]byte(brokerPrefix+key), value)
		} else if former := s.under.Get([]byte(key)); former != nil {
			deleted[key] = former
			s.under.state.Delete([]byte(brokerPrefix + key))
		}
	}
	return deleted
}

// deletions are the broker's keys that one block of the chain deleted, with their former values.
type deletions struct {
	chainHeight int64
	former      map[string][]byte
}

// readCommitted reads the state after one block of the chain, while later blocks may be committing.
//
// IAVL's index of the latest values loses a key before its tree moves to the next version. So while block
// h+1 commits, a query at h does not find the keys that h+1 deletes. The answer is sound only if no such
// commit can have been under way, and is otherwise taken from what that block deleted.
func (k *Keeper) readCommitted(reader brokerReader, chainHeight int64, key []byte) ([]byte, error) {
	before := k.deleted.Load()
	if value := reader.Get(key); value != nil {
		return value, nil
	}
	switch after := k.deleted.Load(); {
	case after.chainHeight <= chainHeight || before.chainHeight > chainHeight+1:
		return nil, nil
	case after.chainHeight == chainHeight+1:
		return after.former[string(key)], nil
	case before.chainHeight == chainHeight+1:
		return before.former[string(key)], nil
	}
	return nil, errors.New("two blocks were made during the read; ask again")
}
