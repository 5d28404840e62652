package route

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// AnnouncementTag is an announcement's first byte, which tells it from other transactions.
const AnnouncementTag = 3

// ErrMalformedAnnouncement is also what rules without openings make of one.
var ErrMalformedAnnouncement = fmt.Errorf("announcement: %w", codec.ErrMalformed)

// PublicKey is the X25519 key to which deliveries for a ledger are encrypted. Zero is none.
type PublicKey [32]byte

// IsZero reports whether there is no key.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// Key is a ledger's encryption key (R19).
type Key struct {
	// Number rises with each key. It is the block time at which the key was adopted, or the next free
	// number, so that it also rises on a ledger that was restored from a backup.
	Number uint64
	Public PublicKey
}

// Append encodes the key.
func (k Key) Append(out []byte) []byte {
	return append(codec.AppendUints(out, k.Number), k.Public[:]...)
}

// ReadKey decodes what Append wrote.
func ReadKey(r *codec.Reader) Key { return Key{Number: r.Uint(), Public: r.Hash()} }

// HeldKey is a peer's key, with the hash of the trust root that attested it.
type HeldKey struct {
	Key
	Attester Hash
	// Via has the hashes of the roots through which its announcement led to the attester, while the holder has yet to
	// take those rotations itself. It is a string so that keys can be compared.
	Via string
}

func hashOf(root TrustRoot) Hash { return sha256.Sum256(root.Encode()) }

// After returns the key once the peer has rotated to a root. A key that others attested serves on, but
// gives way to any that the new validators announce. Stolen keys may have given it the highest number.
// A key of the new validators' successors keeps its number, or theirs could be replayed.
func (k HeldKey) After(rotation TrustRoot) HeldKey {
	next := hashOf(rotation)
	_, rest, onTheWay := strings.Cut(k.Via, string(next[:]))
	if k.Via = rest; !onTheWay && k.Attester != next {
		k.Number = 0
	}
	return k
}

// Announcement shows a ledger's key to its peers. It proves itself, and needs no segment, since a ledger
// that has lost its key can read none. Nothing in it is trusted until Receiver.CheckKey has passed it.
type Announcement struct {
	Ledger string
	Key    Key

	rotations [][]byte
	proof     []byte
	// opens is the seal that the proof is of, if this is an opening.
	opens *Seal
}

// EncodeAnnouncement takes encoded Proofs: of the ledger's last rotations, oldest first, and of its claim on KeyTopic.
func EncodeAnnouncement(rotations [][]byte, proof []byte) []byte {
	out := codec.AppendUints([]byte{AnnouncementTag}, uint64(len(rotations)))
	for _, rotation := range rotations {
		out = codec.AppendBytes(out, rotation)
	}
	return append(out, proof...)
}

// DecodeAnnouncement decodes what EncodeAnnouncement gave.
func DecodeAnnouncement(encoded []byte) (*Announcement, error) {
	r := codec.NewReader(encoded)
	if r.Byte() != AnnouncementTag {
		r.Fail()
	}
	a := &Announcement{rotations: make([][]byte, r.UpTo(limit.AnnouncedRotations))}
	for i := range a.rotations {
		a.rotations[i] = r.Bytes()
	}
	a.proof = r.Rest()
	proof := codec.NewReader(a.proof)
	statement := ReadProof(&proof).Statement
	if a.opens = readOpening(statement); a.opens != nil && proof.Done() == nil {
		a.Ledger = a.opens.Source
		return a, nil
	}
	claim, err := DecodeClaim(KeyTopic, statement)
	value := codec.NewReader(claim.Value)
	a.Ledger, a.Key = claim.Ledger, ReadKey(&value)
	if err != nil || proof.Done() != nil || value.Done() != nil {
		return nil, ErrMalformedAnnouncement
	}
	return a, nil
}

// Since encodes the announcement without the rotations that led to a root, which its holder has no use for.
func (a *Announcement) Since(root TrustRoot) []byte {
	first := 0
	for i, rotation := range a.rotations {
		if bytes.Equal(ClaimOfRotation(rotation).Value, root.Encode()) {
			first = i + 1
		}
	}
	return EncodeAnnouncement(a.rotations[first:], a.proof)
}

// CheckKind returns ErrProof if any of its rotations is to another kind of root, as no ledger's is (R14).
func (a *Announcement) CheckKind(kind string) error {
	for _, rotation := range a.rotations {
		if root, err := DecodeTrustRoot(ClaimOfRotation(rotation).Value); err == nil && root.Kind != kind {
			return fmt.Errorf("%w: a rotation changes the kind of trust root", ErrProof)
		}
	}
	return nil
}

// Place returns ErrReplay unless the announced key is later than the one that is held.
func (a *Announcement) Place(held HeldKey) error {
	if a.Key.Number <= held.Number {
		return ErrReplay
	}
	return nil
}

// CheckKey is R19. Beside the error of Place, it returns ErrProof unless the source's validators
// attested the key: those of Root, or those to whom the announcement's rotations lead from there.
func (r Receiver) CheckKey(verifiers *Verifiers, untrusted *Announcement) (HeldKey, error) {
	if err := untrusted.Place(r.Key); err != nil {
		return HeldKey{}, err
	}
	if err := verifiers.CheckExpiry(r.Root, r.NowMs); err != nil {
		return HeldKey{}, err
	}
	trusted := Trust{Network: r.Network, Ledger: r.Source, Root: r.Root}
	if _, err := trusted.Follow(verifiers, untrusted.rotations, KeyTopic, untrusted.proof); err != nil {
		return HeldKey{}, fmt.Errorf("%w: the key of %s: %w", ErrProof, r.Source, err)
	}
	held := HeldKey{Key: untrusted.Key, Attester: hashOf(trusted.Root)}
	for _, passed := range trusted.Passed[min(1, len(trusted.Passed)):] {
		root := hashOf(passed.Root)
		held.Via += string(root[:])
	}
	return held, nil
}
