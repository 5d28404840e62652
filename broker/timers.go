package broker

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// An appointment starts with one of these. It goes on as a timer, with an index and a pair's id, or with a deal's ID.
const (
	timerAppointment = iota
	abandonAppointment
	dealAppointment
)

type timer struct {
	number  uint64
	dueMs   int64
	payload []byte
}

func (t *timer) encode() []byte {
	return append(codec.AppendUints(nil, timerAppointment, t.number, uint64(t.dueMs)), t.payload...)
}

func (h *handlerContext) After(delay time.Duration, payload []byte) error {
	b := h.block
	switch {
	case delay < 0 || delay > limit.TimerDelay || b.service(h.service).handlers.Timer == nil:
		return errors.New(codeInvalidRequest)
	case len(payload) > limit.TimerBytes:
		return errors.New(codePayloadTooLarge)
	}
	set := uint64(len(h.timers))
	h.inBrokerDo(func() {
		for _, c := range b.schedule().calendars {
			if c.service == h.service {
				set += c.timers
			}
		}
	})
	if len(h.timers) >= MaxSends || set >= limit.ServiceTimers {
		return errors.New(codeTooManyTimers)
	}
	h.charge(len(payload))
	h.timers = append(h.timers, timer{dueMs: b.nowMs + delay.Milliseconds(), payload: slices.Clone(payload)})
	return nil
}

// setTimer never has one fire in the same block, so a timer that sets another cannot fill that.
func (b *Block) setTimer(service string, t *timer, atMs int64) slot {
	c, all := b.calendarOf(service), b.schedule()
	if t.number == 0 {
		all.lastTimer++
		t.number = all.lastTimer
	}
	c.timers++
	return b.appoint(c, max(atMs, b.nowMs+1), t.encode())
}

// fire runs a timer's handler. One that is not ready is asked again in the next second (L6).
func (b *Block) fire(c *calendar, t *timer) {
	c.timers--
	b.forgetFailure(c.service, t.number)
	switch failed := b.runTimer(c, t); {
	case failed == nil || failed == skipped:
	case failed.notReady && failed != missing:
		b.setTimer(c.service, t, t.dueMs)
	// A call that has ended is never pending again, so a timer that was to complete it has nothing left to do.
	case b.settings.mended() && !failed.notPending:
		b.retryTimer(c.service, t, failed)
	}
}

func (b *Block) runTimer(c *calendar, t *timer) *failure {
	service := b.service(c.service)
	if service == nil || service.handlers.Timer == nil {
		return missing
	}
	h := b.openAside(Run{Service: c.service, Handler: "Timer", Pair: b.ownPair(c.service), Index: t.number}, true)
	return h.run(func() error {
		return service.handlers.Timer(h, contract.Timer{Due: time.UnixMilli(t.dueMs).UTC(), Payload: h.lend(t.payload)})
	})
}

// appointmentParts gives appointments one part in so many of a block.
const appointmentParts = 4

// appointmentsClaim is the steps that appointments may yet take in this block.
func (b *Block) appointmentsClaim() uint64 {
	if !slices.ContainsFunc(b.schedule().calendars, b.isDue) {
		return 0
	}
	return uint64(b.appointmentTurns)
}

// keepAppointments has the services take turns. One that has had a turn goes behind those that have not.
func (b *Block) keepAppointments(ofLimited bool) {
	all, mostBytes := b.schedule(), b.produced+b.env.Bytes/appointmentParts
	for b.appointmentTurns > 0 && !b.full() && b.produced <= mostBytes {
		at := slices.IndexFunc(all.calendars, func(c *calendar) bool {
			if !b.isDue(c) {
				return false
			}
			allowance := b.allowance(Work{Service: c.service})
			return allowance == Unlimited || allowance == Limited && ofLimited
		})
		if at < 0 {
			return
		}
		c, before := all.calendars[at], b.stats.Steps
		all.calendars = append(slices.Delete(all.calendars, at, at+1), c)
		if item := b.takeDue(c); item != nil {
			switch r := codec.NewReader(item); r.Uint() {
			case timerAppointment:
				b.fire(c, &timer{r.Uint(), r.Int(), r.Rest()})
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
