package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
)

// A busy pair saves many calls in a block, and settles them in order. So the records of those that it
// does not carry are stored in runs, each under the key of its first call. That spares most calls a write, a look-up
// and a deletion. See journal/call-runs.md.
//
// Each entry of a run is runMark, its position in the run, and a call's record with its length. A key from rules 2
// has one bare record, which starts with the length of a key and so never with runMark.
const runMark = 0

// runCalls bounds a run, and so the search for a call in the middle of one. Each multiple of it starts a new run.
const runCalls = 32

// runs is what a source's pair knows of them.
type runs struct {
	// settled counts the calls of its oldest run that are done.
	settled uint8

	// The rest lasts for one block. saving is the run that it is adding to, and saved counts its entries.
	saved       uint8
	savingFirst uint64
	saving      []byte
	// following is the rest of a run, after the call that was read last.
	followingFirst uint64
	following      []byte
}

// cutEntry takes the first entry off a run. A bare record is a run of one.
func cutEntry(run []byte) (position uint8, record, rest []byte) {
	if len(run) == 0 || run[0] != runMark {
		return 0, run, nil
	}
	r := codec.NewReader(run[1:])
	position, record, rest = r.Byte(), r.Bytes(), r.Rest()
	mustDecode("run of calls", r.Done())
	return position, record, rest
}

func appendEntry(run []byte, position uint8, record []byte) []byte {
	return codec.AppendBytes(append(run, runMark, position), record)
}

// addToRun takes the record of a new call. The caller touches the pair.
func (b *Block) addToRun(p *pair, index uint64, record []byte) {
	r, room := &p.runs, 0
	if index%runCalls == 0 || index != r.savingFirst+uint64(r.saved) {
		room = len(r.saving)
		b.saveRun(p)
	}
	if r.saved == 0 {
		r.savingFirst, r.saving = index, make([]byte, 0, max(room, 2*len(record)+8))
	}
	r.saving, r.saved = appendEntry(r.saving, r.saved, record), r.saved+1
}

func (b *Block) saveRun(p *pair) {
	if r := &p.runs; r.saved > 0 {
		b.store.Set(b.keys.numbered(tagCall, p.id, r.savingFirst), r.saving)
		r.saving, r.saved = nil, 0
	}
}

// runFrom returns the entries of a stored run from that of an open call on.
func (s *state) runFrom(p *pair, index uint64) []byte {
	r := &p.runs
	entries := r.following
	if index != r.followingFirst || len(entries) == 0 {
		var first uint64
		for first, entries = s.findRun(p, index); first < index; first++ {
			_, _, entries = cutEntry(entries)
		}
	}
	_, _, r.following = cutEntry(entries)
	r.followingFirst = index + 1
	return entries
}

// findRun returns the run that has an open call.
func (s *state) findRun(p *pair, index uint64) (first uint64, run []byte) {
	for first = p.latestStart(index); ; first-- {
		run = s.reader.Get(s.keys.numbered(tagCall, p.id, first))
		if run != nil || first%runCalls == 0 {
			return first, run
		}
	}
}

// latestStart is where the search for an open call's run begins.
func (p *pair) latestStart(index uint64) uint64 {
	if index == p.done+1 {
		return index - uint64(p.runs.settled)
	}
	return index
}

// replaceInRun gives an open call another record.
func (b *Block) replaceInRun(p *pair, index uint64, record []byte) {
	first, run := b.findRun(p, index)
	if run[0] != runMark {
		b.set(b.keys.numbered(tagCall, p.id, first), record)
		return
	}
	from := b.runFrom(p, index)
	position, _, rest := cutEntry(from)
	changed := appendEntry(slices.Clone(run[:len(run)-len(from)]), position, record)
	b.store.Set(b.keys.numbered(tagCall, p.id, first), append(changed, rest...))
	p.runs.following = nil
}

// dropFromRun deletes a run once its last call has settled.
func (b *Block) dropFromRun(p *pair, index uint64, c *callRecord) {
	p.runs.settled = c.position + 1
	if !c.followed {
		b.store.Delete(b.keys.numbered(tagCall, p.id, index-uint64(c.position)))
		p.runs.settled = 0
	}
}
