package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// grant is one of the registry's tokens. Several may have one hash.
type grant struct {
	*registry.Token
	services map[string]bool
	// origin is what its calls record of it.
	origin []byte
}

// tokenMark starts no parent. An app's call has none, so its record has its token there, after this mark (G2).
const tokenMark = 2

func originOf(token string) []byte { return append([]byte{tokenMark}, token...) }

// splitOrigin tells which of the two a record has.
func splitOrigin(origin []byte) (token string, parent []byte) {
	if len(origin) > 0 && origin[0] == tokenMark {
		return codec.Text(origin[1:]), nil
	}
	return "", origin
}

type grants map[txn.TokenID][]grant

func grantsOf(r *registry.Registry) grants {
	all := grants{}
	for i, token := range r.Tokens {
		id, g := txn.TokenIDOf(token.Hash), grant{&r.Tokens[i], map[string]bool{}, originOf(token.Name)}
		for _, service := range token.Services {
			g.services[service] = !token.ReadOnly
		}
		all[id] = append(all[id], g)
	}
	return all
}

func (g grant) covers(service string) bool { return g.services["*"] || g.services[service] }

// checkToken refuses a batch's operation unless its token may act as its service now (R25), and notes the token as the
// origin of the operation's calls. The gateway has checked it too, but by an earlier block. See journal/token-fence.md.
func (b *Block) checkToken(batch *txn.Batch, position int, byAdmin bool) (refusal event.Result) {
	op, signer := &batch.Ops[position], batch.Session.Signer
	if b.origin = nil; byAdmin {
		return b.checkAdmin(signer, op)
	}
	if refusal = b.refuseUnaware(batch.Session, op); refusal.Code.Refusal() || op.IsGatewaysOwn() {
		return refusal
	}
	if batch.Tokens == nil {
		if b.settings.TokensWithdrawn && signer != b.settings.Admin {
			refusal = refuse(event.Rejected, "the gateway did not name the token; if this lasts, upgrade the gateway")
			refusal.RetryAfter = b.env.Interval
		}
		return refusal
	}
	live := false
	for _, g := range b.settings.grants[batch.Tokens[position]] {
		if g.Expired(b.clockMs) {
			continue
		}
		if live = true; g.covers(op.Service) {
			b.origin = g.origin
			return refusal
		}
	}
	if live {
		return refuse(event.Rejected, "the token no longer covers service %q", op.Service)
	}
	return event.Result{Code: event.Revoked}
}

// checkAdmin lets an admin's key act as any service only where it could give itself a token for that (G1).
func (b *Block) checkAdmin(signer registry.Key, op *txn.Op) (refusal event.Result) {
	if op.Kind != txn.Admin && !b.settings.ActsAlone(signer) {
		return refuse(event.Rejected, "an admin's key signs only changes while they need %d keys", b.settings.Need())
	}
	b.origin = originOf("key:" + b.settings.Holder(signer).Name)
	return refusal
}

// noteWithdrawal marks a registry that takes anything away from a token, now or when it expires.
func (b *Block) noteWithdrawal(next *registry.Registry) {
	if next.TokensWithdrawn {
		return
	}
	kept := grantsOf(next)
	limited := func(t registry.Token) bool { return t.ExpiresMs != 0 || t.ReadOnly }
	next.TokensWithdrawn = slices.ContainsFunc(next.Tokens, limited) ||
		slices.ContainsFunc(b.settings.Tokens, func(token registry.Token) bool {
			left := kept[txn.TokenIDOf(token.Hash)]
			return slices.ContainsFunc(token.Services, func(had string) bool {
				return !slices.ContainsFunc(left, func(g grant) bool { return g.covers(had) })
			})
		})
}
