package broker

import "tidewater.example/ferry/internal/codec"

// Allowance is how much more queued work a block gives to one service's handlers (R9).
type Allowance uint8

// The allowances.
const (
	Unlimited Allowance = iota
	// Limited has room for one more run at least.
	Limited
	Spent
)

// EncodeLimits gives Env.Limits. It takes the most runs for each service, in the registry's order, with zero for no limit.
func EncodeLimits(runs []uint64) []byte {
	for len(runs) > 0 && runs[len(runs)-1] == 0 {
		runs = runs[:len(runs)-1]
	}
	return codec.AppendUints(nil, runs...)
}

// quota is one service's limit in this block, if it is not zero, and its runs so far.
type quota struct{ most, used uint64 }

// readLimits accepts any bytes, since they come from the block's proposer. What does not decode sets no limit.
func readLimits(encoded []byte, services int) (quotas []quota) {
	for in := codec.NewReader(encoded); in.Len() > 0 && in.Err() == nil && len(quotas) < services; {
		quotas = append(quotas, quota{most: in.Uint()})
	}
	return quotas
}

// allowance is that of the service at this ledger's end of the pair.
func (b *Block) allowance(p *pair) Allowance {
	if b.env.Allow == nil && b.quotas == nil {
		return Unlimited
	}
	name := p.name.To
	if p.source {
		name = p.name.From
	}
	if b.env.Allow != nil {
		return b.env.Allow(name)
	}
	switch q := b.quotaOf(b.settings.services[name]); {
	case q == nil || q.most == 0:
		return Unlimited
	case q.used < q.most:
		return Limited
	}
	return Spent
}

func (b *Block) quotaOf(s *service) *quota {
	if s == nil || s.position >= len(b.quotas) {
		return nil
	}
	return &b.quotas[s.position]
}
