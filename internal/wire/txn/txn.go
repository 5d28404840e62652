// Package txn is the format of a ledger's transactions.
//
// A transaction is a delivery, an announcement or a member's record, which prove themselves, or a signed batch of
// operations. A batch runs only as the next of its session, so it runs at most once and after all that its signer sent
// before.
package txn

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/signature"
)

const (
	// BatchTag is a batch's first byte.
	BatchTag = 2
	// BatchOverhead bounds what a batch adds to its operations and their tokens.
	BatchOverhead = 1 + ed25519.PublicKeySize + 16 + 10 + 2 + ed25519.SignatureSize

	batchDomain = "ferry/batch/v1"
)

// Session is one run of a signer, whose batches are numbered from 1.
type Session struct {
	Signer [ed25519.PublicKeySize]byte
	// ID is random, so that a signer needs no memory of its earlier sessions.
	ID [16]byte
}

// Append encodes the session.
func (s Session) Append(out []byte) []byte { return append(append(out, s.Signer[:]...), s.ID[:]...) }

// ReadSession decodes what Append wrote.
func ReadSession(r *codec.Reader) Session {
	session := Session{Signer: r.Hash()}
	copy(session.ID[:], r.Take(uint64(len(session.ID))))
	return session
}

// Batch is operations that run in order, each succeeding or failing alone.
type Batch struct {
	Session  Session
	Sequence uint64
	Ops      []Op
	// Tokens is nil, or has the token that each operation came under. They follow the operations.
	Tokens []TokenID
}

// Target is the ledger that a batch is signed for.
type Target struct{ Network, Ledger string }

func (t Target) signedBytes(unsigned []byte) []byte {
	digest := sha256.Sum256(unsigned)
	return append(codec.AppendBytes(codec.AppendBytes([]byte(batchDomain), t.Network), t.Ledger), digest[:]...)
}

// Sign encodes the batch as a transaction. The key must be that of Session.Signer.
func (b *Batch) Sign(target Target, key ed25519.PrivateKey) []byte {
	raw, _ := b.SignWith(context.Background(), target, key) // A key in memory cannot fail.
	return raw
}

// SignWith is Sign with any key.
func (b *Batch) SignWith(ctx context.Context, target Target, key crypto.Signer) ([]byte, error) {
	size := BatchOverhead + TokenRunBytes
	for i := range b.Ops {
		size += b.Ops[i].MaxSize()
	}
	out := b.Session.Append(append(make([]byte, 0, size), BatchTag))
	out = codec.AppendUints(out, b.Sequence, uint64(len(b.Ops)))
	for i := range b.Ops {
		out = b.Ops[i].append(out)
	}
	out = appendTokens(out, b.Tokens)
	signed, err := signature.By(ctx, key, target.signedBytes(out))
	return append(out, signed...), err
}

// Tx is a parsed transaction: a Delivery, an Announcement, a Record or a Batch.
// It shares Raw's memory and must not be changed.
type Tx struct {
	Raw          []byte
	Delivery     *route.Delivery
	Announcement *route.Announcement
	Record       *member.Record
	Batch        *Batch
}

// Steps is the block capacity that the transaction takes at once. A delivery's messages take theirs
// when they are decided or applied.
func (tx *Tx) Steps() int {
	if tx.Batch == nil {
		return 0
	}
	return len(tx.Batch.Ops)
}

// stepBytes take a block about as long as a step does.
const stepBytes = 512

// Work is the measure of a block's room. It is proposers' policy, and no rule depends on it.
func Work(steps, bytes int) int { return steps*stepBytes + bytes }

// Peek reads a batch's session and sequence without checking anything else.
func Peek(raw []byte) (Session, uint64, error) {
	r := codec.NewReader(raw)
	batch := readHead(&r)
	return batch.Session, batch.Sequence, r.Err()
}

func readHead(r *codec.Reader) Batch {
	if r.Byte() != BatchTag {
		r.Fail()
	}
	return Batch{Session: ReadSession(r), Sequence: r.Uint()}
}

// Parse decodes a transaction, and checks a batch's operations, and its or a record's signature. It does not
// know whether the signer is registered. A delivery or announcement is only decoded: route.Receiver checks it.
func Parse(target Target, raw []byte) (*Tx, error) {
	if len(raw) > 0 && raw[0] == route.DeliveryTag {
		delivery, err := route.DecodeDelivery(raw)
		if err != nil {
			return nil, err
		}
		return &Tx{Raw: raw, Delivery: delivery}, nil
	}
	if len(raw) > 0 && raw[0] == route.AnnouncementTag {
		announcement, err := route.DecodeAnnouncement(raw)
		if err != nil {
			return nil, err
		}
		return &Tx{Raw: raw, Announcement: announcement}, nil
	}
	if len(raw) > 0 && raw[0] == member.Tag {
		record, err := member.Decode(raw)
		if err == nil {
			err = record.Verify()
		}
		if err != nil {
			return nil, err
		}
		return &Tx{Raw: raw, Record: record}, nil
	}
	r := codec.NewReader(raw)
	batch := readHead(&r)
	batch.Ops = make([]Op, r.UpTo(uint64(min(limit.BatchOps, r.Len()))))
	for i := range batch.Ops {
		batch.Ops[i].read(&r)
	}
	if r.Len() > ed25519.SignatureSize {
		batch.Tokens = readTokens(&r, len(batch.Ops))
	}
	signed := signature.Signed{Key: batch.Session.Signer[:], Signature: r.Take(ed25519.SignatureSize)}
	if r.Done() != nil || len(batch.Ops) == 0 {
		return nil, fmt.Errorf("batch: %w", codec.ErrMalformed)
	}
	signed.Message = target.signedBytes(raw[:len(raw)-ed25519.SignatureSize])
	if !signature.Ferry.VerifyOnce(signed) {
		return nil, errors.New("batch: not signed for this ledger by its signer")
	}
	for i := range batch.Ops {
		op := &batch.Ops[i]
		if err := op.Validate(); err != nil {
			return nil, fmt.Errorf("batch: operation %d: %w", i, err)
		}
		if op.Kind == Send {
			op.Digest = op.ContentDigest()
		}
	}
	return &Tx{Raw: raw, Batch: &batch}, nil
}

// AdminChanges returns the bodies of a batch's admin operations. Any other transaction has none.
func (tx *Tx) AdminChanges() (bodies [][]byte) {
	if tx.Batch == nil {
		return nil
	}
	for i := range tx.Batch.Ops {
		if op := &tx.Batch.Ops[i]; op.Kind == Admin {
			bodies = append(bodies, op.Body)
		}
	}
	return bodies
}
