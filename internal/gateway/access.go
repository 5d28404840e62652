package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/login"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// access is the registry as of one finalized block. It is replaced whole.
type access struct {
	grants   map[registry.Key]*grant
	services map[string]*registry.Service
	rules    uint32
	expired  map[registry.Key]bool
	// alone says that the ledger has no other gateway.
	alone    bool
	registry *registry.Registry
}

// grant is what one token may do. When the token changes or goes, the grant ends, and with it every
// request that runs under it.
type grant struct {
	ledger string
	// services holds "*" if the token covers all.
	services map[string]bool
	all      bool
	// only is the token's service, if it has just one.
	only     string
	readOnly bool
	life     context.Context
	close    context.CancelCauseFunc
	// login is set in the copy of a request that came with an OIDC token or a certificate.
	login *login.Caller
	// takesOver goes with it, unless the request is a worker's stream, whose operations are its own.
	takesOver bool
	*shares
}

// shares are what all of a token's requests have in common.
type shares struct {
	// requests and uploads are its parts of the gateway's allowances.
	requests, uploads atomic.Int64
	connections       quota.Connections
	// waits has its part for each peer, as an *atomic.Int64.
	waits sync.Map
	held  submit.Usage
	// historyReads has a value for each request that is reading old blocks from the ledger.
	historyReads chan struct{}
	// reads has one for each of its reads in turn, and archiveReads for each look-up that waits for the archive.
	reads, archiveReads chan struct{}
	// queries has one for each of its queries at the ledger, and inboxReads for each read that its workers need.
	queries, inboxReads chan struct{}
	lookups             sharedLookups
	// These are its parts of the gateway's memory.
	memory, blockMemory quota.Holdings
	decoding            *semaphore.Weighted
}

func newShares() *shares {
	turns := func(count int) chan struct{} { return make(chan struct{}, count) }
	return &shares{
		historyReads: turns(maxHistoryReads), reads: turns(maxTokenReads), archiveReads: turns(maxTokenArchiveReads),
		queries: turns(maxQueries / 2), inboxReads: turns(maxInboxReads / 2),
		lookups: sharedLookups{slots: turns(lookupReads)}, decoding: semaphore.NewWeighted(decodingBytes),
	}
}

// replace installs a registry. Tokens that it leaves as they were keep their grants.
func (g *gateway) replace(r *registry.Registry, expired map[registry.Key]bool) {
	next := &access{grants: map[registry.Key]*grant{}, services: map[string]*registry.Service{}}
	next.rules, next.expired, next.alone = r.InForce().Rules, expired, len(r.Gateways) < 2
	next.registry = r
	for _, service := range r.Services {
		next.services[service.Name] = &service
	}
	for _, token := range r.Tokens {
		t := next.grants[token.Credential()]
		if t == nil {
			t = &grant{ledger: g.name, services: map[string]bool{}, readOnly: token.ReadOnly, shares: newShares()}
			t.held.Token = txn.TokenIDOf(token.Hash)
			t.life, t.close = context.WithCancelCause(context.Background())
			next.grants[token.Credential()] = t
		}
		for _, service := range token.Services {
			t.services[service], t.only = true, service
		}
		t.all = t.services["*"]
		if t.all || len(t.services) != 1 {
			t.only = ""
		}
	}
	var before map[registry.Key]*grant
	if old := g.access.Load(); old != nil {
		before = old.grants
	}
	for hash, old := range before {
		if t := next.grants[hash]; t != nil && maps.Equal(t.services, old.services) && t.readOnly == old.readOnly &&
			t.held.Token == old.held.Token {
			next.grants[hash] = old
		}
	}
	g.access.Store(next)
	g.documents.Wake()
	for hash, old := range before {
		if t := next.grants[hash]; t == nil && expired[hash] {
			old.close(errExpired)
		} else if t == nil {
			old.close(cause.Error(cause.Final(ferryv1.Cause_CAUSE_BAD_TOKEN, "the token has been revoked")))
		} else if t != old {
			old.close(cause.Error(cause.Unavailable("the token's services have changed; send the request again")))
		}
	}
}

// ended returns the error for a request whose grant is over. Cancellation reaches a request's context a
// moment later, so whatever acts for a long-lived request asks here first.
func (t *grant) ended() error {
	if t.life.Err() == nil && t.login != nil {
		return endOf(t.login)
	}
	return context.Cause(t.life)
}

func (t *grant) covers(service string) bool { return t.all || t.services[service] }

// service resolves a name as an app wrote it to a local service that the token covers.
func (t *grant) service(name string) (string, *ferryv1.Failure) {
	if name == "" {
		if t.only == "" {
			return "", cause.Invalid("name the service: the token does not have exactly one")
		}
		return t.only, nil
	}
	if ledger, service, qualified := strings.Cut(name, "/"); qualified {
		if ledger != t.ledger {
			return "", cause.Invalid("service %.140q is not on ledger %s, which this gateway serves", name, t.ledger)
		}
		name = service
	}
	if !t.covers(name) {
		return "", cause.Final(ferryv1.Cause_CAUSE_NOT_PERMITTED, "the token does not cover service %.80q", name)
	}
	return name, nil
}

// registered is grant.service for a request that would otherwise wait for ever on a mistyped name.
func (g *gateway) registered(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure) {
	name, failure := grantOf(ctx).service(name)
	if failure == nil && g.access.Load().services[name] == nil {
		failure = g.levelNow(ctx)
	}
	if failure != nil {
		return nil, failure
	}
	service := g.access.Load().services[name]
	if service == nil {
		return nil, cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "ledger %s has no service %.80q", g.name, name)
	}
	return service, nil
}

// Info implements the API.
func (g *gateway) Info(ctx context.Context, _ *ferryv1.InfoRequest) (*ferryv1.InfoResponse, error) {
	if failure := g.catchUp(ctx); failure != nil {
		return nil, cause.Error(failure)
	}
	t := grantOf(ctx)
	services := slices.Sorted(maps.Keys(g.access.Load().services))
	services = slices.DeleteFunc(services, func(service string) bool { return !t.covers(service) })
	return &ferryv1.InfoResponse{
		Series: true,
		Ledger: g.name, Height: g.feed.Height(), Services: services, TimeUnixMs: g.feed.LedgerTimeMs(),
		StrictAfter: true, Rules: g.access.Load().rules,
	}, nil
}

type grantKey struct{}

func grantOf(ctx context.Context) *grant { return ctx.Value(grantKey{}).(*grant) }

// admit checks the token before any of the request is read, and gives every error its Failure.
func (g *gateway) admit(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		t, failure := g.authenticate(ctx)
		if failure != nil {
			return cause.Error(failure)
		}
		g.metrics.requests.Inc()
		defer g.metrics.requests.Dec()
		defer g.requests.GiveBack(&t.requests, 1)
		if !g.requests.Take(&t.requests, 1) {
			return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, g.limits.Interval, fmt.Sprintf(
				"the token has used its share of the %d requests in progress, or of the gateway's memory; "+
					"send calls in batches", maxOpenRequests)))
		}
		leave, ok := t.connections.Enter(&g.connections, wireOf(ctx).connection)
		if !ok {
			return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, g.limits.Interval, fmt.Sprintf(
				"the token has used its share of the %d connections, or of the gateway's memory; use HTTP/2",
				g.connections.Limit)))
		}
		defer leave()
		defer rpcserver.Hold(ctx)()
		ctx, cancel := context.WithCancel(context.WithValue(ctx, grantKey{}, t))
		defer cancel()
		defer context.AfterFunc(t.life, cancel)()
		if t.login != nil {
			t.takesOver = spec.StreamType != connect.StreamTypeServer
			defer time.AfterFunc(time.Until(t.login.Until), cancel).Stop()
			defer context.AfterFunc(t.login.Trust, cancel)()
		}

		body := quota.UploadOf(ctx)
		stream = body.Meter(stream, &t.uploads)
		if spec.StreamType == connect.StreamTypeUnary {
			stream = unaryStream{stream, t}
		}
		if unaryReads[spec.Procedure] {
			stream = g.recheckedStream(ctx, stream)
		}
		var err error
		if t.readOnly && !forReaders[spec.Procedure] {
			err = cause.Error(onlyReads())
		} else {
			err = next(ctx, spec, stream)
		}
		if late := g.recheck(ctx, spec, err); late != nil {
			return late
		}
		rpcErr, isRPC := errors.AsType[*connect.Error](err)
		switch {
		case err == nil, isRPC && len(rpcErr.Details()) > 0:
			return err
		case t.ended() != nil:
			return t.ended()
		case body.Refused.Load():
			return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, g.limits.Interval, fmt.Sprintf(
				"the token has used its share of the %d bytes of messages that are on their way in, "+
					"or of the gateway's memory", maxUploadBytes)))
		case body.Stalled.Load():
			return cause.Error(cause.Unavailable(rpcserver.ErrStalled.Error()))
		case isRPC && !rpcErr.IsRemote() &&
			(rpcErr.Code() == connect.CodeInvalidArgument || rpcErr.Code() == connect.CodeResourceExhausted):
			// The transport could not read the request, or found it too large.
			return cause.ErrorWithCode(rpcErr.Code(), cause.Invalid("%.400s", rpcErr.Message()))
		case isRPC && !rpcErr.IsRemote() && rpcErr.Code() == connect.CodeUnimplemented:
			// That is the transport's code for a request that has no message, or two where one is due.
			return cause.Error(cause.Invalid("%.400s", rpcErr.Message()))
		default:
			return cause.Error(cause.Unavailable("the gateway is stopping, or has lost its ledger"))
		}
	}
}

func (g *gateway) authenticate(ctx context.Context) (*grant, *ferryv1.Failure) {
	if g.access.Load() == nil {
		select {
		case <-g.started:
		case <-time.After(readWait):
		case <-ctx.Done():
		}
	}
	if g.access.Load() == nil {
		return nil, cause.Unavailable("the gateway has not yet reached ledger " + g.name)
	}
	if rules := g.access.Load().rules; rules < registry.OldestRules {
		return nil, cause.Unavailable(fmt.Sprintf(
			"ledger %s is under rules %d, which this release does not serve: see docs/operate/upgrades.md",
			g.name, rules))
	}
	caller, failure := g.identify(ctx)
	if failure != nil {
		return nil, failure
	}
	level := g.level
	if t, _ := g.access.Load().grantFor(caller, g.name); t == nil {
		level = g.levelNow
	}
	if failure := level(ctx); failure != nil {
		return nil, failure
	}
	t, problem := g.access.Load().grantFor(caller, g.name)
	if t == nil {
		g.metrics.badTokens.Inc()
		return nil, cause.Final(ferryv1.Cause_CAUSE_BAD_TOKEN, "%s", problem)
	}
	if !caller.Until.IsZero() {
		t = t.endingWith(caller)
	}
	return t, nil
}
