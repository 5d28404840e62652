package host

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

func TestR24AnAlarmRingsForAWhileOnceTheClockHasFallen(t *testing.T) {
	var a alarm
	engine, now := wake.NewSignal(), time.Now()
	defer a.set(0, nil)
	for _, lead := range []time.Duration{0, time.Hour} {
		a.noteBlock(now.Add(lead).UnixMilli())
		a.set(now.Add(lead+time.Hour).UnixMilli(), engine)
		if fell := lead > 0; a.ringing() != fell || (len(engine) > 0) != fell {
			t.Errorf("with the last block %v ahead, the alarm rings: %t", lead, !fell)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ringsAt(a.fell.Add(fallRinging)) {
		t.Error("one slow clock has the ledger make blocks for good")
	}
}
