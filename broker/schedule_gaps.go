package broker

import "tidewater.example/ferry/internal/wire/codec"

// An appointment that is removed leaves a gap in its second's list. Gaps that touch are one, whose first and last
// positions each have a record that names the other. So any number of them are passed in one step.

// takeGap deletes the records of the gap that has an end at a position, and returns its other end.
func (b *Block) takeGap(c *calendar, second, position uint64) (other uint64, found bool) {
	stored := codec.NewReader(b.store.Get(b.calendarKey(tagGap, c, second, position)))
	if stored.Len() == 0 {
		return 0, false
	}
	other = stored.Uint()
	b.store.Delete(b.calendarKey(tagGap, c, second, position))
	b.store.Delete(b.calendarKey(tagGap, c, second, other))
	return other, true
}

// vacate makes a position part of a gap. One at the front of the list is passed at once.
func (b *Block) vacate(c *calendar, at slot, list *appointments) {
	first, last := at.position, at.position
	if other, found := b.takeGap(c, at.second, last+1); found {
		last = other
	}
	if first == list.next {
		list.next = last + 1
		return
	}
	if other, found := b.takeGap(c, at.second, first-1); found {
		first = other
	}
	b.set(b.calendarKey(tagGap, c, at.second, first), codec.AppendUints(b.value[:0], last))
	b.set(b.calendarKey(tagGap, c, at.second, last), codec.AppendUints(b.value[:0], first))
}
