package ferry

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/store/v2/dbadapter"
	storetypes "github.com/cosmos/cosmos-sdk/store/v2/types"

	"tidewater.example/ferry/internal/wire/kv"
)

// Pages behave as a map does, across values that move in and out of their page, and leave nothing behind.
func TestPagesAreAMap(t *testing.T) {
	s, model, random := state{dbadapter.Store{DB: dbm.NewMemDB()}}, kv.Memory{}, rand.New(rand.NewPCG(1, 2))
	var keys [][]byte
	for _, last := range []byte{0, 1, pageSlots - 1, pageSlots, 255} {
		keys = append(keys, []byte{last}, []byte{'k', last}, []byte{'k', 0, last})
	}
	for range 500 {
		store := newBrokerStore(s)
		for range random.IntN(8) {
			key, size := keys[random.IntN(len(keys))], []int{0, 1, maxInlineBytes, maxInlineBytes + 1}[random.IntN(4)]
			for _, each := range []kv.Store{store, model} {
				if each.Delete(key); size > 0 {
					each.Set(key, bytes.Repeat([]byte{byte(len(store.written))}, size))
				}
			}
		}
		store.flush()
		for _, key := range keys {
			if got, want := (brokerReader{s}).Get(key), model.Get(key); !bytes.Equal(got, want) ||
				(got == nil) != (want == nil) {
				t.Fatalf("key %v has %v, want %v", key, got, want)
			}
		}
	}
	store := newBrokerStore(s)
	for _, key := range keys {
		store.Delete(key)
	}
	store.flush()
	left := s.Iterator(nil, nil)
	defer left.Close()
	if left.Valid() {
		t.Errorf("the leaf %q is left", left.Key())
	}
}

// Chains hold keys of up to the store's limit as they are, so only longer ones may be hashed.
func TestOnlyKeysThatTheStoreRefusesAreHashed(t *testing.T) {
	s := state{dbadapter.Store{DB: dbm.NewMemDB()}}
	longest := bytes.Repeat([]byte{pageSlots}, storetypes.MaxKeyLength-len(pagePrefix))
	longer, large := append(bytes.Clone(longest), 0), make([]byte, maxInlineBytes+1)
	store := newBrokerStore(s)
	store.Set(longest, []byte("as it is"))
	store.Set(longer, large)
	store.flush()
	if page := s.Get(append([]byte(pagePrefix), longest...)); !bytes.HasSuffix(page, []byte("as it is")) {
		t.Errorf("the page of the longest key is %q", page)
	}
	for _, key := range [][]byte{longer, ShortKey(longer)} {
		if got := (brokerReader{s}).Get(key); !bytes.Equal(got, large) {
			t.Errorf("by a key of %d bytes the value has %d", len(key), len(got))
		}
	}
}

// racing is a store that has lost a key, and during whose read the chain moves on.
type racing func()

func (r racing) Get([]byte) []byte { r(); return nil }

func TestAQueryFindsWhatTheNextBlockIsDeleting(t *testing.T) {
	const queried = 10
	block := func(height int64) *deletions {
		return &deletions{height, map[string][]byte{"key": {byte(height)}}}
	}
	for _, c := range []struct {
		before, after int64
		want          []byte
		fails         bool
	}{
		{10, 10, nil, false}, {10, 11, []byte{11}, false}, {11, 11, []byte{11}, false}, {11, 12, []byte{11}, false},
		{12, 13, nil, false}, {10, 12, nil, true},
	} {
		var deleted atomic.Pointer[deletions]
		deleted.Store(block(c.before))
		reader := &committed{
			store: racing(func() { deleted.Store(block(c.after)) }), chainHeight: queried, deleted: &deleted,
		}
		if got := reader.Get([]byte("key")); !bytes.Equal(got, c.want) || (reader.err != nil) != c.fails {
			t.Errorf("a read from block %d to block %d gave %v and %v", c.before, c.after, got, reader.err)
		}
	}
}
