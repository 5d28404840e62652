package directory

import (
	"context"
	"slices"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/route"
)

// mostRenewals bounds the rolls that a node can have its caller try.
const mostRenewals = 1024

// BeforeRenewals returns the roll with earlier roots of its staked chains, if it then matches a fingerprint, or nil.
// The roll's node supplies those roots, and is trusted with nothing: the fingerprint covers every byte of them.
func (r *Roll) BeforeRenewals(ctx context.Context, matches func(*Roll) bool) (*Roll, error) {
	answers, err := Exchange(ctx, Ledger{Nodes: []netfile.Node{{Address: r.Address}}}, nil,
		&memberv1.ExchangeRequest{Roots: true, FormerRoots: true, DigestOnly: true})
	if err != nil {
		return nil, err
	}
	former := answers.seated[0].GetFormerRoots()
	return r.undo(slices.Concat(former[:min(len(former), mostRenewals)], r.firstRoot()), time.Now(), matches), nil
}

// firstRoot is that of the roll's own ledger, for which `member join` gave a fingerprint before any node ran.
func (r *Roll) firstRoot() []*memberv1.FormerRoot {
	for _, e := range r.Entries {
		if e.Record.Name != r.Ledger {
			continue
		}
		if part, err := netfile.PartOf(e.Record); err == nil && len(part.Ledgers) > 0 {
			return []*memberv1.FormerRoot{{Ledger: r.Ledger, Root: part.Ledgers[0].GenesisRoot().Encode()}}
		}
	}
	return nil
}

// undo takes back one renewal after another, until the roll matches.
func (r *Roll) undo(untrusted []*memberv1.FormerRoot, now time.Time, matches func(*Roll) bool) *Roll {
	earlier, verifiers := &Roll{r.Ledger, r.Address, slices.Clone(r.Entries)}, attest.NewVerifiers()
	for _, former := range untrusted {
		at := slices.IndexFunc(r.Entries, func(e Entry) bool { return e.Record.Name == former.GetLedger() })
		root, err := route.DecodeTrustRoot(former.GetRoot())
		if at < 0 || err != nil || !outlastsNextRenewal(verifiers, root, r.Entries[at].Root, now.UnixMilli()) {
			continue
		}
		if earlier.Entries[at].Root = root; matches(earlier) {
			return earlier
		}
	}
	return nil
}

// outlastsNextRenewal reports whether a route that starts from a former root gets another in time. A root is renewed
// after a third of its life, so its predecessor has over half as long left, and the one before that has less.
func outlastsNextRenewal(verifiers *route.Verifiers, former, present route.TrustRoot, nowMs int64) bool {
	formerMs, expires := verifiers.ExpiresMs(former)
	presentMs, _ := verifiers.ExpiresMs(present)
	return expires && formerMs > nowMs && formerMs-nowMs >= (presentMs-nowMs)/2
}
