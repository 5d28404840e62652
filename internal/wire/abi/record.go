package abi

import (
	"encoding/binary"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
)

// Record is every message of the interface. It is encoded as a Protocol Buffers message, with the fields that are
// zero left out. So a field can be added without a new version: an older guest passes over it.
//
// Its bytes are paid for in fuel. A new field must therefore be zero in every block under earlier rules.
type Record struct {
	// Call has the payload, result or input of any record.
	contract.Call
	Now    time.Time
	Height uint64
	// Span is a request's timeout, or a timer's delay. A timer's due time is the Deadline.
	Span           time.Duration
	Reason         contract.Reason
	Agreed, Refuse bool
	Token          string
	// Status and Text are the error in the answer to a request.
	Status Status
	Text   string
}

// The numbers of the fields.
const (
	fieldPayload = 1 + iota
	fieldFromLedger
	fieldFromService
	fieldToLedger
	fieldToService
	fieldLane
	fieldIndex
	fieldKey
	fieldDeadline
	fieldNow
	fieldHeight
	fieldWaited
	fieldLong
	fieldReason
	fieldAgreed
	fieldDealID
	fieldLeg
	fieldTerms
	fieldToken
	fieldSpan
	fieldRefuse
	fieldStatus
	fieldText
	fieldAttachment
)

const wireNumber, wireBytes = 0, 2

type encoder []byte

func (e encoder) number(field int, value uint64) encoder {
	if value == 0 {
		return e
	}
	return codec.AppendUints(e, uint64(field<<3|wireNumber), value)
}

func (e encoder) flag(field int, set bool) encoder {
	if !set {
		return e
	}
	return e.number(field, 1)
}

func (e encoder) time(field int, at time.Time) encoder {
	if at.IsZero() {
		return e
	}
	return e.number(field, uint64(at.UnixMilli()))
}

func (e encoder) tag(field int) encoder { return binary.AppendUvarint(e, uint64(field<<3|wireBytes)) }

func (e encoder) text(field int, value string) encoder {
	if value == "" {
		return e
	}
	return codec.AppendBytes(e.tag(field), value)
}

func (e encoder) bytes(field int, value []byte) encoder { return e.text(field, codec.Text(value)) }

// part is a record within a record.
func (e encoder) part(field int, call contract.Call) encoder {
	return codec.AppendBytes(e.tag(field), (&Record{Call: call}).Append(nil))
}

// Append encodes the record.
func (r *Record) Append(out []byte) []byte {
	e := encoder(out).bytes(fieldPayload, r.Payload).
		text(fieldFromLedger, r.From.Ledger).text(fieldFromService, r.From.Service).
		text(fieldToLedger, r.To.Ledger).text(fieldToService, r.To.Service).number(fieldLane, uint64(r.Lane)).
		number(fieldIndex, r.Index).text(fieldKey, r.Key).time(fieldDeadline, r.Deadline).
		time(fieldNow, r.Now).number(fieldHeight, r.Height).number(fieldWaited, uint64(r.Waited)).
		flag(fieldLong, r.Long).number(fieldReason, uint64(r.Reason)).flag(fieldAgreed, r.Agreed)
	if deal := r.Deal; deal != nil {
		e = e.text(fieldDealID, deal.ID)
		for _, leg := range deal.Legs {
			e = e.part(fieldLeg, contract.Call{
				Pair: contract.Pair{To: leg.To, Lane: leg.Lane}, Payload: leg.Payload, Attachments: leg.Attachments,
			})
		}
		e = e.bytes(fieldTerms, deal.Terms)
	}
	for _, attachment := range r.Attachments {
		e = e.part(fieldAttachment, contract.Call{Key: attachment.ID, Index: uint64(attachment.Size)})
	}
	return e.text(fieldToken, r.Token).number(fieldSpan, uint64(r.Span)).flag(fieldRefuse, r.Refuse).
		number(fieldStatus, uint64(r.Status)).text(fieldText, r.Text)
}

// Decode reports whether the bytes are well formed, and have only fields that this program knows. It reads those that
// it can in any case. The record shares the bytes' memory.
func (r *Record) Decode(encoded []byte) (whole bool) { return r.decode(encoded, 0) }

// mostDepth is that of a leg's attachment.
const mostDepth = 2

func (r *Record) decode(encoded []byte, depth int) bool {
	in, whole := codec.NewReader(encoded), true
	for in.Len() > 0 {
		switch tag := in.Uint(); {
		case tag&7 == wireNumber:
			whole = r.setNumber(tag>>3, in.Uint()) && whole
		case tag&7 == wireBytes && depth <= mostDepth:
			whole = r.setBytes(tag>>3, in.Bytes(), depth) && whole
		default:
			return false
		}
	}
	return whole && in.Err() == nil
}

func (r *Record) setNumber(field, value uint64) (known bool) {
	switch field {
	case fieldLane:
		r.Lane = uint8(value)
		return uint64(r.Lane) == value
	case fieldIndex:
		r.Index = value
	case fieldDeadline:
		r.Deadline = time.UnixMilli(int64(value)).UTC()
	case fieldNow:
		r.Now = time.UnixMilli(int64(value)).UTC()
	case fieldHeight:
		r.Height = value
	case fieldWaited:
		r.Waited = time.Duration(value)
	case fieldLong:
		r.Long = value != 0
	case fieldReason:
		r.Reason = contract.Reason(value)
	case fieldAgreed:
		r.Agreed = value != 0
	case fieldSpan:
		r.Span = time.Duration(value)
	case fieldRefuse:
		r.Refuse = value != 0
	case fieldStatus:
		r.Status = Status(value)
	default:
		return false
	}
	return true
}

func (r *Record) setBytes(field uint64, value []byte, depth int) (known bool) {
	switch text := codec.Text(value); field {
	case fieldPayload:
		r.Payload = value
	case fieldFromLedger:
		r.From.Ledger = text
	case fieldFromService:
		r.From.Service = text
	case fieldToLedger:
		r.To.Ledger = text
	case fieldToService:
		r.To.Service = text
	case fieldKey:
		r.Key = text
	case fieldDealID:
		r.deal().ID = text
	case fieldLeg:
		var leg Record
		known = leg.decode(value, depth+1)
		r.deal().Legs = append(r.deal().Legs,
			contract.Leg{To: leg.To, Lane: leg.Lane, Payload: leg.Payload, Attachments: leg.Attachments})
		return known
	case fieldAttachment:
		var part Record
		known = part.decode(value, depth+1)
		r.Attachments = append(r.Attachments, contract.Attachment{ID: part.Key, Size: int64(part.Index)})
		return known
	case fieldTerms:
		r.deal().Terms = value
	case fieldToken:
		r.Token = text
	case fieldText:
		r.Text = text
	default:
		return false
	}
	return true
}

func (r *Record) deal() *contract.Deal {
	if r.Deal == nil {
		r.Deal = new(contract.Deal)
	}
	return r.Deal
}
