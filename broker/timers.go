package broker

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

type timer struct {
	number uint64
	dueMs  int64
	// leaptMs is the sum of the clock's leaps that dueMs allows for.
	leaptMs int64
	payload []byte
}

func isTimer(appointment uint64) bool {
	return appointment == timerAppointment || appointment == laterTimerAppointment
}

func (t *timer) encode() []byte {
	if t.leaptMs > 0 {
		return append(codec.AppendUints(nil, laterTimerAppointment, t.number, uint64(t.dueMs), uint64(t.leaptMs)),
			t.payload...)
	}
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
	set, t := uint64(len(h.timers)), timer{dueMs: b.nowMs + delay.Milliseconds(), payload: slices.Clone(payload)}
	h.inBrokerDo(func() {
		t.leaptMs = b.doubted().leaptMs
		for _, c := range b.schedule().calendars {
			if c.name == h.service {
				set += c.timers
			}
		}
	})
	if len(h.timers) >= MaxSends || set >= limit.ServiceTimers {
		return errors.New(codeTooManyTimers)
	}
	h.charge(len(payload))
	h.timers = append(h.timers, t)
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
	b.forgetFailure(c.name, t.number)
	if leaptMs := b.doubted().leaptMs; leaptMs > t.leaptMs {
		if t.dueMs, t.leaptMs = t.dueMs+leaptMs-t.leaptMs, leaptMs; t.dueMs > b.nowMs {
			b.setTimer(c.name, t, t.dueMs)
			return
		}
	}
	switch failed := b.runTimer(c, t); {
	case failed == nil || failed == skipped:
	case failed.notReady && failed != missing:
		b.setTimer(c.name, t, t.dueMs)
	// A call that has ended is never pending again, so a timer that was to complete it has nothing left to do.
	case !failed.notPending:
		b.retryTimer(c.name, t, failed)
	}
}

func (b *Block) runTimer(c *calendar, t *timer) *failure {
	service := b.service(c.name)
	if service == nil || service.handlers.Timer == nil {
		return missing
	}
	h := b.openAside(Run{
		Service: c.name, Handler: "Timer", Pair: b.ownPair(c.name), Index: t.number,
		mark: b.markOf(t.dueMs, "", sha256.Sum256(t.payload)),
	}, true)
	return h.run(func() error {
		return service.handlers.Timer(h, contract.Timer{Due: time.UnixMilli(t.dueMs).UTC(), Payload: h.lend(t.payload)})
	})
}
