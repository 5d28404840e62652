// Package directory keeps a process's view of the network up to date, and spreads members' records (R20).
//
// There is no central party. Each ledger holds the latest record of every member that its admin has approved,
// and its nodes swap records with anyone.
//
// Invariants:
//   - Who is a member, and under which key, comes only from this machine's files or from the process's own ledger.
//     A relay that has no ledger takes the first record of one in its file from that ledger.
//   - More of that ledger's seats must say so than may lie. One is enough for a later record under an
//     approved key, so a process with an old file needs only one node that is still there.
//   - Only a relay takes records from other ledgers: later ones, signed by a key that it has approved. Other
//     processes use those only to find their own ledger's nodes.
package directory

import (
	"cmp"
	"context"
	"crypto"
	"maps"
	"slices"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// Answers is what some of a ledger's nodes said.
type Answers struct {
	poll[memberv1.ExchangeResponse]
}

// Exchange sends one request to all of a ledger's nodes. Unless enough answer to be believed, it returns an error too.
func Exchange(
	ctx context.Context, l Ledger, key crypto.Signer, request *memberv1.ExchangeRequest,
) (Answers, error) {
	return exchangeUntil(ctx, l, key, request, nil)
}

// exchangeUntil is Exchange, and takes suffices as askSeats does.
func exchangeUntil(ctx context.Context, l Ledger, key crypto.Signer, request *memberv1.ExchangeRequest,
	suffices func(poll[memberv1.ExchangeResponse]) bool,
) (Answers, error) {
	var kept keptAnswers
	p, err := askSeats(ctx, l, key, func(ctx context.Context, link *Link) (*memberv1.ExchangeResponse, error) {
		answer, err := link.Exchange(ctx, request)
		if err != nil {
			return nil, err
		}
		return kept.add(answer)
	}, suffices)
	if !p.enough(len(p.seated)) {
		return Answers{p}, err
	}
	return Answers{p}, nil
}

func (p poll[Answer]) enough(seats int) bool { return seats >= p.set.Enough() }

// Agree reports whether enough seats gave an answer of which this holds.
func (a Answers) Agree(holds func(*memberv1.ExchangeResponse) bool) bool {
	return a.enough(len(slices.DeleteFunc(slices.Clone(a.seated), func(answer *memberv1.ExchangeResponse) bool {
		return !holds(answer)
	})))
}

// Clock returns the latest time that enough seats say has come, so one of them is sound. It is zero if too few say.
func (a Answers) Clock() (agreed time.Time) {
	for _, answer := range a.seated {
		ms := answer.GetClockUnixMs()
		hasCome := func(other *memberv1.ExchangeResponse) bool { return other.GetClockUnixMs() >= ms }
		if at := time.UnixMilli(ms); ms > 0 && at.After(agreed) && a.Agree(hasCome) {
			agreed = at
		}
	}
	return agreed
}

// InOffice returns the trust root that a quorum of the seats have in use for their own ledger, whose name is given.
func (a Answers) InOffice(ledger string) (_ route.TrustRoot, named bool) {
	votes := map[string]int{}
	for _, answer := range a.seated {
		encoded := answer.GetRoots()[ledger]
		if votes[string(encoded)]++; votes[string(encoded)] == a.set.Quorum() {
			root, err := route.DecodeTrustRoot(encoded)
			return root, err == nil
		}
	}
	return route.TrustRoot{}, false
}

// Records returns those that enough seats gave, by name. Of a member's two it takes the later.
func (a Answers) Records() []*member.Record {
	votes, agreed := map[string]int{}, map[string]*member.Record{}
	for _, answer := range a.seated {
		voted := map[string]bool{}
		for _, raw := range answer.GetRecords() {
			record, err := member.Decode(raw)
			if err != nil || voted[record.Name] {
				continue
			}
			voted[record.Name] = true
			votes[string(raw)]++
			if held := agreed[record.Name]; a.enough(votes[string(raw)]) &&
				(held == nil || record.Follows(held) == nil) {
				agreed[record.Name] = record
			}
		}
	}
	return slices.SortedFunc(maps.Values(agreed), func(a, b *member.Record) int { return cmp.Compare(a.Name, b.Name) })
}

// Later returns the records that any node gave which are later than a network's, and signed by the same keys and
// their approvers.
func (a Answers) Later(network *netfile.Network) []*member.Record {
	var untrusted [][]byte
	for _, answer := range a.all {
		untrusted = append(untrusted, answer.GetRecords()...)
	}
	return later(network, untrusted)
}

func later(network *netfile.Network, untrusted [][]byte) (records []*member.Record) {
	for _, raw := range untrusted {
		if record, err := member.Decode(raw); err == nil && follows(network, record) && record.Verify() == nil {
			records, network = append(records, record), network.With(record)
		}
	}
	return records
}

// Keep stores beside a network file those approved records that change its network.
func Keep(file string, network *netfile.Network, records []*member.Record) error {
	for _, record := range records {
		if network.With(record) == network {
			continue
		}
		if err := netfile.Keep(file, record); err != nil {
			return err
		}
	}
	return nil
}

// Push offers a record to every other ledger at once, and returns those that neither have it nor took it.
// Relays bring it to them later.
func Push(
	ctx context.Context, network *netfile.Network, record *member.Record, key crypto.Signer,
) (missed []string) {
	request := &memberv1.ExchangeRequest{Offers: [][]byte{record.Encode()}, Held: Held(network)}
	return Survey(ctx, network, record.Name, key, request, func(answer *memberv1.ExchangeResponse) bool {
		return answer.GetRefusal() == ""
	})
}

// Held lists the IDs of a network's records.
func Held(network *netfile.Network) (ids []uint64) {
	for _, record := range network.Records() {
		ids = append(ids, record.ID())
	}
	return ids
}
