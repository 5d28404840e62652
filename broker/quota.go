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
type quota struct{ most, used uint64 }

func readQuotas(limits []byte, services int) (quotas []quota) {
	if len(limits) == 0 {
		return nil
	}
	for _, most := range DecodeLimits(limits, services) {
		quotas = append(quotas, quota{most: most})
	}
	return quotas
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
	case q == nil || q.most == 0:
		return Unlimited
	case q.used < q.most:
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
