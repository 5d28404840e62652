package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// Only blocks can show that a copy has died together with its gateway. Another gateway that waited for a block with no
// word of it would lose a second block in saying so. It therefore says so ahead, and the ledger lets a copy stay that
// has been heard of meanwhile (W5). See journal/crews.md.

// settlingBlocks is how long a copy that has joined counts as heard. It has yet to find its pairs, and one whose
// gateway is late must not leave and join with every block.
const settlingBlocks = 4

// A roll has the last block in which each copy of a crew was heard of.
type roll map[uint32]uint64

func (r *roll) note(name uint32, height uint64) {
	if *r == nil {
		*r = roll{}
	}
	(*r)[name] = height
}

func readRoll(r *codec.Reader, baton txn.Baton) (heard roll) {
	for _, name := range baton.Copies() {
		heard.note(name, r.Uint())
	}
	return heard
}

func (r roll) append(out []byte, baton txn.Baton) []byte {
	for _, name := range baton.Copies() {
		out = codec.AppendUints(out, r[name])
	}
	return out
}

// hear takes any vote or sign, even a void one.
func (b *Block) hear(w *workerRecord, name uint32) {
	if w.roll[name] < b.env.Height && w.Has(name) {
		w.roll.note(name, b.env.Height)
		b.saveWorker(w)
	}
}

// A summons is a Leave for a copy that has not been heard of after a block.
type summons struct {
	worker *workerRecord
	name   uint32
	after  uint64
	// yields makes it the end of a Keep instead, which must follow the summonses before it.
	yields bool
}

func (b *Block) dismissUnheard() {
	for _, s := range b.summonses {
		if s.yields {
			b.yield(s.worker, s.name)
		} else if s.worker.roll[s.name] <= s.after {
			b.changeCrew(s.worker, &txn.Op{Kind: txn.Leave, Round: uint64(s.name) << 32, Accept: true})
		}
	}
}
