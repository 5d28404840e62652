package member

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// appendixMark begins the last line of a description. That is a comment to a program of 0.4.0,
	// which must go on taking the member's records.
	appendixMark = "\n#appendix "

	// MostEndorsements bounds the signatures that one record can have a block check.
	MostEndorsements = 32
	// EndorsementLasts is half the time for which retired validators are trusted to keep their keys safe, since an
	// endorsement goes on naming them.
	EndorsementLasts = 7 * 24 * time.Hour
)

// Appendix is the part of a description that is not about machines.
type Appendix struct {
	// First is the digest of the member's unsigned record, if that was under the same key. It lets one fingerprint
	// stand for that record and all later ones.
	First        [32]byte
	Endorsements []Endorsement
	// Seen has the numbers of the other members' records that the ledger had when it last endorsed, by name.
	Seen map[string]uint64
}

// Endorsement says that a member has approved a newcomer, and has all that another needs to do the same (R20).
type Endorsement struct {
	Record *Record
	// Root is the newcomer's trust root on the endorser's ledger, and Accepts its terms.
	Root    route.TrustRoot
	Accepts route.Accepted
	UntilMs int64
}

// Stands reports whether the endorsement counts at some time. The endorser's clock may be a day ahead.
func (e *Endorsement) Stands(nowMs int64) bool {
	return nowMs < e.UntilMs && e.UntilMs-nowMs <= (EndorsementLasts+24*time.Hour).Milliseconds()
}

// Appendix returns an empty one if the record has none, or a garbled one. Later rules may add to its end.
func (r *Record) Appendix() (a Appendix) {
	if r.Number == 0 {
		return Appendix{First: sha256.Sum256(r.Encode())}
	}
	at := bytes.LastIndex(r.Description, []byte(appendixMark))
	if at < 0 {
		return Appendix{}
	}
	raw, err := base64.StdEncoding.AppendDecode(nil, r.Description[at+len(appendixMark):])
	in := codec.NewReader(raw)
	a.First = in.Hash()
	for range in.UpTo(MostEndorsements) {
		record, errRecord := Decode(in.Bytes())
		root, errRoot := route.DecodeTrustRoot(in.Bytes())
		if errRecord != nil || errRoot != nil || record.Network != r.Network || a.Endorses(record.Name) {
			return Appendix{}
		}
		e := Endorsement{Record: record, Root: root, UntilMs: in.Int()}
		for i := range e.Accepts {
			e.Accepts[i] = in.Uint()
		}
		a.Endorsements = append(a.Endorsements, e)
	}
	if err != nil || in.Err() != nil {
		return Appendix{}
	}
	if in.Len() > 0 {
		a.Seen = readSeen(&in)
	}
	return a
}

// readSeen returns nil for a garbled list. That must not spoil the rest, since rules 5 pass over these bytes.
func readSeen(in *codec.Reader) map[string]uint64 {
	seen := map[string]uint64{}
	for range in.UpTo(uint64(in.Len())) {
		name := in.Text()
		seen[name] = in.Uint()
	}
	if in.Err() != nil {
		return nil
	}
	return seen
}

// Endorses reports whether the appendix has an endorsement of a member.
func (a Appendix) Endorses(name string) bool {
	return slices.ContainsFunc(a.Endorsements, func(e Endorsement) bool { return e.Record.Name == name })
}

// Append adds an appendix to a record that has none, and is not yet signed.
func (r *Record) Append(a Appendix) {
	if a.First == [32]byte{} && len(a.Endorsements) == 0 {
		return
	}
	raw := codec.AppendUints(a.First[:], uint64(len(a.Endorsements)))
	for _, e := range a.Endorsements {
		raw = codec.AppendBytes(codec.AppendBytes(raw, e.Record.Encode()), e.Root.Encode())
		raw = codec.AppendUints(codec.AppendUints(raw, uint64(e.UntilMs)), e.Accepts[:]...)
	}
	if len(a.Endorsements) > 0 && len(a.Seen) > 0 {
		raw = codec.AppendUints(raw, uint64(len(a.Seen)))
		for _, name := range slices.Sorted(maps.Keys(a.Seen)) {
			raw = codec.AppendUints(codec.AppendBytes(raw, name), a.Seen[name])
		}
	}
	r.Description = base64.StdEncoding.AppendEncode(append(slices.Clip(r.Description), appendixMark...), raw)
}
