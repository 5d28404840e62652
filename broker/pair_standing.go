package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

// A pair's standing is four numbers of its record: its hold, its slots in use, the settled calls of its oldest run, and
// allowedMs. Rules 4 packed them into one, from the lowest bits up. Now each is a field, and
// they follow fieldsFollow, which was never a hold.
const (
	holdBits, settledBits = 4, 8
	fieldsFollow          = 1<<holdBits - 1
	// insistedBit is beside those of the slots, and says that withheld and overfilled follow.
	insistedBit = 1 << pairSlots
)

func (p *pair) appendStanding(out []byte) []byte {
	hold, slots, settled, allowedMs := uint64(p.hold), uint64(0), uint64(p.runs.settled), uint64(p.allowedMs)
	for i := range pairSlots {
		if p.carried[i] != nil || p.unacked[i].segment > 0 {
			slots |= 1 << i
		}
	}
	if p.withheld == 0 && len(p.overfilled) == 0 {
		return codec.AppendUints(out, fieldsFollow, hold, slots, settled, allowedMs)
	}
	out = codec.AppendUints(out, fieldsFollow, hold, slots|insistedBit, settled, allowedMs, p.withheld)
	return codec.AppendBytes(out, p.overfilled)
}

func (p *pair) readStanding(r *codec.Reader) (slots uint64) {
	packed := r.Uint()
	if packed == fieldsFollow {
		p.hold, slots, p.runs.settled, p.allowedMs = ferryv1.Hold(r.Uint()), r.Uint(), uint8(r.Uint()), r.Int()
		if slots&insistedBit != 0 {
			p.withheld, p.overfilled = r.Uint(), r.Bytes()
		}
		return slots
	}
	p.hold, p.runs.settled = ferryv1.Hold(packed%(1<<holdBits)), uint8(packed>>(holdBits+pairSlots))
	p.allowedMs = int64(packed >> (holdBits + pairSlots + settledBits))
	return packed >> holdBits % (1 << pairSlots)
}
