package judge

import (
	"fmt"
	"sort"
	"time"

	"tidewater.example/ferry/harness/audit/history"
)

const (
	// A ledger counts as working between two blocks heard no further apart than this.
	workingGap = 5 * time.Second
	// maxWait is how long a plain call may take while both its ledgers work: about ten times its floor.
	// It assumes that some relay reaches both.
	maxWait = 20 * time.Second
	// relaylessWait is the most that a time with no relay adds to a wait. The audit usually takes so long to end that
	// fault, and a busy machine takes longer.
	relaylessWait = 8 * time.Second
)

type span struct{ from, to time.Duration }

// checkProgress needs no list of the faults. It reads from each ledger's live stream when that ledger
// was working, and wants calls between working ledgers to settle whatever else was down.
func (j *court) checkProgress() {
	for _, what := range j.Unfinished {
		j.broken("P5", "unfinished: %s", what)
	}
	working := map[string][]span{}
	for name, ledger := range j.Ledgers {
		working[name] = spans(ledger.Live.Outcomes.Blocks)
		for i := 1; i < len(working[name]); i++ {
			from, to := working[name][i-1].to, working[name][i].from
			silence := fmt.Sprintf("%s was silent from %4.0fs for %.1fs", name, from.Seconds(), (to - from).Seconds())
			if j.Silences = append(j.Silences, silence); j.MaxSilence > 0 && to-from > j.MaxSilence {
				j.broken("recovery", "%s, which no fault explains", silence)
			}
		}
	}
	for k, attempts := range j.attempts {
		from, service := history.Split(k.service)
		c := j.keys[k]
		if service != history.Pulse || c == nil || c.outcome == nil {
			continue
		}
		j.Seen["pulses"]++
		blocks := j.Ledgers[from].Live.Outcomes.Blocks
		n := sort.Search(len(blocks), func(i int) bool { return blocks[i].Height >= c.outcome.Height })
		if n == len(blocks) {
			continue
		}
		to, _ := history.Split(c.locked.Pair.To)
		for _, a := range working[from] {
			for _, b := range working[to] {
				began := max(attempts[0].Began, a.from, b.from)
				wait := j.waited(began, min(blocks[n].Heard, a.to, b.to))
				if wait > j.LongestWait {
					j.LongestWait, j.WaitedOn = wait,
						fmt.Sprintf("%s to %s, from %v", from, to, began.Round(time.Second))
				}
				if wait > maxWait {
					j.broken("P5", "%v waited for %v from %v, while both its ledgers made blocks", c, wait, began)
				}
			}
		}
	}
}

func (j *court) waited(from, to time.Duration) time.Duration {
	wait := to - from
	for _, gap := range j.Relayless {
		wait -= max(0, min(to, gap.To)-max(from, gap.From)-relaylessWait)
	}
	return wait
}

func spans(blocks []history.Block) (all []span) {
	for _, b := range blocks {
		if n := len(all) - 1; n >= 0 && b.Heard-all[n].to <= workingGap {
			all[n].to = b.Heard
		} else {
			all = append(all, span{b.Heard, b.Heard})
		}
	}
	return all
}
