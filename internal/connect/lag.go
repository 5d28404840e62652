package connect

import (
	"fmt"
	"time"
)

// lateAfter is the lag that is a trouble though nothing fails.
const lateAfter = 10 * time.Second

// Lag is how many verdicts and outcomes a member's system has yet to take, and the age and pair of the oldest.
type Lag struct {
	Events int64
	Age    time.Duration
	Pair   string
}

// NoteLag returns the trouble to report, if any.
func (cfg *Config) NoteLag(lag Lag) []string {
	if cfg.Gauges != nil {
		cfg.Gauges(lag)
	}
	if lag.Age < lateAfter {
		return nil
	}
	return []string{fmt.Sprintf("%s: lag: its next event has waited for over %v, and the service has %d in all to take",
		lag.Pair, lag.Age.Truncate(lateAfter), lag.Events)}
}
