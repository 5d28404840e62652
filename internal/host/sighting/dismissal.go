package sighting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/route"
)

// A dismissal is a member's own signed word that its validators are not to run again. Other members show it to them
// among the attestations, and only they can check it. See journal/dismissals.md.

// dismissalSuffix ends the name of the list in which a node's dismissal is kept. That list is after every block.
const dismissalSuffix = ".dismissal"

// ErrUnsure is the answer of a node that lacks blocks of its own ledger, or knows of a settlement.
var ErrUnsure = errors.New("it cannot deny a settlement")

// Dismiss leaves one with a node of another member. The key is that of a node of the ledger that it is about.
func Dismiss(ctx context.Context, node ledger.Node, key ed25519.PrivateKey, dismissal []byte) error {
	link, err := dial(node, key)
	if err != nil {
		return err
	}
	defer link.Close()
	_, err = sightingv1connect.NewSightingServiceClient(link.Client).Dismiss(ctx,
		&sightingv1.DismissRequest{Dismissal: dismissal})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil // Its release keeps none.
	}
	return err
}

// Dismissals returns what a node of another member holds of a ledger that is after every block, among other things.
// With that it returns ErrUnsure, if the node does not deny that its ledger has settled with that one. The record is
// as in a Question.
func Dismissals(
	ctx context.Context, node ledger.Node, key ed25519.PrivateKey, of string, record []byte,
) (untrusted [][]byte, _ error) {
	link, err := dial(node, key)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	return dismissalsAt(ctx, link, of, record)
}

func dismissalsAt(ctx context.Context, link *rpc.Client, of string, record []byte) (untrusted [][]byte, _ error) {
	seen, err := askAfterEveryBlock(ctx, link, of, record)
	if seen.GetUnsure() {
		err = ErrUnsure
	}
	return Bounded(seen.GetAttestations()), err
}

func askAfterEveryBlock(
	ctx context.Context, link *rpc.Client, of string, record []byte,
) (*sightingv1.AttestationsResponse, error) {
	client := sightingv1connect.NewSightingServiceClient(link.Client)
	seen, err := client.Attestations(ctx, &sightingv1.AttestationsRequest{Next: math.MaxUint64, Ledger: of})
	// The record takes a request of its own, since few nodes need it, and an earlier release refuses a long one.
	mayBeStranger := connect.CodeOf(err) == connect.CodePermissionDenied || seen.GetUnsure() && !seen.GetSettled()
	if mayBeStranger && record != nil {
		request := &sightingv1.AttestationsRequest{Next: math.MaxUint64, Ledger: of, Record: record}
		if more, failure := client.Attestations(ctx, request); failure == nil && more.GetSettled() {
			seen = more
		}
	}
	return seen, err
}

// answerStranger shows another ledger's orders to anyone, since its record may no longer list the nodes that they have
// replaced. They have only public keys and signatures. A settlement has calls and results, so it is only for a node
// that its member has added since the last record that came here. A sibling's note is for nobody.
func (s service) answerStranger(
	ctx context.Context, request *sightingv1.AttestationsRequest,
) (*sightingv1.AttestationsResponse, error) {
	peer := request.GetLedger()
	if request.GetNext() != math.MaxUint64 || peer == s.config.Ledger || !route.ValidName(peer) {
		return nil, refuseStranger()
	}
	done, err := s.awaitReading(ctx, strangers)
	if err != nil {
		return nil, err
	}
	defer done()
	response := &sightingv1.AttestationsResponse{Unsure: true}
	response.Attestations, _ = s.ordersOf(peer, s.listNames(peer))
	if caller, shown := rpcserver.Caller(ctx); shown && s.config.IsAdded != nil && request.GetRecord() != nil {
		settlement := s.settlementWith(peer)
		if settlement != nil && s.config.IsAdded(peer, caller, request.GetRecord()) {
			response.Settled, response.Applied = true, SignApplied(s.config.Key, settlement)
			response.Attestations = Bounded(slices.Insert(response.GetAttestations(), 0, settlement))
		}
	}
	if len(response.GetAttestations()) == 0 {
		return nil, refuseStranger()
	}
	return response, nil
}

func isDismissal(name string) bool { return strings.Contains(name, dismissalSuffix) }

func (s service) Dismiss(
	ctx context.Context, request *sightingv1.DismissRequest,
) (_ *sightingv1.DismissResponse, err error) {
	caller, _ := rpcserver.Caller(ctx)
	peers := s.ledgersOfCaller(ctx)
	if slices.Contains(peers, s.config.Ledger) {
		peers = []string{s.config.Ledger} // A sibling's note is not for a member that lists its key too.
	}
	for _, peer := range peers {
		err = errors.Join(err, s.keepDismissal(peer, caller, request.GetDismissal()))
	}
	return &sightingv1.DismissResponse{}, err
}

func (b *Book) keepDismissal(peer string, author identity.PublicKey, dismissal []byte) error {
	// One that is not later than the last would be dropped.
	at := max(time.Now().UnixMilli(), b.keptDismissal(peer, author).GetTimeUnixMs()+1)
	return b.keepAs(peer, author.String()+dismissalSuffix, listOf(nil, &sightingv1.Handover{
		Height: math.MaxUint64, TimeUnixMs: at, Attestation: dismissal,
	}))
}

func (b *Book) keptDismissal(peer string, author identity.PublicKey) *sightingv1.Handover {
	return lastOf(ReadList(filepath.Join(b.listsOf(peer), author.String()+dismissalSuffix)))
}

// KeepOwnDismissal returns once the node has on its disk what Dismiss leaves with a sibling.
func (c Config) KeepOwnDismissal(dismissal []byte) error {
	return (&Book{config: c}).keepDismissal(c.Ledger, identity.Public(c.Key), dismissal)
}

// OwnDismissal returns what KeepOwnDismissal has last kept, or nil.
func (c Config) OwnDismissal() []byte {
	return (&Book{config: c}).keptDismissal(c.Ledger, identity.Public(c.Key)).GetAttestation()
}

// OwnDismissals returns the last that each of the ledger's own nodes has left with this one.
func (c Config) OwnDismissals() (untrusted [][]byte) {
	dir := (&Book{config: c}).listsOf(c.Ledger)
	lists, _ := os.ReadDir(dir) // Usually there is none, and the members are asked anyway.
	for _, list := range lists {
		if isDismissal(list.Name()) {
			untrusted = append(untrusted, lastOf(ReadList(filepath.Join(dir, list.Name()))).GetAttestation())
		}
	}
	return untrusted
}

// settlementWith returns nil unless the ledger has closed its routes with a peer.
func (b *Book) settlementWith(peer string) []byte {
	if found, is := b.settlements.Load(peer); is {
		return found.([]byte)
	} else if b.config.Settlement == nil {
		return nil
	}
	change := b.config.Settlement(peer)
	if change != nil {
		b.longest.Store(max(b.longest.Load(), int64(len(change))))
		b.settlements.Store(peer, change)
	}
	return change
}
