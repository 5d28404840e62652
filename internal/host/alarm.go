package host

import (
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// longestAlarm bounds how late an alarm rings after the machine's clock has jumped.
	longestAlarm = time.Minute
	// A ledger learns only from a block that its clock has fallen by leastFall or more, and its time stands until then
	// (R24). So a node that sees such a fall asks for blocks, for longer than its engine doubts one. It then stops,
	// since its own clock may be the only one.
	leastFall, fallRinging = 30 * time.Second, time.Minute
)

// An alarm has the engine make a block once a timer or a pending call's deadline is due.
type alarm struct {
	mu    sync.Mutex
	atMs  int64
	timer *time.Timer
	// blockMs is the clock of the last final block. fell is when the machine's was first seen far behind that, or zero.
	blockMs int64
	fell    time.Time
}

// set takes broker.View.AlarmMs after each block, and the signal that wakes the engine.
func (a *alarm) set(atMs int64, engine wake.Signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.atMs = atMs
	a.wind(engine)
}

func (a *alarm) noteBlock(clockMs int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.blockMs = clockMs
}

// wind needs the lock, as ringsAt does.
func (a *alarm) wind(engine wake.Signal) {
	if a.timer != nil {
		a.timer.Stop()
	}
	now := time.Now()
	if a.ringsAt(now) {
		wake.Raise(engine)
	}
	if left := time.UnixMilli(a.atMs).Sub(now); left > 0 {
		a.timer = time.AfterFunc(min(left, longestAlarm), func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.wind(engine)
		})
	}
}

func (a *alarm) ringsAt(now time.Time) bool {
	if a.atMs == 0 || now.Add(leastFall).UnixMilli() >= a.blockMs {
		a.fell = time.Time{}
	} else if a.fell.IsZero() {
		a.fell = now
	}
	return a.atMs != 0 && now.UnixMilli() >= a.atMs || !a.fell.IsZero() && now.Sub(a.fell) < fallRinging
}

func (a *alarm) ringing() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.ringsAt(time.Now())
}
