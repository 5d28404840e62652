package comet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// maxBlockTransactions bounds the signatures that a proposer can make every node check.
	maxBlockTransactions = 8192
	maxLimitBytes        = 64 << 10
	// maxParts keeps what follows a manifest's hashes shorter than a hash.
	maxParts = 15
)

type hash = [sha256.Size]byte

// manifest is all that a proposer chooses about a block. It names the transactions by their hashes, since
// every node has nearly all of them already. CometBFT agrees on the manifest's own hash.
//
// After the hashes come two bytes for each part, and a zero byte if the manifest is partial.
type manifest struct {
	height int64
	// stamp is the proposer's clock when it cut the block. Validators vote only for one that is near their own.
	stamp   time.Time
	choices broker.Proposal
	// limits bound the queued work of services whose handlers are slow.
	limits []byte
	txs    []hash
	// parts has the number of transactions after which each part ends, and queued work is done.
	parts []int
	// partial marks the start of a manifest, which is sent before the slot and cannot be decided.
	partial bool

	encoded []byte
	id      hash
}

func newManifest(height int64, stamp time.Time, choices broker.Proposal, limits []byte, txs []hash) *manifest {
	out := codec.AppendUints(nil, uint64(height), uint64(stamp.UnixMicro()))
	out = codec.AppendBytes(choices.Append(out), limits)
	for _, tx := range txs {
		out = append(out, tx[:]...)
	}
	return &manifest{
		height: height, stamp: time.UnixMicro(stamp.UnixMicro()), choices: choices, limits: limits, txs: txs,
		encoded: out, id: sha256.Sum256(out),
	}
}

// extended returns the manifest with more transactions. If that is partial, they end a new part.
func (m *manifest) extended(more []hash, partial bool) *manifest {
	next := newManifest(m.height, m.stamp, m.choices, m.limits, slices.Concat(m.txs, more))
	next.parts, next.partial = m.parts, partial
	if partial {
		next.parts = append(slices.Clip(m.parts), len(next.txs))
	}
	for _, end := range next.parts {
		next.encoded = binary.BigEndian.AppendUint16(next.encoded, uint16(end))
	}
	if partial {
		next.encoded = append(next.encoded, 0)
	}
	next.id = sha256.Sum256(next.encoded)
	return next
}

// extends reports whether a block under m does all that a partial manifest does, in the same order, and then more.
func (m *manifest) extends(start *manifest) bool {
	sameChoices := m.stamp.Equal(start.stamp) && m.choices == start.choices && bytes.Equal(m.limits, start.limits)
	addsMore := !m.partial || len(m.parts) > len(start.parts)
	return start.partial && sameChoices && addsMore && hasPrefix(m.parts, start.parts) && hasPrefix(m.txs, start.txs)
}

func hasPrefix[T comparable](whole, prefix []T) bool {
	return len(whole) >= len(prefix) && slices.Equal(whole[:len(prefix)], prefix)
}

func decodeManifest(height int64, encoded []byte) (*manifest, error) {
	r := codec.NewReader(encoded)
	m := &manifest{height: r.Int(), stamp: time.UnixMicro(r.Int()), encoded: encoded, id: sha256.Sum256(encoded)}
	m.choices, m.limits = broker.ReadProposal(&r), r.Bytes()
	if m.height != height || len(m.limits) > maxLimitBytes || r.Len()/sha256.Size > maxBlockTransactions {
		r.Fail()
	}
	for r.Len() >= sha256.Size && r.Err() == nil {
		m.txs = append(m.txs, r.Hash())
	}
	end := 0
	for r.Len() >= 2 && r.Err() == nil {
		end = int(binary.BigEndian.Uint16(r.Take(2)))
		m.parts = append(m.parts, end)
	}
	m.partial = r.Len() == 1
	if m.partial && (r.Byte() != 0 || len(m.parts) == 0 || end != len(m.txs)) {
		r.Fail()
	}
	if !slices.IsSorted(m.parts) || end > len(m.txs) {
		r.Fail()
	}
	return m, r.Done()
}

// content is a manifest with its transactions: all that is needed to execute a block.
type content struct {
	*manifest
	bodies [][]byte
}

func sizeOf(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// candidate is a CometBFT block, which is small enough to be one part, with the manifest that it names.
type candidate struct {
	*manifest
	blockID types.BlockID
	part    *types.Part
}

func (c candidate) append(out []byte) []byte {
	return append(codec.AppendBytes(out, c.part.Bytes), c.encoded...)
}

// readCandidate needs the very block that a proposal or commit names.
func readCandidate(r *codec.Reader, height int64, named types.BlockID) (c candidate, err error) {
	encoded := r.Bytes()
	if c.manifest, err = decodeManifest(height, r.Rest()); err != nil {
		return c, fmt.Errorf("its manifest: %w", err)
	}
	if c.partial {
		return c, errors.New("its manifest is partial")
	}
	var message cmtproto.Block
	if err := message.Unmarshal(encoded); err != nil {
		return c, err
	}
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return c, err
	}
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	c.blockID, c.part = types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, parts.GetPart(0)
	if !c.blockID.Equals(named) || parts.Total() != 1 || len(block.Evidence.Evidence) > 0 || len(block.Txs) != 1 ||
		string(block.Txs[0]) != string(c.id[:]) {
		return c, errors.New("it does not hold the block that it names")
	}
	return c, nil
}

// proposal is a candidate with its proposer's signature.
type proposal struct {
	candidate
	signed *types.Proposal
}

func (p *proposal) encode() []byte {
	return p.append(codec.AppendBytes(nil, marshal(p.signed.ToProto())))
}

func decodeProposal(height int64, encoded []byte) (p *proposal, err error) {
	r, p := codec.NewReader(encoded), new(proposal)
	var message cmtproto.Proposal
	if err := message.Unmarshal(r.Bytes()); err != nil || message.Height != height {
		return nil, codec.ErrMalformed
	}
	if p.signed, err = types.ProposalFromProto(&message); err != nil {
		return nil, err
	}
	p.candidate, err = readCandidate(&r, height, p.signed.BlockID)
	return p, err
}

// decision is a candidate with the precommits that decided it.
type decision struct {
	candidate
	commit *types.Commit
}

func (d *decision) encode() []byte {
	return d.append(codec.AppendBytes(nil, marshal(d.commit.ToProto())))
}

func decodeDecision(height int64, encoded []byte) (d *decision, err error) {
	r, d := codec.NewReader(encoded), new(decision)
	var message cmtproto.Commit
	if err := message.Unmarshal(r.Bytes()); err != nil || message.Height != height {
		return nil, codec.ErrMalformed
	}
	if d.commit, err = types.CommitFromProto(&message); err != nil {
		return nil, err
	}
	d.candidate, err = readCandidate(&r, height, d.commit.BlockID)
	return d, err
}

// marshal encodes one of CometBFT's messages. That fails only for a time that protobuf cannot hold, and
// every time here was decoded from protobuf or read from the clock.
func marshal(message interface{ Marshal() ([]byte, error) }) []byte {
	encoded, err := message.Marshal()
	if err != nil {
		panic(err)
	}
	return encoded
}
