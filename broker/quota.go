package broker

import "math"

// Allowance is how many more runs a block gives to one kind of work (R9).
type Allowance uint8

// The allowances.
const (
	Unlimited Allowance = iota
	// Limited has room for one more run at least.
	Limited
	Spent
)

// Work is what one limit covers: a service's Send handler, or else its queued work, which is all its other handlers.
// Queued work that is over its limit waits. A Send cannot, so its call is refused. See journal/slow-handlers.md.
type Work struct {
	Service string
	Send    bool
}

// A Pool is time that several kinds of work share in a block.
type Pool uint8

// The pools. Work that has never been timed has its own, so that slow work cannot keep it from its trial.
const (
	SlowQueued Pool = iota
	SlowSends
	Untimed
	// RestedSends is the pool SlowSends, for services whose turn has come. Calls cannot be put in order as queued work
	// can, so the first of these that finds the pool spent may overdraw it by one run.
	RestedSends
)

// A Limit bounds one kind of work in a block. The zero Limit is none, and any Limit is safe.
type Limit struct {
	Runs uint32
	// Cost, unless it is zero, is what one run takes of Pool. The work then also stops once that is spent, and zero
	// Runs means none.
	Pool Pool
	Cost uint32
}

// poolSize is what a pool holds, in the unit of Limit.Cost.
const poolSize = 1 << 16

// Pooled is a limit of so many runs, in a pool that holds inPool such runs.
func Pooled(runs uint64, pool Pool, inPool uint64) Limit {
	return Limit{uint32(min(runs, math.MaxUint32)), pool, uint32(max(1, poolSize/max(1, inPool)))}
}

// quota is one limit in this block, if it is not zero, and the runs so far.
type quota struct {
	most, used uint64
	// Each run adds cost to what its pool has spent.
	cost   uint64
	pool   *poolUse
	rested bool
}

type poolUse struct {
	spent     uint64
	overdrawn bool
}

func (q *quota) charge() {
	q.pool.overdrawn = q.pool.overdrawn || q.rested && q.pool.spent >= poolSize
	q.used, q.pool.spent = q.used+1, q.pool.spent+q.cost
}

func (q *quota) poolHasRun() bool {
	return q.cost == 0 || q.pool.spent < poolSize || q.rested && q.used == 0 && !q.pool.overdrawn
}

func quotasOf(limits []Limit, services int) []quota {
	if len(limits) == 0 {
		return nil
	}
	quotas, pools := make([]quota, 2*services), new([RestedSends]poolUse)
	for i := range quotas {
		var limit Limit
		if i < len(limits) {
			limit = limits[i]
		}
		rested := limit.Pool >= RestedSends
		if rested {
			limit.Pool = SlowSends
		}
		quotas[i] = quota{
			most: uint64(limit.Runs), cost: uint64(min(limit.Cost, poolSize)), pool: &pools[limit.Pool], rested: rested,
		}
	}
	return quotas
}

// servedLast puts the pairs of pooled work that has had a run behind the others, so that services take turns at a
// pool however many pairs each has.
func (b *Block) servedLast(waiting []*pair) []*pair {
	var served []*pair
	unserved := waiting[:0]
	for _, p := range waiting {
		if q := b.quotaOf(p.queuedWork()); q != nil && q.cost > 0 && q.used > 0 {
			served = append(served, p)
		} else {
			unserved = append(unserved, p)
		}
	}
	return append(unserved, served...)
}

// queuedWork is that of the service at this ledger's end of the pair.
func (p *pair) queuedWork() Work {
	if p.source {
		return Work{Service: p.name.From}
	}
	return Work{Service: p.name.To}
}

func (b *Block) allowance(work Work) Allowance {
	if b.skipping.rested[work] {
		return Spent
	}
	return max(b.allowanceOfFuel(work), b.allowanceOfTime(work))
}

func (b *Block) allowanceOfTime(work Work) Allowance {
	if b.env.Allow != nil {
		return b.env.Allow(work)
	}
	switch q := b.quotaOf(work); {
	case q == nil || q.most == 0 && q.cost == 0:
		return Unlimited
	case q.used < q.most && q.poolHasRun():
		return Limited
	}
	return Spent
}

func (b *Block) quotaOf(work Work) *quota {
	if b.quotas == nil {
		return nil
	}
	s, services := b.service(work.Service), len(b.quotas)/2
	switch {
	case s == nil || s.position >= services:
		return nil
	case work.Send:
		return &b.quotas[services+s.position]
	}
	return &b.quotas[s.position]
}
