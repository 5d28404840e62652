package process

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/signature"
)

const (
	// dismissalsAtOnce bounds the handshakes of a restore in a large network.
	dismissalsAtOnce = 32
	dismissWithin    = 10 * time.Second
	longestTellGap   = 10 * time.Minute
	// mostSigners is the most that an order needs, since a member shows only so many dismissals in one answer.
	mostSigners = 16

	unseatingDomain = "ferry/unseating/v1"
)

// unseating is one machine's word that an order has been carried out. Only one that was given the order includes it.
type unseating struct {
	Order      *Reseating `json:"order,omitempty"`
	Generation Generation `json:"generation"`
	// Signatures are by the keys of the order's validators that the machine has.
	Signatures map[identity.PublicKey][]byte `json:"signatures"`
}

func unseatingsIn(untrusted [][]byte) (shown []unseating) {
	for _, encoded := range untrusted {
		var u unseating
		if json.Unmarshal(encoded, &u) == nil {
			shown = append(shown, u)
		}
	}
	return shown
}

// seatedIn is the statement that some validators hold office in a generation.
func (p *process) seatedIn(g Generation, seated route.TrustRoot) []byte {
	out := codec.AppendBytes(codec.AppendBytes([]byte(unseatingDomain), p.Network.Name), p.Ledger.Name)
	out = codec.AppendBytes(codec.AppendUints(out, uint64(p.Ledger.GenesisUnixMS)), g.String())
	return append(out, seated.Encode()...)
}

// signersOf returns those of some validators that have said that they hold office.
func (p *process) signersOf(seated route.TrustRoot, shown []unseating) (signers []identity.PublicKey) {
	for _, key := range quorum.Validators(seated.Data) {
		if slices.ContainsFunc(shown, func(u unseating) bool {
			signature := u.Signatures[identity.PublicKey(key)]
			return signature != nil && ed25519.Verify(key, p.seatedIn(u.Generation, seated), signature)
		}) {
			signers = append(signers, identity.PublicKey(key))
		}
	}
	return signers
}

// unseatedIn returns the generation in which an order has replaced a node's validators, or zero. The admins may never
// have used an order, so it takes the word of more of the new validators than may lie. It spares a node that is in that
// generation, and has yet to copy its block, or in a later one. It passes over all that was said in a generation
// that is overruled.
func (w witnesses) unseatedIn(tip hindsight.Tip, untrusted [][]byte) Generation {
	return w.unseatedBy(tip, slices.DeleteFunc(unseatingsIn(untrusted), func(u unseating) bool {
		return w.isVoid(dismissedSince(replacedIn(u.Generation)).Error())
	}))
}

// wordsIn returns those of one generation.
func wordsIn(g Generation, shown []unseating) []unseating {
	return slices.DeleteFunc(slices.Clone(shown), func(u unseating) bool { return u.Generation != g })
}

// unseatedBy names the generation that most have signed for, since anyone can put an order beside another's name.
func (w witnesses) unseatedBy(tip hindsight.Tip, shown []unseating) (in Generation) {
	later := slices.DeleteFunc(shown, func(u unseating) bool {
		return generation.Compare(w.generation, u.Generation) >= 0
	})
	most := -1
	for _, u := range later {
		if u.Order == nil || !w.isReplacedBy(tip, u.Order) {
			continue
		}
		seated := seatedBy(w.process, u.Order)
		own := len(w.signersOf(seated, wordsIn(u.Generation, later)))
		if own > most && len(w.signersOf(seated, later)) >= min(light.SetOf(seated).Enough(), mostSigners) {
			in, most = u.Generation, own
		}
	}
	return in
}

func (w witnesses) isReplacedBy(tip hindsight.Tip, order *Reseating) bool {
	if order.Network != w.Network.Name || order.Ledger != w.Ledger.Name || order.GenesisMs != w.Ledger.GenesisUnixMS ||
		!order.Replaces(tip.Root) {
		return false
	}
	_, enough := tip.Registry.Approvers(func(key registry.Key) bool { return order.SignedBy(identity.PublicKey(key)) })
	return enough
}

// A dismisser leaves an unseating with the other members' nodes, since the validators that were replaced ask those.
type dismisser struct {
	*process
	word   unseating
	seated route.TrustRoot
	untold []ledger.Node
}

// newDismisser signs for those of the network file's latest validators whose keys these nodes have. It can be used
// despite an error, which says why a key did not sign.
func newDismisser(
	ctx context.Context, nodes []*process, order *Reseating, entered Generation,
) (_ *dismisser, unsigned error) {
	p, roots := nodes[0], nodes[0].Ledger.Roots()
	d := &dismisser{
		process: p, word: unseating{order, entered, map[identity.PublicKey][]byte{}}, seated: roots[len(roots)-1],
	}
	for _, node := range nodes {
		for _, key := range comet.KeysIn(node.Layout.SigningKeys(node.Ledger, node.Index)) {
			isKey := func(validator ed25519.PublicKey) bool { return validator.Equal(key.Public()) }
			if !slices.ContainsFunc(quorum.Validators(d.seated.Data), isKey) {
				continue
			}
			signed, err := signature.By(ctx, key, p.seatedIn(entered, d.seated))
			if unsigned = errors.Join(unsigned, err); err == nil {
				d.word.Signatures[identity.Public(key)] = signed
			}
		}
	}
	mayBeReseated := !entered.IsZero() && len(roots) > 1 && len(d.word.Signatures) > 0
	if order != nil || mayBeReseated {
		for _, peer := range peersOf(p.Latest.withHeard(), p.Ledger) {
			if !p.isAbsent(peer.Name) {
				d.untold = append(d.untold, ledger.NodesOf(peer)...)
			}
		}
	}
	return d, unsigned
}

// tell returns why each node that it could not reach lacks the word.
func (d *dismisser) tell(ctx context.Context) map[string]string {
	var mu sync.Mutex
	var telling errgroup.Group
	telling.SetLimit(dismissalsAtOnce)
	reasons := map[string]string{}
	for _, node := range d.untold {
		telling.Go(func() error {
			if err := d.tellNode(ctx, node); err != nil {
				mu.Lock()
				defer mu.Unlock()
				reasons[node.Name] = err.Error()
			}
			return nil
		})
	}
	_ = telling.Wait() // None fails.
	d.untold = slices.DeleteFunc(d.untold, func(node ledger.Node) bool { return reasons[node.Name] == "" })
	return reasons
}

// keepTelling is for a running node, which may have taken its generation from a sibling or from a vouch.
func (d *dismisser) keepTelling(ctx context.Context) {
	retry := wake.Backoff{First: time.Second, Most: longestTellGap}
	for {
		failed := d.tell(ctx)
		if err := d.keepUntold(); err != nil {
			d.Logger.Warn("cannot note which members have the order", "error", err)
		}
		if len(failed) == 0 || !retry.Wait(ctx) {
			return
		}
	}
}

// tellNode leaves a word that has no order only beside an order which lacks it.
func (d *dismisser) tellNode(ctx context.Context, node ledger.Node) error {
	ctx, cancel := context.WithTimeout(ctx, dismissWithin)
	defer cancel()
	if d.word.Order == nil {
		held, err := sighting.Dismissals(ctx, node, d.PrivateKey, d.Ledger.Name, nil)
		if err != nil && !errors.Is(err, sighting.ErrUnsure) { // Orders are not kept in blocks.
			return err
		} else if !d.addsTo(unseatingsIn(held)) {
			return nil
		}
	}
	encoded, _ := json.Marshal(d.word) // The order was read from JSON.
	return sighting.Dismiss(ctx, node, d.PrivateKey, encoded)
}

// addsTo counts only this generation's words if the order was used in it, since those of an earlier use may be void.
func (d *dismisser) addsTo(held []unseating) bool {
	isOrder := func(u unseating) bool { return u.Order != nil && seatedBy(d.process, u.Order).Equal(d.seated) }
	if own := wordsIn(d.word.Generation, held); slices.ContainsFunc(own, isOrder) {
		held = own
	}
	signers := d.signersOf(d.seated, held)
	return slices.ContainsFunc(held, isOrder) &&
		len(signers) < min(len(d.signersOf(d.seated, append(held, d.word))), mostSigners)
}
