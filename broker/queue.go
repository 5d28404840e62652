package broker

import "tidewater.example/ferry/internal/wire/codec"

// queue is first in, first out. Items pushed in this block stay in memory, behind the stored ones,
// and only those still there at its end are written.
type queue struct {
	tag   byte
	owner []byte
	// The stored items have the positions from head up to tail.
	head, tail uint64
	fresh      [][]byte
	taken      int
}

func (q *queue) len() uint64 { return q.tail - q.head + uint64(len(q.fresh)-q.taken) }

func (q *queue) push(item []byte) {
	if q.fresh == nil {
		q.fresh = make([][]byte, 0, 8) // a segment's usual few pairs
	}
	q.fresh = append(q.fresh, item)
}

// peek returns the first item of a queue that is not empty.
func (b *Block) peek(q *queue) []byte {
	if q.head < q.tail {
		return b.store.Get(b.keys.numbered(q.tag, q.owner, q.head))
	}
	return q.fresh[q.taken]
}

// pop takes the first item of a queue that is not empty.
func (b *Block) pop(q *queue) []byte {
	if q.head < q.tail {
		key := b.keys.numbered(q.tag, q.owner, q.head)
		item := b.store.Get(key)
		b.store.Delete(key)
		q.head++
		if q.head == q.tail {
			q.head, q.tail = 0, 0
		}
		return item
	}
	item := q.fresh[q.taken]
	q.taken++
	if q.taken == len(q.fresh) {
		q.fresh, q.taken = q.fresh[:0], 0
	}
	return item
}

// saveQueue writes the fresh items. The owner's record, written afterwards, keeps head and tail.
func (b *Block) saveQueue(q *queue) {
	for _, item := range q.fresh[q.taken:] {
		b.store.Set(b.keys.numbered(q.tag, q.owner, q.tail), item)
		q.tail++
	}
	q.fresh, q.taken = nil, 0
}

func (q *queue) append(out []byte) []byte { return codec.AppendUints(out, q.head, q.tail) }

func (q *queue) read(r *codec.Reader) { q.head, q.tail = r.Uint(), r.Uint() }

// turns is a queue of pairs, each of which is in one such queue at most. The block's own are chained behind the
// stored ones.
type turns struct {
	queue
	first, last *pair
	chained     uint64
}

func (t *turns) len() uint64 { return t.queue.len() + t.chained }

func (t *turns) push(p *pair) {
	if t.chained == 0 {
		t.first = p
	} else {
		t.last.next = p
	}
	t.last, t.chained = p, t.chained+1
}

// nextTurn takes the first pair of a queue that is not empty.
func (b *Block) nextTurn(t *turns) *pair {
	if t.head < t.tail {
		return b.pairByID(b.pop(&t.queue))
	}
	p := t.first
	t.first, t.chained = p.next, t.chained-1
	return p
}

func (b *Block) saveTurns(t *turns) {
	for ; t.chained > 0; t.first, t.chained = t.first.next, t.chained-1 {
		t.queue.push(t.first.id)
	}
	b.saveQueue(&t.queue)
}
