package telemetry

import (
	"io"
	"sync"
	"time"
)

const (
	// logWait is how long a line's author waits for it to be written. It usually is by then, and outlives a crash.
	logWait = 20 * time.Millisecond
	// logBytes is how much is kept for a reader that has stopped.
	logBytes = 1 << 20
)

// Log keeps a process from depending on the reader of its log. Lines that the reader is too slow for are kept for
// it up to a limit, and then dropped.
type Log struct {
	Out io.Writer
	// Dropped hears how many lines were lost, once the reader has caught up. It may write to the log.
	Dropped func(lines int)

	mu      sync.Mutex
	kept    []byte
	dropped int
	// drained is closed when all is written. It is nil while nothing waits.
	drained chan struct{}
	// patientUntil is when authors stop waiting for that.
	patientUntil time.Time
}

// Write takes one whole line, and never fails.
func (l *Log) Write(line []byte) (int, error) {
	l.mu.Lock()
	if len(l.kept) < logBytes {
		l.kept = append(l.kept, line...)
	} else {
		l.dropped++
	}
	if l.drained == nil {
		l.drained, l.patientUntil = make(chan struct{}), time.Now().Add(logWait)
		go l.drain()
	}
	wait := time.Until(l.patientUntil)
	l.mu.Unlock()
	l.Flush(wait)
	return len(line), nil
}

// Flush waits until all lines are written, but for no longer than it is told.
func (l *Log) Flush(wait time.Duration) {
	l.mu.Lock()
	drained := l.drained
	l.mu.Unlock()
	if drained == nil || wait <= 0 {
		return
	}
	select {
	case <-drained:
	case <-time.After(wait):
	}
}

func (l *Log) drain() {
	l.mu.Lock()
	for len(l.kept) > 0 {
		lines := l.kept
		l.kept = nil
		l.mu.Unlock()
		_, _ = l.Out.Write(lines) // There is nowhere else to report it.
		l.mu.Lock()
	}
	dropped := l.dropped
	close(l.drained)
	l.drained, l.dropped = nil, 0
	l.mu.Unlock()
	if dropped > 0 {
		l.Dropped(dropped)
	}
}
