package drive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

type request func(context.Context, ferryv1connect.GatewayServiceClient) error

// probe makes requests that the ledger's gateways must turn away.
func (l *ledger) probe(ctx context.Context) error {
	peer := l.peers()[0]
	foreign, err := l.network.Token(peer.Name)
	if err != nil {
		return err
	}
	own, err := l.network.Token(l.Name)
	if err != nil {
		return err
	}
	narrow := rand.Text()
	if err := l.network.Ferry(ctx, "admin", "token", "create", l.Name, "narrow", "--services", history.Vault,
		"--hash", fmt.Sprintf("%x", sha256.Sum256([]byte(narrow)))); err != nil {
		return err
	}
	if err := l.awaitToken(ctx, narrow, true); err != nil {
		return err
	}
	for name, r := range l.methods(peer) {
		l.expect(ctx, "tokens", name+" out of scope", narrow, r, ferryv1.Cause_CAUSE_NOT_PERMITTED)
		l.expect(ctx, "tokens", name+" with another ledger's token", foreign, r, ferryv1.Cause_CAUSE_BAD_TOKEN)
		l.expect(ctx, "tokens", name+" with no token", "", r, ferryv1.Cause_CAUSE_BAD_TOKEN)
	}
	l.probeDefaultScope(ctx, narrow)
	if err := l.revoke(ctx, narrow); err != nil {
		return err
	}

	for name, spoil := range map[string]func(*ferryv1.Call){
		"a payload one byte too long": func(c *ferryv1.Call) { c.Payload = make([]byte, escrow.MaxPayload+1) },
		"a timeout over seven days":   func(c *ferryv1.Call) { c.TimeoutMs = 7*24*3600*1000 + 1 },
		"a key of 129 bytes":          func(c *ferryv1.Call) { c.Key = strings.Repeat("k", 129) },
		"no key":                      func(c *ferryv1.Call) { c.Key = "" },
		"a key of the broker's":       func(c *ferryv1.Call) { c.Key = "~probe" },
		"lane 256":                    func(c *ferryv1.Call) { c.Lane = 256 },
	} {
		c := &ferryv1.Call{From: history.Till, To: peer.service(history.Till), Key: "probe"}
		spoil(c)
		l.expect(ctx, "limits", name, own,
			unary(ferryv1connect.GatewayServiceClient.Call, &ferryv1.CallRequest{Call: c}),
			ferryv1.Cause_CAUSE_INVALID)
	}
	return nil
}

// methods returns every method that acts as a service, as the till or the desk.
func (l *ledger) methods(peer *ledger) map[string]request {
	type client = ferryv1connect.GatewayServiceClient
	c := &ferryv1.Call{From: history.Till, To: peer.service(history.Till), Key: "probe"}
	out := &ferryv1.Pair{From: l.service(history.Till), To: c.To}
	in := &ferryv1.Pair{From: c.To, To: l.service(history.Desk)}
	return map[string]request{
		"Call":            unary(client.Call, &ferryv1.CallRequest{Call: c}),
		"Lookup":          unary(client.Lookup, &ferryv1.LookupRequest{Service: history.Till, Key: "s0"}),
		"Lookup by index": unary(client.Lookup, &ferryv1.LookupRequest{Pair: out, Index: 1}),
		"Withdraw":        unary(client.Withdraw, &ferryv1.WithdrawRequest{Service: history.Till, Key: "probe"}),
		"Cancel":          unary(client.Cancel, &ferryv1.CancelRequest{Service: history.Till, Key: "s0"}),
		"Prove":           unary(client.Prove, &ferryv1.ProveRequest{Service: history.Till, Key: "s0"}),
		"Query":           unary(client.Query, &ferryv1.QueryRequest{Service: history.Till, Input: []byte("0")}),
		"Pairs":           unary(client.Pairs, &ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{out}}),
		"Vote": unary(client.Vote, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{
			{Pair: in, Votes: []*ferryv1.Vote{{Index: 1}}}}}),
		"Outcomes": streaming(client.Outcomes, &ferryv1.OutcomesRequest{Services: []string{history.Till}}),
		"Offers":   streaming(client.Offers, &ferryv1.OffersRequest{Service: history.Desk}),
		"Verdicts": streaming(client.Verdicts, &ferryv1.VerdictsRequest{Service: history.Desk}),
		"EarlyVerdicts": streaming(client.EarlyVerdicts,
			&ferryv1.EarlyVerdictsRequest{Service: history.Till}),
	}
}

func unary[Request, Response any](
	method func(ferryv1connect.GatewayServiceClient, context.Context, Request) (Response, error),
	message Request) request {
	return func(ctx context.Context, client ferryv1connect.GatewayServiceClient) error {
		_, err := method(client, ctx, message)
		return err
	}
}

func streaming[Request, Response any, Stream interface {
	Receive() (Response, error)
	Close() error
}](
	method func(ferryv1connect.GatewayServiceClient, context.Context, Request) (Stream, error), message Request,
) request {
	return func(ctx context.Context, client ferryv1connect.GatewayServiceClient) error {
		stream, err := method(client, ctx, message)
		if err != nil {
			return err
		}
		defer stream.Close()
		_, err = stream.Receive()
		return err
	}
}

func (l *ledger) expect(ctx context.Context, promise, name, token string, r request, want ferryv1.Cause) {
	got := "accepted"
	_ = insist(ctx, func() error {
		err := r(ctx, l.pick().as(token))
		if err == nil {
			got = "accepted"
			return nil
		}
		if f := failure(err); !unreachable(f.Cause) {
			got = f.Cause.String()
			return nil
		}
		got = err.Error()
		return err
	})
	l.found(promise, name, want.String(), got)
}

func (l *ledger) found(promise, name, want, got string) {
	note(l.driver, &l.history.Probes, history.Probe{Promise: promise, Name: l.Name + ": " + name, Want: want, Got: got})
}

// revoke removes the narrow token while it has a stream open, which must end.
func (l *ledger) revoke(ctx context.Context, token string) error {
	stream, err := l.pick().as(token).Outcomes(ctx, &ferryv1.OutcomesRequest{Live: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := stream.Receive(); err != nil {
		return err
	}
	if err := l.network.Ferry(ctx, "admin", "token", "remove", l.Name, "narrow"); err != nil {
		return err
	}
	for err == nil {
		_, err = stream.Receive()
	}
	l.found("tokens", "a stream whose token is revoked", ferryv1.Cause_CAUSE_BAD_TOKEN.String(),
		failure(err).Cause.String())
	return l.awaitToken(ctx, token, false)
}

// awaitToken waits until every gateway takes the token, or until every one turns it away.
func (l *ledger) awaitToken(ctx context.Context, token string, valid bool) error {
	return insist(ctx, func() error {
		for _, g := range l.gateways {
			_, err := ask(ctx, g, g.as(token).Info, &ferryv1.InfoRequest{})
			if err == nil && !valid {
				return fmt.Errorf("%s still takes a revoked token", g.Name)
			}
			if err != nil && (valid || failure(err).Cause != ferryv1.Cause_CAUSE_BAD_TOKEN) {
				return fmt.Errorf("%s: %w", g.Name, err)
			}
		}
		return nil
	})
}

// probeDefaultScope asks for all outcomes with a token whose one service has made no call.
func (l *ledger) probeDefaultScope(ctx context.Context, token string) {
	var stream history.Stream
	open := func(ctx context.Context, g *gateway, from *ferryv1.Cursor, take func(response) bool) error {
		return outcomesOf(ctx, &gateway{GatewayServiceClient: g.as(token)},
			&ferryv1.OutcomesRequest{Cursor: from}, take)
	}
	through := l.height.Load()
	l.unfinished("reading outcomes with a narrow token",
		l.tail(ctx, open, &stream, false, func([]history.Event) bool { return stream.Next.Height <= through }))
	l.found("tokens", "other services' outcomes", "0", fmt.Sprint(len(stream.Events)))
}
