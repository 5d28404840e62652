package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// memory is what the broker needs in order to forget safely (R7).
//
// Whatever is forgotten carries a date that its sender cannot change. A horizon rises past that date in
// the block that deletes the record, and never falls. So something with no record is new if its date is at
// or past the horizon, and otherwise may have run before, and never runs.
type memory struct {
	keyHorizonMs, sessionHorizonMs uint64
	// keys has runs of dated keys whose calls have ended, and sessions one item for each dated session.
	keys, sessions queue
	// pairs counts the pairs that have a number.
	pairs uint64
	// plainKeys means that the ledger ran under rules version 1, which stored keys as text.
	plainKeys bool
	// groupedFromMs, unless zero, is the first date whose keys have a record of their second.
	groupedFromMs uint64

	// The rest lasts for one block.
	loaded, dirty bool
}

func (m *memory) append(out []byte) []byte {
	out = codec.AppendUints(m.sessions.append(m.keys.append(out)), m.keyHorizonMs, m.sessionHorizonMs, m.pairs)
	out = codec.AppendBool(out, m.plainKeys)
	if m.groupedFromMs == 0 {
		return out
	}
	return codec.AppendUints(out, m.groupedFromMs)
}

func (s *state) memory() *memory {
	m := &s.remembered
	if m.loaded {
		return m
	}
	*m = memory{keys: queue{tag: tagEndedKeys}, sessions: queue{tag: tagSessions}, plainKeys: true, loaded: true}
	if stored := s.reader.Get(memoryKey); stored != nil {
		r := codec.NewReader(stored)
		m.keys.read(&r)
		m.sessions.read(&r)
		m.keyHorizonMs, m.sessionHorizonMs, m.pairs, m.plainKeys = r.Uint(), r.Uint(), r.Uint(), r.Bool()
		if r.Len() > 0 {
			m.groupedFromMs = r.Uint()
		}
		mustDecode("memory", r.Done())
	}
	return m
}

// endedKeys is the run of keys that a block is collecting.
type endedKeys struct {
	ids      []byte
	latestMs int64
	// count is that of all the block's runs.
	count int
}

// keysPerRun bounds one item of the queue. A block forgets that many keys, and two more for each that it
// adds, so a backlog drains and no block is slowed much by one.
const keysPerRun = 1024

// forgetLater queues a dated key whose call has ended, or which is barred.
func (b *Block) forgetLater(id *keyID) {
	b.noteEnded(id)
	e := &b.ended
	e.ids, e.latestMs = append(e.ids, id.bytes[1:]...), max(e.latestMs, id.dateMs)
	e.count++
	if e.count%keysPerRun == 0 {
		b.closeRun()
	}
}

func (b *Block) closeRun() {
	e, m := &b.ended, b.memory()
	endedMs := b.lived(max(b.nowMs, e.latestMs))
	run := codec.AppendUints(make([]byte, 0, 20+len(e.ids)), uint64(endedMs), uint64(e.latestMs))
	m.keys.push(append(run, e.ids...))
	m.dirty, e.ids, e.latestMs = true, e.ids[:0], 0
}

// forget deletes the keys and sessions whose window has passed, and writes the memory.
func (b *Block) forget() {
	m := b.memory()
	if len(b.ended.ids) > 0 {
		b.closeRun()
	}
	b.saveSeconds()
	// A block with nothing else to do writes nothing.
	if b.stats.Steps > 0 || b.stats.TransactionBytes > 0 {
		b.forgetKeys(m)
		b.forgetSessions(m)
	}
	if m.dirty {
		b.saveQueue(&m.keys)
		b.saveQueue(&m.sessions)
		b.set(memoryKey, m.append(b.value[:0]))
	}
}

// popDue takes a queue's first stored item, unless the time at its start is after a given one.
func (b *Block) popDue(q *queue, byMs int64) (rest codec.Reader, due bool) {
	if q.head == q.tail {
		return rest, false
	}
	rest = codec.NewReader(b.store.Get(b.keys.numbered(q.tag, q.owner, q.head)))
	if rest.Int() > byMs {
		return rest, false
	}
	b.pop(q)
	b.memory().dirty = true
	return rest, true
}

func (b *Block) forgetKeys(m *memory) {
	windowMs := b.settings.KeyWindow().Milliseconds()
	for budget := keysPerRun + 2*b.ended.count; budget > 0; {
		run, due := b.popDue(&m.keys, b.livedMs()-windowMs)
		if !due {
			return
		}
		m.keyHorizonMs = max(m.keyHorizonMs, run.Uint()+1)
		for ; run.Len() > 0; budget-- {
			b.forgetKey(new(datedID(run.Take(keyIDBytes-1))), windowMs)
		}
		mustDecode("ended keys", run.Err())
	}
}

// session returns the last sequence that a session ran, and the block time then.
func (s *state) session(session txn.Session) (sequence uint64, usedMs int64) {
	s.id = session.Append(s.id[:0])
	r := codec.NewReader(s.reader.Get(s.keys.plain(tagSession, s.id)))
	return r.Uint(), r.Int()
}

// nextSequence is zero for a session that may have been forgotten.
func (s *state) nextSequence(session txn.Session) uint64 {
	last, _ := s.session(session)
	if date := session.DateMs(); last == 0 && date != 0 && date < s.memory().sessionHorizonMs {
		return 0
	}
	return last + 1
}

func (b *Block) advanceSession(session txn.Session, sequence uint64) {
	b.id = session.Append(b.id[:0])
	b.set(b.keys.plain(tagSession, b.id), codec.AppendUints(b.value[:0], sequence, uint64(b.nowMs)))
	if sequence == 1 && session.DateMs() != 0 {
		b.reviewLater(session)
	}
}

func (b *Block) reviewLater(session txn.Session) {
	m := b.memory()
	m.sessions.push(session.Append(codec.AppendUints(nil, uint64(b.nowMs))))
	m.dirty = true
}

// forgetSessions looks at as many sessions as the block may have started, and a few more.
func (b *Block) forgetSessions(m *memory) {
	windowMs := txn.SessionWindow.Milliseconds()
	for range 16 + len(m.sessions.fresh) {
		item, due := b.popDue(&m.sessions, b.nowMs-windowMs)
		if !due {
			return
		}
		session := txn.ReadSession(&item)
		mustDecode("sessions", item.Done())
		if _, usedMs := b.session(session); max(uint64(usedMs), session.DateMs()) > uint64(b.nowMs-windowMs) {
			b.reviewLater(session)
			continue
		}
		b.store.Delete(b.keys.plain(tagSession, session.Append(nil)))
		m.sessionHorizonMs = max(m.sessionHorizonMs, session.DateMs()+1)
	}
}
