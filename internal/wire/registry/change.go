package registry

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrNotRegistered refuses the removal of a name that is not on its list.
var ErrNotRegistered = errors.New("is not registered")

// ErrNotAChange is also the answer to a change that is newer than the ledger's rules. Its text goes into the block's
// events, and must be that of a program which cannot decode the change.
var ErrNotAChange = errors.New("not the encoding of exactly one change")

// Change is one act of an admin. Exactly one field is set, beside any Basis, Approves and Consent.
//
// Peers and services are never removed, and no change touches a counter (R1).
type Change struct {
	// SetPeer adds a peer or raises its terms. A Root other than the one registered replaces the root in use.
	SetPeer *Peer `json:"set_peer,omitempty"`
	// SetService adds a service, or changes its callers and stall limit.
	SetService *Service `json:"set_service,omitempty"`
	SetRelay   *Node    `json:"set_relay,omitempty"`
	SetGateway *Node    `json:"set_gateway,omitempty"`
	SetToken   *Token   `json:"set_token,omitempty"`
	SetAdmin   *Key     `json:"set_admin,omitempty"`
	// SetKey adds a named key, or replaces the key and role of a name.
	SetKey    *NamedKey `json:"set_key,omitempty"`
	RemoveKey string    `json:"remove_key,omitempty"`
	// SetApprovals changes Registry.Approvals.
	SetApprovals int `json:"set_approvals,omitempty"`
	// Unsign takes the signer's own signature from the waiting change of this number. It needs no approval.
	Unsign uint64 `json:"unsign,omitempty"`
	// SetMember approves a member and its record key, or enters a later record of it (R20).
	SetMember *member.Record `json:"set_member,omitempty"`
	// SetEndorsers replaces Registry.Endorsers.
	SetEndorsers *Endorsers `json:"set_endorsers,omitempty"`
	// SetKeyWindowS changes Registry.KeyWindowS.
	SetKeyWindowS int64  `json:"set_key_window_s,omitempty"`
	RemoveRelay   string `json:"remove_relay,omitempty"`
	RemoveGateway string `json:"remove_gateway,omitempty"`
	RemoveToken   string `json:"remove_token,omitempty"`
	// DropRecord forgets another member's record. The ledger takes none of that member's until SetMember.
	DropRecord string `json:"drop_record,omitempty"`

	// Rotate hands this ledger to new validators (R14).
	Rotate *route.TrustRoot `json:"rotate,omitempty"`
	// RetireKey has the next block replace this ledger's encryption key (R19).
	RetireKey bool   `json:"retire_key,omitempty"`
	Trust     *Trust `json:"trust,omitempty"`
	// Reseal names a peer that trusts this ledger's present validators by hand. They attest some of the
	// segments that wait for it, and the answer is event.TooLate once they have attested all.
	Reseal  string    `json:"reseal,omitempty"`
	Thaw    *Thaw     `json:"thaw_and_pardon,omitempty"`
	Upgrade *Upgrade  `json:"upgrade,omitempty"`
	SetPace *PacePlan `json:"set_pace,omitempty"`
	Waive   *Waiver   `json:"waive,omitempty"`
	// SetDocumentQuota and SetDocumentPeriod each change one entry of their maps.
	SetDocumentQuota  *DocumentQuota  `json:"set_document_quota,omitempty"`
	SetDocumentPeriod *DocumentPeriod `json:"set_document_period,omitempty"`
	// Module and ModulePart deploy a contract as WebAssembly (M1).
	Module     *ModuleChange `json:"module,omitempty"`
	ModulePart *ModulePart   `json:"module_part,omitempty"`
	// Settle closes the routes with a peer that is gone for good (R29).
	Settle *Settlement `json:"settle,omitempty"`
	// VoidOrder takes back an order to skip a call, which any node that was shown it could otherwise use (R23).
	VoidOrder *OrderID `json:"void_order,omitempty"`

	// Basis, if set, has the change refused unless the ledger's own registry gives the same BasisOf.
	Basis *Key `json:"basis,omitempty"`
	// Approves, if set, has the change refused unless the same one waits under this number (G1).
	Approves uint64 `json:"approves,omitempty"`
	// Consent is the signer's, if the change has a Registry.Statement.
	Consent *member.Consent `json:"consent,omitempty"`
	// Handover is what the broker has made of the signers' consents, and With adds to Registry.Handovers.
	Handover *member.Approvers `json:"-"`
}

// MostResealed bounds the seals that one block makes again for one route.
const MostResealed = 1024

// Trust replaces a peer's trust root, whatever its rotations have made of the one that was registered.
type Trust struct {
	Peer string          `json:"peer"`
	Root route.TrustRoot `json:"root"`
}

// Thaw takes deliveries from a frozen peer again, and pardons all that it has attested so far (R15).
type Thaw struct {
	Peer string `json:"peer"`
	// AheadMs is how far the evidence showed the peer's clock to be ahead of this ledger's.
	AheadMs uint64 `json:"ahead_ms,omitempty"`
}

// Waiver excuses the handler of one outcome whose verdict has arrived (R6).
type Waiver struct {
	// From is the local service, and To the service on Peer.
	From  string `json:"from"`
	Peer  string `json:"peer"`
	To    string `json:"to"`
	Lane  uint8  `json:"lane"`
	Index uint64 `json:"index"`
	// Leg has it excuse the Commit or Abort of a deal's leg instead (D4). From is then on Peer, and To is local.
	Leg bool `json:"leg,omitempty"`
}

// OrderID names an order to skip a call, by its height and the hash of its content.
type OrderID struct {
	Height uint64 `json:"height"`
	Hash   Key    `json:"hash"`
}

// Rules is the first version of the rules that has the change, or zero if the last release runs none without it.
func (c Change) Rules() uint32 {
	if c.Consent != nil {
		return GuardedRules
	}
	if c.SetDocumentQuota != nil || c.SetDocumentPeriod != nil {
		return document.Rules
	}
	if c.Module != nil || c.ModulePart != nil {
		return ModuleRules
	}
	if c.SetToken != nil && (c.SetToken.Login != "" || c.SetToken.ReadOnly) {
		return LoginRules
	}
	if c.Settle != nil {
		return c.Settle.Rules()
	}
	return 0
}

// Encode gives the change's one encoding, the body of a txn.Admin operation.
func (c Change) Encode() []byte { return mustMarshal(c) }

// Encode gives the registry as JSON.
func (r *Registry) Encode() []byte { return mustMarshal(r) }

func mustMarshal(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // every field has a type that marshals
	}
	return encoded
}

// Decode decodes what Registry.Encode gave.
func Decode(encoded []byte) (*Registry, error) {
	r := new(Registry)
	return r, json.Unmarshal(encoded, r)
}

// DecodeChange accepts only the very bytes that Encode gives, and also returns the name of the field that is set.
func DecodeChange(encoded []byte) (change Change, field string, err error) {
	var fields map[string]json.RawMessage
	canonical := json.Unmarshal(encoded, &change) == nil && json.Unmarshal(encoded, &fields) == nil &&
		bytes.Equal(change.Encode(), encoded)
	delete(fields, "basis")
	delete(fields, "approves")
	if change.SetMember != nil || change.altersAdmins() {
		delete(fields, "consent")
	}
	if !canonical || len(fields) != 1 {
		return Change{}, "", ErrNotAChange
	}
	return change, slices.Collect(maps.Keys(fields))[0], nil
}

// With returns the registry after a change to one of its lists or its admin, and leaves r as it is.
func (r *Registry) With(change Change) (*Registry, error) {
	next := *r
	var err error
	switch {
	case change.SetPeer != nil:
		next.Peers, err = set(r.Peers, *change.SetPeer, func(old Peer) error {
			return errors.Join(change.SetPeer.Send.checkRaised(old.Send), change.SetPeer.Accept.checkRaised(old.Accept))
		})
	case change.SetService != nil:
		next.Services, err = set(r.Services, *change.SetService, func(old Service) error {
			if old.Contract != change.SetService.Contract {
				return fmt.Errorf("service %s runs contract %s, which its open calls depend on", old.Name, old.Contract)
			}
			return nil
		})
	case change.SetRelay != nil:
		next.Relays, err = set(r.Relays, *change.SetRelay, nil)
	case change.SetGateway != nil:
		next.Gateways, err = set(r.Gateways, *change.SetGateway, nil)
	case change.SetToken != nil:
		next.Tokens, err = set(r.Tokens, *change.SetToken, nil)
	case change.SetMember != nil:
		err = next.setMember(change.SetMember)
	case change.SetEndorsers != nil:
		err = next.setEndorsers(*change.SetEndorsers)
	case change.SetAdmin != nil:
		next.Admin = *change.SetAdmin
	case change.SetKey != nil:
		err = next.setKey(*change.SetKey)
	case change.RemoveKey != "":
		err = next.removeKey(change.RemoveKey)
	case change.SetApprovals != 0:
		next.Approvals = change.SetApprovals
	case change.SetKeyWindowS != 0:
		next.KeyWindowS = change.SetKeyWindowS
	case change.SetDocumentQuota != nil:
		err = next.setDocumentQuota(*change.SetDocumentQuota)
	case change.SetDocumentPeriod != nil:
		err = next.setDocumentPeriod(*change.SetDocumentPeriod)
	case change.RemoveRelay != "":
		next.Relays, err = remove(r.Relays, change.RemoveRelay)
	case change.RemoveGateway != "":
		next.Gateways, err = remove(r.Gateways, change.RemoveGateway)
	case change.RemoveToken != "":
		next.Tokens, err = remove(r.Tokens, change.RemoveToken)
	case change.DropRecord != "":
		err = next.dropRecord(change.DropRecord)
	default:
		err = errors.New("not a change to the registry's lists")
	}
	if err != nil {
		return nil, err
	}
	if change.Handover != nil {
		next.Handovers = append(slices.Clip(r.Handovers), *change.Handover)
	}
	return &next, next.validateAfter(r)
}

func find[T entry](list []T, name string) int {
	return slices.IndexFunc(list, func(item T) bool { return item.name() == name })
}

func set[T entry](list []T, item T, checkReplaced func(old T) error) ([]T, error) {
	at := find(list, item.name())
	list = slices.Clone(list)
	if at < 0 {
		return append(list, item), nil
	}
	if checkReplaced != nil {
		if err := checkReplaced(list[at]); err != nil {
			return nil, err
		}
	}
	list[at] = item
	return list, nil
}

func remove[T entry](list []T, name string) ([]T, error) {
	at := find(list, name)
	if at < 0 {
		return nil, fmt.Errorf("%.80q %w", name, ErrNotRegistered)
	}
	return slices.Delete(slices.Clone(list), at, at+1), nil
}
