package handlers

import (
	"runtime"
	"time"

	"tidewater.example/ferry/broker"
)

const (
	// helperFrame is on the stack of each Decode that runs ahead of its turn.
	helperFrame = "broker.(*decoding).run"
	// helpersLead is about how many decoded calls a block executes in the time of one Decode.
	helpersLead = 6
)

// Willing implements broker.Helpers. A call that may end the process must do so at its turn, where it has a name.
func (h *Watcher) Willing() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return runtime.GOMAXPROCS(0) > 1 && len(h.suspects) == 0 && time.Since(h.watch.origin) >= h.waryUntil
}

// Help implements broker.Helpers. It leaves one core to the block itself.
func (h *Watcher) Help(decodings *broker.Decodings) {
	most := int32(runtime.GOMAXPROCS(0) - 1)
	for range most {
		if h.helping.Add(1) > most {
			h.helping.Add(-1)
			return
		}
		go func() {
			defer h.helping.Add(-1)
			decodings.Run(helpersLead)
		}()
	}
}
