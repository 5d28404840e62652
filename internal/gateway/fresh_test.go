package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/registry"
)

// nodeAt is one of four validators. It has a height, and no calls.
type nodeAt struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	height  uint64
	pending bool
}

func (n nodeAt) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{Height: n.height, Pending: n.pending}, nil
}

func (n nodeAt) Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	var validators []ed25519.PublicKey
	for seat := range byte(4) {
		validators = append(validators, bytes.Repeat([]byte{seat}, ed25519.PublicKeySize))
	}
	settings := registry.Registry{Root: comet.Root(validators)}
	return &ledgerv1.RegistryResponse{Height: n.height, Registry: settings.Encode()}, nil
}

func (n nodeAt) Pairs(context.Context, *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	return &ledgerv1.PairsResponse{Height: n.height}, nil
}

// asAnyService returns the context of a request whose token covers every service.
func asAnyService(t *testing.T, g *gateway) context.Context {
	g.access.Store(&access{})
	own := &grant{ledger: g.name, all: true, life: t.Context(), shares: newShares()}
	own.historyReads = make(chan struct{}, 1)
	ctx := context.WithValue(t.Context(), holderKey{}, &quota.Holder{Memory: &g.memory, Token: &own.memory})
	return context.WithValue(ctx, grantKey{}, own)
}

func TestNoAnswerComesFromAFeedThatTrailsARead(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, nodeAt{height: 6})
	g.feed.Start(&ledgerv1.InfoResponse{Height: 5, TimeUnixMs: 1000}, time.Now())
	ctx := asAnyService(t, g)
	if _, err := g.Pairs(ctx, &ferryv1.PairsRequest{}); err != nil {
		t.Fatal(err)
	}
	g.feed.SetLost(true)
	listing := &ferryv1.ListCallsRequest{Service: "echo", Cursor: &ferryv1.Cursor{Height: 6}}
	_, errList := g.ListCalls(ctx, listing)
	_, errInfo := g.Info(ctx, nil)
	_, errQuery := g.Query(ctx, &ferryv1.QueryRequest{Service: "new"})
	for method, err := range map[string]error{"ListCalls": errList, "Info": errInfo, "Query": errQuery} {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%s, from block 5 after a read at block 6: %v", method, err)
		}
	}

	g.feed.SetLost(false)
	go g.feed.Publish(&ledgerv1.Block{Height: 6, TimeUnixMs: 1100})
	if info, err := g.Info(ctx, nil); info.GetHeight() != 6 {
		t.Errorf("once the feed has caught up: %v, %v", info, err)
	}
}

// Promise 1: only the feed's blocks have been noted.
func TestAWitnessAnswersFromNoBlockThatItsFeedLacks(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, nodeAt{height: 6})
	g.witness = new(Witness)
	g.feed.Start(&ledgerv1.InfoResponse{Height: 5, TimeUnixMs: 1000}, time.Now())
	ctx := asAnyService(t, g)
	if answer, err := g.Pairs(ctx, &ferryv1.PairsRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("before the feed has block 6: %v, %v", answer, err)
	}
	go g.feed.Publish(&ledgerv1.Block{Height: 6, TimeUnixMs: 1100})
	if _, err := g.Pairs(ctx, &ferryv1.PairsRequest{}); err != nil {
		t.Error(err)
	}
}

// putBack is a node that lacks the block before any that it is asked for.
type putBack struct{ nodeAt }

func (putBack) Follow(context.Context, *ledgerv1.FollowRequest, ledgerv1connect.LedgerServiceFollowServerStream) error {
	return connect.NewError(connect.CodeFailedPrecondition, "it has another history")
}

func TestAGatewayShowsItsBlocksBeforeItLeavesAnotherHistory(t *testing.T) {
	t.Parallel()
	g, shown := gatewayOf(t, putBack{}), false
	g.witness = &Witness{Show: func(context.Context) error { shown = true; return nil }}
	if err := g.followToEnd(t.Context(), time.NewTimer(time.Hour)); !errors.Is(err, ErrOtherHistory) || !shown {
		t.Errorf("it ended with %v, having shown its blocks: %t", err, shown)
	}
}

// firstRead starts a gateway beside these nodes, of which nil is down.
func firstRead(t *testing.T, nodes ...ledgerv1connect.LedgerServiceHandler) (*ferryv1.PairsResponse, error) {
	g := gatewayOf(t, nodes...)
	g.submitter = submit.New(submit.Config{
		Key: identity.NewKey(), Limits: LimitsFor(1000, 1<<20, time.Second, time.Second),
	})
	if err := g.start(t.Context()); err != nil {
		return nil, err
	}
	return g.Pairs(asAnyService(t, g), &ferryv1.PairsRequest{})
}

func TestAGatewayThatStartsAnswersFromNoBlockBeforeOneThatANodeHasSigned(t *testing.T) {
	t.Parallel()
	for _, pending := range []bool{false, true} {
		// Three of four validators are left, and one of them may have signed block 7.
		res, err := firstRead(t, nodeAt{height: 6}, nodeAt{height: 6}, nodeAt{height: 6, pending: pending}, nil)
		if pending && connect.CodeOf(err) != connect.CodeUnavailable || !pending && res.GetHeight() != 6 {
			t.Errorf("block 7 is signed: %t; the read gives %v, %v", pending, res, err)
		}
	}
}

// An idle ledger need never make the block.
func TestAGatewayWaitsForNoBlockThatANodeOnlyClaimsToHaveSigned(t *testing.T) {
	t.Parallel()
	sound := nodeAt{height: 6}
	if res, err := firstRead(t, nodeAt{height: 6, pending: true}, sound, sound, sound); res.GetHeight() != 6 {
		t.Errorf("the read gives %v, %v", res, err)
	}
}

// Block 7 is final. Two of its three signers are down, the third denies it, and the fourth validator is behind.
func TestALiarHidesNoBlockFromAGatewayThatStarts(t *testing.T) {
	t.Parallel()
	liar, behind := nodeAt{height: 6}, nodeAt{height: 6}
	if res, err := firstRead(t, liar, behind, nil, nil); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the read gives %v, %v", res, err)
	}
}
