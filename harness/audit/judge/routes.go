package judge

import (
	"cmp"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// checkRoutes wants a route's numbers only to rise, and no audited ledger to be frozen.
func (j *court) checkRoutes() {
	last := map[[2]string]history.Route{}
	for _, r := range slices.SortedFunc(slices.Values(j.Routes), func(a, b history.Route) int {
		return cmp.Compare(a.Height, b.Height)
	}) {
		before := last[[2]string{r.Ledger, r.Peer}]
		if r.Head < before.Head || r.Acked < before.Acked || r.Cursor < before.Cursor || r.Acked > r.Head {
			j.broken("R12", "a route went from %+v to %+v", before, r)
		}
		if r.Frozen != "" && j.Ledgers[r.Peer] != nil {
			j.broken("R15", "an honest peer is frozen: %+v", r)
		} else if r.Frozen != "" && before.Frozen == "" {
			j.Seen["freezes"]++
		}
		last[[2]string{r.Ledger, r.Peer}] = r
	}
	for _, f := range j.Fetches {
		if f.Served {
			j.Seen["deliveries decoded"]++
		} else if f.Head > f.After && f.Taken <= f.After {
			j.broken("R13", "a segment was dropped before its peer had it: %+v", f)
		}
		if f.Flaw != "" {
			j.broken("R10", "a source served a delivery with a flaw: %+v", f)
		}
	}
}

// checkTaps wants nothing of a call to be readable in what a relay is sent.
func (j *court) checkTaps() {
	total := 0
	for _, tap := range j.Taps {
		if total += tap.Bytes; tap.Leak != "" {
			j.broken("P7", "a relay read %q in what %s sent it", tap.Leak, tap.Ledger)
		}
	}
	j.Seen["KiB overheard"] = total >> 10
}

// checkLies wants admission to turn down whatever the rogue offered.
func (j *court) checkLies() {
	for _, lie := range j.Lies {
		j.Seen["lies: "+lie.Kind]++
		switch lie.Admission {
		case ledgerv1.Admission_ADMISSION_INVALID:
			j.Seen["lies found invalid"]++
		case ledgerv1.Admission_ADMISSION_ACCEPTED:
			if lie.Kind != history.Early {
				j.broken("R12", "a ledger accepted a lie: %+v", lie)
			}
		case ledgerv1.Admission_ADMISSION_FROZEN:
			j.broken("R15", "the rogue was told that a peer is frozen: %+v", lie)
		}
	}
}
