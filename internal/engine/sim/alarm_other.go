//go:build !linux

package sim

import "time"

// alarm wakes a goroutine on time.
type alarm struct{}

func newAlarm() (*alarm, error) { return &alarm{}, nil }

// wait returns at t, and never before.
func (*alarm) wait(t time.Time) error {
	time.Sleep(time.Until(t))
	return nil
}

func (*alarm) close() error { return nil }
