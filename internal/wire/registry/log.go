package registry

import (
	"encoding/json"
	"time"

	"tidewater.example/ferry/internal/wire/member"
)

const (
	// ProposalLife is how long a change waits for its approvals.
	ProposalLife = 24 * time.Hour
	// MostProposals bounds the waiting changes that one key has proposed.
	MostProposals = 64
)

// Standing is what has become of an entry of the log.
type Standing string

// A change is Refused if it was no longer valid when its last approval came. It is Lapsed if that did not come in time,
// or before another change to its Subject.
const (
	Waiting   Standing = "waiting"
	Made      Standing = "made"
	Refused   Standing = "refused"
	Withdrawn Standing = "withdrawn"
	Lapsed    Standing = "lapsed"
)

// LogEntry is one act of a ledger's admins, which is a Change or an order to Skip a call (G2).
type LogEntry struct {
	// Number counts from 1.
	Number   uint64          `json:"number"`
	Standing Standing        `json:"standing"`
	Change   json.RawMessage `json:"change,omitempty"`
	Skip     string          `json:"skip,omitempty"`
	// Signatures are in the order of their coming.
	Signatures []Signature `json:"signatures"`
	// Height and TimeMs are those of the last block that acted on it.
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_ms"`
	// LapsesMs is set while it waits.
	LapsesMs int64 `json:"lapses_ms,omitempty"`
}

// Signature says who signed, under the name that the key then had.
type Signature struct {
	Name   string `json:"name"`
	Key    Key    `json:"key"`
	Height uint64 `json:"height"`
	// Void means that it was withdrawn, or that its key ceased to be an admin's while the change waited.
	Void bool `json:"void,omitempty"`
	// Consent is the signer's Change.Consent, unless the signature is void.
	Consent *member.Consent `json:"consent,omitempty"`
}

// Encode gives the entry as JSON.
func (e *LogEntry) Encode() []byte { return mustMarshal(e) }

// DecodeLogEntry decodes what LogEntry.Encode gave.
func DecodeLogEntry(encoded []byte) (entry LogEntry, err error) {
	err = json.Unmarshal(encoded, &entry)
	return entry, err
}

// SignedBy reports whether a key's signature stands.
func (e *LogEntry) SignedBy(key Key) bool {
	for _, signature := range e.Signatures {
		if signature.Key == key && !signature.Void {
			return true
		}
	}
	return false
}

// Signers names those whose signatures stand.
func (e *LogEntry) Signers() (names []string) {
	for _, signature := range e.Signatures {
		if !signature.Void {
			names = append(names, signature.Name)
		}
	}
	return names
}

// At returns the entry as it stands at a time. A ledger writes nothing when a change lapses.
func (e LogEntry) At(timeMs int64) LogEntry {
	if e.Standing == Waiting && timeMs >= e.LapsesMs {
		e.Standing = Lapsed
	}
	return e
}

// WithoutUnmadeRecord blanks the signature of a member's record that the entry has not made. Peers take a signed record
// from anyone, so whoever can read it can give it effect.
func (e LogEntry) WithoutUnmadeRecord() *LogEntry {
	if change, _, _ := DecodeChange(e.Change); change.SetMember != nil && e.Standing != Made {
		clear(change.SetMember.Signature[:])
		e.Change = change.Encode()
	}
	return &e
}

// Draft returns a change that enters a ledger's own record, with that record's signature left blank. Admins
// approve that, and the signature comes last. It reports false for any other change.
func (c Change) Draft(ledger string) (_ Change, ownRecord bool) {
	if c.SetMember == nil || c.SetMember.Name != ledger || c.SetMember.Number == 0 {
		return c, false
	}
	c.SetMember = new(*c.SetMember)
	clear(c.SetMember.Signature[:])
	return c, true
}

// IsDraft reports whether a change is its own Draft.
func (c Change) IsDraft(ledger string) bool {
	draft, ownRecord := c.Draft(ledger)
	return ownRecord && draft.SetMember.Signature == c.SetMember.Signature
}
