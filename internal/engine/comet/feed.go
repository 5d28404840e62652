package comet

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/wire/hold"
)

const (
	// A body of under largeBytes costs less to send twice than to keep track of.
	largeBytes = 16 << 10
	// A peer that asks for a body within crossing of its being sent is taken to have asked before it came.
	crossing = 2 * time.Second
)

// feed is one peer's link. Nothing is queued on the link itself: it pulls from here as fast as it sends, so what is
// urgent can pass what is not, and what is no longer needed is never sent. See journal/pulling-links.md.
//
// Its fields are guarded by the forwarder's lock.
type feed struct {
	*mesh.Link
	received uint64
	lag      time.Duration
	// copying says that it is owed nothing for its mempool.
	copying bool
	// asked is the time of the last request for its mempool, which may be in the future.
	asked time.Time

	// These go in this order: the bodies that it needs for a block, the part of the mempool that it has missed, and
	// what has been let out since.
	needed, missed, fresh []forwarded
	// owedBytes are those of fresh. Those of the last pull count too, until the next.
	owedBytes, pulledBytes int
	// sent has when each large body lately went, and writing has those of the last pull.
	sent    map[hash]time.Time
	writing []hash
}

func (f *feed) owe(t forwarded) {
	if !f.copying {
		f.fresh, f.owedBytes = append(f.fresh, t), f.owedBytes+len(t.raw)
	}
}

// next returns the messages for one write.
func (f *feed) next(now time.Time) (messages []mesh.Message) {
	f.owedBytes, f.pulledBytes = f.owedBytes-f.pulledBytes, 0
	for _, id := range f.writing {
		f.sent[id] = now
	}
	f.writing = f.writing[:0]
	for len(f.needed) > 0 {
		for _, t := range takeRun(&f.needed) {
			if f.sendsFirst(t, now) {
				messages = append(messages, mesh.Message{Head: []byte{bodyMessage}, Body: t.raw})
			}
		}
		if len(messages) > 0 {
			return messages
		}
	}
	txs := takeRun(&f.missed)
	if len(txs) == 0 {
		txs = takeRun(&f.fresh)
		f.pulledBytes = bytesOf(txs)
	}
	for _, t := range txs {
		switch {
		case t.note != nil:
			messages = append(messages, mesh.Message{Head: t.note})
		case t.raw != nil && f.sendsFirst(t, now):
			if last := len(messages) - 1; last >= 0 && messages[last].Head[0] == forwardMessage {
				messages[last].Head[0] = runMessage
			}
			messages = append(messages, mesh.Message{Head: t.head(forwardMessage), Body: t.raw})
		default:
			messages = append(messages, mesh.Message{Head: []byte{againMessage}, Body: slices.Clone(t.id[:])})
		}
	}
	return messages
}

// takeRun leaves a large body for a write of its own, or the small ones would wait for it at the other end.
func takeRun(queue *[]forwarded) []forwarded {
	all, count := *queue, 0
	for bytes := 0; count < len(all) && count <= hold.MaxRun && bytes < hold.MaxRunBytes; count++ {
		if count > 0 && len(all[count].raw) >= hold.MaxRunBytes {
			break
		}
		bytes += len(all[count].raw)
	}
	if *queue = all[count:]; count == len(all) {
		*queue = nil
	}
	return all[:count]
}

func bytesOf(txs []forwarded) (bytes int) {
	for _, t := range txs {
		bytes += len(t.raw)
	}
	return bytes
}

// sendsFirst reports whether a body is not on its way already, and notes that it now is.
func (f *feed) sendsFirst(t forwarded, now time.Time) bool {
	if len(t.raw) < largeBytes {
		return true
	}
	if now.Sub(f.sent[t.id]) < crossing {
		return false
	}
	if f.sent == nil {
		f.sent = map[hash]time.Time{}
	}
	f.sent[t.id], f.writing = now, append(f.writing, t.id)
	return true
}

// need puts bodies first. In their old places they are only named, which keeps the order of the peer's mempool.
func (f *feed) need(txs []forwarded) {
	first := map[hash]bool{}
	for _, t := range f.needed {
		first[t.id] = true
	}
	for _, t := range txs {
		if !first[t.id] {
			f.needed, first[t.id] = append(f.needed, t), true
		}
	}
	f.revise(func(queue []forwarded) []forwarded {
		for i := range queue {
			if first[queue[i].id] {
				queue[i].raw = nil
			}
		}
		return queue
	})
}

// revise changes what the peer is owed for its mempool.
func (f *feed) revise(change func([]forwarded) []forwarded) {
	f.missed, f.fresh = change(f.missed), change(f.fresh)
	f.owedBytes = f.pulledBytes + bytesOf(f.fresh)
}
