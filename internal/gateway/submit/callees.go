package submit

import (
	"maps"
	"strings"
	"time"
)

// maxTrials bounds the calls that pass a peer's limit, in a few stays, to show how their callees answer.
const maxTrials = 64

// callees tells which of a peer's services its limit holds for. Late ones may be slow themselves, however many they
// are, and only a call to another can show whether the peer is.
type callees struct {
	// late has when each last answered late. A block adds manyCallees at most.
	late map[string]time.Time
	// tried has those that were given a trial.
	tried map[string]trial
}

// A trial is when a callee was tried or has since answered, and whether that answer was prompt.
type trial struct {
	at     time.Time
	passed bool
}

func (c *callees) noteLate(callee string, now time.Time) {
	if c.late == nil {
		c.late = map[string]time.Time{}
	}
	c.late[strings.Clone(callee)] = now
}

// judge takes an answer, which matters only if its callee was tried.
func (c *callees) judge(callee string, passed bool, now time.Time) {
	if _, tried := c.tried[callee]; tried {
		c.tried[strings.Clone(callee)] = trial{now, passed}
	}
}

// suspects reports whether the limit holds for a callee.
func (c *callees) suspects(callee string) bool {
	_, late := c.late[callee]
	return late || len(c.late) >= manyCallees && !c.tried[callee].passed
}

// tries lets one call pass the limit, if its callee is suspected only for the others' sake.
func (c *callees) tries(callee string, now time.Time) bool {
	_, late := c.late[callee]
	if _, tried := c.tried[callee]; late || tried || len(c.tried) >= maxTrials {
		return false
	}
	if c.tried == nil {
		c.tried = map[string]trial{}
	}
	c.tried[strings.Clone(callee)] = trial{at: now}
	return true
}

func (c *callees) forgetBefore(oldest time.Time) {
	maps.DeleteFunc(c.late, func(_ string, at time.Time) bool { return at.Before(oldest) })
	maps.DeleteFunc(c.tried, func(_ string, t trial) bool { return t.at.Before(oldest) })
}
