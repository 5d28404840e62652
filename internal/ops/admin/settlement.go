package admin

import (
	"bytes"
	"cmp"
	"crypto"
	"encoding/base64"
	"fmt"
	"iter"
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// These are outcomes that admins write.
	outcomeOpen, outcomeRolledBack = "open", "rolled-back"
	// partBytes leaves a part room for its other fields, and callBytes is the most that a call takes beside its result.
	partBytes, callBytes = limit.PayloadBytes - 1<<10, 256
	// attachmentBytes is the most that each document of a result adds.
	attachmentBytes = 112
)

// Settlement is the file that two members' admins pass between them. It stands for one registry.Settlement or more.
type Settlement struct {
	Network string `json:"network"`
	// Ledger is the one that survives.
	Ledger string        `json:"ledger"`
	Gone   string        `json:"gone"`
	Heard  registry.Key  `json:"heard"`
	Calls  []SettledCall `json:"calls"`
	// Locked lists the deals of which the survivor has locked a leg, and waits to hear of the gone ledger's.
	Locked []registry.Key `json:"locked_deals,omitempty"`

	// The gone member's admin adds the rest.
	Committed []registry.Key `json:"committed_deals,omitempty"`
	Signer    registry.Key   `json:"signer,omitzero"`
	// Signatures has one for each part, one for the calls' keys, and then any consents. Earlier releases pass over what
	// they do not know here, and would refuse a field of its own.
	Signatures [][]byte `json:"signatures,omitempty"`
}

// SettledCall is a call from a service of the survivor to one of the gone ledger's.
type SettledCall struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Lane  uint8  `json:"lane"`
	Index uint64 `json:"index"`
	// Key is how the admins know the call. No part has it, so it is signed apart, and compared with the ledger's.
	Key string `json:"key"`
	// Outcome is "open", "executed", "rolled-back", or the reason for a rollback.
	Outcome  string `json:"outcome"`
	Result   []byte `json:"result,omitempty"`
	Attested bool   `json:"attested,omitempty"`
	// Attachments are the result's. Only a copy of the gone ledger gives any.
	Attachments registry.Attachments `json:"attachments,omitempty"`
	// Deadline is in a draft if it was still to come. A signed file has none, so that earlier releases can read that.
	Deadline time.Time `json:"deadline,omitzero"`

	// isCopied says that a copy has given the call all of its outcome.
	isCopied bool
}

func (c *SettledCall) pair() route.Pair { return route.Pair{From: c.From, To: c.To, Lane: c.Lane} }

func (c *SettledCall) String() string {
	return fmt.Sprintf("the call from %.70q to %.70q, lane %d, index %d", c.From, c.To, c.Lane, c.Index)
}

func (c *SettledCall) reason() (contract.Reason, error) {
	if c.Outcome == outcomeRolledBack {
		return contract.Cancelled, nil
	}
	for reason := range contract.Pending {
		if reason.String() == c.Outcome {
			return reason, nil
		}
	}
	return 0, fmt.Errorf("%v has the outcome %.40q, which is neither executed nor rolled-back", c, c.Outcome)
}

func (c *SettledCall) size() int {
	return callBytes + base64.StdEncoding.EncodedLen(len(c.Result)) + attachmentBytes*len(c.Attachments)
}

// Pairs lists those of the calls.
func (s *Settlement) Pairs() (pairs []route.Pair) {
	for _, call := range s.Calls {
		pairs = append(pairs, call.pair())
	}
	return slices.Compact(pairs)
}

// Unheed forgets what copies have shown, and what the file says that they have.
func (s *Settlement) Unheed() {
	for i := range s.Calls {
		s.Calls[i].Attested, s.Calls[i].isCopied, s.Calls[i].Attachments = false, false, nil
	}
	s.Committed = nil
}

// Heed gives each call the verdict that a copy of the gone ledger has for it. It fails if the call has another outcome.
func (s *Settlement) Heed(unacked iter.Seq[route.Message]) error {
	type place struct {
		route.Pair
		index uint64
	}
	calls := map[place]*SettledCall{}
	for i, call := range s.Calls {
		calls[place{call.pair(), call.Index}] = &s.Calls[i]
	}
	committed := setOf(s.Committed)
	for m := range unacked {
		call := calls[place{m.Pair, m.Index}]
		if m.Kind == route.Word {
			word, _ := route.DecodeDealWord(m.Body, route.ReadsDealTerms) // The gone ledger's own broker made it.
			if word.Stance&route.SaysSure != 0 && !committed[word.ID] {
				s.Committed, committed[word.ID] = append(s.Committed, word.ID), true
			}
		} else if call != nil && (m.Kind == route.Receipt || m.Kind == route.Ending) && m.Reason != contract.Pending {
			if err := call.heed(&m); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *SettledCall) heed(verdict *route.Message) error {
	written := c.Outcome != outcomeOpen
	if reason, err := c.reason(); written && err != nil {
		return err
	} else if written && (reason == contract.Executed) != (verdict.Reason == contract.Executed) {
		return fmt.Errorf("%v is to be %s, and the ledger's own verdict on it is: %s", c, c.Outcome, verdict.Reason)
	}
	c.Attachments = registry.AttachmentsOf(verdict.Documents())
	// The admins must write the outcome of a call whose result no change can hold, and it then has theirs.
	whole := SettledCall{Result: verdict.Body, Attachments: c.Attachments}
	if whole.size() <= partBytes || !written || bytes.Equal(c.Result, verdict.Body) {
		c.Result, c.isCopied = slices.Clone(verdict.Body), true
	}
	c.Outcome, c.Attested = verdict.Reason.String(), true
	return nil
}

// OmitDocuments makes a file that a survivor under rules 7 can apply. It describes what its outcomes then lack.
func (s *Settlement) OmitDocuments() (omitted []string) {
	for i, call := range s.Calls {
		for _, ref := range call.Attachments.Refs() {
			omitted = append(omitted, fmt.Sprintf("the result of %.70q has the document %s", call.Key, ref.ID))
		}
		s.Calls[i].Attachments = nil
	}
	return omitted
}

func setOf(deals []registry.Key) map[registry.Key]bool {
	set := map[registry.Key]bool{}
	for _, id := range deals {
		set[id] = true
	}
	return set
}

// MarkCommitted takes the admin's word that the gone ledger had committed its legs of some of the locked deals.
func (s *Settlement) MarkCommitted(deals []string) error {
	locked, committed := setOf(s.Locked), setOf(s.Committed)
	for _, deal := range deals {
		var id registry.Key
		if id.UnmarshalText([]byte(deal)) != nil || !locked[id] {
			return fmt.Errorf("%.80q is not among the file's locked_deals", deal)
		} else if !committed[id] {
			s.Committed, committed[id] = append(s.Committed, id), true
		}
	}
	return nil
}

// Lacks lists those of some deals that the settlement does not have as committed.
func (s *Settlement) Lacks(deals []registry.Key) []registry.Key {
	committed := setOf(s.Committed)
	return slices.DeleteFunc(slices.Clone(deals), func(id registry.Key) bool { return committed[id] })
}

// isPlainRollback reports whether the call is to end as any does of which nothing is known.
func (c *SettledCall) isPlainRollback() bool {
	return (c.Outcome == outcomeOpen || c.Outcome == outcomeRolledBack) && len(c.Result) == 0
}

// Written lists the calls whose outcomes say more than that they are rolled back, and that no copy has confirmed yet.
func (s *Settlement) Written() []SettledCall {
	return slices.DeleteFunc(slices.Clone(s.Calls), func(c SettledCall) bool {
		return c.isCopied || c.isPlainRollback()
	})
}

// Undecided counts the calls that are rolled back for want of a verdict, and the locked deals that no copy shows as
// committed.
func (s *Settlement) Undecided() (calls, deals int) {
	for _, call := range s.Calls {
		if call.isPlainRollback() {
			calls++
		}
	}
	return calls, len(s.Lacks(s.Locked))
}

// StillExecutable counts the calls that are to be rolled back, without the gone ledger's own verdict, before their
// deadlines. It also returns the last of those.
func (s *Settlement) StillExecutable(now time.Time) (calls int, until time.Time) {
	for _, call := range s.Calls {
		isDue := call.Deadline.IsZero() || now.After(call.Deadline)
		if call.Outcome != contract.Executed.String() && !call.Attested && !isDue {
			if calls++; call.Deadline.After(until) {
				until = call.Deadline
			}
		}
	}
	return calls, until
}

// Sign rolls back the calls that are still open, and gives the gone member's word for all.
func (s *Settlement) Sign(key crypto.Signer) error {
	for i := range s.Calls {
		if s.Calls[i].Deadline = (time.Time{}); s.Calls[i].Outcome == outcomeOpen {
			s.Calls[i].Outcome = outcomeRolledBack
		}
	}
	s.Signatures = nil
	parts, err := s.Parts()
	if err != nil {
		return err
	}
	for _, part := range parts {
		if err := part.SignWith(s.Network, s.Ledger, key); err != nil {
			return err
		}
		s.Signer, s.Signatures = part.Signer, append(s.Signatures, part.Signature)
	}
	signed, err := key.Sign(nil, s.signedKeys(parts), crypto.Hash(0))
	s.Signatures = append(s.Signatures, signed)
	return err
}

// Parts returns the changes that carry the settlement out, in order, with any signatures that it has.
func (s *Settlement) Parts() ([]*registry.Settlement, error) {
	var parts []*registry.Settlement
	begin := func(committed []registry.Key) *registry.Settlement {
		parts = append(parts,
			&registry.Settlement{Peer: s.Gone, Heard: s.Heard, Committed: committed, Signer: s.Signer})
		return parts[len(parts)-1]
	}
	committed := s.Committed
	for ; len(committed) >= registry.MostCommitted; committed = committed[registry.MostCommitted:] {
		begin(committed[:registry.MostCommitted])
	}
	const idBytes = len(`"",`) + 2*len(registry.Key{})
	part, size, count := begin(committed), len(committed)*idBytes, 0
	calls := slices.SortedFunc(slices.Values(s.Calls), byPlace)
	for i, call := range calls {
		if i > 0 && byPlace(calls[i-1], call) == 0 {
			return nil, fmt.Errorf("%v is listed twice", &call)
		}
		reason, err := call.reason()
		if err != nil {
			return nil, err
		} else if call.size() > partBytes {
			return nil, fmt.Errorf("%v has a result of %d bytes, which is too long: write its outcome in the file, "+
				"with a shorter one", &call, len(call.Result))
		}
		next := registry.Agreed{
			From: call.From, To: call.To, Lane: call.Lane, First: call.Index, Count: 1, Reason: reason,
			Result: call.Result, Attested: call.Attested, Attachments: call.Attachments,
		}
		count++
		if count <= registry.MostSettled && len(part.Calls) > 0 && extend(&part.Calls[len(part.Calls)-1], &next) {
			continue
		}
		if size += call.size(); size > partBytes || count > registry.MostSettled {
			part, size, count = begin(nil), call.size(), 1
		}
		part.Calls = append(part.Calls, next)
	}
	for i, signature := range s.Signatures[:min(len(s.Signatures), len(parts))] {
		parts[i].Signature = signature
	}
	return parts, nil
}

func byPlace(a, b SettledCall) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Lane, b.Lane),
		cmp.Compare(a.Index, b.Index))
}

// extend adds a call to a run that it follows and ends like.
func extend(run, next *registry.Agreed) bool {
	follows := run.Pair() == next.Pair() && run.First+run.Count == next.First &&
		len(run.Attachments)+len(next.Attachments) == 0
	if !follows || run.Reason != next.Reason || run.Attested != next.Attested || !bytes.Equal(run.Result, next.Result) {
		return false
	}
	run.Count++
	return true
}
