package registry

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

const (
	// FirstAdmin is the name of the key in Registry.Admin. It can be replaced, and is never removed.
	FirstAdmin = "admin"
	// MostAdmins bounds the keys that may sign, so that a block has room for an order from each.
	MostAdmins = member.MostApprovers
	// MostKeys bounds those of all roles.
	MostKeys = 256
)

// Role is what a named key may do.
type Role string

// An admin signs changes. A reader sees what an admin sees, and can submit nothing.
const (
	RoleAdmin  Role = "admin"
	RoleReader Role = "reader"
)

// NamedKey is the key of one of the people who run a ledger.
type NamedKey struct {
	Name string `json:"name"`
	Key  Key    `json:"key"`
	Role Role   `json:"role"`
}

func (k NamedKey) name() string { return k.Name }

func (k NamedKey) validate() error {
	if k.Role != RoleAdmin && k.Role != RoleReader {
		return fmt.Errorf("its role is %s or %s", RoleAdmin, RoleReader)
	}
	return Node{k.Name, k.Key}.validate()
}

// AllKeys lists the first admin's key and then the others.
func (r *Registry) AllKeys() []NamedKey {
	return append([]NamedKey{{FirstAdmin, r.Admin, RoleAdmin}}, r.Keys...)
}

// Admins lists the keys that may sign.
func (r *Registry) Admins() []NamedKey {
	return slices.DeleteFunc(r.AllKeys(), func(k NamedKey) bool { return k.Role != RoleAdmin })
}

// Holder returns the entry of a key, which is zero if there is none.
func (r *Registry) Holder(key Key) NamedKey {
	if key == r.Admin {
		return NamedKey{FirstAdmin, key, RoleAdmin}
	}
	for _, named := range r.Keys {
		if named.Key == key {
			return named
		}
	}
	return NamedKey{}
}

// IsAdmin reports whether a key may sign. Its signature alone may not be enough: see Approvers.
func (r *Registry) IsAdmin(key Key) bool { return r.Holder(key).Role == RoleAdmin }

// ActsAlone reports whether a key needs no other's approval.
func (r *Registry) ActsAlone(key Key) bool { return r.Need() == 1 && r.IsAdmin(key) }

// Need is how many admins must sign a change.
func (r *Registry) Need() int { return max(1, r.Approvals) }

// Approvers lists the present admins that have signed something, and reports whether they are enough (G1).
func (r *Registry) Approvers(signedBy func(Key) bool) (signers []NamedKey, enough bool) {
	signers = slices.DeleteFunc(r.Admins(), func(k NamedKey) bool { return !signedBy(k.Key) })
	return signers, len(signers) >= r.Need()
}

func (r *Registry) setKey(key NamedKey) (err error) {
	switch {
	case key.Name != FirstAdmin:
		r.Keys, err = set(r.Keys, key, nil)
	case key.Role != RoleAdmin:
		err = errFirstAdmin
	default:
		r.Admin = key.Key
	}
	return err
}

func (r *Registry) removeKey(name string) (err error) {
	if name == FirstAdmin {
		return errFirstAdmin
	}
	r.Keys, err = remove(r.Keys, name)
	return err
}

var errFirstAdmin = errors.New("the key named " + FirstAdmin + " is always an admin's: replace it instead")

func (r *Registry) validateKeys() error {
	if len(r.Keys) == 0 && r.Approvals == 0 {
		return nil
	}
	all, admins := r.AllKeys(), len(r.Admins())
	switch {
	case len(all) > MostKeys || admins > MostAdmins:
		return fmt.Errorf("a ledger has at most %d keys, and %d of those are admins'", MostKeys, MostAdmins)
	case r.Approvals < 0:
		return errors.New("a change needs at least one key")
	case r.Need() > 1 && r.Need() >= admins:
		return fmt.Errorf("to require %d keys, a ledger needs %d admins, so that a lost key can be replaced, and it "+
			"would have %d", r.Need(), r.Need()+1, admins)
	}
	holders := map[Key]string{}
	for _, gateway := range r.Gateways {
		holders[gateway.Key] = "gateway " + gateway.Name
	}
	for _, named := range all {
		if other, taken := holders[named.Key]; taken {
			return fmt.Errorf("the key of %.80q is already that of %.90s", named.Name, other)
		}
		holders[named.Key] = named.Name
	}
	return validateList("key", nil, all)
}
