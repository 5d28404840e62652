package broker

import "tidewater.example/ferry/internal/wire/codec"

// A calendar's heap has a record for each item. Where each lies is part of the state, so this does not use
// container/heap, whose order of swaps a later Go could change.

func (b *Block) secondAt(c *calendar, place uint64) uint64 {
	r := codec.NewReader(b.store.Get(b.calendarKey(tagSecondsHeap, c, place)))
	second := r.Uint()
	mustDecode("calendar", r.Done())
	return second
}

func (b *Block) setSecondAt(c *calendar, place, second uint64) {
	if place == 0 {
		c.first = second
	}
	b.set(b.calendarKey(tagSecondsHeap, c, place), codec.AppendUints(b.value[:0], second))
}

func (b *Block) pushSecond(c *calendar, second uint64) {
	place := c.seconds
	for c.seconds++; place > 0; place = (place - 1) / 2 {
		parent := b.secondAt(c, (place-1)/2)
		if parent <= second {
			break
		}
		b.setSecondAt(c, place, parent)
	}
	b.setSecondAt(c, place, second)
}

func (b *Block) popSecond(c *calendar) {
	c.seconds--
	last, place := b.secondAt(c, c.seconds), uint64(0)
	for child := uint64(1); child < c.seconds; child = 2*place + 1 {
		if child+1 < c.seconds && b.secondAt(c, child+1) < b.secondAt(c, child) {
			child++
		}
		least := b.secondAt(c, child)
		if last <= least {
			break
		}
		b.setSecondAt(c, place, least)
		place = child
	}
	b.setSecondAt(c, place, last)
	b.store.Delete(b.calendarKey(tagSecondsHeap, c, c.seconds))
}
