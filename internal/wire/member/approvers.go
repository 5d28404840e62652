package member

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
)

// A member that requires approvals names its admins in its record, and its next record needs their consents (G1).
// Both are lines at the start of the description, which earlier releases read as comments.
// See journal/record-approvers.md.

const (
	// MostApprovers is as many as a ledger has admins.
	MostApprovers = 16
	// MostSuccessions bounds the sets of approvers in a record, and so the changes of admins that a peer may miss.
	MostSuccessions = 8

	consentsMark, approversMark = "#consents ", "#approvers "

	recordConsentDomain = "ferry/record-consent/v1"
	handoverDomain      = "ferry/handover-consent/v1"
)

// ErrUnapproved is why a record under the right key does not take the place of another.
var ErrUnapproved = errors.New("too few of the admins whom the member's last record names have approved it")

// Approvers are a member's admins at one time. With no Need, its record key is enough.
type Approvers struct {
	// Number counts the member's sets.
	Number uint64     `json:"number"`
	Need   int        `json:"need,omitempty"`
	Keys   [][32]byte `json:"keys,omitempty"`
	// Announcement is the digest of the one record that needs no consents of its own to bring this set to peers.
	Announcement [32]byte `json:"announcement"`
	// Handover has the consents of the set before.
	Handover []Consent `json:"handover,omitempty"`
}

// SameAs reports whether two sets approve alike.
func (a Approvers) SameAs(other Approvers) bool {
	return a.Need == other.Need && slices.Equal(a.Keys, other.Keys)
}

// Approve reports whether enough of them have consented to a statement. It checks one signature at most for each.
func (a Approvers) Approve(statement []byte, consents []Consent) bool {
	return len(a.Among(statement, consents)) == a.Need
}

// Among returns those consents that count, and no more than are needed.
func (a Approvers) Among(statement []byte, consents []Consent) (counted []Consent) {
	for i, key := range a.Keys {
		at := slices.IndexFunc(consents, func(c Consent) bool { return c.Key == key })
		if len(counted) < a.Need && at >= 0 && !slices.Contains(a.Keys[:i], key) && consents[at].Covers(statement) {
			counted = append(counted, consents[at])
		}
	}
	return counted
}

// Statement is what the set before consents to. Any of the member's records serves to name it.
func (a Approvers) Statement(of *Record) []byte {
	return a.appendUnsigned(codec.AppendBytes(codec.AppendBytes([]byte(handoverDomain), of.Network), of.Name))
}

func (a Approvers) appendUnsigned(out []byte) []byte {
	out = codec.AppendUints(out, a.Number, uint64(a.Need), uint64(len(a.Keys)))
	for _, key := range a.Keys {
		out = append(out, key[:]...)
	}
	return append(out, a.Announcement[:]...)
}

// Succession is a member's last sets of approvers, oldest first.
type Succession []Approvers

// Present returns the last set, which is zero if there is none.
func (s Succession) Present() Approvers {
	if len(s) == 0 {
		return Approvers{}
	}
	return s[len(s)-1]
}

// Succession is empty if the record names none, or garbles it.
func (r *Record) Succession() (s Succession) {
	_, rest := cutLine(r.Description, consentsMark)
	line, _ := cutLine(rest, approversMark)
	in := codec.NewReader(line)
	for range in.UpTo(MostSuccessions) {
		a := Approvers{Number: in.Uint(), Need: int(in.UpTo(MostApprovers))}
		for range in.UpTo(MostApprovers) {
			a.Keys = append(a.Keys, in.Hash())
		}
		a.Announcement, a.Handover = in.Hash(), readConsents(&in)
		s = append(s, a)
	}
	if in.Done() != nil {
		return nil
	}
	return s
}

// Naming returns an unsigned copy of the record that names other approvers, and has no consents.
func (r *Record) Naming(s Succession) *Record {
	next := r.Draft()
	_, next.Description = cutLine(next.Description, approversMark)
	if s = s[max(0, len(s)-MostSuccessions):]; len(s) > 0 {
		line := codec.AppendUints(nil, uint64(len(s)))
		for _, a := range s {
			line = appendConsents(a.appendUnsigned(line), a.Handover)
		}
		next.Description = prependLine(approversMark, line, next.Description)
	}
	return next
}

// Draft returns a copy of the record with neither consents nor a signature.
func (r *Record) Draft() *Record {
	draft := *r
	_, draft.Description = cutLine(r.Description, consentsMark)
	clear(draft.Signature[:])
	return &draft
}

// Statement is what the approvers of a record consent to.
func (r *Record) Statement() []byte { return r.Draft().unsigned([]byte(recordConsentDomain)) }

// WithConsents returns an unsigned copy of the record that has these.
func (r *Record) WithConsents(consents []Consent) *Record {
	next := r.Draft()
	if len(consents) > 0 {
		next.Description = prependLine(consentsMark, appendConsents(nil, consents), next.Description)
	}
	return next
}

// Announcement is the digest of the next record, if that changes nothing but the approvers.
func (r *Record) Announcement() [32]byte {
	next := *r
	next.Number++
	return next.digest()
}

func (r *Record) digest() [32]byte { return sha256.Sum256(r.Naming(nil).Statement()) }

// Announces reports whether the record is the one to which the approvers before its own consented with their handover.
func (r *Record) Announces() bool { return r.Succession().Present().Announcement == r.digest() }

// ApprovedAfter returns nil unless held names approvers, and the record lacks their consent. That may reach it through
// the handovers that it has.
func (r *Record) ApprovedAfter(held *Record) error {
	present := held.Succession().Present()
	if present.Need == 0 {
		return nil
	}
	named, announced := r.Succession(), false
	for _, next := range named {
		if next.Number <= present.Number {
			continue
		} else if next.Number != present.Number+1 || !present.Approve(next.Statement(r), next.Handover) {
			return ErrUnapproved
		} else if present, announced = next, r.Announces(); present.Need == 0 {
			return nil
		}
	}
	line, _ := cutLine(r.Description, consentsMark)
	in := codec.NewReader(line)
	if !bytes.Equal(named.Present().Statement(r), present.Statement(r)) ||
		!announced && !present.Approve(r.Statement(), readConsents(&in)) {
		return ErrUnapproved
	}
	return nil
}

// Succeeds is Follows, and also needs the consent of any approvers that held names.
func (r *Record) Succeeds(held *Record) error {
	if err := r.Follows(held); err != nil {
		return err
	}
	return r.ApprovedAfter(held)
}

// cutLine takes a first line with a mark off a description, and decodes it.
func cutLine(description []byte, mark string) (content, rest []byte) {
	marked, found := bytes.CutPrefix(description, []byte(mark))
	if !found {
		return nil, description
	}
	line, rest, _ := bytes.Cut(marked, []byte{'\n'})
	content, err := base64.StdEncoding.AppendDecode(nil, line)
	if err != nil {
		return nil, description
	}
	return content, rest
}

func prependLine(mark string, content, description []byte) []byte {
	return slices.Concat(base64.StdEncoding.AppendEncode([]byte(mark), content), []byte{'\n'}, description)
}
