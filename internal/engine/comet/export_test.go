package comet

import "time"

// MoveClock makes a node pace and stamp its blocks as if its machine's clock were wrong.
func (c *Config) MoveClock(by time.Duration) { c.clockError = by }
