package load

import (
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

const (
	// Buckets grow by 1% from 0.1 ms, which reaches past half an hour.
	latenessFirstUs = 100
	latenessGrowth  = 1.01
	latenessSteps   = 1700
)

var logGrowth = math.Log(latenessGrowth)

// Lateness is a histogram of the time from a call's scheduled send until it was handed to its stream.
type Lateness struct {
	Counts       [latenessSteps]int64
	MaxUs, SumUs int64
}

func (l *Lateness) add(lateUs int64) {
	step := math.Ceil(math.Log(float64(max(lateUs, latenessFirstUs))/latenessFirstUs) / logGrowth)
	l.Counts[min(int(step), latenessSteps-1)]++
	l.MaxUs, l.SumUs = max(l.MaxUs, lateUs), l.SumUs+lateUs
}

func (l *Lateness) calls() (total int64) {
	for _, count := range l.Counts {
		total += count
	}
	return total
}

// Mean is 0 if no call was sent.
func (l *Lateness) Mean() time.Duration {
	return time.Duration(l.SumUs/max(l.calls(), 1)) * time.Microsecond
}

// Quantile returns a time that the given share of the calls did not exceed.
func (l *Lateness) Quantile(share float64) time.Duration {
	total, seen := l.calls(), int64(0)
	us := l.MaxUs
	for step, count := range l.Counts[:latenessSteps-1] {
		if seen += count; float64(seen) >= share*float64(total) {
			us = min(us, int64(latenessFirstUs*math.Pow(latenessGrowth, float64(step))))
			break
		}
	}
	return time.Duration(us) * time.Microsecond
}

// Refusal counts the refused attempts of one cause.
type Refusal struct {
	Attempts int64  `json:"attempts"`
	Example  string `json:"example"`
}

// Stats is what the load knows beyond its record.
type Stats struct {
	Lateness     Lateness
	LongestWrite time.Duration
	Resent       int64
	// Documents counts those that ReadBack found whole.
	Documents int
	Refusals  map[string]Refusal
}

// Add adds other into s.
func (s *Stats) Add(other *Stats) {
	for step, count := range other.Lateness.Counts {
		s.Lateness.Counts[step] += count
	}
	s.Lateness.MaxUs = max(s.Lateness.MaxUs, other.Lateness.MaxUs)
	s.Lateness.SumUs += other.Lateness.SumUs
	s.LongestWrite = max(s.LongestWrite, other.LongestWrite)
	s.Resent += other.Resent
	s.Documents += other.Documents
	for cause, refusal := range other.Refusals {
		if s.Refusals == nil {
			s.Refusals = map[string]Refusal{}
		}
		refusal.Attempts += s.Refusals[cause].Attempts
		s.Refusals[cause] = refusal
	}
}

type counts struct {
	sent, heard, resent atomic.Int64
	lastError           atomic.Pointer[error]

	mu       sync.Mutex
	refusals map[ferryv1.Cause]Refusal
}

func (c *counts) refused(failure *ferryv1.Failure) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refusals == nil {
		c.refusals = map[ferryv1.Cause]Refusal{}
	}
	c.refusals[failure.GetCause()] = Refusal{c.refusals[failure.GetCause()].Attempts + 1, failure.GetMessage()}
}

// Stats may be called once Run has returned.
func (d *Driver) Stats() *Stats {
	stats := &Stats{
		Lateness: d.lateness, LongestWrite: d.sender.longestWrite, Resent: d.counts.resent.Load(),
		Refusals: map[string]Refusal{},
	}
	for cause, refusal := range d.counts.refusals {
		stats.Refusals[strings.ToLower(strings.TrimPrefix(cause.String(), "CAUSE_"))] = refusal
	}
	return stats
}

// Progress counts the calls sent so far, the outcomes heard, and the calls sent and not yet resolved.
func (d *Driver) Progress() (sent, heard, open int64) {
	sent = d.counts.sent.Load()
	return sent, d.counts.heard.Load(), max(0, d.Calls.Open()-(int64(d.Calls.Len())-sent))
}

// LastError is why a stream last broke, or nil.
func (d *Driver) LastError() error {
	if err := d.counts.lastError.Load(); err != nil {
		return *err
	}
	return nil
}
