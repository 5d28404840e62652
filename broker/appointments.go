package broker

import (
	"cmp"
	"math"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
)

// An appointment starts with one of these. It goes on as a timer, with an index and a pair's id, or with a deal's ID.
const (
	timerAppointment = iota
	abandonAppointment
	dealAppointment
	// laterTimerAppointment is a timer that was set after the clock had leapt.
	laterTimerAppointment
)

// appointmentParts gives appointments one part in so many of a block.
const appointmentParts = 4

// appointmentsClaim is the steps that appointments may yet take in this block.
func (b *Block) appointmentsClaim() uint64 {
	if !slices.ContainsFunc(b.schedule().calendars, b.isDue) {
		return 0
	}
	return uint64(b.appointmentTurns)
}

// keepAppointments has the services take turns. A service's appointments go in the order in which they fell due, until
// the block is crowded or the service is limited. Its calendars then take turns too, so that no peer's backlog holds up
// the others (L6).
func (b *Block) keepAppointments(ofLimited bool) {
	all, mostBytes := b.schedule(), b.produced+b.env.Bytes/appointmentParts
	for b.appointmentTurns > 0 && !b.full() && b.produced <= mostBytes {
		at := slices.IndexFunc(all.calendars, func(c *calendar) bool {
			if !b.isDue(c) || b.restsCalendar(c) {
				return false
			}
			allowance := b.allowance(Work{Service: c.service()})
			return allowance == Unlimited || allowance == Limited && ofLimited
		})
		if at < 0 {
			return
		}
		c, before := all.calendars[at], b.stats.Steps
		mine := slices.DeleteFunc(all.passTurn(c), b.restsCalendar)
		if b.appointmentsCrowded(mostBytes) || b.allowance(Work{Service: c.service()}) == Limited {
			// No call is abandoned before a timer that was due in time to complete it.
			own := c.service()
			mine = slices.DeleteFunc(mine, func(other *calendar) bool { return other != c && other.name != own })
		}
		c = slices.MinFunc(mine, bySoonest)
		if item := b.takeDue(c); item != nil {
			switch r := codec.NewReader(item); r.Uint() {
			case timerAppointment:
				b.fire(c, &timer{r.Uint(), r.Int(), 0, r.Rest()})
			case laterTimerAppointment:
				b.fire(c, &timer{r.Uint(), r.Int(), r.Int(), r.Rest()})
			case abandonAppointment:
				b.abandon(r.Uint(), b.pairByID(r.Rest()))
			case dealAppointment:
				b.meetDeadline(r.Hash())
			}
			b.stats.Steps++
		}
		b.appointmentTurns = max(0, b.appointmentTurns-max(1, b.stats.Steps-before))
	}
}

// appointmentsCrowded reports whether they have used half of their steps or of their bytes.
func (b *Block) appointmentsCrowded(mostBytes int) bool {
	return 2*b.appointmentTurns*appointmentParts <= b.env.Steps ||
		2*(mostBytes-b.produced)*appointmentParts <= b.env.Bytes
}

// passTurn puts a calendar's service behind the others, and the calendar behind the service's others. It returns those.
func (s *schedule) passTurn(c *calendar) (mine []*calendar) {
	s.calendars = slices.DeleteFunc(s.calendars, func(other *calendar) bool {
		if other != c && other.service() == c.service() {
			mine = append(mine, other)
		}
		return other.service() == c.service()
	})
	mine = append(mine, c)
	s.calendars = append(s.calendars, mine...)
	return mine
}

// bySoonest puts a service's own calendar first within a second, since a timer may be there to complete a call.
func bySoonest(a, b *calendar) int {
	return cmp.Or(cmp.Compare(a.nextSecond(), b.nextSecond()), cmp.Compare(a.name, b.name))
}

func (c *calendar) nextSecond() uint64 {
	if c.seconds == 0 {
		return math.MaxUint64
	}
	return c.first
}
