package offsite

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// An archive is slow once slowCopies of the last pacedCopies were. An outage holds up only a few.
	pacedCopies, slowCopies = 32, 24
	// leastSlowCopy is well over what a bucket in the nodes' own region takes.
	leastSlowCopy = 150 * time.Millisecond
)

// Pace tells whether an archive's usual answer holds blocks up. It is safe for concurrent use.
type Pace struct {
	limit time.Duration
	tell  func(reason string)

	mu     sync.Mutex
	took   [pacedCopies]time.Duration
	copies uint
	told   string
}

// NewPace calls tell with how slow the archive is, and with "" once it no longer is.
func NewPace(blockInterval time.Duration, tell func(reason string)) *Pace {
	return &Pace{limit: max(leastSlowCopy, blockInterval/2), tell: tell}
}

// note takes the time of one copy. A nil Pace ignores it.
func (p *Pace) note(took time.Duration) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.took[p.copies%pacedCopies] = took
	p.copies++
	var reason string
	if usual := slices.Sorted(slices.Values(p.took[:]))[pacedCopies-slowCopies]; usual > p.limit {
		reason = fmt.Sprintf("%d of its last %d blocks each waited %v or more for the archive", slowCopies,
			pacedCopies, usual.Truncate(10*time.Millisecond))
	}
	if reason != p.told {
		p.told = reason
		p.tell(reason)
	}
}
