package drive

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// registry is the part of a ledger's registry that only its admin changes, with its peers' trust roots.
type registry struct {
	Admin    string
	Root     trustRoot
	Peers    []peerEntry
	Services []serviceEntry
	Gateways []struct{ Name, Key string }
	Tokens   []map[string]any
	Window   int64 `json:"key_window_s"`
}

type trustRoot struct{ Data []byte }

type peerEntry struct {
	Name         string
	Root         trustRoot
	Send, Accept map[string]uint64
	Suspended    bool
}

type serviceEntry struct {
	Name, Contract string
	Callers        []string
	StallLimitMs   int64 `json:"stall_limit_ms"`
}

// is reports whether the root has just these keys, which are in hex and joined by commas.
func (r trustRoot) is(set string) bool {
	rest := r.Data
	for key := range strings.SplitSeq(set, ",") {
		raw, _ := hex.DecodeString(key)
		before, after, found := bytes.Cut(rest, raw)
		if !found {
			return false
		}
		rest = slices.Concat(before, after)
	}
	return len(rest) < 32
}

func (r *registry) peer(name string) *peerEntry {
	if i := slices.IndexFunc(r.Peers, func(p peerEntry) bool { return p.Name == name }); i >= 0 {
		return &r.Peers[i]
	}
	return &peerEntry{Accept: map[string]uint64{}}
}

func (r *registry) allow(service, caller string) {
	i := slices.IndexFunc(r.Services, func(s serviceEntry) bool { return s.Name == service })
	r.Services[i].Callers = append(r.Services[i].Callers, caller)
}

// trueRegistry asks a node that does not lie.
func (l *ledger) trueRegistry(ctx context.Context) (r *registry, err error) {
	err = l.fresh(ctx, func(n *node, _ *ledgerv1.InfoResponse) error {
		response, err := within(ctx, n.admin().Registry, &ledgerv1.RegistryRequest{})
		if err != nil {
			return err
		}
		r = new(registry)
		return json.Unmarshal(response.Registry, r)
	})
	return r, err
}

// shownRegistry asks the command line, which also asks the liar.
func (l *ledger) shownRegistry(ctx context.Context) (r *registry, err error) {
	err = insist(ctx, func() error {
		output, err := l.network.Command(ctx, "admin", "show", l.Name, "--json").Output()
		if err != nil {
			return err
		}
		r = new(registry)
		return json.Unmarshal(output, r)
	})
	return r, err
}

// auditor keeps the registry that an admin's commands should have made of the first one.
type auditor struct {
	*ledger
	want *registry
}

// raisedTerm is the one that admins raise, and their peers follow (R26).
const raisedTerm = "pair_calls"

// raise is a change that is built on a peer's whole entry, its trust root included.
func (a auditor) raise(ctx context.Context, peer string) error {
	accept := a.want.peer(peer).Accept
	accept[raisedTerm]++
	return a.administer(ctx, "peer", "raise", a.Name, peer, "--accept", fmt.Sprint(raisedTerm, "=", accept[raisedTerm]))
}

// check follows a round of rotate's commands. It wants them all to have taken effect, and nothing else.
func (a auditor) check(ctx context.Context, validators, caller string) error {
	a.want.allow(history.Till, caller)
	for _, peer := range a.peers() {
		if err := a.raise(ctx, peer.Name); err != nil {
			return err
		}
	}
	key, err := a.network.Key("ledgers", a.Name, "admin.key")
	if err != nil {
		return err
	}
	a.want.Admin = fmt.Sprintf("%x", key.Public())
	if err := a.blocks(ctx, 2); err != nil {
		return err
	}
	for name, read := range map[string]func(context.Context) (*registry, error){
		"the registry": a.trueRegistry, "what admin show prints": a.shownRegistry,
	} {
		got, err := read(ctx)
		if err != nil {
			return err
		}
		a.found("admins", name, a.describe(a.want), a.describe(got))
		a.found("admins", name+" has the validators that were asked for", "true", fmt.Sprint(got.Root.is(validators)))
		for _, peer := range a.peers() {
			root := got.peer(peer.Name).Root
			sets, err := a.network.Successors(peer.Name)
			if err != nil {
				return err
			}
			isTrue := bytes.Equal(root.Data, a.want.peer(peer.Name).Root.Data) || slices.ContainsFunc(sets, root.is)
			a.found("admins", name+" has a true root for "+peer.Name, "true", fmt.Sprint(isTrue))
			theirs, err := peer.trueRegistry(ctx)
			if err != nil {
				return err
			}
			first, sends := a.want.peer(peer.Name).Send[raisedTerm], got.peer(peer.Name).Send[raisedTerm]
			follows := first <= sends && sends <= theirs.peer(a.Name).Accept[raisedTerm]
			a.found("admins", name+" sends by terms that "+peer.Name+" accepts", "true", fmt.Sprint(follows))
		}
	}
	return nil
}

// describe leaves out what changes by other hands: trust roots, raisedTerm, and the guests.
func (a auditor) describe(r *registry) string {
	text := fmt.Sprint(r.Admin, r.Gateways, r.Tokens, r.Window)
	for _, s := range r.Services {
		text += fmt.Sprint(s.Name, s.Contract, s.StallLimitMs, slices.Sorted(slices.Values(s.Callers)))
	}
	for _, peer := range a.peers() {
		p := r.peer(peer.Name)
		send := maps.Clone(p.Send)
		delete(send, raisedTerm)
		text += fmt.Sprint(p.Name, send, p.Accept, p.Suspended)
	}
	return text
}
