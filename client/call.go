package client

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Call is a request to a service on another ledger.
type Call struct {
	// From is the calling service. It may be empty if the token has only one.
	From string
	// To is written `ledger/service`.
	To   string
	Lane uint8
	// Key makes the call happen at most once. The client makes a dated one if it is empty; an app that
	// must survive its own crash derives it from its own records. An earlier process may have sent such a
	// key and never heard the answer, so a refusal is reported only after the key is withdrawn.
	Key string
	// After is the key of a call that must already be saved on the same pair. A Sender needs none, and holds a call
	// that has one until its own earlier calls are saved.
	After string
	// Unless is another of the service's keys, with no date and at most 48 bytes. The call is saved only while that
	// key is unused, and is otherwise out of order. So one withdrawal stops all such calls, wherever they are held up.
	// It needs From, and is never met under rules 5.
	Unless  string
	Payload []byte
	// Timeout is 10 minutes if zero, and 7 days at most.
	Timeout time.Duration
	// Long lets the destination defer the call, and end it at any time until its deadline. Its outcome then comes out
	// of index order.
	Long bool
	// Legs, in place of To, Lane and Payload, make the call a deal with two to eight other ledgers, all of which commit
	// or none. Its pair and index are its first leg's.
	Legs []Leg
	// Terms, of up to 1 KiB, say what a deal is about. Every leg sees them, and its proof shows them. A service that
	// does not read terms refuses the deal. All its ledgers need rules 7.
	Terms []byte
	// Attachments are up to 16 documents that the service has uploaded or received. The destination has them whole
	// before it executes the call. A deal has them in its legs. Both ledgers need rules 7.
	Attachments []*Attachment
}

// Matches reports whether a saved call has this one's destination, lane and content.
func (c Call) Matches(saved *ferryv1.CallStatus) bool {
	p, _ := newPending(c, true)
	return sameContent(p.call, saved)
}

// Leg is one ledger's part of a deal. No other leg's ledger can read its payload.
type Leg struct {
	To          string
	Lane        uint8
	Payload     []byte
	Attachments []*Attachment
}

// Saved is a call's place on its pair.
type Saved struct {
	Key   string
	Index uint64
	// Height is the finalized block that saved the call.
	Height uint64
	// Duplicate says that an earlier attempt had saved it.
	Duplicate bool
}

// Send returns once the call is saved. Its error is a *CallError. If ctx ends first, the client stops
// resending, and the error matches ErrUnknown if an attempt is still unanswered.
func (c *Client) Send(ctx context.Context, call Call) (Saved, error) { return c.send(ctx, call, nil) }

func (c *Client) send(ctx context.Context, call Call, settled chan<- *ferryv1.CallStatus) (Saved, error) {
	p, err := c.calls.add(ctx, call, nil, settled)
	if err != nil {
		return Saved{}, err
	}
	select {
	case <-p.done:
	case <-ctx.Done():
		c.calls.abandon(p, context.Cause(ctx))
	}
	return p.saved, p.err
}

// Call saves the call like Send, then waits until it is settled. A call that was rolled back is no
// error: see the status's Verdict. If the wait fails, the error matches ErrUnknown and the call goes on.
func (c *Client) Call(ctx context.Context, call Call) (*ferryv1.CallStatus, error) {
	settled := make(chan *ferryv1.CallStatus, 1)
	saved, err := c.send(ctx, call, settled)
	if err != nil {
		return nil, err
	}
	var status *ferryv1.CallStatus
	select {
	case status = <-settled:
		if status == nil {
			status, err = c.Await(ctx, call.From, saved)
		}
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, &CallError{
			Key: saved.Key, Err: fmt.Errorf("saved as index %d, but not seen to settle: %w", saved.Index, err),
			unknown: true,
		}
	}
	return status, nil
}

// Sender keeps the order of its calls on each pair, while many are in flight, through refusals and
// failover. Each call is saved only after the key of the one before it, so once a call is refused and
// its key has no call, the sender's later calls on that pair fail too. They are refused as out of order, which
// bars no key, so a new Sender can send them again.
//
// A deal has its turn on the pair of each leg. On all but the first, it waits until the calls before it are saved, and
// those after it wait until it is. Deals that follow each other with the same first pair do not wait for each other.
//
// A key that has a call already, or that is being sent elsewhere, may be sent at any place, and changes no other
// call's turn.
type Sender struct {
	calls *pipeline
	// chains is guarded by the pipeline's mutex.
	chains map[pairName]*chain
}

type pairName struct {
	from, to string
	lane     uint32
}

// NewSender returns a sender, which needs no closing. Name each source service in one way only:
// calls from "port/gate" are not ordered against calls from "gate".
func (c *Client) NewSender() *Sender {
	return &Sender{calls: c.calls, chains: map[pairName]*chain{}}
}

// Send queues the call behind the sender's earlier ones and returns. It blocks, until ctx ends, only
// while the pair has its share of the client's unanswered calls, to withdraw the key of an invalid call, or
// for the client's first word from a gateway, if the call has no key, or a long one and no From. A call that ctx
// kept out of the queue is no refusal: the sender goes on as if it had not been made.
//
// A deal also blocks while eight others wait for their turn on one of its pairs.
func (s *Sender) Send(ctx context.Context, call Call) (*Pending, error) {
	return s.calls.add(ctx, call, s, nil)
}

// Stop sends none of the sender's unanswered calls again, and fails each. One that an attempt may have saved fails with
// ErrUnknown. Use a new sender afterwards.
func (s *Sender) Stop() {
	s.calls.mu.Lock()
	defer s.calls.mu.Unlock()
	for _, c := range s.chains {
		for _, p := range slices.Clone(c.calls) {
			s.calls.giveUp(p, context.Canceled)
		}
	}
}

// Pending is a call that the client is saving. It goes on until it is answered, its sender stops or the client closes.
type Pending struct {
	call *ferryv1.Call
	done chan struct{}
	// settled, if set, gets one value once the call is saved: its record from the stream that saved it, or else nil.
	settled chan<- *ferryv1.CallStatus
	// share is what its bytes count against. A call that the client refused itself has none.
	share *share
	// saved and err are set before done is closed.
	saved Saved
	err   error

	// The rest is guarded by the pipeline's mutex.
	chain *chain
	place int
	// markers keep a Sender's deal its place on the pairs of its later legs. deal is set in a marker alone.
	markers []*Pending
	deal    *Pending
	// attempts counts those sent. Only the latest one's refusal is acted on.
	attempts int
	// open counts the attempts that may still save the call, with one for an earlier process's if the key is the app's.
	open     int
	finished bool
	// follows says that the call must name the one before it on its chain, and after is what it last named.
	follows bool
	after   string
	// guarded says that the app has named another call than that one. It then waits until it is its chain's first.
	guarded bool
	// name is the key by which its follower names it.
	name string
	// service is the caller's name, if the key is too long for a follower to name without that, or unless is set.
	service, unless string
	// withdrawing says that the call is refused and waits for its key to be withdrawn.
	withdrawing bool
	// promised says that a stream has taken over settled.
	promised bool
}

// Key returns the call's key.
func (p *Pending) Key() string { return p.call.Key }

// Wait returns the call's answer, as Client.Send does. If ctx ends first the error matches ErrUnknown,
// and the call goes on.
func (p *Pending) Wait(ctx context.Context) (Saved, error) {
	select {
	case <-p.done:
		return p.saved, p.err
	case <-ctx.Done():
		return Saved{}, &CallError{Key: p.call.Key, Err: context.Cause(ctx), unknown: true}
	}
}

// newPending checks only what would break the stream that other calls share, or leave a key that cannot
// be withdrawn. The gateway checks the rest. It returns the call beside a refusal too.
// own says that the key is the app's.
func newPending(call Call, own bool) (*Pending, *CallError) {
	timeout := (call.Timeout + time.Millisecond - 1).Milliseconds()
	p := &Pending{done: make(chan struct{}), name: call.Key, unless: call.Unless, call: &ferryv1.Call{
		From: call.From, To: call.To, Lane: uint32(call.Lane), Key: call.Key, After: call.After,
		TimeoutMs: uint32(timeout), Payload: bytes.Clone(call.Payload), Long: call.Long,
		Attachments: idsOf(call.Attachments),
	}}
	validNames := utf8.ValidString(call.From) && utf8.ValidString(call.To) && utf8.ValidString(call.After)
	for _, leg := range call.Legs {
		p.call.Legs = append(p.call.Legs, &ferryv1.Leg{
			To: leg.To, Lane: uint32(leg.Lane), Payload: bytes.Clone(leg.Payload), Attachments: idsOf(leg.Attachments),
		})
		validNames = validNames && utf8.ValidString(leg.To)
	}
	if len(call.Terms) > 0 {
		p.call.Payload = bytes.Clone(call.Terms) // That is the API's place for them.
	}
	if own {
		p.open = 1
	}
	// Unless the key or its service is impossible, an earlier process may have saved a call under it.
	unknown := own && utf8.ValidString(call.From)
	var problem string
	switch {
	case len(call.Key) > limit.KeyBytes || txn.ReservedKey(call.Key) || !utf8.ValidString(call.Key):
		problem, unknown = fmt.Sprintf("a key has at most %d bytes of UTF-8, and starts with %q only if it is dated",
			limit.KeyBytes, txn.BrokerKeyPrefix), false
	case call.Timeout < 0 || call.Timeout > math.MaxUint32*time.Millisecond:
		problem = fmt.Sprintf("the timeout %v is out of range", call.Timeout)
	case p.size()+len(call.After) > maxRequestBytes:
		problem = fmt.Sprintf("a call of %d bytes is too large", p.size()+len(call.After))
	case call.Unless != "" && (call.From == "" || strings.HasPrefix(call.Unless, txn.BrokerKeyPrefix)):
		problem = fmt.Sprintf("Unless needs From, and a key that does not start with %q", txn.BrokerKeyPrefix)
	case len(call.Unless) > txn.UnusedKeyBytes || !utf8.ValidString(call.Unless):
		problem = fmt.Sprintf("Unless has at most %d bytes of UTF-8", txn.UnusedKeyBytes)
	case len(call.Legs) > 0 && len(call.Payload) > 0:
		problem = "a deal has no Payload of its own: each leg has one, and all see its Terms"
	case len(call.Legs) > 0 && len(call.Attachments) > 0:
		problem = "a deal has no Attachments of its own: give them to the legs that are to see them"
	case len(call.Legs) == 0 && len(call.Terms) > 0:
		problem = "only a deal has Terms"
	case !validNames:
		problem = "names and keys must be UTF-8"
	default:
		return p, nil
	}
	return p, &CallError{
		Key: call.Key, Err: &Refusal{Cause: ferryv1.Cause_CAUSE_INVALID, Message: problem}, unknown: unknown,
	}
}

func (p *Pending) pair() pairName {
	if legs := p.call.Legs; len(legs) > 0 {
		return pairName{p.call.From, legs[0].To, legs[0].Lane}
	}
	return pairName{p.call.From, p.call.To, p.call.Lane}
}

// lodging names the call's share of the client's room. A deal may be stuck at any of its ledgers, so together they
// count as a ledger of their own.
func (p *Pending) lodging() pairName {
	if len(p.call.Legs) == 0 {
		return p.pair()
	}
	var ledgers, pairs []string
	for _, leg := range p.call.Legs {
		ledgers, pairs = append(ledgers, txn.AddressOf(leg.To).Ledger), append(pairs, fmt.Sprint(leg.To, " ", leg.Lane))
	}
	slices.Sort(ledgers)
	slices.Sort(pairs)
	return pairName{from: p.call.From, to: fmt.Sprint(ledgers, "/", pairs)}
}

// size is about what the call takes in a request. It leaves After out, which a Sender sets later.
func (p *Pending) size() int {
	size := len(p.call.From) + len(p.call.To) + len(p.call.Key) + len(p.call.Payload) + callOverheadBytes +
		attachmentBytes*len(p.call.Attachments)
	for _, leg := range p.call.Legs {
		size += len(leg.To) + len(leg.Payload) + callOverheadBytes + attachmentBytes*len(leg.Attachments)
	}
	return size
}
