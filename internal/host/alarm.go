package host

import (
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// longestAlarm bounds how late an alarm rings after the machine's clock has jumped ahead.
const longestAlarm = time.Minute

// An alarm has the engine make a block once a timer or a pending call's deadline is due.
type alarm struct {
	mu    sync.Mutex
	atMs  int64
	timer *time.Timer
}

// set takes broker.View.AlarmMs after each block, and the signal that wakes the engine.
func (a *alarm) set(atMs int64, engine wake.Signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.atMs = atMs
	a.wind(engine)
}

// wind needs the lock.
func (a *alarm) wind(engine wake.Signal) {
	if a.timer != nil {
		a.timer.Stop()
	}
	switch left := time.Until(time.UnixMilli(a.atMs)); {
	case a.atMs == 0:
	case left <= 0:
		wake.Raise(engine)
	default:
		a.timer = time.AfterFunc(min(left, longestAlarm), func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.wind(engine)
		})
	}
}

func (a *alarm) ringing() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.atMs != 0 && time.Now().UnixMilli() >= a.atMs
}
