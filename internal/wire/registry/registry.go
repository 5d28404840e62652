// Package registry is what a ledger's admin has registered: peers, services, relays, gateways and
// tokens. It is part of the ledger's state, starts as the genesis, and changes only by Change.
package registry

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// These are the first and last versions of the rules that this release runs or serves.
const (
	OldestRules = 7
	NewestRules = 8
)

// DefaultStallLimit is how long a call may be not ready, unless its service says otherwise (R5).
const DefaultStallLimit = 30 * time.Second

// Key is an Ed25519 public key or a SHA-256 digest, written in hex.
type Key [32]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return errors.New("a key is 64 hex digits")
	}
	*k = Key(decoded)
	return nil
}

// Registry is a ledger's settings. Names are unique within each list.
type Registry struct {
	// Admin is the first of the named keys, and Keys are the others. Ask IsAdmin or Approvers who may act.
	Admin Key        `json:"admin"`
	Keys  []NamedKey `json:"keys,omitempty"`
	// Approvals is how many admins must sign a change. Zero is one.
	Approvals int `json:"approvals,omitempty"`
	// Handovers are the changes of admins that the ledger's own record has yet to name.
	Handovers member.Succession `json:"handovers,omitempty"`
	// Root is this ledger's own trust root, and Rotations the heights at which it changed.
	Root      route.TrustRoot `json:"root"`
	Rotations []uint64        `json:"rotations,omitempty"`
	Peers     []Peer          `json:"peers,omitempty"`
	Services  []Service       `json:"services,omitempty"`
	Relays    []Node          `json:"relays,omitempty"`
	Gateways  []Node          `json:"gateways,omitempty"`
	Tokens    []Token         `json:"tokens,omitempty"`
	// TokensWithdrawn says that a token has lost a service or been revoked under rules that let a batch name its
	// tokens. A gateway's batch must then name them (R25).
	TokensWithdrawn bool `json:"tokens_withdrawn,omitempty"`
	// Members holds the latest record of each member that the admin has approved, the ledger's own among them.
	Members []*member.Record `json:"members,omitempty"`
	// Dropped has the relays of the records that were dropped, so that a later approval brings only new ones.
	Dropped []Node `json:"dropped,omitempty"`
	// Endorsers is zero unless the admin has named some.
	Endorsers Endorsers `json:"endorsers,omitzero"`
	// VoidOrders are the orders to skip a call that the admin has taken back. Each drops those out of reach.
	VoidOrders []OrderID `json:"void_orders,omitempty"`
	// KeyWindowS is DefaultKeyWindowS if zero.
	KeyWindowS int64 `json:"key_window_s,omitempty"`
	// DocumentQuotas are by peer, and KeepDocumentsMs has the period of each service that has one.
	DocumentQuotas  map[string]uint64 `json:"document_quotas,omitempty"`
	KeepDocumentsMs map[string]int64  `json:"keep_documents_ms,omitempty"`
	// Versions are those that the genesis or an upgrade has named. InForce adds the rest.
	Versions Versions `json:"versions,omitzero"`
	// Upgrade is planned, and has not yet taken effect.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// Pace is zero until an admin's first PacePlan has taken effect.
	Pace     Pace      `json:"pace,omitzero"`
	PacePlan *PacePlan `json:"pace_plan,omitempty"`
	// Deployments are the contracts that have WebAssembly modules.
	Deployments []Deployment `json:"deployments,omitempty"`
}

// Genesis is the registry with which a ledger starts.
type Genesis = Registry

// Peer returns the named peer, or nil. It points into the registry, which must not change.
func (r *Registry) Peer(name string) *Peer { return named(r.Peers, name) }

// Service is Peer for a service.
func (r *Registry) Service(name string) *Service { return named(r.Services, name) }

// Token is Peer for a token.
func (r *Registry) Token(name string) *Token { return named(r.Tokens, name) }

// Shared reports whether two lists are the same memory. A registry mostly shares with the one before it each list that
// has not changed, so what was derived from that list need not be derived again.
func Shared[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// Own leaves out the lists that grow with the network.
func (r *Registry) Own() *Registry {
	own := *r
	own.Peers, own.Relays, own.Members, own.Dropped = nil, nil, nil, nil
	return &own
}

// Peer is another ledger.
type Peer struct {
	Name string `json:"name"`
	// Root is the trust root as registered. The peer's rotations then replace it on the route.
	Root route.TrustRoot `json:"root"`
	// Send is what the peer accepts from this ledger, and Accept what this ledger accepts from it.
	// To raise a term, the receiving ledger raises Accept first.
	Send   Terms `json:"send"`
	Accept Terms `json:"accept"`
	// Suspended stops new calls both ways (R21).
	Suspended bool `json:"suspended,omitempty"`
}

// Service is an app on this ledger.
type Service struct {
	Name     string `json:"name"`
	Contract string `json:"contract"`
	// Callers holds "ledger/service", "ledger/*" or "*". With none, nobody may call.
	Callers []string `json:"callers,omitempty"`
	// StallLimitMs is DefaultStallLimit if zero.
	StallLimitMs int64 `json:"stall_limit_ms,omitempty"`
}

// StallLimit is how long a call may be not ready at the head of its pair.
func (s *Service) StallLimit() time.Duration {
	if s.StallLimitMs == 0 {
		return DefaultStallLimit
	}
	return time.Duration(s.StallLimitMs) * time.Millisecond
}

// Allows reports whether a service of a peer may call.
func (s *Service) Allows(ledger, service string) bool {
	for _, caller := range s.Callers {
		if l, name, _ := strings.Cut(caller, "/"); caller == "*" || l == ledger && (name == "*" || name == service) {
			return true
		}
	}
	return false
}

// Node is a relay or gateway.
type Node struct {
	Name string `json:"name"`
	Key  Key    `json:"key"`
}

// Token lets an app use a gateway.
type Token struct {
	Name string `json:"name"`
	// Hash is the SHA-256 of the token's text, or else the hash of its Login.
	Hash Key `json:"hash"`
	// Services are those that the app may act as; "*" is all.
	Services []string `json:"services"`
	// ExpiresMs is the time from which it is refused, if it is not zero.
	ExpiresMs int64 `json:"expires_ms,omitempty"`
	Login     Login `json:"login,omitempty"`
	// ReadOnly lets the app read what its services may, and act as none of them.
	ReadOnly bool `json:"read_only,omitempty"`
}

// Expired reports whether the token is refused at a time.
func (t *Token) Expired(nowMs int64) bool { return t.ExpiresMs != 0 && nowMs >= t.ExpiresMs }

// Allows reports whether the token may act as the service.
func (t *Token) Allows(service string) bool {
	return !t.ReadOnly && (slices.Contains(t.Services, service) || slices.Contains(t.Services, "*"))
}

// entry is an element of one of the registry's lists.
type entry interface {
	name() string
	validate() error
}

func (p Peer) name() string    { return p.Name }
func (s Service) name() string { return s.Name }
func (n Node) name() string    { return n.Name }
func (t Token) name() string   { return t.Name }

func (p Peer) validate() error { return errors.Join(p.Send.Validate(), p.Accept.Validate()) }

func (s Service) validate() error {
	if s.StallLimitMs < 0 || s.StallLimitMs > limit.Timeout.Milliseconds() {
		return errors.New("the stall limit must be between 0 and 7 days")
	}
	for _, caller := range s.Callers {
		ledger, service, _ := strings.Cut(caller, "/")
		if caller != "*" && (!route.ValidName(ledger) || service != "*" && !route.ValidName(service)) {
			return fmt.Errorf("caller %.140q is not ledger/service, ledger/* or *", caller)
		}
	}
	return nil
}

func (n Node) validate() error {
	if n.Key == (Key{}) {
		return errors.New("it has no key")
	}
	return nil
}

func (t Token) validate() error {
	if t.Hash == (Key{}) {
		return errors.New("it has no hash")
	}
	for _, service := range t.Services {
		if service != "*" && !route.ValidName(service) {
			return fmt.Errorf("service %.80q is neither a name nor *", service)
		}
	}
	return t.validateLogin()
}

// Validate makes the checks that need neither contracts nor verifiers.
func (r *Registry) Validate() error { return r.validateAfter(new(Registry)) }

// validateAfter passes over what is as it was in a valid registry.
func (r *Registry) validateAfter(old *Registry) error {
	if r.Admin == (Key{}) {
		return errors.New("the ledger has no admin key")
	}
	return errors.Join(r.validateKeys(), r.validateKeyWindow(), validateMembers(old.Members, r.Members),
		validateList("peer", old.Peers, r.Peers), validateList("service", old.Services, r.Services),
		validateList("relay", old.Relays, r.Relays), validateList("gateway", old.Gateways, r.Gateways),
		validateList("token", old.Tokens, r.Tokens), validateLogins(old.Tokens, r.Tokens))
}

func validateList[T entry](what string, old, list []T) error {
	if Shared(old, list) {
		return nil
	}
	seen := make(map[string]bool, len(list))
	for _, item := range list {
		name := item.name()
		if !route.ValidName(name) {
			return fmt.Errorf("%s %.80q: a name is %s", what, name, route.NameRule)
		}
		if seen[name] {
			return fmt.Errorf("%s %s is listed twice", what, name)
		}
		seen[name] = true
		if err := item.validate(); err != nil {
			return fmt.Errorf("%s %s: %w", what, name, err)
		}
	}
	return nil
}
