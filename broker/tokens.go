package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// grants has the services of each token, as the registry writes them.
type grants map[txn.TokenID]map[string]bool

func grantsOf(r *registry.Registry) grants {
	all := grants{}
	for _, token := range r.Tokens {
		id := txn.TokenIDOf(token.Hash)
		if all[id] == nil {
			all[id] = map[string]bool{}
		}
		for _, service := range token.Services {
			all[id][service] = true
		}
	}
	return all
}

// checkToken refuses a batch's operation unless its token may act as its service now (R25). The gateway has checked
// that too, but by an earlier block. See journal/token-fence.md.
func (b *Block) checkToken(batch *txn.Batch, position int) (refusal event.Result) {
	op := &batch.Ops[position]
	if batch.Tokens == nil {
		if b.settings.TokensWithdrawn && batch.Session.Signer != b.settings.Admin {
			refusal = refuse(event.Rejected, "the gateway did not name the token; if this lasts, upgrade the gateway")
			refusal.RetryAfter = b.env.Interval
		}
		return refusal
	}
	switch services := b.settings.grants[batch.Tokens[position]]; {
	case services == nil:
		refusal.Code = event.Revoked
	case !services["*"] && !services[op.Service]:
		refusal = refuse(event.Rejected, "the token no longer covers service %q", op.Service)
	}
	return refusal
}

// noteWithdrawal marks a registry that takes anything away from a token.
func (b *Block) noteWithdrawal(next *registry.Registry) {
	if b.settings.versions.Rules < txn.TokenRules || next.TokensWithdrawn {
		return
	}
	kept := grantsOf(next)
	next.TokensWithdrawn = slices.ContainsFunc(b.settings.Tokens, func(token registry.Token) bool {
		services := kept[txn.TokenIDOf(token.Hash)]
		return !services["*"] && slices.ContainsFunc(token.Services, func(had string) bool { return !services[had] })
	})
}
