package broker

import (
	"fmt"
	"strings"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
)

// A timer whose handler has failed waits a quarter of the time by which it is late, up to this.
const longestTimerRetry = time.Minute

// failedTimers counts those of a service that have failed and not ended. Each also has a record of its slot.
type failedTimers struct {
	count uint64
	// last is the number of the one that failed last, or zero if that has ended since.
	last    uint64
	failure string
}

func (k *keys) failedTimers(service string) []byte { return k.named(tagFailedTimer, service, "") }

func (k *keys) failedTimer(service string, number uint64) []byte {
	k.buffer = codec.AppendUints(k.failedTimers(service), number)
	return k.buffer
}

func (s *state) failedTimers(service string) (all failedTimers) {
	if stored := s.reader.Get(s.keys.failedTimers(service)); stored != nil {
		r := codec.NewReader(stored)
		all = failedTimers{r.Uint(), r.Uint(), r.Text()}
		mustDecode("failed timers", r.Done())
	}
	return all
}

func (b *Block) setFailedTimers(service string, all failedTimers) {
	if key := b.keys.failedTimers(service); all.count == 0 {
		b.store.Delete(key)
	} else {
		b.set(key, codec.AppendBytes(codec.AppendUints(b.value[:0], all.count, all.last), all.failure))
	}
}

// retryTimer sets a timer again whose handler has failed.
func (b *Block) retryTimer(service string, t *timer, failed *failure) {
	at := b.setTimer(service, t, b.nowMs+min((b.nowMs-t.dueMs)/4, longestTimerRetry.Milliseconds()))
	b.set(b.keys.failedTimer(service, t.number), codec.AppendUints(b.value[:0], at.second, at.position))
	b.setFailedTimers(service, failedTimers{b.failedTimers(service).count + 1, t.number, failed.text})
}

// forgetFailure takes a timer off its service's failed ones. It returns its slot, if it was among them.
func (b *Block) forgetFailure(service string, number uint64) (at slot, found bool) {
	all := b.failedTimers(service)
	if all.count == 0 {
		return at, false
	}
	r := codec.NewReader(b.store.Get(b.keys.failedTimer(service, number)))
	if r.Len() == 0 {
		return at, false
	}
	at = slot{r.Uint(), r.Uint()}
	b.store.Delete(b.keys.failedTimer(service, number))
	if all.count--; all.last == number {
		all.last = 0
	}
	b.setFailedTimers(service, all)
	return at, true
}

// waiveTimer gives up one that has failed.
func (b *Block) waiveTimer(service string, number uint64) error {
	at, found := b.forgetFailure(service, number)
	if !found {
		return fmt.Errorf("%.80q has no timer %d that has failed", service, number)
	}
	c := b.calendarOf(service)
	c.timers--
	b.unappoint(c, at)
	b.notice(event.Waived, b.broker.config.Ledger, fmt.Sprintf("%s, timer %d", service, number))
	return nil
}

// timerTrouble is a line for the report of a service that has failed timers.
func (v *View) timerTrouble(service string) string {
	all, name := v.failedTimers(service), v.broker.config.Ledger+"/"+service
	if all.count == 0 {
		return ""
	}
	line := fmt.Sprintf("%d timers have failed and will run again, the last with: %s", all.count,
		strings.ReplaceAll(all.failure, "\n", " "))
	if all.last > 0 {
		line += fmt.Sprintf("; `ferry admin waive %s %[1]s %d` gives that one up", name, all.last)
	}
	return line + "\n"
}
