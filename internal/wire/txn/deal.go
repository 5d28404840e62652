package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// dealPrefix comes before a Send that has Deal set.
	dealPrefix = 0x22
	// termsPrefix takes its place if the deal has Terms, which come next.
	termsPrefix = 0x23
	// legsDomain starts the Body of a deal, so that its digest is that of no ordinary call.
	legsDomain = "ferry/legs/v1"
	// termsDomain starts the content of a deal that has Terms.
	termsDomain = "ferry/deal-terms/v1"

	// DealTermsRules is the first version of the rules in which a deal may have terms.
	DealTermsRules = 7
)

// SetLegs makes a Send into a deal. Its Peer and Lane are the first leg's, and its Body has them all.
func (op *Op) SetLegs(legs []contract.Leg) {
	op.Deal, op.Long, op.Peer, op.Lane, op.Body = true, true, legs[0].To, legs[0].Lane, []byte(legsDomain)
	for _, leg := range legs {
		op.Body = codec.AppendBytes(appendPeer(op.Body, leg.To, leg.Lane), leg.Payload)
	}
}

// DecodeLegs returns the legs in a deal's Body, which share its memory.
func DecodeLegs(body []byte) (legs []contract.Leg, err error) {
	r := codec.NewReader(body)
	for r.Expect(legsDomain); r.Len() > 0 && len(legs) <= limit.DealLegs; {
		to := contract.Address{Ledger: r.Text(), Service: r.Text()}
		leg := contract.Leg{To: to, Lane: r.Byte(), Payload: r.Bytes()}
		if err := checkAddress(to); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(legs, func(other contract.Leg) bool { return other.To.Ledger == leg.To.Ledger }) {
			return nil, fmt.Errorf("a deal has one leg on each ledger, and this one has two on %s", leg.To.Ledger)
		}
		legs = append(legs, leg)
	}
	if len(legs) < limit.LeastDealLegs || len(legs) > limit.DealLegs {
		return nil, fmt.Errorf("a deal has %d to %d legs", limit.LeastDealLegs, limit.DealLegs)
	}
	return legs, r.Err()
}

// PayloadBytes is the size of the Body, without what a deal adds to its legs' payloads.
func (op *Op) PayloadBytes() (size int) {
	if !op.Deal || op.Kind != Send {
		return len(op.Body)
	}
	legs, err := DecodeLegs(op.Body)
	if err != nil {
		return len(op.Body)
	}
	for _, leg := range legs {
		size += len(leg.Payload)
	}
	return size
}

// ContentDigest is that of a Send, with its attachments and a deal's terms.
func (op *Op) ContentDigest() route.Hash {
	content := op.Body
	if len(op.Terms) > 0 {
		content = append(codec.AppendBytes([]byte(termsDomain), op.Terms), content...)
	}
	return ContentDigest(op.Peer, op.Lane, op.withAttachments(content))
}

func (op *Op) checkTerms() error {
	switch {
	case len(op.Terms) > 0 && !op.Deal:
		return errors.New("only a deal has terms")
	case len(op.Terms) > limit.DealTermsBytes:
		return fmt.Errorf("a deal's terms have %d bytes at most, and these have %d: put a long document's hash in them",
			limit.DealTermsBytes, len(op.Terms))
	}
	return nil
}

func (op *Op) checkLegs() error {
	legs, err := DecodeLegs(op.Body)
	if err == nil && (legs[0].To != op.Peer || legs[0].Lane != op.Lane) {
		return errors.New("a deal's peer and lane are those of its first leg")
	}
	return err
}

// AddressOf splits `ledger/service`. An operation's own validation refuses bad names.
func AddressOf(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}
