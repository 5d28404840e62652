package directory

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// Entry is a member as one ledger knows it.
type Entry struct {
	Record *member.Record
	// Root is the trust root in use, which comes from the ledger and never from the record. It is empty for a
	// member that has no ledger.
	Root route.TrustRoot
	// Gone says that the ledger has settled with the member. No fingerprint covers that.
	Gone bool
}

// Roll is every member that one ledger has approved, by name.
type Roll struct {
	// Ledger is the one whose node at Address gave it.
	Ledger, Address string
	Entries         []Entry
}

// Records lists the entries' records.
func (r *Roll) Records() (records []*member.Record) {
	for _, e := range r.Entries {
		records = append(records, e.Record)
	}
	return records
}

// ReadRoll returns the roll on which over a third of a ledger's seats agree. Nothing vouches for that of a node
// with no key, until a fingerprint has been compared.
func ReadRoll(ctx context.Context, l Ledger, key crypto.Signer) (*Roll, error) {
	rolls, err := askSeats(ctx, l, key, func(ctx context.Context, link *Link) (*Roll, error) {
		answer, err := link.Exchange(ctx, &memberv1.ExchangeRequest{Roots: true})
		if err != nil {
			return nil, err
		}
		return rollIn(answer, l.Nodes[link.place].Address)
	}, nil)
	alike, agreed := map[[2]string][]*Roll{}, []*Roll{}
	for _, roll := range rolls.seated {
		said := [2]string{roll.Ledger, roll.ExactFingerprint()}
		if alike[said] = append(alike[said], roll); len(alike[said]) == rolls.set.Enough() {
			agreed = append(agreed, alike[said][0])
		}
	}
	switch {
	case len(agreed) == 1:
		return withAgreedGone(agreed[0], alike[[2]string{agreed[0].Ledger, agreed[0].ExactFingerprint()}],
			rolls.set.Enough()), nil
	case len(alike) == 0:
		return nil, err
	}
	// Two rolls can both have the votes while a change spreads. That passes, like a node that is down.
	return nil, connect.Errorf(connect.CodeUnavailable, "%v", errors.Join(fmt.Errorf(
		"no one list of members comes from %d of the ledger's nodes", rolls.set.Enough()), err))
}

// withAgreedGone counts the nodes' word on each member apart, since those of the last release name none as gone.
func withAgreedGone(roll *Roll, alike []*Roll, enough int) *Roll {
	for i := range roll.Entries {
		saying := slices.DeleteFunc(slices.Clone(alike), func(other *Roll) bool { return !other.Entries[i].Gone })
		roll.Entries[i].Gone = len(saying) >= enough
	}
	return roll
}

func rollIn(answer *memberv1.ExchangeResponse, address string) (*Roll, error) {
	roll := &Roll{Ledger: answer.GetLedger(), Address: address}
	var alone Answers
	alone.seated = append(alone.seated, answer)
	for _, record := range alone.Records() {
		entry := Entry{Record: record, Gone: slices.Contains(answer.GetGone(), record.Name)}
		if encoded := answer.GetRoots()[record.Name]; encoded != nil {
			in := codec.NewReader(encoded)
			entry.Root = route.ReadTrustRoot(&in)
			if in.Done() != nil {
				return nil, errors.New("the node gave a trust root that does not decode")
			}
		}
		roll.Entries = append(roll.Entries, entry)
	}
	return roll, nil
}

// Part is the member's file that an entry stands for, with the validators of its trust root.
func (e Entry) Part() (*netfile.Network, error) {
	part, err := netfile.PartOf(e.Record)
	if err != nil {
		return nil, err
	}
	part.Members = []netfile.Member{{Name: e.Record.Name, Key: e.Record.Key}}
	for i := range part.Ledgers {
		l := &part.Ledgers[i]
		part.Members[0].Joined = l.Joined
		if l.TrustRoot != nil {
			l.TrustRoot.Data = e.Root.Data
		} else if !part.TrustRoot(l, l.Validators).Equal(e.Root) { // A root lacks the record's order.
			l.Validators = KeysOf(e.Root)
		}
		if !part.TrustRoot(l, l.Validators).Equal(e.Root) {
			return nil, fmt.Errorf("the ledger that %s describes is not one whose trust root is registered", l.Name)
		}
	}
	return part, nil
}

// KeysOf lists the validators in the trust root of one of Ferry's own engines.
func KeysOf(root route.TrustRoot) (validators []identity.PublicKey) {
	for _, key := range quorum.Validators(root.Data) {
		validators = append(validators, identity.PublicKey(key))
	}
	return validators
}
