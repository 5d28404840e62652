package inspect

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Pair names a pair. Services are written ledger/service.
type Pair struct {
	From string `json:"from"`
	To   string `json:"to"`
	Lane uint8  `json:"lane"`
}

func pairOf(p *ferryv1.Pair) Pair { return Pair{p.GetFrom(), p.GetTo(), uint8(p.GetLane())} }

func (p Pair) String() string {
	if p.Lane == 0 {
		return p.From + " -> " + p.To
	}
	return fmt.Sprintf("%s -> %s lane %d", p.From, p.To, p.Lane)
}

// Source is the ledger that sends the pair's calls.
func (p Pair) Source() string { return ledgerOf(p.From) }

// Destination is the ledger that decides them.
func (p Pair) Destination() string { return ledgerOf(p.To) }

// arguments names the pair on a command line.
func (p Pair) arguments() string {
	if p.Lane == 0 {
		return p.From + " " + p.To
	}
	return fmt.Sprintf("%s %s --lane %d", p.From, p.To, p.Lane)
}

func ledgerOf(service string) string {
	ledger, _, _ := strings.Cut(service, "/")
	return ledger
}

// Data is an app's bytes. In JSON it is a string if it is UTF-8, and otherwise {"base64": ...}.
type Data []byte

// MarshalJSON implements json.Marshaler.
func (d Data) MarshalJSON() ([]byte, error) {
	if utf8.Valid(d) {
		return json.Marshal(string(d))
	}
	return json.Marshal(map[string][]byte{"base64": d})
}

// Printable returns the data as it is, or quoted if it holds anything that a terminal might act on.
func (d Data) Printable() string {
	if text := string(d); utf8.Valid(d) && !strings.ContainsFunc(text, func(r rune) bool { return !isShown(r) }) {
		return text
	}
	return quote(string(d))
}

// isShown holds for every script's spaces and joiners too, and for no control or mark of direction.
func isShown(r rune) bool { return unicode.IsGraphic(r) || unicode.Is(unicode.Join_Control, r) }

// quote is strconv.Quote, but leaves what is shown as it is.
func quote(text string) string {
	quoted := []byte{'"'}
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if r > unicode.MaxASCII && r != utf8.RuneError && isShown(r) {
			quoted = append(quoted, text[:size]...)
		} else {
			one := strconv.Quote(text[:size])
			quoted = append(quoted, one[1:len(one)-1]...)
		}
		text = text[size:]
	}
	return string(append(quoted, '"'))
}

// Call is the source's record of a call.
type Call struct {
	Key   string `json:"key"`
	Pair  Pair   `json:"pair,omitzero"`
	Index uint64 `json:"index,omitempty"`
	// Stage is "not found", "withdrawn", "forgotten", "saved", "decided" or "settled".
	Stage string `json:"stage"`
	// InvokedHeight is set if an invocation had succeeded under a key that is withdrawn.
	InvokedHeight uint64 `json:"invoked_height,omitempty"`
	// Verdict is "executed" or "rolled back", once it is known.
	Verdict       string    `json:"verdict,omitempty"`
	Reason        string    `json:"reason,omitempty"`
	Result        Data      `json:"result,omitempty"`
	Deal          *Deal     `json:"deal,omitempty"`
	SavedHeight   uint64    `json:"saved_height,omitempty"`
	Saved         time.Time `json:"saved,omitzero"`
	Deadline      time.Time `json:"deadline,omitzero"`
	SettledHeight uint64    `json:"settled_height,omitempty"`
	Settled       time.Time `json:"settled,omitzero"`
	Pending       bool      `json:"pending,omitempty"`
	CancelSent    bool      `json:"cancel_sent,omitempty"`
	Waived        bool      `json:"waived,omitempty"`
	Agreed        bool      `json:"agreed,omitempty"`
	Parent        *Parent   `json:"parent,omitempty"`
	Token         string    `json:"token,omitempty"`
	// A deal has its attachments in its legs.
	Attachments       []Attachment `json:"attachments,omitempty"`
	ResultAttachments []Attachment `json:"result_attachments,omitempty"`
}

// Attachment names a document.
type Attachment struct {
	ID   string `json:"id"`
	Size uint64 `json:"size"`
}

// AttachmentsOf returns nil for none.
func AttachmentsOf(attachments ...*ferryv1.Attachment) (shown []Attachment) {
	for _, a := range attachments {
		shown = append(shown, Attachment{a.GetId(), a.GetSize()})
	}
	return shown
}

// Parent is the call whose handler made another.
type Parent struct {
	Pair  Pair   `json:"pair"`
	Index uint64 `json:"index"`
}

// ParentOf returns nil for nil.
func ParentOf(p *ferryv1.Parent) *Parent {
	if p == nil {
		return nil
	}
	return &Parent{pairOf(p.Pair), p.Index}
}

func (p *Parent) String() string { return fmt.Sprintf("%s index %d", p.Pair, p.Index) }

// CallOf converts a ledger's or a gateway's answer.
func CallOf(s *ferryv1.CallStatus) Call {
	return Call{
		Key: s.Key, Pair: pairOf(s.Pair), Index: s.Index, Deal: DealOf(s.Deal),
		Stage: words(s.Stage), Verdict: words(s.Verdict), Reason: words(s.Reason), Result: s.Result,
		SavedHeight: s.SavedHeight, Saved: timeOf(s.SavedUnixMs), Deadline: timeOf(s.DeadlineUnixMs),
		SettledHeight: s.SettledHeight, Settled: timeOf(s.SettledUnixMs), CancelSent: s.CancelSent, Waived: s.Waived,
		Parent: ParentOf(s.Parent), Pending: s.Pending, Token: s.Token, Agreed: s.Agreed,
		InvokedHeight: s.InvokedHeight, Attachments: AttachmentsOf(s.Attachments...),
		ResultAttachments: AttachmentsOf(s.ResultAttachments...),
	}
}

// words turns VERDICT_ROLLED_BACK into "rolled back", and an unspecified value into "".
func words(value fmt.Stringer) string {
	_, name, _ := strings.Cut(strings.ToLower(value.String()), "_")
	return strings.ReplaceAll(strings.TrimPrefix(name, "unspecified"), "_", " ")
}

func timeOf(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}
