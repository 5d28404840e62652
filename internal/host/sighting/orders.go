package sighting

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// Another ledger's orders are lent without their authors, who may have left it. They go in two bundles, whose names
// stand in place of a node's key. A release that knows only lists finds no such node, and passes over them.
const (
	// vouchedOrders were left with the lender, or vouched for by more of its siblings than may lie.
	vouchedOrders = "orders"
	// otherOrders are the rest. Lending never makes them vouched for, so a liar's cannot crowd out those that are.
	otherOrders = "rumours"
	// mostBundles is for how many ledgers a lender may leave each. A new disk may not know of them all yet.
	mostBundles = 256
)

// isBundle takes the name of a file, or a lent list's node.
func isBundle(name string) bool {
	return authorOf(name) == vouchedOrders || authorOf(name) == otherOrders
}

// ordersOf returns an answer's worth of a ledger's dismissals, of which the node vouches for the first few. It takes
// the names of that ledger's files.
func (b *Book) ordersOf(peer string, names []string) (untrusted [][]byte, vouched int) {
	var bundles [][][]byte
	votes := map[string]int{}
	for _, name := range names {
		kind, lender, _ := strings.Cut(name, ".")
		if isDismissal(name) {
			untrusted = withNew(untrusted, attestationsIn(ReadList(filepath.Join(b.listsOf(peer), name)))...)
		} else if _, err := identity.ParsePublicKey(lender); err == nil && isBundle(name) {
			bundle := attestationsIn(ReadList(filepath.Join(b.listsOf(peer), name)))
			bundles = append(bundles, bundle)
			for _, order := range bundle {
				if kind == vouchedOrders {
					votes[string(order)]++
				}
			}
		}
	}
	var others [][]byte
	for _, order := range inTurns(bundles) {
		if votes[string(order)] > len(b.config.Siblings.Get())/3 {
			untrusted = withNew(untrusted, order)
		} else {
			others = append(others, order)
		}
	}
	return withNew(untrusted, others...), len(untrusted)
}

// inTurns takes the first of each bundle, then the second, and so on, so that no lender fills an answer alone.
func inTurns(bundles [][][]byte) (orders [][]byte) {
	for turn := range mostAttestations {
		for _, bundle := range bundles {
			if turn < len(bundle) {
				orders = append(orders, bundle[turn])
			}
		}
	}
	return orders
}

// keepBundle adds to a file of the lender's own. What it lent before stays, since it may have lost its disk.
func (b *Book) keepBundle(lender identity.PublicKey, lent *sightingv1.LendResponse) error {
	peer, name := lent.GetLedger(), authorOf(lent.GetNode())+"."+lender.String()
	if !route.ValidName(peer) || peer == b.config.Ledger {
		return nil
	}
	b.keeping.Lock()
	defer b.keeping.Unlock()
	kept := attestationsIn(ReadList(filepath.Join(b.listsOf(peer), name)))
	orders := withNew(attestationsIn(lent.GetList()), kept...)
	all, _ := filepath.Glob(filepath.Join(b.listsOf("*"), name)) // The pattern is sound.
	if slices.EqualFunc(orders, kept, bytes.Equal) || kept == nil && len(all) >= mostBundles {
		return nil
	}
	encoded, _ := proto.Marshal(bundleOf(orders)) // It has only numbers and bytes.
	b.longest.Store(max(b.longest.Load(), int64(len(encoded))))
	defer wake.Raise(b.unshelved)
	return b.writeList(peer, name, encoded)
}

// bundleOf leaves out those that would make it longer than a sibling reads.
func bundleOf(orders [][]byte) *sightingv1.KeepRequest {
	bundle := new(sightingv1.KeepRequest)
	for _, order := range orders {
		bundle.Handovers = append(bundle.Handovers, &sightingv1.Handover{Height: math.MaxUint64, Attestation: order})
		if proto.Size(bundle) > mostListBytes {
			bundle.Handovers = bundle.GetHandovers()[:len(bundle.GetHandovers())-1]
		}
	}
	return bundle
}

func attestationsIn(list *sightingv1.KeepRequest) (untrusted [][]byte) {
	for _, handover := range list.GetHandovers() {
		untrusted = withNew(untrusted, handover.GetAttestation())
	}
	return untrusted
}

// withNew adds to an answer those that it lacks and has room for.
func withNew(answer [][]byte, untrusted ...[]byte) [][]byte {
	for _, next := range untrusted {
		isNext := func(other []byte) bool { return bytes.Equal(other, next) }
		fits := len(answer) < mostAttestations && len(next) <= limit.AttestationBytes
		if fits && !slices.ContainsFunc(answer, isNext) {
			answer = append(answer, next)
		}
	}
	return answer
}
