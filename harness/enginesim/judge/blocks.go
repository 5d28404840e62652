package judge

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Blocks checks that all nodes show one history, which a quorum has attested.
type Blocks struct {
	// sets are those that the ledger has or may come to have, each in ascending order.
	sets    []*set
	shown   map[uint64]*ledgerv1.Block
	highest uint64
	// verified has the set that made an attestation, or nil.
	verified map[string]*set
}

type set struct {
	keys [][]byte
	// first and last are the heights that it is known to have attested, or zero.
	first, last uint64
}

// NewBlocks is for a ledger that starts with these validators' keys.
func NewBlocks(keys [][]byte) *Blocks {
	b := &Blocks{shown: map[uint64]*ledgerv1.Block{}, verified: map[string]*set{}}
	b.Rotate(keys)
	return b
}

// Rotate lets another set take over from the last, at any block to come.
func (b *Blocks) Rotate(keys [][]byte) {
	b.sets = append(b.sets, &set{keys: slices.SortedFunc(slices.Values(keys), bytes.Compare)})
}

// Highest is the last block that any node has shown.
func (b *Blocks) Highest() uint64 { return b.highest }

// See takes a whole block that a node has shown when asked for a height.
func (b *Blocks) See(height uint64, block *ledgerv1.Block) error {
	if block.GetHeight() != height {
		return fmt.Errorf("block %d is shown in place of %d", block.GetHeight(), height)
	}
	header, signers := b.headerOf(block)
	if signers == nil {
		return fmt.Errorf("block %d is shown without a quorum's signatures", height)
	}
	signers.first, signers.last = min(cmp.Or(signers.first, height), height), max(signers.last, height)
	for i, later := range b.sets[1:] {
		if later.first != 0 && later.first <= b.sets[i].last {
			return fmt.Errorf("block %d is attested by a set that handed over before %d", b.sets[i].last, later.first)
		}
	}
	// Nodes may differ in which signatures they keep, and in their measurements.
	agreed := &ledgerv1.Block{
		Attestation: header, Statements: block.GetStatements(), Results: block.GetResults(),
		Outcomes: block.GetOutcomes(), Verdicts: block.GetVerdicts(), Offers: block.GetOffers(), Logs: block.GetLogs(),
		Notices: block.GetNotices(),
	}
	if earlier := b.shown[height]; earlier != nil && !proto.Equal(earlier, agreed) {
		return fmt.Errorf("two blocks at one height: %d is shown as %v, and as %v", height, earlier, agreed)
	}
	b.shown[height], b.highest = proto.CloneOf(agreed), max(b.highest, height)
	return nil
}

// headerOf reads an attestation as docs/review/protocol.md lays it out.
func (b *Blocks) headerOf(block *ledgerv1.Block) (header []byte, signers *set) {
	start := binary.AppendUvarint(binary.AppendUvarint([]byte{0}, block.GetHeight()), uint64(block.GetTimeUnixMs()))
	attestation := block.GetAttestation()
	if !bytes.HasPrefix(attestation, start) || len(attestation) < len(start)+sha256.Size {
		return nil, nil
	}
	header = attestation[1 : len(start)+sha256.Size]
	for _, s := range slices.Backward(b.sets) {
		if b.verified[string(attestation)] == nil && s.signed(header, attestation[1+len(header):]) {
			b.verified[string(attestation)] = s
		}
	}
	return header, b.verified[string(attestation)]
}

func (s *set) signed(header, signatures []byte) bool {
	root := sha256.Sum256(slices.Concat(s.keys...))
	message, signers := slices.Concat([]byte("ferry/header/v1"), root[:], header), map[byte]bool{}
	for entry := range slices.Chunk(signatures, 1+ed25519.SignatureSize) {
		position := entry[0]
		if int(position) >= len(s.keys) || !ed25519.Verify(s.keys[position], message, entry[1:]) {
			return false
		}
		signers[position] = true
	}
	return 3*len(signers) > 2*len(s.keys)
}
