package txn

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// DefaultTimeout is for a call that names none.
	DefaultTimeout = 10 * time.Minute
	// BrokerKeyPrefix starts the keys that the broker gives to handlers' sends, and dated keys.
	BrokerKeyPrefix = "~"
)

// Kind is what an operation does.
type Kind uint8

// The operations, with the fields that each uses.
const (
	// Send saves a call: Service, Key, After, Series, Peer, Lane, Timeout, Body, Terms.
	Send Kind = iota + 1
	// Withdraw returns the call saved under a key, or bars the key: Service, Key, and a Body that Mean makes.
	Withdraw
	// Cancel asks the destination not to run a call: Service, Key.
	Cancel
	// Vote is a worker's answer to a call from Peer: Service, Peer, Lane, Index, Round, Accept, Oversized, Body.
	Vote
	// Admin applies the registry.Change encoded in Body.
	Admin
	// Ballot is several votes on one pair, which take one step: Service, Peer, Lane, Round, Votes.
	Ballot
	// Sign says that a shift is at work on a pair: Service, Peer, Lane, Round. With Accept, its gateway times the calls
	// that it hands over. An Index names one that was handed over Timeout ago.
	Sign
	// Join adds a copy to a worker's crew, and Leave takes one out: Service, and a Round that has the copy's name.
	// With Accept, the last copy stays. With an Index, so does one that is heard of after that block.
	// A Leave with no Index that finds no crew gives back a lone shift's calls.
	Join
	Leave
	// Applied says that a worker has applied the verdicts of the blocks before Index: Service. Without Accept, it says
	// that the worker will make no more such reports.
	Applied
	// Swamped says that a worker has more calls than it can take: Service.
	Swamped
	// Report is what the program behind a service says is wrong, or that nothing is: Service, Body.
	Report
	// Complete is a worker's end of a pending call from Peer: Service, Peer, Lane, Index, Accept, Body.
	// With the Key of a fence, it counts only until that is withdrawn.
	Complete
	// Invoke runs a contract's handler of that name: Service, Key, Body.
	Invoke
	// Renew counts a shift's try at a call from Peer, whose stall limit began again Timeout ago: Service, Peer, Lane,
	// Round, Index. With Accept it also ends the pair's round, so that the call can be offered to that shift again.
	Renew
	// EarlyBallot is a Ballot that counts only if the calls from Index to its last vote have the OffersDigest Digest.
	EarlyBallot
	// Retract ends a pair's round: Service, Peer, Lane, Round.
	Retract
	// Clear says that a worker has outlived a call that it had in hand: Service, Peer, Lane, Index.
	Clear
	// Keep has a pair stay with its copy of a crew until the calls up to Index are decided: Service, Peer, Lane, Round.
	// With Accept, that copy also gives its lots to the others, at the end of the block.
	Keep
)

// sendInSeries is the first byte of a Send that has a series, which comes next.
const sendInSeries = 0x20

// Op is one operation of a batch.
type Op struct {
	Kind   Kind
	Action Action
	Lane   uint8
	Accept bool
	// Oversized stands for an accepting vote's result that no transaction could hold.
	Oversized bool
	// Long marks a Send whose call may be deferred, and a Vote that defers one.
	Long bool
	// Deal goes with Long. It marks a Send that SetLegs has made, and a Vote that prepares a leg.
	Deal bool
	// OnTerms marks a Vote that defers or prepares a leg, from a worker that reads its deal's terms.
	OnTerms bool
	// Service is the local service, without the ledger's name.
	Service    string
	Key, After string
	// Series, unless it is zero, has After met only by a call that was saved in the same series (R7).
	Series AfterDigest
	// Peer is the service at the other end.
	Peer contract.Address
	// Timeout counts from the block that saves the call, in whole milliseconds. Zero is DefaultTimeout.
	Timeout      time.Duration
	Index, Round uint64
	// Body is a payload, a vote's result or refusal text, or a change.
	Body []byte
	// Terms are what every leg of a deal sees.
	Terms []byte
	Votes []Cast
	// Attachments has a list for each leg of a deal, and one for any other Send, a Vote or a Complete.
	Attachments document.Lists
	// Digest is a Send's ContentDigest, which Parse fills in, or an EarlyBallot's OffersDigest.
	Digest route.Hash
}

// Validate makes every check that needs no state. One invalid operation spoils its whole batch.
func (op *Op) Validate() error {
	if size := op.PayloadBytes(); size > limit.PayloadBytes {
		return fmt.Errorf("%d bytes is over the limit of %d for a payload or result", size, limit.PayloadBytes)
	}
	if err := op.checkAttachments(); err != nil {
		return err
	}
	switch op.Kind {
	case Admin:
		return nil
	case Document:
		if err := op.checkDocument(); err != nil {
			return err
		}
	case Send:
		if op.Timeout < 0 || op.Timeout > limit.Timeout {
			return errors.New("the timeout must be between 0 and 7 days")
		}
		if err := op.checkTerms(); err != nil {
			return err
		}
		if op.Deal {
			if err := op.checkLegs(); err != nil {
				return err
			}
		}
		if op.After != "" {
			if err := checkKey(op.After); err != nil {
				return fmt.Errorf("after: %w", err)
			}
		}
	case Withdraw:
		if err := op.checkMeant(); err != nil {
			return err
		}
	case Complete:
		if op.Key != "" && (!IsFenceKey(op.Key) || len(op.Key) > UnusedKeyBytes) {
			return fmt.Errorf("a completion's unless is a fence's key, such as %s", FenceKey(1))
		}
	case Cancel, Vote, Invoke:
	case Ballot, Sign, Join, Leave, Applied, Swamped, Report, Renew, EarlyBallot, Retract, Clear, Keep:
		if err := op.checkWork(); err != nil {
			return err
		}
	default:
		return fmt.Errorf("unknown kind of operation %d", op.Kind)
	}
	if !route.ValidName(op.Service) {
		return fmt.Errorf("service %.80q: a name is %s", op.Service, route.NameRule)
	}
	namesPeer := op.Kind == Send || op.Kind == Vote || op.isBallot() || op.isSignLike() || op.Kind == Complete
	if namesPeer {
		if err := checkAddress(op.Peer); err != nil {
			return err
		}
	}
	if op.Kind == Vote || op.Kind >= Ballot && op.Kind != Invoke {
		return nil
	}
	if op.Kind != Cancel && ReservedKey(op.Key) {
		return fmt.Errorf("keys that start with %q belong to the broker, unless they are dated as %sSECONDS.ANYTHING",
			BrokerKeyPrefix, DatedKeyPrefix)
	}
	return checkKey(op.Key)
}

func checkAddress(a contract.Address) error {
	if !route.ValidName(a.Ledger) || !route.ValidName(a.Service) {
		return fmt.Errorf("%.140q is not ledger/service, where each name is %s", a.String(), route.NameRule)
	}
	return nil
}

func checkKey(key string) error {
	if key == "" || len(key) > limit.KeyBytes || !utf8.ValidString(key) {
		return fmt.Errorf("a key is 1 to %d bytes of UTF-8", limit.KeyBytes)
	}
	return nil
}

// MaxSize bounds the operation's share of a batch's encoding.
func (op *Op) MaxSize() int {
	size := 32 + len(op.Series) + len(op.Service) + len(op.Key) + len(op.After) + len(op.Peer.Ledger) +
		len(op.Peer.Service) + len(op.Body) + len(op.Terms) + op.Attachments.MaxSize()
	if op.Kind == EarlyBallot {
		size += binary.MaxVarintLen64 + len(op.Digest)
	}
	for i := range op.Votes {
		size += op.Votes[i].MaxSize()
	}
	return size
}

// Encode returns the operation as a batch has it.
func (op *Op) Encode() []byte { return op.append(nil) }

func (op *Op) append(out []byte) []byte {
	if lists := op.Attached(); lists != nil {
		out = lists.Append(append(out, attachedPrefix))
	}
	if op.Kind == Send && len(op.Terms) > 0 {
		out = codec.AppendBytes(append(out, termsPrefix), op.Terms)
	} else if op.Kind == Send && op.Deal {
		out = append(out, dealPrefix)
	} else if op.Kind == Send && op.Long {
		out = append(out, longPrefix)
	}
	if op.Kind == Send && op.InSeries() {
		out = append(append(out, sendInSeries), op.Series[:]...)
	} else if op.isForCall() {
		out = append(out, withdrawForCall)
	} else if op.isFencedCompletion() {
		out = codec.AppendBytes(append(out, completeUnless), op.Key)
	} else {
		out = append(out, byte(op.Kind))
	}
	switch op.Kind {
	case Send:
		out = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(out, op.Service), op.Key), op.After)
		// Rounding up keeps a tiny timeout from turning into the default.
		out = codec.AppendUints(out, uint64((op.Timeout + time.Millisecond - 1).Milliseconds()))
		out = codec.AppendBytes(appendPeer(out, op.Peer, op.Lane), op.Body)
	case Withdraw, Cancel:
		if out = codec.AppendBytes(codec.AppendBytes(out, op.Service), op.Key); op.isForCall() {
			out = codec.AppendBytes(out, op.Body)
		}
	case Vote:
		out = codec.AppendUints(codec.AppendBytes(out, op.Service), op.Index, op.Round)
		out = codec.AppendBytes(appendPeer(append(out, byte(op.Cast().Answer)), op.Peer, op.Lane), op.Body)
	case Admin:
		out = codec.AppendBytes(out, op.Body)
	case Ballot, Sign, Join, Leave, Applied, Swamped, Report, Renew, EarlyBallot, Retract, Clear, Keep:
		out = op.appendWork(out)
	case Complete, Invoke:
		out = op.appendLocal(out)
	case Document:
		out = op.appendDocument(out)
	}
	return out
}

func appendPeer(out []byte, peer contract.Address, lane uint8) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(out, peer.Ledger), peer.Service), lane)
}

func (op *Op) read(r *codec.Reader) {
	if first := Kind(r.Byte()); first == attachedPrefix {
		op.readAttached(r)
	} else {
		op.readAfter(first, r)
	}
}

func (op *Op) readAfter(first Kind, r *codec.Reader) {
	if op.Kind = first; op.Kind == longPrefix || op.Kind == dealPrefix || op.Kind == termsPrefix {
		if op.Deal = op.Kind != longPrefix; op.Kind == termsPrefix {
			if op.Terms = r.Bytes(); len(op.Terms) == 0 || len(op.Terms) > limit.DealTermsBytes {
				r.Fail()
			}
		}
		if op.Long, op.Kind = true, Kind(r.Byte()); op.Kind != Send && op.Kind != sendInSeries {
			r.Fail()
		}
	}
	if op.Kind == completeUnless {
		if op.Kind, op.Key = Complete, r.Text(); op.Key == "" {
			r.Fail()
		}
	}
	if op.Kind == sendInSeries {
		op.Kind = Send
		if copy(op.Series[:], r.Take(uint64(len(op.Series)))); !op.InSeries() {
			r.Fail()
		}
	}
	switch op.Kind {
	case Send:
		op.Service, op.Key, op.After = r.Text(), r.Text(), r.Text()
		op.Timeout = readTimeout(r)
		op.Peer, op.Lane, op.Body = contract.Address{Ledger: r.Text(), Service: r.Text()}, r.Byte(), r.Bytes()
	case Withdraw, Cancel:
		op.Service, op.Key = r.Text(), r.Text()
	case withdrawForCall:
		if op.Kind, op.Service, op.Key, op.Body = Withdraw, r.Text(), r.Text(), r.Bytes(); len(op.Body) == 0 {
			r.Fail()
		}
	case Vote:
		op.Service, op.Index, op.Round = r.Text(), r.Uint(), r.Uint()
		answer := ReadAnswer(r)
		if op.SetAnswer(answer); answer == Passes {
			r.Fail()
		}
		op.Peer, op.Lane, op.Body = contract.Address{Ledger: r.Text(), Service: r.Text()}, r.Byte(), r.Bytes()
	case Admin:
		op.Body = r.Bytes()
	case Ballot, Sign, Join, Leave, Applied, Swamped, Report, Renew, EarlyBallot, Retract, Clear, Keep:
		op.readWork(r)
	case Complete, Invoke:
		op.readLocal(r)
	case Document:
		op.readDocument(r)
	default:
		r.Fail()
	}
}

func readTimeout(r *codec.Reader) time.Duration {
	return time.Duration(r.UpTo(uint64(limit.Timeout.Milliseconds()))) * time.Millisecond
}

const contentDomain = "ferry/content/v1"

// ContentDigest tells a resend from a conflict (R7). It leaves out the timeout and the after key,
// which a client may change between attempts.
func ContentDigest(to contract.Address, lane uint8, payload []byte) route.Hash {
	var scratch [1024]byte
	input := appendPeer(append(scratch[:0], contentDomain...), to, lane)
	if len(input)+len(payload) <= len(scratch) {
		return sha256.Sum256(append(input, payload...))
	}
	long := sha256.New()
	_, _ = long.Write(input) // Neither write fails.
	_, _ = long.Write(payload)
	return route.Hash(long.Sum(scratch[:0]))
}
