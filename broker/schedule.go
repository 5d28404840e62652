package broker

import (
	"slices"
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
)

// The state has no scans, so each service keeps its appointments in a list for each second, and those seconds in a
// binary heap. Adding or removing one touches two records, and a block with none due reads only the schedule.
// See journal/long-calls.md.

// schedule has the calendars with appointments, in turn order.
type schedule struct {
	calendars []*calendar
	// lastTimer numbers the ledger's timers.
	lastTimer uint64

	// The rest lasts for one block.
	loaded, dirty bool
	legsEnded     int
}

type calendar struct {
	// name is a service's, for its timers and deals. One for a peer's pending calls or legs goes on after a slash.
	name string
	// seconds is the size of the heap, and first its least item. Rules 5 may leave a second in it with no list.
	seconds, first uint64
	// timers counts the appointments that are timers.
	timers uint64
}

func (c *calendar) service() string {
	service, _, _ := strings.Cut(c.name, "/")
	return service
}

// peer is empty for a service's own calendar.
func (c *calendar) peer() string {
	_, rest, _ := strings.Cut(c.name, "/")
	peer, _, _ := strings.Cut(rest, "/")
	return peer
}

// slot is where an appointment is.
type slot struct{ second, position uint64 }

// appointments is one second's list. It has gaps where some were removed.
type appointments struct {
	next, end, left uint64
	// A tidy list has records of its gaps, and stays for as long as its second is in the heap. None of rules 5 is.
	tidy bool
}

func (s *state) schedule() *schedule {
	all := &s.scheduled
	if all.loaded {
		return all
	}
	all.loaded = true
	if stored := s.reader.Get(scheduleKey); stored != nil {
		r := codec.NewReader(stored)
		for all.lastTimer = r.Uint(); r.Len() > 0; {
			all.calendars = append(all.calendars, &calendar{r.Text(), r.Uint(), r.Uint(), r.Uint()})
		}
		mustDecode("schedule", r.Done())
	}
	return all
}

// AlarmMs is the time from which the ledger needs a block even if no transaction comes, or zero. A ledger that is ahead
// needs them all the while for an appointment or a period, since its time advances only with its blocks (R24).
func (v *View) AlarmMs() (alarmMs int64) {
	for _, c := range v.schedule().calendars {
		if dueMs := 1000 * int64(c.first); alarmMs == 0 || dueMs < alarmMs {
			alarmMs = dueMs
		}
	}
	if alarmMs == 0 && (!v.settings.guardsDocuments() || len(v.settings.KeepDocumentsMs) == 0) {
		return 0
	}
	if clockMs, ahead := v.lastClockMs(); ahead {
		return clockMs
	}
	return alarmMs
}

// calendarOf returns a calendar, which will be written.
func (b *Block) calendarOf(name string) *calendar {
	all := b.schedule()
	all.dirty = true
	at := slices.IndexFunc(all.calendars, func(c *calendar) bool { return c.name == name })
	if at < 0 {
		at, all.calendars = len(all.calendars), append(all.calendars, &calendar{name: name})
	}
	return all.calendars[at]
}

func (b *Block) calendarKey(tag byte, c *calendar, numbers ...uint64) []byte {
	b.keys.buffer = codec.AppendUints(b.keys.named(tag, c.name, ""), numbers...)
	return b.keys.buffer
}

func (b *Block) appointments(c *calendar, second uint64) appointments {
	r := codec.NewReader(b.store.Get(b.calendarKey(tagSecondList, c, second)))
	return appointments{r.Uint(), r.Uint(), r.Uint(), r.Len() > 0}
}

func (b *Block) setAppointments(c *calendar, second uint64, list appointments) {
	key, out := b.calendarKey(tagSecondList, c, second), codec.AppendUints(b.value[:0], list.next, list.end, list.left)
	switch {
	case list.tidy:
		b.set(key, codec.AppendBool(out, true))
	case list.left == 0:
		b.store.Delete(key)
	default:
		b.set(key, out)
	}
}

// appoint keeps an item until the first whole second that is not before a block time.
func (b *Block) appoint(c *calendar, dueMs int64, item []byte) slot {
	second := uint64(max(dueMs, 1)+999) / 1000
	list := b.appointments(c, second)
	if list.left == 0 && !list.tidy {
		b.pushSecond(c, second)
		list.tidy = true
	}
	b.store.Set(b.calendarKey(tagAppointment, c, second, list.end), item)
	b.setAppointments(c, second, appointments{list.next, list.end + 1, list.left + 1, list.tidy})
	return slot{second, list.end}
}

func (b *Block) unappoint(c *calendar, at slot) {
	list := b.appointments(c, at.second)
	if list.left--; list.tidy {
		b.vacate(c, at, &list)
	}
	b.store.Delete(b.calendarKey(tagAppointment, c, at.second, at.position))
	b.setAppointments(c, at.second, list)
}

func (b *Block) isDue(c *calendar) bool { return c.seconds > 0 && 1000*int64(c.first) <= b.nowMs }

// takeDue takes one place off a calendar that is due. It returns nil if that was a gap.
func (b *Block) takeDue(c *calendar) (item []byte) {
	b.schedule().dirty = true
	list := b.appointments(c, c.first)
	if list.left == 0 {
		b.dropSecond(c)
		return nil
	}
	key := b.calendarKey(tagAppointment, c, c.first, list.next)
	if item = b.store.Get(key); list.tidy {
		b.unappoint(c, slot{c.first, list.next})
		return item
	} else if item != nil {
		b.store.Delete(key)
		list.left--
	}
	list.next++
	b.setAppointments(c, c.first, list)
	return item
}

// dropSecond takes a calendar's first second off it, which has nothing left.
func (b *Block) dropSecond(c *calendar) {
	b.setAppointments(c, c.first, appointments{})
	b.popSecond(c)
}

// saveSchedule first drops some of the leading seconds that have nothing left, so that they need no blocks.
func (b *Block) saveSchedule() {
	const mostDropped = 64
	all := &b.scheduled
	if !all.dirty {
		return
	}
	out := codec.AppendUints(nil, all.lastTimer)
	for _, c := range all.calendars {
		for i := 0; i < mostDropped && c.seconds > 0 && b.appointments(c, c.first).left == 0; i++ {
			b.dropSecond(c)
		}
		if c.seconds > 0 {
			out = codec.AppendUints(codec.AppendBytes(out, c.name), c.seconds, c.first, c.timers)
		}
	}
	b.store.Set(scheduleKey, out)
}
