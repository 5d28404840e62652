package signature

import (
	"crypto/sha256"
	"sync"
)

// generationClaims holds two rounds of the largest set's votes. It also holds a small ledger's attestations until the
// node reads them back from its archive.
const generationClaims = 1024

// A claim stands for a key, a signature and its message.
type claim [sha256.Size]byte

// claim needs a key and a signature of the usual sizes.
func (s Signed) claim() claim {
	var room [256]byte
	return sha256.Sum256(append(append(append(room[:0], s.Key...), s.Signature...), s.Message...))
}

// claims has the latest two generations.
type claims struct {
	mu           sync.Mutex
	newer, older map[claim]struct{}
}

func (c *claims) add(valid claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) >= generationClaims {
		c.newer, c.older = map[claim]struct{}{}, c.newer
	}
	c.newer[valid] = struct{}{}
}

func (c *claims) has(claimed claim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isNewer := c.newer[claimed]
	_, isOlder := c.older[claimed]
	return isNewer || isOlder
}
