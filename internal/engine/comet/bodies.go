package comet

import (
	"crypto/sha256"
	"sync"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// keptHeights is how long a transaction is kept after it came, or was last renewed.
const keptHeights = 16

// bodies is the transactions that this node has seen and no block has yet held, by hash. It has those
// that the mempool refused as well, since a proposer's mempool may have taken them.
type bodies struct {
	maxBytes int

	mu   sync.Mutex
	held map[hash]body
	// ids finds the hash of a held transaction by its first byte's address.
	ids    map[*byte]hash
	bytes  int
	height int64
	wants  map[*want]bool
}

type body struct {
	raw []byte
	// height is the last block when it arrived or was renewed.
	height int64
	// position is where it ends in all that this node has let out, or unspread before that, or zero if a peer sent it.
	position uint64
}

// want is a content whose transactions are still arriving.
type want struct {
	content *content
	// missing has the places in the manifest of each transaction that is not yet here.
	missing map[hash][]int
	bytes   int
	arrived wake.Signal
}

func newBodies(maxBytes int) *bodies {
	return &bodies{maxBytes: maxBytes, held: map[hash]body{}, ids: map[*byte]hash{}, wants: map[*want]bool{}}
}

func (b *bodies) add(raw []byte, position uint64) { b.addWithin(raw, position, 1) }

// addAdmitted is for one that the mempool has taken. Those have as much room again, which no peer's junk can fill.
func (b *bodies) addAdmitted(raw []byte, position uint64) hash {
	return b.addWithin(raw, position, 2)
}

// addWithin keeps a body if all of them then take no more than so many times maxBytes.
func (b *bodies) addWithin(raw []byte, position uint64, times int) hash {
	id := sha256.Sum256(raw)
	b.mu.Lock()
	defer b.mu.Unlock()
	for w := range b.wants {
		w.take(id, raw)
	}
	if held, known := b.held[id]; known && held.position == unspread && position == 0 {
		b.held[id] = body{held.raw, b.height, 0}
	} else if !known && b.bytes+len(raw)+len(b.held)*heldBytes <= times*b.maxBytes {
		b.held[id], b.bytes = body{raw, b.height, position}, b.bytes+len(raw)
		b.ids[firstByte(raw)] = id
	}
	return id
}

// place gives an unspread transaction its position. Only from then on does it age.
func (b *bodies) place(id hash, position uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held := b.held[id]; held.position == unspread {
		b.held[id] = body{held.raw, b.height, position}
	}
}

// identify returns a transaction's hash and position. It hashes nothing if it holds those very bytes.
func (b *bodies) identify(raw []byte) (id hash, position uint64) {
	b.mu.Lock()
	id = b.ids[firstByte(raw)]
	held := b.held[id]
	b.mu.Unlock()
	if len(raw) > 0 && len(held.raw) == len(raw) {
		return id, held.position
	}
	id = sha256.Sum256(raw)
	return id, b.get(id).position
}

// holds reports whether those very bytes are here.
func (b *bodies) holds(raw []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, held := b.ids[firstByte(raw)]
	return held
}

func firstByte(raw []byte) *byte {
	if len(raw) == 0 {
		return nil
	}
	return &raw[0]
}

func (w *want) take(id hash, raw []byte) {
	for _, place := range w.missing[id] {
		w.content.bodies[place], w.bytes = raw, w.bytes+len(raw)
		wake.Raise(w.arrived)
	}
	delete(w.missing, id)
}

func (b *bodies) get(id hash) body {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held[id]
}

// list returns the hashes of at most so many transactions, end to end.
func (b *bodies) list(most int) (ids []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := range b.held {
		if len(ids) == most*len(id) {
			break
		}
		ids = append(ids, id[:]...)
	}
	return ids
}

// want starts to fill in a manifest. The caller owes a forget.
func (b *bodies) want(m *manifest) *want {
	w := &want{content: &content{m, make([][]byte, len(m.txs))}, missing: map[hash][]int{}, arrived: wake.NewSignal()}
	b.mu.Lock()
	defer b.mu.Unlock()
	for place, id := range m.txs {
		if held, known := b.held[id]; known {
			w.content.bodies[place], w.bytes = held.raw, w.bytes+len(held.raw)
		} else {
			w.missing[id] = append(w.missing[id], place)
		}
	}
	b.wants[w] = true
	return w
}

// progress returns a place of each transaction that is still missing, and the bytes of those that are not.
func (b *bodies) progress(w *want) (places []uint64, size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, all := range w.missing {
		places = append(places, uint64(all[0]))
	}
	return places, w.bytes
}

func (b *bodies) forget(w *want) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.wants, w)
}

// renew keeps what waits in the mempool, where a backlog may stay for many blocks. Its proposer would otherwise have
// to send it all again while the block waits.
func (b *bodies) renew(waiting []*txn.Tx) {
	for _, tx := range waiting {
		id, _ := b.identify(tx.Raw)
		b.mu.Lock()
		if held, known := b.held[id]; known {
			b.held[id] = body{held.raw, b.height, held.position}
		}
		b.mu.Unlock()
	}
}

// advance drops the transactions of a block, and those that have waited too long.
func (b *bodies) advance(height int64, included []hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	drop := func(id hash) {
		b.bytes -= len(b.held[id].raw)
		delete(b.ids, firstByte(b.held[id].raw))
		delete(b.held, id)
	}
	for _, id := range included {
		drop(id)
	}
	for id, held := range b.held {
		if held.height < height-keptHeights && held.position != unspread {
			drop(id)
		}
	}
	b.height = height
}
