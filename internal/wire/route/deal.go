package route

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

const (
	dealDomain = "ferry/deal/v1"
	legDomain  = "ferry/leg/v1"
	// withTerms is added to a manifest's count of legs, and makes it malformed to a program that knows of no terms.
	withTerms = 0x10
)

// Manifest is what every ledger of a deal knows of it. An index is decided once, so no deal can be replayed (D1).
type Manifest struct {
	Source     contract.Address
	DeadlineMs int64
	Legs       []LegEntry
	// Terms are any bytes. The ID covers them, so legs that were shown different terms are in different deals (D7).
	Terms string
}

// LegEntry names one leg, and hides its payload.
type LegEntry struct {
	To     contract.Address
	Lane   uint8
	Index  uint64
	Digest Hash
}

// LegDigest is a leg's entry for its payload.
func LegDigest(salt, payload []byte) Hash {
	hash := sha256.New()
	for _, part := range [...][]byte{[]byte(legDomain), salt, payload} {
		hash.Write(part)
	}
	return Hash(hash.Sum(nil))
}

// Append encodes the manifest.
func (m *Manifest) Append(out []byte) []byte {
	out = codec.AppendUints(appendAddress(out, m.Source), uint64(m.DeadlineMs))
	if m.Terms == "" {
		out = codec.AppendUints(out, uint64(len(m.Legs)))
	} else {
		out = codec.AppendBytes(codec.AppendUints(out, withTerms+uint64(len(m.Legs))), m.Terms)
	}
	for _, leg := range m.Legs {
		out = append(codec.AppendUints(append(appendAddress(out, leg.To), leg.Lane), leg.Index), leg.Digest[:]...)
	}
	return out
}

// ReadManifest fails unless there are two to eight legs, and no ledger is named twice.
func ReadManifest(r *codec.Reader) Manifest {
	m := Manifest{Source: readAddress(r), DeadlineMs: r.Int()}
	count := r.UpTo(withTerms + limit.DealLegs)
	if count >= withTerms {
		count -= withTerms
		if m.Terms = string(r.Bytes()); m.Terms == "" || len(m.Terms) > limit.DealTermsBytes {
			r.Fail()
		}
	}
	if m.Legs = make([]LegEntry, 0, count); count < limit.LeastDealLegs || count > limit.DealLegs {
		r.Fail()
	}
	for range count {
		leg := LegEntry{readAddress(r), r.Byte(), r.Uint(), r.Hash()}
		if leg.Index == 0 || leg.To.Ledger == m.Source.Ledger || m.Find(leg.To.Ledger) >= 0 {
			r.Fail()
		}
		m.Legs = append(m.Legs, leg)
	}
	return m
}

// readManifestAs reads a peer's manifest, for a ledger with these features.
func readManifestAs(r *codec.Reader, reads Features) Manifest {
	m := ReadManifest(r)
	if m.Terms != "" && !reads.Has(ReadsDealTerms) {
		r.Fail()
	}
	return m
}

// Needs is what a ledger must read to be sent the manifest.
func (m *Manifest) Needs() Features {
	if m.Terms != "" {
		return ReadsDeals | ReadsDealTerms
	}
	return ReadsDeals
}

// CopyOfTerms is nil if the deal has none.
func (m *Manifest) CopyOfTerms() []byte { return append([]byte(nil), m.Terms...) }

func appendAddress(out []byte, a contract.Address) []byte {
	return codec.AppendBytes(codec.AppendBytes(out, a.Ledger), a.Service)
}

func readAddress(r *codec.Reader) contract.Address {
	a := contract.Address{Ledger: r.Text(), Service: r.Text()}
	if !ValidName(a.Ledger) || !ValidName(a.Service) {
		r.Fail()
	}
	return a
}

// ID names the deal in every word about it.
func (m *Manifest) ID() Hash { return sha256.Sum256(m.Append([]byte(dealDomain))) }

// Find returns the position of a ledger's leg, or -1.
func (m *Manifest) Find(ledger string) int {
	return slices.IndexFunc(m.Legs, func(leg LegEntry) bool { return leg.To.Ledger == ledger })
}

// Pair is that of a leg, on the route from the source.
func (m *Manifest) Pair(position int) Pair {
	return Pair{From: m.Source.Service, To: m.Legs[position].To.Service, Lane: m.Legs[position].Lane}
}

// All is the set of all the legs.
func (m *Manifest) All() LegSet { return 1<<len(m.Legs) - 1 }

// Deal is the manifest as contracts see it.
func (m *Manifest) Deal() *contract.Deal {
	id := m.ID()
	deal := &contract.Deal{ID: hex.EncodeToString(id[:]), Legs: make([]contract.Leg, len(m.Legs))}
	deal.Terms = m.CopyOfTerms()
	for i, leg := range m.Legs {
		deal.Legs[i] = contract.Leg{To: leg.To, Lane: leg.Lane}
	}
	return deal
}

// LegSet has a bit for each position in a manifest.
type LegSet uint8

// Has reports whether the leg at a position is in the set.
func (s LegSet) Has(position int) bool { return s>>position&1 == 1 }

// Add puts the leg at a position in the set.
func (s *LegSet) Add(position int) { *s |= 1 << position }

// Len counts the legs in the set.
func (s LegSet) Len() int { return bits.OnesCount8(uint8(s)) }

// LegBody is the body of a call that is a leg.
type LegBody struct {
	Manifest      Manifest
	Salt, Payload []byte
}

// Encode gives the message's body.
func (l *LegBody) Encode() []byte {
	return append(append(l.Manifest.Append(nil), l.Salt...), l.Payload...)
}

// DecodeLegBody decodes as a ledger with these features does. It does not check the payload against the manifest.
func DecodeLegBody(body []byte, reads Features) (LegBody, error) {
	r := codec.NewReader(body)
	l := LegBody{readManifestAs(&r, reads), r.Take(SaltBytes), r.Rest()}
	return l, r.Err()
}

// Stance is what a ledger says of a deal.
type Stance uint8

// A word may have several.
const (
	// SaysPrepared is a leg's vote, to the source.
	SaysPrepared Stance = 1 << iota
	// SaysCommit is the source's, once all have voted. To abort, it cancels each leg.
	SaysCommit
	// SaysLocked and the rest are between legs. This one has had SaysCommit, and no longer obeys a cancel.
	SaysLocked
	// SaysDoubt has heard SaysNever, and will not commit on the locks.
	SaysDoubt
	// SaysSure has committed, and SaysNever never will. Nothing that a leg says after either counts.
	SaysSure
	SaysNever
	// Asks for the hearer's stance. The word has the manifest in place of its hash, since the hearer may not know it.
	Asks

	allStances = 1<<iota - 1
)

// SaysWaver is between legs. This one has given up a leg that is gone, and will not commit on the locks, but does not
// yet say SaysDoubt. It takes a bit that means nothing from a leg before rules 7, so any ledger may be told.
const SaysWaver = SaysCommit

// DealWord is the body of a message of kind Word.
type DealWord struct {
	Stance Stance
	ID     Hash
	// Manifest goes with Asks.
	Manifest Manifest
	// Excused goes with a source's SaysNever, and needs ReadsLostLegs. No deal is executed on these legs' word.
	Excused LegSet
}

// Encode gives the message's body.
func (w *DealWord) Encode() []byte {
	if w.Stance&Asks != 0 {
		return w.Manifest.Append([]byte{byte(w.Stance)})
	}
	out := append([]byte{byte(w.Stance)}, w.ID[:]...)
	if w.Excused != 0 {
		out = append(out, byte(w.Excused))
	}
	return out
}

// DecodeDealWord decodes what Encode gave, as a ledger with these features does.
func DecodeDealWord(body []byte, reads Features) (DealWord, error) {
	r := codec.NewReader(body)
	w := DealWord{Stance: Stance(r.UpTo(allStances))}
	if w.Stance&Asks != 0 {
		w.Manifest = readManifestAs(&r, reads)
		w.ID = w.Manifest.ID()
	} else {
		w.ID = r.Hash()
	}
	if w.Stance == SaysNever && r.Len() > 0 && reads.Has(ReadsLostLegs) {
		w.Excused = LegSet(r.Byte())
	}
	return w, r.Done()
}
