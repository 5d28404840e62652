package directory

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/codec"
)

// Fingerprint is short enough to read out, and covers all that an approval takes on trust. The member's later
// records leave it as it is.
func (e Entry) Fingerprint() string {
	return fingerprint("ferry/member-fingerprint/v2", Entry.lasting, e)
}

// ExactFingerprint stands for one record alone.
func (e Entry) ExactFingerprint() string {
	return fingerprint("ferry/member-fingerprint/v1", Entry.exact, e)
}

// Fingerprint covers every entry, and which members have left. Ledgers that know the same members have the same one.
func (r *Roll) Fingerprint() string {
	withStanding := func(e Entry) []byte { return append(e.lasting(), byte(e.Record.Standing)) }
	return fingerprint("ferry/roll-fingerprint/v2", withStanding, r.Entries...)
}

// ExactFingerprint also shows that no record is an earlier one.
func (r *Roll) ExactFingerprint() string {
	return fingerprint("ferry/roll-fingerprint/v1", Entry.exact, r.Entries...)
}

func (e Entry) exact() []byte { return e.Record.Encode() }

// lasting is what all of a member's records under one key have in common. A forged record does not share it.
func (e Entry) lasting() []byte {
	r := e.Record
	first, sound := r.Appendix().First, r.Number == 0 || r.Verify() == nil
	names := codec.AppendBytes(codec.AppendBytes(nil, r.Network), r.Name)
	return codec.AppendBool(slices.Concat(names, r.Key[:], first[:]), sound)
}

func fingerprint(domain string, of func(Entry) []byte, entries ...Entry) string {
	content := []byte(domain)
	for _, e := range entries {
		content = codec.AppendBytes(codec.AppendBytes(content, of(e)), e.Root.Encode())
	}
	digest := sha256.Sum256(content)
	var groups []string
	for group := range slices.Chunk(digest[:20], 4) {
		groups = append(groups, hex.EncodeToString(group))
	}
	return strings.Join(groups, "-")
}

// Find returns the entry that has a fingerprint of either kind. The roll's own ledger may have rotated since, and a
// staked chain may have renewed its root.
func (r *Roll) Find(ctx context.Context, fingerprint string) (_ Entry, found bool) {
	has := func(e Entry) bool { return e.Fingerprint() == fingerprint || e.ExactFingerprint() == fingerprint }
	for _, e := range r.Entries {
		if has(e) || e.Record.Name == r.Ledger && e.beganAs(ctx, fingerprint) {
			return e, true
		}
	}
	earlier, err := r.BeforeRenewals(ctx, func(r *Roll) bool { return slices.ContainsFunc(r.Entries, has) })
	if err != nil || earlier == nil {
		return Entry{}, false
	}
	return earlier.Entries[slices.IndexFunc(earlier.Entries, has)], true
}

// beganAs reports whether a member had a fingerprint under its first validators, who are recent enough to be believed,
// and whose handovers lead to the entry's.
func (e Entry) beganAs(ctx context.Context, fingerprint string) bool {
	part, err := netfile.PartOf(e.Record)
	if err != nil || len(part.Ledgers) == 0 {
		return false
	}
	l := &part.Ledgers[0]
	first := Entry{Record: e.Record, Root: l.GenesisRoot()}
	if first.Fingerprint() != fingerprint || time.Since(time.UnixMilli(l.GenesisUnixMS)) > light.TrustingPeriod {
		return false
	}
	answers, err := Exchange(ctx, Of(part, l), nil, &memberv1.ExchangeRequest{DigestOnly: true})
	return err == nil && len(e.Root.Data) > 0 && answers.set.Root.Equal(e.Root)
}
