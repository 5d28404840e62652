package client

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// rereadClockAfter is how long a reading of the ledger's clock is used before another is asked for.
const rereadClockAfter = 10 * time.Second

// ledgerClock follows the ledger's clock, which may be far from this machine's.
type ledgerClock struct {
	reading atomic.Pointer[clockReading]
	// asking has a value while a reading is being taken.
	asking chan struct{}
}

type clockReading struct {
	// ahead is the ledger's time less this machine's, at the time taken.
	ahead time.Duration
	taken time.Time
	// services came with it, and are those that the token covers.
	services []string
}

// serves reports whether keys that are dated by the reading cannot be too far ahead. A ledger whose time is ahead
// loses some, and most of any outage (R24).
func (r *clockReading) serves() bool { return min(r.ahead, time.Since(r.taken)) < limit.KeyLead/2 }

// NewKey returns a dated key, like those that the client makes for calls that have none. A ledger
// forgets such a key some time after its call has ended, so send the call soon. The first key waits for
// a gateway, to read the ledger's clock. So does the first after a pause, if that clock is ahead of this machine's.
func (c *Client) NewKey(ctx context.Context) (string, error) {
	reading, err := c.clockReading(ctx)
	if err != nil {
		return "", fmt.Errorf("reading the ledger's clock: %w", err)
	}
	return txn.NewDatedKey(time.Now().Add(reading.ahead)), nil
}

// serviceOf returns the name that the ledger knows a caller by. A wrong one only makes a strict after unmet.
func (c *Client) serviceOf(ctx context.Context, from string) string {
	if from != "" {
		return from[strings.IndexByte(from, '/')+1:]
	}
	if reading, err := c.clockReading(ctx); err == nil && len(reading.services) == 1 {
		return reading.services[0]
	}
	return ""
}

func (c *Client) clockReading(ctx context.Context) (*clockReading, error) {
	clock := &c.clock
	if reading := clock.reading.Load(); reading != nil && reading.serves() {
		if time.Since(reading.taken) > rereadClockAfter {
			select {
			case clock.asking <- struct{}{}:
				// The last reading serves until this succeeds. Close waits for it, by taking the turn.
				go func() { _, _ = c.readClock(c.ctx) }()
			default:
			}
		}
		return reading, nil
	}
	select {
	case clock.asking <- struct{}{}:
		return c.readClock(ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// readClock ends the turn that its caller took by asking.
func (c *Client) readClock(ctx context.Context) (*clockReading, error) {
	defer func() { <-c.clock.asking }()
	if reading := c.clock.reading.Load(); reading != nil && time.Since(reading.taken) <= rereadClockAfter {
		return reading, nil
	}
	info, err := c.Info(ctx)
	if err != nil {
		return nil, err
	}
	reading := &clockReading{time.Until(time.UnixMilli(info.GetTimeUnixMs())), time.Now(), info.GetServices()}
	c.clock.reading.Store(reading)
	return reading, nil
}
