package inspect

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// rootsAfter is how long a route's calls go without an ack before its trust roots are compared.
	rootsAfter = 2 * time.Second
	// rootRoutes bounds the routes whose roots one snapshot compares, and rootsWait the time for that.
	rootRoutes, rootsWait = 8, time.Second
)

// compareRoots marks the routes that stand still and whose destination holds another trust root than their source
// uses. Any node tells anyone its roots, so this needs no key of the other end.
func (in *Inspector) compareRoots(ctx context.Context, s *Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, rootsWait)
	defer cancel()
	var suspects []*Route
	held := map[string]*map[string]string{}
	for i := range s.Routes {
		r := &s.Routes[i]
		waits := r.Source != nil && (r.Source.awaitsAnswer() || r.Lag() > 0) && r.Source.Acked < r.Source.Head &&
			s.Taken.Sub(r.Source.OldestUnacked) > rootsAfter
		// A rotation that no relay has carried yet looks the same, so some relay must be there.
		reaches := func(relay Relay) bool { return slices.Contains(relay.Reaches, r.From) }
		if waits && len(suspects) < rootRoutes && slices.ContainsFunc(s.Relays, reaches) {
			suspects, held[r.From], held[r.To] = append(suspects, r), new(map[string]string), new(map[string]string)
		}
	}
	var asking sync.WaitGroup
	for name, roots := range held {
		asking.Go(func() { *roots = in.rootsOf(ctx, s.Ledger(name)) })
	}
	asking.Wait()
	differs := func(from, to string) bool {
		used, trusted := (*held[from])[from], (*held[to])[from]
		if in.network.Ledger(from).Traits().Attached { // Its root moves on with each delivery.
			used, trusted = chainOf(used), chainOf(trusted)
		}
		return used != "" && trusted != "" && used != trusted
	}
	for i := range s.Routes {
		r := &s.Routes[i]
		if slices.ContainsFunc(suspects, func(o *Route) bool { return o == r || o.From == r.To && o.To == r.From }) {
			r.OtherRoot = differs(r.From, r.To)
			r.otherChain = r.OtherRoot && in.network.Ledger(r.From).Traits().Attached
		}
	}
}

// chainOf is the chain's ID in an encoded root of a Cosmos chain, and otherwise empty.
func chainOf(encoded string) string {
	root, err := route.DecodeTrustRoot([]byte(encoded))
	if err != nil || root.Kind != cosmos.Kind {
		return ""
	}
	decoded, _ := cosmos.DecodeRoot(root.Data) // One that is malformed has no ID.
	return decoded.ChainID
}

// rootsOf returns the encoded roots that most of a ledger's nodes give, if those are too many to be faulty.
func (in *Inspector) rootsOf(ctx context.Context, l *Ledger) map[string]string {
	if l == nil {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(in.probes[l.Name]), func(p probe) bool {
		return p.Role != netfile.RoleLedger
	})
	w := witnesses[map[string][]byte]{make([]map[string][]byte, len(nodes)), light.EnoughNamed(len(nodes))}
	var asking sync.WaitGroup
	for i, p := range nodes {
		if !slices.ContainsFunc(l.Down, func(d Down) bool { return d.Name == p.Name }) {
			asking.Go(func() {
				answer, _ := memberv1connect.NewMemberServiceClient(p.link.Client).Exchange(ctx,
					&memberv1.ExchangeRequest{Roots: true, DigestOnly: true})
				w.answers[i] = answer.GetRoots()
			})
		}
	}
	asking.Wait()
	roots := map[string]string{}
	for _, listed := range in.network.Ledgers {
		root, count := commonest(w, func(said map[string][]byte) string { return string(said[listed.Name]) })
		if count >= w.enough {
			roots[listed.Name] = root
		}
	}
	return roots
}

func wrongRoot(r *Route) Finding {
	if r.otherChain {
		return routeFinding(WrongRoot, r,
			fmt.Sprintf("%s says that it runs under another chain ID than %s trusts, so no relay can deliver", r.From,
				r.To),
			remedy(ExpiredRoot, r.To, r.From))
	}
	return routeFinding(WrongRoot, r,
		fmt.Sprintf("%s holds another trust root for %s than %[2]s says that it uses, so no relay can deliver", r.To,
			r.From),
		fmt.Sprintf("unless %[2]s has rotated and no relay reaches both, confirm its validators with its admin, and "+
			"have that of %[1]s run `ferry admin peer trust %[1]s %[2]s --validators KEY,...`", r.To, r.From))
}

// blameRoot reports a wrong trust root on either way of a route that stands still.
func (v *visit) blameRoot(r *Route) bool {
	for _, way := range []Route{*r, v.snapshot.Route(r.To, r.From)} {
		if f := wrongRoot(&way); way.OtherRoot {
			if !slices.Contains(v.Findings, f) {
				v.add(f)
			}
			return true
		}
	}
	return false
}
