package txn

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Document is about a service's documents: Service, Action, and what that names.
	Document Kind = 0x2d
	// attachedPrefix and the encoded lists come before an operation that has attachments.
	attachedPrefix = 0x2e
	// attachedDomain starts the content of a call that has attachments.
	attachedDomain = "ferry/attached/v1"
	// StrayRules is the first version of the rules that has Strayed.
	StrayRules = 8
	// TroubleBytes bounds the text of a Troubled.
	TroubleBytes = 200
)

// Action is what a Document operation does.
type Action uint8

// All but Erase are a gateway's own, and come under no token.
const (
	// Erase erases the document whose ID is the Body.
	Erase Action = iota + 1
	// Sweep does so only if no call or result has it.
	Sweep
	// Expire erases some of those that are past the service's period.
	Expire
	// Enrol comes before the service's first upload.
	Enrol
	// Arrived says that the document of the want whose number is Index is whole, checked and stored. Body is its ID.
	Arrived
	// Troubled says in Body why that want is not met yet.
	Troubled
	// Unwanted says that it never will be, since the member has no store.
	Unwanted
	// Tombstoned says that it never will be, since the store has erased the document.
	Tombstoned
	// Strayed is Arrived for a document whose want has ended meanwhile. Index is its size, and Body its ID and then its
	// sender's name.
	Strayed
)

// IsGatewaysOwn reports whether an operation needs no token.
func (op *Op) IsGatewaysOwn() bool { return op.Kind == Document && op.Action != Erase }

func (op *Op) checkDocument() error {
	namesID := op.Action == Erase || op.Action == Sweep || op.Action == Arrived
	switch {
	case op.Action < Erase || op.Action > Strayed:
		return fmt.Errorf("unknown action %d on a document", op.Action)
	case op.Action == Strayed:
		peer := op.Body[min(len(op.Body), len(document.ID{})):]
		if !route.ValidName(string(peer)) || op.Index == 0 || op.Index > limit.DocumentBytes {
			return errors.New("a document that has strayed needs its ID, its sender and its size")
		}
	case namesID && len(op.Body) != len(document.ID{}):
		return errors.New("a document's ID has 32 bytes")
	case !namesID && (len(op.Body) > TroubleBytes || !utf8.Valid(op.Body)):
		return fmt.Errorf("a trouble has at most %d bytes of UTF-8", TroubleBytes)
	}
	return nil
}

func (op *Op) appendDocument(out []byte) []byte {
	out = append(codec.AppendBytes(out, op.Service), byte(op.Action))
	return codec.AppendBytes(codec.AppendUints(out, op.Index), op.Body)
}

func (op *Op) readDocument(r *codec.Reader) {
	op.Service, op.Action, op.Index, op.Body = r.Text(), Action(r.Byte()), r.Uint(), r.Bytes()
}

// IsBallot reports whether the operation has Votes.
func (op *Op) IsBallot() bool { return op.Kind == Ballot || op.Kind == EarlyBallot }

// Attached gathers the lists of a Ballot's votes. Any other operation has its own.
func (op *Op) Attached() document.Lists {
	if !op.IsBallot() {
		return op.Attachments
	}
	var lists document.Lists
	for i := range op.Votes {
		if len(op.Votes[i].Attachments) > 0 {
			if lists == nil {
				lists = make(document.Lists, len(op.Votes))
			}
			lists[i] = op.Votes[i].Attachments
		}
	}
	return lists
}

// readAttached reads the rest of an operation whose first byte was attachedPrefix.
func (op *Op) readAttached(r *codec.Reader) {
	lists := document.ReadLists(r)
	op.readAfter(Kind(r.Byte()), r)
	if lists == nil || op.IsBallot() && len(lists) != len(op.Votes) {
		r.Fail()
	} else if !op.IsBallot() {
		op.Attachments = lists
	}
	for i := range op.Votes {
		op.Votes[i].Attachments = lists.At(i)
	}
}

var errOnlyResults = errors.New("only the result of an executed call has attachments")

func (op *Op) checkAttachments() error {
	for i := range op.Votes {
		if len(op.Votes[i].Attachments) > 0 && op.Votes[i].Answer != Accepts {
			return errOnlyResults
		}
	}
	lists := 1
	switch {
	case op.Attachments == nil:
		return nil
	case op.Kind == Send && op.Deal:
		legs, err := DecodeLegs(op.Body)
		if err != nil {
			return err
		}
		lists = len(legs)
	case op.Kind == Send:
	case op.Kind != Vote && op.Kind != Complete || !op.Accept || op.Oversized || op.Long:
		return errOnlyResults
	}
	if len(op.Attachments) != lists {
		return errors.New("a call, a leg and a result each have one list of attachments")
	}
	return nil
}

// withAttachments adds a Send's to the content that its digest covers. It leaves the sizes out, so that a resend is
// known even if its documents have since been erased.
func (op *Op) withAttachments(content []byte) []byte {
	if op.Attachments == nil {
		return content
	}
	out := codec.AppendUints([]byte(attachedDomain), uint64(len(op.Attachments)))
	for _, refs := range op.Attachments {
		out = codec.AppendUints(out, uint64(len(refs)))
		for _, ref := range refs {
			out = append(out, ref.ID[:]...)
		}
	}
	return append(out, content...)
}

// attachingMark starts the ID of a session whose signer knows of attachments. A gateway of 0.6.0 drops
// them from a request without a word, so a ledger must tell its batches from others. Its IDs begin at random.
const attachingMark = "\xd0\xc5\x07\xa7"

// KnowsAttachments reports whether the session has that mark.
func (s Session) KnowsAttachments() bool { return string(s.ID[:len(attachingMark)]) == attachingMark }

// Marked returns the session with that mark.
func (s Session) Marked() Session {
	copy(s.ID[:], attachingMark)
	return s
}
