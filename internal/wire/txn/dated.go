package txn

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
)

// A dated key is DatedKeyPrefix, Unix seconds in decimal, a dot, and anything that makes it unique (R7).
// See journal/forgetting.md.
const (
	DatedKeyPrefix = BrokerKeyPrefix + "t"

	// maxDateDigits keeps a date within five bytes.
	maxDateDigits = 12
	// randomKeyLetters of base 32 give 90 bits, among one service's keys of one second.
	randomKeyLetters = 18
)

// NewDatedKey returns a random key, dated by the ledger's clock.
func NewDatedKey(ledgerTime time.Time) string {
	return DatedKeyPrefix + strconv.FormatInt(max(0, ledgerTime.Unix()), 10) + "." + rand.Text()[:randomKeyLetters]
}

// KeyDate returns a dated key's date, in Unix milliseconds.
func KeyDate(key string) (dateMs int64, dated bool) {
	rest, dated := strings.CutPrefix(key, DatedKeyPrefix)
	if !dated {
		return 0, false
	}
	var seconds int64
	for i := range min(len(rest), maxDateDigits+1) {
		if rest[i] == '.' && i > 0 {
			return seconds * 1000, true
		}
		if rest[i] < '0' || rest[i] > '9' {
			break
		}
		seconds = 10*seconds + int64(rest[i]-'0')
	}
	return 0, false
}

// ReservedKey reports whether no app may send a call under the key.
func ReservedKey(key string) bool {
	if !strings.HasPrefix(key, BrokerKeyPrefix) {
		return false
	}
	_, dated := KeyDate(key)
	return !dated
}

// NewSession returns a session that starts now.
func NewSession(signer [ed25519.PublicKeySize]byte, now time.Time) Session {
	session := Session{Signer: signer}
	_, _ = rand.Read(session.ID[:8]) // never fails
	binary.BigEndian.PutUint64(session.ID[8:], uint64(now.UnixMilli()))
	return session.Marked()
}

// SessionDate is the date for a new session on a ledger whose last block has this time. A ledger that is ahead of
// this machine may have forgotten sessions with later dates than the present, and takes none with an earlier one (R24).
func SessionDate(now time.Time, blockTimeMs int64) time.Time {
	return time.UnixMilli(max(now.UnixMilli(), blockTimeMs))
}

// DateMs is when the session started, as its signer has it. Every batch signs it. A session with no
// date, which is zero, is never forgotten.
func (s Session) DateMs() uint64 { return binary.BigEndian.Uint64(s.ID[8:]) }

// SessionWindow is how long a ledger remembers a session that is not used. After that none of its batches runs.
const SessionWindow = 24 * time.Hour

// SettledNearDate reports whether a call that settles at this time may be forgotten.
func SettledNearDate(dateMs, settledMs int64) bool {
	return dateMs <= settledMs+limit.KeyLead.Milliseconds() && settledMs <= dateMs+limit.KeyLag.Milliseconds()
}
