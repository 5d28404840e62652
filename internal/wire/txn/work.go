package txn

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// BallotVotes is the most votes in a Ballot. Keeping a vote costs far less than deciding its call.
	BallotVotes = 16
	// MaxRenewals is how many tries of a call may have no answer, before its last stall limit begins.
	MaxRenewals = 3
	// SwampedEvery is how often a gateway says that a worker is Swamped.
	SwampedEvery = time.Second
	// SwampedFor is how long the ledger believes that, with a block more.
	SwampedFor = 3 * time.Second
	// ReportBytes bounds the text of a Report.
	ReportBytes = 2048
)

// Rules is the first version of the rules that has the operation, or zero if the last release runs none without it. A
// Cosmos chain judges the transactions of an upgrade's block by the rules before.
func (op *Op) Rules() uint32 {
	if op.isForCall() || op.isFencedCompletion() {
		return registry.GuardedRules
	}
	if op.Kind == Document && op.Action == Strayed {
		return StrayRules
	}
	if op.Kind == Document || op.Attached() != nil {
		return document.Rules
	}
	onTerms := op.OnTerms || slices.ContainsFunc(op.Votes, func(c Cast) bool { return c.Answer.OnTerms() })
	if onTerms || len(op.Terms) > 0 {
		return DealTermsRules
	}
	if op.Kind == Keep {
		return KeepRules
	}
	if op.Kind == EarlyBallot || op.Kind == Retract || op.Kind == Clear {
		return EarlyRules
	}
	return 0
}

// Answer is what a vote says of its call.
type Answer uint8

// The answers.
const (
	Refuses Answer = iota
	Accepts
	// AcceptsOversized stands for a result that no transaction could hold.
	AcceptsOversized
	// Passes is a gateway's, for a call that it did not offer because no vote could have come in time (W4).
	Passes
	// Defers leaves a long call pending.
	Defers
	// Prepares is the only way to accept a deal's leg.
	Prepares
	// These two are from a worker that reads a deal's terms. The two before them fail a leg that has any (D7).
	DefersOnTerms
	PreparesOnTerms
)

// ReadAnswer fails for a number that is no answer.
func ReadAnswer(r *codec.Reader) Answer { return Answer(r.UpTo(uint64(PreparesOnTerms))) }

// OnTerms reports whether the worker has said that it reads a deal's terms.
func (a Answer) OnTerms() bool { return a >= DefersOnTerms }

// Plain is the answer without that.
func (a Answer) Plain() Answer {
	if a.OnTerms() {
		return a - DefersOnTerms + Defers
	}
	return a
}

// SetAnswer gives a Vote any answer but Passes.
func (op *Op) SetAnswer(a Answer) {
	op.Accept, op.Oversized = a != Refuses, a == AcceptsOversized
	op.Long, op.Deal, op.OnTerms = a >= Defers, a.Plain() == Prepares, a.OnTerms()
}

// Cast is one vote.
type Cast struct {
	Index  uint64
	Answer Answer
	// Result is the call's, or the reason for refusing it.
	Result []byte
	// Attachments go with the result.
	Attachments document.Refs
}

// MaxSize bounds the vote's share of a Ballot's encoding.
func (c *Cast) MaxSize() int { return 15 + len(c.Result) + c.Attachments.MaxSize() }

// Cast is the one vote of a Vote.
func (op *Op) Cast() Cast {
	switch {
	case op.Deal && op.OnTerms:
		return Cast{Index: op.Index, Answer: PreparesOnTerms}
	case op.Long && op.OnTerms:
		return Cast{Index: op.Index, Answer: DefersOnTerms}
	case op.Deal:
		return Cast{Index: op.Index, Answer: Prepares}
	case op.Long:
		return Cast{Index: op.Index, Answer: Defers}
	case !op.Accept:
		return Cast{Index: op.Index, Answer: Refuses, Result: op.Body}
	case op.Oversized:
		return Cast{Index: op.Index, Answer: AcceptsOversized, Result: op.Body}
	}
	return Cast{Index: op.Index, Answer: Accepts, Result: op.Body, Attachments: op.Attachments.At(0)}
}

func (op *Op) checkWork() error {
	if op.Timeout < 0 || op.Timeout > limit.Timeout {
		return errors.New("a call was handed over between 0 and 7 days ago")
	}
	if op.Kind == Report && (len(op.Body) > ReportBytes || !utf8.Valid(op.Body)) {
		return fmt.Errorf("a report has at most %d bytes of UTF-8", ReportBytes)
	}
	if op.isBallot() && (len(op.Votes) == 0 || len(op.Votes) > BallotVotes) {
		return fmt.Errorf("a ballot has 1 to %d votes", BallotVotes)
	}
	if last := op.LastVoted(); op.Kind == EarlyBallot && (last < op.Index || last-op.Index >= EarlyCalls) {
		return fmt.Errorf("an early ballot names 1 to %d calls", EarlyCalls)
	}
	for _, vote := range op.Votes {
		if len(vote.Result) > limit.PayloadBytes {
			return fmt.Errorf("%d bytes is over the limit of %d for a result", len(vote.Result), limit.PayloadBytes)
		}
	}
	return nil
}

// isSignLike reports whether the operation is encoded as a Sign is.
func (op *Op) isSignLike() bool {
	return op.Kind == Sign || op.Kind == Renew || op.Kind == Retract || op.Kind == Clear || op.Kind == Keep
}

func (op *Op) isBallot() bool { return op.Kind == Ballot || op.Kind == EarlyBallot }

func (op *Op) appendWork(out []byte) []byte {
	out = codec.AppendBytes(out, op.Service)
	if op.Kind == Swamped {
		return out
	}
	if op.Kind == Report {
		return codec.AppendBytes(out, op.Body)
	}
	if op.Kind == Applied {
		return codec.AppendBool(codec.AppendUints(out, op.Index), op.Accept)
	}
	out = codec.AppendUints(out, op.Round)
	if op.Kind == Leave {
		return codec.AppendUints(codec.AppendBool(out, op.Accept), op.Index)
	}
	if op.isSignLike() {
		out = codec.AppendBool(appendPeer(out, op.Peer, op.Lane), op.Accept)
		return codec.AppendUints(out, op.Index, uint64(op.Timeout.Milliseconds()))
	}
	if op.Kind == EarlyBallot {
		out = append(codec.AppendUints(out, op.Index), op.Digest[:]...)
	}
	if op.isBallot() {
		out = codec.AppendUints(appendPeer(out, op.Peer, op.Lane), uint64(len(op.Votes)))
		for _, vote := range op.Votes {
			out = codec.AppendBytes(codec.AppendUints(out, vote.Index, uint64(vote.Answer)), vote.Result)
		}
	}
	return out
}

func (op *Op) readWork(r *codec.Reader) {
	op.Service = r.Text()
	if op.Kind == Swamped {
		return
	}
	if op.Kind == Report {
		op.Body = r.Bytes()
		return
	}
	if op.Kind == Applied {
		op.Index, op.Accept = r.Uint(), r.Bool()
		return
	}
	if op.Round = r.Uint(); op.Kind == Join || op.Kind == Leave {
		if op.Kind == Leave {
			op.Accept, op.Index = r.Bool(), r.Uint()
		}
		return
	}
	if op.Kind == EarlyBallot {
		op.Index, op.Digest = r.Uint(), r.Hash()
	}
	op.Peer, op.Lane = contract.Address{Ledger: r.Text(), Service: r.Text()}, r.Byte()
	if op.isSignLike() {
		op.Accept, op.Index, op.Timeout = r.Bool(), r.Uint(), readTimeout(r)
		return
	}
	op.Votes = make([]Cast, r.UpTo(BallotVotes))
	for i := range op.Votes {
		op.Votes[i] = Cast{Index: r.Uint(), Answer: ReadAnswer(r), Result: r.Bytes()}
	}
}
