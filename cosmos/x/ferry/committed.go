package ferry

import (
	"errors"
	"sync/atomic"
)

// deletions are the leaves that one block of the chain deleted, with their former values.
type deletions struct {
	chainHeight int64
	former      map[string][]byte
}

// committed reads the state after one block of the chain, while later blocks may be committing.
//
// IAVL's index of the latest values loses a key before its tree moves to the next version. So while block
// h+1 commits, a query at h does not find the keys that h+1 deletes. An absence is believed only if no such
// commit can have been under way. Otherwise the answer is taken from what that block deleted.
type committed struct {
	store       interface{ Get(key []byte) []byte }
	chainHeight int64
	// deleted is set by each block's EndBlock, which comes before its commit and after that of the block before.
	deleted *atomic.Pointer[deletions]
	// err is set if an answer may have been wrong.
	err error
}

func (c *committed) Get(key []byte) []byte {
	before := c.deleted.Load()
	if value := c.store.Get(key); value != nil {
		return value
	}
	switch after, next := c.deleted.Load(), c.chainHeight+1; {
	case after.chainHeight < next || before.chainHeight > next:
		return nil
	case after.chainHeight == next:
		return after.former[string(key)]
	case before.chainHeight == next:
		return before.former[string(key)]
	}
	c.err = errors.New("two blocks were made during the read; ask again")
	return nil
}
