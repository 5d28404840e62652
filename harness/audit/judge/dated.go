package judge

import (
	"strconv"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

func dated(key string) bool { return strings.HasPrefix(key, "~t") }

// checkForgotten wants a key remembered while its call is open, and for the whole window after that or after its date.
func (j *court) checkForgotten() {
	for _, f := range j.Forgotten {
		j.Seen["keys forgotten"]++
		k := key{f.Service, f.Key}
		seconds, _, _ := strings.Cut(strings.TrimPrefix(f.Key, "~t"), ".")
		since, _ := strconv.ParseInt(seconds, 10, 64)
		since *= 1000
		c := j.keys[k]
		if c != nil && c.outcome != nil {
			since = c.outcome.Time
		}
		if f.Time < since+history.KeyWindowMs {
			j.broken("R7", "%+v came %d ms into the window of %v", f, f.Time-since, c)
		}
		for _, r := range j.readings[k] {
			if r.Stage == ferryv1.Stage_STAGE_SETTLED {
				j.Seen["forgotten calls found"]++
			}
		}
	}
}

// checkUnfound allows "forgotten" only for a dated key that has no call.
func (j *court) checkUnfound(k key, r *history.Reading) {
	if c := j.keys[k]; c != nil || !dated(k.key) {
		j.broken("R7", "the history was said to have nothing for the key of %v: %+v", c, *r)
	}
}
