// Package event is the format of what a block reports.
//
// Events come in sections, so that a follower takes only the kinds that it needs. A section is a run
// of records, each after its length. Decoded events share the section's memory.
package event

import (
	"encoding/binary"
	"iter"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/route"
)

// Block is the sections of one block.
type Block struct {
	Results, Outcomes, Verdicts, Offers, Logs, Notices []byte
	// Seed salts the Outcomes and Verdicts in their trees, and is empty if there are none.
	Seed []byte
}

// doubledBytes is the size from which a section's room doubles once it is nearly full.
const doubledBytes = 256 << 10

// record appends what write appends, after its length.
func record(section []byte, write func([]byte) []byte) []byte {
	start := len(section)
	// append would grow a large section by a quarter at a time, and so copy it five times over.
	if start >= doubledBytes && cap(section)-start < start/64 {
		section = append(make([]byte, 0, 2*start), section...)
	}
	section = write(append(section, 0))
	size := len(section) - start - 1
	if size < 0x80 {
		section[start] = byte(size)
		return section
	}
	var length [binary.MaxVarintLen64]byte
	width := binary.PutUvarint(length[:], uint64(size))
	section = append(section, length[1:width]...)
	copy(section[start+width:], section[start+1:])
	copy(section[start:], length[:width])
	return section
}

// records decodes a section. A malformed record ends it, with an error.
func records[T any](section []byte, read func(*codec.Reader) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		outer := codec.NewReader(section)
		var inner codec.Reader
		for outer.Len() > 0 {
			inner = codec.NewReader(outer.Bytes())
			value := read(&inner)
			if err := inner.Done(); !yield(value, err) || err != nil {
				return
			}
		}
	}
}

// Place names a call on the ledger that reports it.
type Place struct {
	// Peer is the other ledger.
	Peer  string
	Pair  route.Pair
	Index uint64
}

// Append encodes the place.
func (p *Place) Append(out []byte) []byte {
	return codec.AppendUints(p.Pair.Append(codec.AppendBytes(out, p.Peer)), p.Index)
}

// ReadPlace decodes what Append wrote.
func ReadPlace(r *codec.Reader) Place {
	return Place{Peer: r.Text(), Pair: route.ReadPair(r), Index: r.Uint()}
}

// Outcome is a verdict that the source applied. A pair's outcomes come in index order, once each.
// The block's commitment covers each record.
type Outcome struct {
	Place
	Key string
	// Digest is the call's txn.ContentDigest.
	Digest      route.Hash
	SavedHeight uint64
	Reason      contract.Reason
	// Waived means that the handler did not run.
	Waived bool
	// Agreed means that it rests on a settlement, and not on a verdict that the ledger has verified.
	Agreed bool
	// Timed says that the next three are set, as they are from rules version 2 on.
	Timed      bool
	CancelSent bool
	// AgeMs is the time from saving to the outcome's block, and TimeoutMs that from saving to the deadline.
	AgeMs, TimeoutMs int64
	// Parent is what AppendParent wrote, if a handler made the call. See ConcealParents for its form in a proof.
	Parent []byte
	// Token is not in the record. OutcomesIn sets it.
	Token string
	// Deal is set for a deal, whose Place is its first leg's. No other leg has an outcome.
	Deal   *Deal
	Result []byte
	// Attachments has the call's list, or one for each leg.
	Attachments       document.Lists
	ResultAttachments document.Refs
}

// The bits of an outcome's flags.
const (
	waivedFlag = 1 << iota
	cancelSentFlag
	timedFlag
	parentFlag
	dealFlag
	agreedFlag
	attachedFlag
)

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// AppendTo adds the outcome to its section.
func (o *Outcome) AppendTo(section []byte) []byte {
	return record(section, func(out []byte) []byte {
		out = append(codec.AppendBytes(o.Append(out), o.Key), o.Digest[:]...)
		flags := flag(o.Waived, waivedFlag) | flag(o.CancelSent, cancelSentFlag) | flag(o.Timed, timedFlag)
		flags |= flag(len(o.Parent) > 0, parentFlag) | flag(o.Deal != nil, dealFlag) | flag(o.Agreed, agreedFlag)
		flags |= flag(o.Attachments != nil || o.ResultAttachments != nil, attachedFlag)
		out = append(codec.AppendUints(out, o.SavedHeight), byte(o.Reason), flags)
		if o.Timed {
			out = codec.AppendUints(out, uint64(o.AgeMs), uint64(o.TimeoutMs))
		}
		if len(o.Parent) > 0 {
			out = codec.AppendBytes(out, o.Parent)
		}
		if o.Deal != nil {
			out = o.Deal.Append(out)
		}
		if flags&attachedFlag != 0 {
			out = o.ResultAttachments.Append(o.Attachments.Append(out))
		}
		return append(out, o.Result...)
	})
}

// ReadOutcome decodes one record, without its length.
func ReadOutcome(r *codec.Reader) Outcome {
	o := Outcome{
		Place: ReadPlace(r), Key: r.Text(), Digest: r.Hash(), SavedHeight: r.Uint(), Reason: contract.Reason(r.Byte()),
	}
	flags := r.UpTo(waivedFlag | cancelSentFlag | timedFlag | parentFlag | dealFlag | agreedFlag | attachedFlag)
	o.Agreed = flags&agreedFlag != 0
	o.Waived, o.CancelSent, o.Timed = flags&waivedFlag != 0, flags&cancelSentFlag != 0,
		flags&timedFlag != 0
	if o.Timed {
		o.AgeMs, o.TimeoutMs = r.Int(), r.Int()
	}
	if flags&parentFlag != 0 {
		o.Parent = r.Bytes()
		if len(o.Parent) == 0 {
			r.Fail()
		}
	}
	if flags&dealFlag != 0 {
		o.Deal = new(ReadDeal(r))
	}
	if flags&attachedFlag != 0 {
		o.Attachments, o.ResultAttachments = document.ReadLists(r), document.ReadRefs(r)
	}
	o.Result = r.Rest()
	return o
}

// Outcomes decodes a section.
func Outcomes(section []byte) iter.Seq2[Outcome, error] { return records(section, ReadOutcome) }

// Verdict is the destination's decision. A pair's verdicts come in index order, once each.
type Verdict struct {
	Place
	Reason contract.Reason
	// Payload and Result are kept for workers' services only, which act on them.
	Payload, Result []byte
	// WasPending marks the second verdict of a call whose first was Pending. These come in any order.
	WasPending bool
	// Deal is the deal's ID, in both verdicts of a leg that was not refused.
	Deal []byte
	// Terms are that deal's, if it has any.
	Terms []byte
	// Attachments are the call's, unless it was rolled back for want of them or of a service.
	Attachments, ResultAttachments document.Refs
}

const (
	// These are added to a verdict's reason.
	wasPendingBit = 0x80
	legBit        = 0x40
	// attachedMark and the two lists come before the reason. No list begins as longMark does.
	attachedMark = 0x20
	// longMark follows the reason in both verdicts of a call that was deferred. It is no length, so a program of the
	// fourth release fails there, where it would take either verdict for a rollback.
	longMark = "\x80\x00"
	// termsMark takes its place if terms follow, so that a program which knows of none fails there too.
	termsMark = "\x81\x00"
)

// AppendTo adds the verdict to its section.
func (v *Verdict) AppendTo(section []byte) []byte {
	return record(section, func(out []byte) []byte {
		reason := byte(v.Reason) | flag(v.WasPending, wasPendingBit) | flag(v.Deal != nil, legBit)
		if out = v.Append(out); v.Attachments != nil || v.ResultAttachments != nil {
			out = v.ResultAttachments.Append(v.Attachments.Append(append(out, attachedMark)))
		}
		if out = append(out, reason); len(v.Terms) > 0 {
			out = append(codec.AppendBytes(append(out, termsMark...), v.Terms), v.Deal...)
		} else if reason >= byte(contract.Pending) {
			out = append(append(out, longMark...), v.Deal...)
		}
		return append(codec.AppendBytes(out, v.Payload), v.Result...)
	})
}

// ReadVerdict decodes one record, without its length.
func ReadVerdict(r *codec.Reader) Verdict {
	place, reason := ReadPlace(r), r.Byte()
	var attachments, ofResult document.Refs
	if reason == attachedMark {
		attachments, ofResult, reason = document.ReadRefs(r), document.ReadRefs(r), r.Byte()
	}
	var deal, terms []byte
	if reason >= byte(contract.Pending) {
		if mark := string(r.Take(uint64(len(longMark)))); mark == termsMark && reason&legBit != 0 {
			if terms = r.Bytes(); len(terms) == 0 {
				r.Fail()
			}
		} else if mark != longMark {
			r.Fail()
		}
	}
	if reason&legBit != 0 {
		deal = r.Take(uint64(len(route.Hash{})))
	}
	bare := contract.Reason(reason &^ (wasPendingBit | legBit))
	return Verdict{place, bare, r.Bytes(), r.Rest(), reason&wasPendingBit != 0, deal, terms, attachments, ofResult}
}

// Verdicts decodes a section.
func Verdicts(section []byte) iter.Seq2[Verdict, error] { return records(section, ReadVerdict) }

// Offer says that a worker's pair changed in this block and still has calls in its inbox.
type Offer struct {
	// Place is the first undecided call.
	Place
	// Last is the last call that has arrived.
	Last  uint64
	Round uint64
}

// IsSign reports whether the offer names no call, but says that the baton's holder is at work on the pair. Its Round is
// then that of the holder's votes.
func (o *Offer) IsSign() bool { return o.Index == 0 }

// AppendTo adds the offer to its section.
func (o *Offer) AppendTo(section []byte) []byte {
	return record(section, func(out []byte) []byte { return codec.AppendUints(o.Append(out), o.Last, o.Round) })
}

// Offers decodes a section.
func Offers(section []byte) iter.Seq2[Offer, error] {
	return records(section, func(r *codec.Reader) Offer {
		return Offer{Place: ReadPlace(r), Last: r.Uint(), Round: r.Uint()}
	})
}

// Log is what a contract logged in a handler that succeeded.
type Log struct {
	Service string
	Data    []byte
}

// AppendTo adds the log to its section.
func (l *Log) AppendTo(section []byte) []byte {
	return record(section, func(out []byte) []byte { return append(codec.AppendBytes(out, l.Service), l.Data...) })
}

// Logs decodes a section.
func Logs(section []byte) iter.Seq2[Log, error] {
	return records(section, func(r *codec.Reader) Log { return Log{Service: r.Text(), Data: r.Rest()} })
}

// NoticeKind is what a Notice is about.
type NoticeKind uint8

// The kinds of notice.
const (
	// Changed means that the registry is different.
	Changed NoticeKind = iota + 1
	Frozen
	Thawed
	Waived
	// Rotated is this ledger's own rotation if Peer is empty.
	Rotated
	// Upgraded means that this block is the first under the versions in Text.
	Upgraded
	// KeyReplaced has this ledger's new encryption key as its Text.
	KeyReplaced
	// Backlog has a Queue and no Text. It needs rules 5.
	Backlog
	// TokensUsed is a TokenList. It needs rules 5.
	TokensUsed
	// LongCalls is a LongList. It needs rules 6.
	LongCalls
	// Granted has what a peer grants. It needs rules 7.
	Granted
)

// Documents says that the block has left work for the gateways that keep documents. It needs rules 7.
const Documents NoticeKind = 45

// Notice is an event that concerns no single call. All before Backlog are rare, and for operators.
type Notice struct {
	Kind  NoticeKind
	Peer  string
	Text  string
	Queue Queue
}

// Queue is how the calls to a peer stand, or those to one of its services, after a block that has heard from it (R8).
type Queue struct {
	Callee string
	// Open calls have no receipt, and are not known to be held. Of those, the Waiting ones lack only their turn.
	Open, Waiting uint64
	// Passed counts the block's receipts.
	Passed uint64
}

// HasNotice reports whether a section has one of a kind.
func HasNotice(section []byte, kind NoticeKind) bool {
	for notice, err := range Notices(section) {
		if err == nil && notice.Kind == kind {
			return true
		}
	}
	return false
}

// HasRareNotice reports whether a section has any of those.
func HasRareNotice(section []byte) bool {
	for notice, err := range Notices(section) {
		if err != nil || notice.Kind < Backlog {
			return true
		}
	}
	return false
}

// AppendTo adds the notice to its section.
func (n *Notice) AppendTo(section []byte) []byte {
	return record(section, func(out []byte) []byte {
		out = codec.AppendBytes(codec.AppendBytes(append(out, byte(n.Kind)), n.Peer), n.Text)
		if q := &n.Queue; n.Kind == Backlog {
			out = codec.AppendUints(codec.AppendBytes(out, q.Callee), q.Open, q.Waiting, q.Passed)
		}
		return out
	})
}

// Notices decodes a section.
func Notices(section []byte) iter.Seq2[Notice, error] {
	return records(section, func(r *codec.Reader) Notice {
		n := Notice{Kind: NoticeKind(r.Byte()), Peer: r.Text(), Text: r.Text()}
		if n.Kind == Backlog {
			n.Queue = Queue{Callee: r.Text(), Open: r.Uint(), Waiting: r.Uint(), Passed: r.Uint()}
		}
		return n
	})
}
