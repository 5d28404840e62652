package broker

import "tidewater.example/ferry/internal/wire/codec"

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

// EncodeLimits gives Env.Limits. It takes the most runs of each service's queued work, in the registry's order,
// and then likewise of each Send. Zero is no limit. Any orders, as in Env.Orders, come after those.
func EncodeLimits(runs []uint64, orders ...byte) []byte {
	for len(orders) == 0 && len(runs) > 0 && runs[len(runs)-1] == 0 {
		runs = runs[:len(runs)-1]
	}
	return append(codec.AppendUints(nil, runs...), orders...)
}

// A Pool is time that several kinds of work share in a block, from rules 4.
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

// A pooled limit has its runs in its lowest bits, then its pool, and then what one run costs of poolSize.
const (
	runBits, poolBits = 32, 2
	poolSize          = 1 << 16
)

// Pooled is a limit for EncodeLimits whose work also stops once a pool is spent. A pool holds so many such runs.
// Zero runs here means none. Before rules 4 it would be a far higher limit, so it must not be used then.
func Pooled(runs uint64, pool Pool, inPool uint64) uint64 {
	cost := max(1, poolSize/max(1, inPool))
	return (cost<<poolBits|uint64(pool))<<runBits | min(runs, 1<<runBits-1)
}

// PoolsLimits reports whether a version of the rules takes Pooled limits.
func PoolsLimits(rules uint32) bool { return rules >= poolRules }

// RunsOf is the most runs that a limit allows under a version of the rules.
func RunsOf(limit uint64, rules uint32) uint64 {
	if PoolsLimits(rules) {
		return limit & (1<<runBits - 1)
	}
	return limit
}

// DecodeLimits accepts any bytes, since they come from the block's proposer. What does not decode sets no limit.
func DecodeLimits(encoded []byte, services int) []uint64 {
	runs, _ := splitLimits(encoded, services)
	return runs
}

func splitLimits(encoded []byte, services int) (runs []uint64, orders []byte) {
	runs, in := make([]uint64, 2*services), codec.NewReader(encoded)
	for i := 0; i < len(runs) && in.Len() > 0 && in.Err() == nil; i++ {
		runs[i] = in.Uint()
	}
	return runs, in.Rest()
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

func readQuotas(limits []byte, services int, rules uint32) (quotas []quota) {
	if len(limits) == 0 {
		return nil
	}
	pools := new([RestedSends]poolUse)
	for _, limit := range DecodeLimits(limits, services) {
		pool := Pool(limit >> runBits % (1 << poolBits))
		q := quota{most: RunsOf(limit, rules), rested: pool == RestedSends}
		if q.rested {
			pool = SlowSends
		}
		q.pool = &pools[pool]
		if PoolsLimits(rules) {
			q.cost = min(limit>>(runBits+poolBits), poolSize)
		}
		quotas = append(quotas, q)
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
