package directory

import (
	"context"
	"crypto"
	"errors"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/route"
)

// Seek is Exchange with a ledger whose nodes may have moved, and leaves l with those that it asked last.
// It finds them by the records in the answers, so a request for the digest alone finds none.
func (l *Ledger) Seek(
	ctx context.Context, network *netfile.Network, key crypto.Signer, request *memberv1.ExchangeRequest,
) (Answers, error) {
	return pursue(network, l.Origin.Ledger, func(heard *netfile.Network) (Answers, error) {
		l.Nodes = heard.Ledger(l.Origin.Ledger).Nodes
		return Exchange(ctx, *l, key, request)
	})
}

// Views has one ledger as this machine's anchor knows it, and then as the machine's own ledgers do, where they differ.
// Nothing says which is later: an anchor misses a reseat, and a ledger can miss a rotation.
// So a no from any view counts, and a yes takes them all.
type Views []Ledger

// ViewsOf asks the machine's own ledgers whom they trust for l, unless l is one of them.
func ViewsOf(
	ctx context.Context, network *netfile.Network, layout netfile.Layout, l *netfile.Ledger, own []*netfile.Ledger,
) Views {
	views := Views{Of(network, l).KeptIn(layout)}
	if !l.Traits().Consensus || slices.ContainsFunc(own, func(o *netfile.Ledger) bool { return o.Name == l.Name }) {
		return views
	}
	var known []route.TrustRoot
	if anchor, err := views[0].Origin.Anchor(); err == nil && !anchor.Expired() {
		known = append(known, anchor.Root)
	}
	for _, o := range own {
		root, named := Inquiry{Network: network, Layout: layout, Ledger: o.Name}.roots(ctx).InOffice(l.Name)
		if named && !slices.ContainsFunc(known, root.Equal) {
			// It keeps no anchor, since the stored one would take the root's place.
			views, known = append(views, Of(network, new(seating(*l, root)))), append(known, root)
		}
	}
	return views
}

// InOffice returns each different set that a view shows to be in office, and an error if some view shows none.
func (v Views) InOffice(ctx context.Context, network *netfile.Network) (roots []route.TrustRoot, failure error) {
	for i := range v {
		answers, err := v[i].Seek(ctx, network, nil, &memberv1.ExchangeRequest{Roots: true, Held: Held(network)})
		switch root, named := answers.InOffice(v[i].Origin.Ledger); {
		case !named && i == 0:
			failure = errors.Join(errors.New("no quorum answers for those that this machine trusts"), err)
		case !named:
			failure = errors.Join(failure, errors.New("no quorum answers for those that your ledger trusts"), err)
		case !slices.ContainsFunc(roots, root.Equal):
			roots = append(roots, root)
		}
	}
	return roots, failure
}

// Answering returns the last view whose validators answer, or else the first. It is for reading what proves nothing.
func (v Views) Answering(ctx context.Context, network *netfile.Network) Ledger {
	for _, l := range slices.Backward(v) {
		if _, err := l.Seek(ctx, network, nil, &memberv1.ExchangeRequest{Held: Held(network)}); err == nil {
			return l
		}
	}
	return v[0]
}
