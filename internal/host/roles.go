package host

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// Role is a set of the parts that a key plays on a ledger.
type Role uint8

// The roles. A Member is one of the ledger's own.
const (
	Relay Role = 1 << iota
	Gateway
	Admin
	Reader

	Member = Gateway | Admin
)

func (r Role) String() string {
	if r == Reader {
		return "a reader"
	}
	return [...]string{"nobody", "a relay", "a gateway", "a relay or gateway", "the admin", "a relay or the admin",
		"a gateway or the admin", "a relay, a gateway or the admin"}[r&(Relay|Member)]
}

// allowedRoles says who may call each method. One that is missing here is for nobody.
var allowedRoles = map[string]Role{
	ledgerv1connect.LedgerServiceCarryProcedure:       Relay,
	ledgerv1connect.LedgerServiceReadRouteProcedure:   Relay,
	ledgerv1connect.LedgerServiceReadTailsProcedure:   Relay,
	ledgerv1connect.LedgerServiceRotationsProcedure:   Relay,
	ledgerv1connect.LedgerServiceSurveyProcedure:      Relay | Member | Reader,
	ledgerv1connect.LedgerServiceInfoProcedure:        Relay | Member | Reader,
	ledgerv1connect.LedgerServiceSubmitProcedure:      Member,
	ledgerv1connect.LedgerServiceFollowProcedure:      Member | Reader,
	ledgerv1connect.LedgerServiceFindProcedure:        Member | Reader,
	ledgerv1connect.LedgerServiceLookupProcedure:      Member | Reader,
	ledgerv1connect.LedgerServicePairsProcedure:       Member | Reader,
	ledgerv1connect.LedgerServicePendingProcedure:     Member | Reader,
	ledgerv1connect.LedgerServiceUnsettledProcedure:   Member | Reader,
	ledgerv1connect.LedgerServiceWithdrawalsProcedure: Member | Reader,
	ledgerv1connect.LedgerServiceHeldProcedure:        Member | Reader,
	ledgerv1connect.LedgerServiceRoutesProcedure:      Member | Reader,
	ledgerv1connect.LedgerServiceInboxProcedure:       Member,
	ledgerv1connect.LedgerServiceDocumentsProcedure:   Member,
	ledgerv1connect.LedgerServiceIncomingProcedure:    Member,
	ledgerv1connect.LedgerServiceRegistryProcedure:    Member | Reader,
	ledgerv1connect.LedgerServiceQueryProcedure:       Member,
	ledgerv1connect.LedgerServiceEvidenceProcedure:    Member | Reader,
	ledgerv1connect.LedgerServiceAdminLogProcedure:    Member | Reader,
}

// maxCarries bounds a relay's streams. It needs two; others are left from before a cut or a restart.
const maxCarries = 4

// roles is a registry by key.
type roles struct {
	registry *registry.Registry
	byKey    map[registry.Key]Role
	relays   map[registry.Key][]string
	members  map[string]bool
	services map[string]bool
	records  *recordIDs
}

// newRoles shares what it can with the roles of an earlier registry, which may be nil.
func newRoles(current *registry.Registry, last *roles) *roles {
	if last == nil {
		last = &roles{registry: new(registry.Registry), records: new(recordIDs)}
	}
	r, old := *last, last.registry
	r.registry, r.records = current, last.records.after(current.Members)
	r.services = make(map[string]bool, len(current.Services))
	for _, service := range current.Services {
		r.services[service.Name] = true
	}
	sameName := func(a, b *member.Record) bool { return a == b || a.Name == b.Name }
	if r.byKey == nil || !slices.Equal(old.AllKeys(), current.AllKeys()) ||
		!slices.Equal(old.Gateways, current.Gateways) || !registry.Shared(old.Relays, current.Relays) ||
		!slices.EqualFunc(old.Members, current.Members, sameName) {
		r.index()
	}
	return &r
}

func (r *roles) index() {
	current, keys := r.registry, len(r.registry.Relays)
	r.byKey, r.relays = make(map[registry.Key]Role, keys), make(map[registry.Key][]string, keys)
	r.members = make(map[string]bool, len(current.Members))
	for _, named := range current.AllKeys() {
		r.byKey[named.Key] = Reader
		if named.Role == registry.RoleAdmin {
			r.byKey[named.Key] = Admin
		}
	}
	for _, gateway := range current.Gateways {
		r.byKey[gateway.Key] |= Gateway
	}
	for _, relay := range current.Relays {
		r.byKey[relay.Key] |= Relay
		r.relays[relay.Key] = append(r.relays[relay.Key], relay.Name)
	}
	for _, record := range current.Members {
		r.members[record.Name] = true
	}
}

// owner gives a relay's member, or its own name if no record owns it. A record can list another's key, so a key that
// several list is on an account of them all together, which none of them can fill alone.
func (r *roles) owner(key registry.Key) string {
	listers := slices.Clone(r.relays[key])
	for i, relay := range listers {
		for name := range member.Owners(relay) {
			if r.members[name] {
				listers[i] = name
			}
		}
	}
	slices.Sort(listers)
	return strings.Join(slices.Compact(listers), " ")
}

// relayName lets a key's holder choose among the names that list it. A relay that saw its own deliveries under another
// member's name would step back for them.
func (r *roles) relayName(key registry.Key, claimed string) (name string) {
	for _, name = range r.relays[key] {
		if name == claimed {
			break
		}
	}
	return name
}

// Authorize returns the error with which to refuse a request, unless its caller has one of the roles.
func (h *Host) Authorize(ctx context.Context, allowed Role) error {
	key, ok := rpcserver.Caller(ctx)
	if !ok {
		return connect.Errorf(connect.CodeUnauthenticated,
			"ledger %s knows its callers by a TLS client key, and this one showed none", h.config.Ledger)
	}
	return h.permit(registry.Key(key), allowed)
}

func (h *Host) permit(key registry.Key, allowed Role) error {
	latest := h.chain.latest.Load()
	if latest == nil || h.streams.paused.Load() {
		return h.unavailable()
	}
	switch role := latest.roles.byKey[key]; {
	case role == 0:
		return connect.Errorf(connect.CodePermissionDenied,
			"key %s is not registered on ledger %s; its admin can add it", key, h.config.Ledger)
	case role&allowed == 0:
		return connect.Errorf(connect.CodePermissionDenied,
			"on ledger %s this request is for %s, and key %s is that of %s", h.config.Ledger, allowed, key, role)
	}
	return nil
}

func (h *Host) unavailable() error {
	if reason := h.streams.reason.Load(); reason != nil && *reason != "" {
		return connect.Errorf(connect.CodeUnavailable, "this node of ledger %s does not answer: %s", h.config.Ledger,
			*reason)
	}
	return connect.Errorf(connect.CodeUnavailable, "this node of ledger %s is starting, catching up or stopping",
		h.config.Ledger)
}

// streams is the open streams, which must stay authorized.
type streams struct {
	paused atomic.Bool
	reason atomic.Pointer[string]

	mu     sync.Mutex
	open   map[*stream]struct{}
	opened uint64
	// sentAway has when each relay lately was.
	sentAway map[registry.Key]time.Time
}

type stream struct {
	key     registry.Key
	allowed Role
	serial  uint64
	// ctx ends with the request's, or with the error that the stream is to end with as its cause.
	ctx context.Context
	end context.CancelCauseFunc
	// revokedAt is the block that took the caller's role away. It is set before ctx ends.
	revokedAt atomic.Uint64
	// carries tells a stream for deliveries from a relay's others.
	carries atomic.Bool
}

// openStream authorizes a stream now and after every change. The caller owes a closeStream.
func (h *Host) openStream(ctx context.Context, allowed Role) (*stream, error) {
	// Holding the lock means that a change either is seen here or finds the stream open.
	h.streams.mu.Lock()
	defer h.streams.mu.Unlock()
	if err := h.Authorize(ctx, allowed); err != nil {
		return nil, err
	}
	key, _ := rpcserver.Caller(ctx)
	h.streams.opened++
	s := &stream{key: registry.Key(key), allowed: allowed, serial: h.streams.opened}
	s.ctx, s.end = context.WithCancelCause(ctx)
	h.streams.open[s] = struct{}{}
	if allowed == Relay {
		h.streams.limitCarries(s)
	}
	return s, nil
}

// relays names those that have a stream open. A record can list another's key, so a key may have several names.
func (all *streams) relays(roles *roles) (names []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	carries := map[registry.Key]bool{}
	for s := range all.open {
		if s.allowed == Relay {
			carries[s.key] = true
		}
	}
	for _, relay := range roles.registry.Relays {
		if carries[relay.Key] {
			names = append(names, relay.Name)
		}
	}
	slices.Sort(names)
	return names
}

// limitCarries ends the oldest and not the newest, so that dead streams never lock a relay out.
func (all *streams) limitCarries(newest *stream) {
	count, oldest := 0, newest
	for s := range all.open {
		if s.key == newest.key && s.allowed == Relay {
			count++
			if s.serial < oldest.serial {
				oldest = s
			}
		}
	}
	if count > maxCarries {
		oldest.end(connect.Errorf(connect.CodeAborted, "the relay has opened %d newer streams", maxCarries))
		delete(all.open, oldest)
	}
}

func (h *Host) closeStream(s *stream) {
	s.end(nil)
	h.streams.mu.Lock()
	defer h.streams.mu.Unlock()
	delete(h.streams.open, s)
}

// review ends the streams that could not be opened now.
func (h *Host) review() {
	h.streams.mu.Lock()
	defer h.streams.mu.Unlock()
	h.reviewRoll()
	for s := range h.streams.open {
		if err := h.permit(s.key, s.allowed); err != nil {
			if connect.CodeOf(err) == connect.CodePermissionDenied {
				s.revokedAt.Store(h.chain.latest.Load().block.GetHeight())
			}
			s.end(err)
			delete(h.streams.open, s)
		}
	}
}

// SetReason says why the node does not serve, for the errors that its callers get. It is "" while it does.
func (h *Host) SetReason(reason string) { h.streams.reason.Store(&reason) }

func (h *Host) isSibling(caller identity.PublicKey) bool {
	return slices.ContainsFunc(h.config.Keyring.Siblings.Get(), func(n ledger.Node) bool { return n.Key == caller })
}
