package route

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
)

// DeliveryTag is a delivery's first byte, which tells it from other transactions and later formats.
const DeliveryTag = 1

// EncodeDelivery encodes consecutive segments' bodies, the link before the first, and the proof of
// the last one's seal.
func EncodeDelivery(start Hash, bodies [][]byte, proof Proof) []byte {
	out := AppendHeading(append(make([]byte, 0, MaxDeliverySize(bodies, proof)), DeliveryTag), start,
		proof, len(bodies))
	for _, body := range bodies {
		out = codec.AppendBytes(out, body)
	}
	return out
}

// MaxDeliverySize bounds the length of what EncodeDelivery gives.
func MaxDeliverySize(bodies [][]byte, proof Proof) int {
	size := 64 + len(proof.Statement) + len(proof.Path.Siblings)*len(Hash{}) + len(proof.Attestation)
	for _, body := range bodies {
		size += len(body) + 4
	}
	return size
}

// Delivery is a decoded delivery. Nothing in it is trusted until a Receiver has checked it. It
// must not be changed, and may be shared between goroutines.
type Delivery struct {
	Heading
	Bodies [][]byte
	// Size is the length of the encoding.
	Size int

	hashOnce sync.Once
	chain    []hashed
	hashErr  error
	proven   atomic.Pointer[proven]
}

// proven is the last check of a delivery's proof that succeeded.
type proven struct {
	verifiers *Verifiers
	root      TrustRoot
	attested  Attested
}

// checkProof remembers a success, since the mempool asks again after every block, and then the block asks.
func (d *Delivery) checkProof(verifiers *Verifiers, trusted TrustRoot) (Attested, error) {
	if last := d.proven.Load(); last != nil && last.verifiers == verifiers && last.root.Equal(trusted) {
		return last.attested, nil
	}
	attested, err := verifiers.Check(trusted, d.Proof)
	if err == nil {
		d.proven.Store(&proven{verifiers, trusted, attested})
	}
	return attested, err
}

// builders saves each delivery the memory of a new one.
var builders = sync.Pool{New: func() any { return new(merkle.Builder) }}

// hashed is what hashing learns about one segment.
type hashed struct {
	cursor   Cursor
	messages int
	// stepless is 1 if the last of several is a Load.
	stepless int
	// rotation is the last message, if that is of kind Rotation.
	rotation []byte
}

// DecodeDelivery splits an encoded delivery into its parts. It hashes nothing and copies nothing.
func DecodeDelivery(encoded []byte) (*Delivery, error) {
	r := codec.NewReader(encoded)
	if r.Byte() != DeliveryTag {
		r.Fail()
	}
	d := &Delivery{Heading: ReadHeading(&r), Size: len(encoded)}
	d.Bodies = make([][]byte, d.Segments())
	for i := range d.Bodies {
		d.Bodies[i] = r.Bytes()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("delivery: %w", err)
	}
	return d, nil
}

// ProofBytes is the part of the encoding that is not segments.
func (d *Delivery) ProofBytes() int {
	size := d.Size
	for _, body := range d.Bodies {
		size -= len(body)
	}
	return size
}

// CheckChain reports whether the segments hash to the seal, which nobody need have attested yet.
// The bytes of Proof.Attestation play no part, so they may be filled in afterwards, before any other check.
func (d *Delivery) CheckChain() error {
	_, err := d.hash()
	return err
}

// Messages counts the messages of a delivery whose chain holds. They are counted while they are
// hashed, when the bytes are in the processor's cache. A chain's gas follows it, so it is part of the rules.
func (d *Delivery) Messages() (count int) {
	chain, _ := d.hash()
	for i := range chain {
		count += chain[i].messages
	}
	return count
}

// Steps is a proposer's estimate of what a block spends on those messages.
func (d *Delivery) Steps() (count int) {
	chain, _ := d.hash()
	for i := range chain {
		count += chain[i].messages - chain[i].stepless
	}
	return count
}

// After returns the rest of a delivery whose chain holds, past one of its segments but the last, and
// the encoding of that. The same proof covers it, and nothing is hashed again.
func (d *Delivery) After(segment uint64) (*Delivery, []byte) {
	chain, _ := d.hash()
	known := segment - d.Start.Segment
	encoded := EncodeDelivery(chain[known-1].cursor.Link, d.Bodies[known:], d.Proof)
	rest, err := DecodeDelivery(encoded)
	if err != nil {
		panic("route: the rest of a delivery does not decode: " + err.Error())
	}
	rest.hashOnce.Do(func() { rest.chain = slices.Clone(chain[known:]) })
	return rest, encoded
}

// hash walks the chain from Start to the seal. The answer depends on the bytes alone, so it is kept.
func (d *Delivery) hash() ([]hashed, error) {
	d.hashOnce.Do(func() {
		builder := builders.Get().(*merkle.Builder)
		defer builders.Put(builder)
		cursor := d.Start
		d.chain = make([]hashed, len(d.Bodies))
		for i, body := range d.Bodies {
			root, last, err := builder.HashRecords(body)
			if err != nil {
				d.hashErr = fmt.Errorf("%w: segment %d: %w", ErrProof, cursor.Segment+1, err)
				return
			}
			for r := codec.NewReader(Unsalted(body)); r.Len() > 0; r.Bytes() {
				d.chain[i].messages++
			}
			// Most segments with receipts end in a grant, which takes no step of a block.
			if d.chain[i].messages > 1 && len(last) > 0 && Kind(last[0]) == Load {
				d.chain[i].stepless = 1
			}
			cursor = cursor.Next(root)
			d.chain[i].cursor = cursor
			if len(last) > 0 && Kind(last[0]) == Rotation {
				d.chain[i].rotation = bytes.Clone(last)
			}
		}
		if cursor != d.Seal.Head {
			d.hashErr = fmt.Errorf("%w: the segments do not hash to the seal", ErrProof)
		}
	})
	return d.chain, d.hashErr
}
