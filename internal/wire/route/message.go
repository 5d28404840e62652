package route

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
)

// NameRule describes ValidName, for error messages.
const NameRule = "1 to 64 of a-z, 0-9, '.', '_' and '-', starting with a letter or digit"

// ValidName reports whether name follows NameRule.
func ValidName(name string) bool {
	for i := range len(name) {
		c := name[i]
		plain := c >= 'a' && c <= 'z' || c >= '0' && c <= '9'
		if !plain && (i == 0 || c != '.' && c != '_' && c != '-') {
			return false
		}
	}
	return len(name) > 0 && len(name) <= limit.NameBytes
}

// Pair names a pair within its route. From is always the caller, in a receipt too.
type Pair struct {
	From, To string
	Lane     uint8
}

// Append encodes the pair.
func (p Pair) Append(out []byte) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(out, p.From), p.To), p.Lane)
}

// ReadPair decodes what Append wrote.
func ReadPair(r *codec.Reader) Pair {
	return Pair{From: r.Text(), To: r.Text(), Lane: r.Byte()}
}

// Kind is the first byte of a message.
type Kind uint8

// The kinds of message.
const (
	Call Kind = iota + 1
	Receipt
	Cancel
	// Rotation carries the sender's next trust root, as the last message of a segment (R14).
	Rotation
	_ // saltKind
	// Terms carries a Stated, and is only for a ledger that has ReadsTerms (R26).
	Terms
	// Backlog carries a Queue, and is only for a ledger that has ReadsBacklog.
	Backlog
	// Load carries a Busy, and is only for a ledger that has ReadsLoad.
	Load
	// longCall is the first byte of a Call that has Long set.
	longCall
	// Ending is the second receipt of a long call whose first said Pending. These two are for ReadsLong.
	Ending
	// legCall is the first byte of a Call that has Leg set.
	legCall
	// Word carries a DealWord. These two are for ReadsDeals.
	Word
)

const (
	// Release has the ticket of a result's document that its sender no longer needs.
	Release Kind = 0x2d
	// attached and an encoded document.Parcel come before a call, receipt or ending that has one. These two are for
	// ReadsDocuments.
	attached = 0x2e
)

// namesCall is false for the kinds that concern a whole route.
func (k Kind) namesCall() bool {
	return k != Rotation && k != Terms && k != Backlog && k != Load && k != Word && k != Release
}

// MaxMessageOverhead bounds what a message adds to its Body in a segment: length, kind, pair, index and deadline.
const MaxMessageOverhead = 5 + 1 + 2*(1+limit.NameBytes) + 1 + 10 + 10

// Message is one entry of a segment. It names no ledger: both come from the seal (R2).
type Message struct {
	Kind Kind
	// Long says that a call may be deferred. So does Leg, and also that its Body is a LegBody.
	Long, Leg bool
	Pair      Pair
	Index     uint64
	// DeadlineMs is a call's deadline, in Unix milliseconds of the destination's block time.
	DeadlineMs int64
	// Reason is a receipt's verdict.
	Reason contract.Reason
	// Body is a call's payload, a receipt's result, or the encoding of what another kind carries.
	Body []byte
	// Parcel is an encoded document.Parcel, or nil. It counts as part of the Body in the terms.
	Parcel []byte
}

// AppendHead encodes all of the message but its Body, which follows with no length.
func (m *Message) AppendHead(out []byte) []byte {
	if m.Parcel != nil {
		out = codec.AppendBytes(append(out, attached), m.Parcel)
	}
	first := m.Kind
	if m.Leg {
		first = legCall
	} else if m.Long {
		first = longCall
	}
	out = append(out, byte(first))
	if !m.Kind.namesCall() {
		return out
	}
	out = codec.AppendUints(m.Pair.Append(out), m.Index)
	switch m.Kind {
	case Call:
		out = codec.AppendUints(out, uint64(m.DeadlineMs))
	case Receipt, Ending:
		out = append(out, byte(m.Reason))
	}
	return out
}

// ParcelBytes is what an encoded parcel adds to a message.
func ParcelBytes(parcel []byte) uint64 {
	if parcel == nil {
		return 0
	}
	return 3 + uint64(len(parcel))
}

// Documents are those of the message's parcel.
func (m *Message) Documents() document.Refs {
	if m.Parcel == nil {
		return nil
	}
	parcel, _ := document.DecodeParcel(m.Parcel) // ReadMessage has checked it.
	return parcel.Refs
}

// AppendTo adds the message, after its length, to a segment's body.
func (m *Message) AppendTo(segment []byte) []byte {
	var scratch [MaxMessageOverhead]byte
	head := m.AppendHead(scratch[:0])
	segment = codec.AppendUints(segment, uint64(len(head)+len(m.Body)))
	return append(append(segment, head...), m.Body...)
}

// ReadMessage decodes the next message of a segment's body.
func ReadMessage(segment *codec.Reader) Message {
	r := codec.NewReader(segment.Bytes())
	m := Message{Kind: Kind(r.Byte())}
	if m.Kind == attached {
		m.Parcel, m.Kind = r.Bytes(), Kind(r.Byte())
		takesOne := m.Kind == Call || m.Kind == longCall || m.Kind == legCall || m.Kind == Receipt || m.Kind == Ending
		if _, err := document.DecodeParcel(m.Parcel); err != nil || !takesOne {
			r.Fail()
		}
	}
	if m.Kind == longCall || m.Kind == legCall {
		m.Kind, m.Long, m.Leg = Call, true, m.Kind == legCall
	}
	if m.Kind.namesCall() {
		m.Pair, m.Index = ReadPair(&r), r.Uint()
		if m.Index == 0 || !ValidName(m.Pair.From) || !ValidName(m.Pair.To) {
			r.Fail()
		}
	}
	switch m.Kind {
	case Call:
		m.DeadlineMs, m.Body = r.Int(), r.Rest()
	case Receipt:
		m.Reason, m.Body = contract.Reason(r.UpTo(uint64(contract.Pending))), r.Rest()
	case Ending:
		m.Reason, m.Body = contract.Reason(r.UpTo(uint64(contract.Failed))), r.Rest()
	case Rotation, Terms, Backlog, Load, Word:
		m.Body = r.Rest()
	case Release:
		m.Body = r.Take(uint64(len(document.Ticket{})))
	case Cancel:
	default:
		r.Fail()
	}
	if r.Done() != nil {
		segment.Fail()
	}
	return m
}
