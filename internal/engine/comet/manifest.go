package comet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// maxBlockTransactions bounds the signatures that a proposer can make every node check.
	maxBlockTransactions = 8192
	// maxManifestBytes is more than any manifest that decodes. All but its riders and hashes fit in a kibibyte.
	maxManifestBytes = maxFieldBytes + maxBlockTransactions*sha256.Size + 1<<10
	// maxParts keeps what follows a manifest's hashes shorter than a hash.
	maxParts = 15
	// fieldedTag starts a manifest whose riders have fields. Any other starts with its height, which is not zero.
	fieldedTag = 0
)

type (
	hash    = decide.Hash
	address = decide.Address
)

// manifest is all that a proposer chooses about a block. It names the transactions by their hashes, since
// every node has nearly all of them already. CometBFT agrees on the manifest's own hash.
//
// After the hashes come two bytes for each part, and a zero byte if the manifest is partial.
type manifest struct {
	height int64
	// stamp is the proposer's clock when it cut the block. Validators vote only for one that is near their own.
	stamp   time.Time
	choices broker.Proposal
	riders  encodedRiders
	txs     []hash
	// parts has the number of transactions after which each part ends, and queued work is done.
	parts []int
	// partial marks the start of a manifest, which is sent before the slot and cannot be decided.
	partial bool

	encoded []byte
	id      hash
}

func newManifest(height int64, stamp time.Time, choices broker.Proposal, riders encodedRiders) *manifest {
	return &manifest{height: height, stamp: time.UnixMicro(stamp.UnixMicro()), choices: choices, riders: riders}
}

// extended returns the manifest with more transactions, and encoded. If that is partial, they end a new part.
func (m manifest) extended(more []hash, partial bool) *manifest {
	m.txs, m.partial = slices.Concat(m.txs, more), partial
	if partial {
		m.parts = append(slices.Clip(m.parts), len(m.txs))
	}
	var out []byte
	if m.riders.fielded {
		out = append(out, fieldedTag)
	}
	out = codec.AppendUints(out, uint64(m.height), uint64(m.stamp.UnixMicro()))
	out = codec.AppendBytes(m.choices.Append(out), m.riders.bytes)
	for _, tx := range m.txs {
		out = append(out, tx[:]...)
	}
	for _, end := range m.parts {
		out = binary.BigEndian.AppendUint16(out, uint16(end))
	}
	if partial {
		out = append(out, 0)
	}
	m.encoded, m.id = out, sha256.Sum256(out)
	return &m
}

// extends reports whether a block under m does all that a partial manifest does, in the same order, and then more.
func (m *manifest) extends(start *manifest) bool {
	sameChoices := m.stamp.Equal(start.stamp) && m.choices == start.choices && m.riders == start.riders
	addsMore := !m.partial || len(m.parts) > len(start.parts)
	return start.partial && sameChoices && addsMore && hasPrefix(m.parts, start.parts) && hasPrefix(m.txs, start.txs)
}

func hasPrefix[T comparable](whole, prefix []T) bool {
	return len(whole) >= len(prefix) && slices.Equal(whole[:len(prefix)], prefix)
}

func decodeManifest(height int64, encoded []byte) (*manifest, error) {
	untagged, fielded := bytes.CutPrefix(encoded, []byte{fieldedTag})
	r := codec.NewReader(untagged)
	m := &manifest{height: r.Int(), stamp: time.UnixMicro(r.Int()), encoded: encoded, id: sha256.Sum256(encoded)}
	m.choices, m.riders = broker.ReadProposal(&r), encodedRiders{fielded, r.Text()}
	if m.height != height || !m.riders.fit() || r.Len()/sha256.Size > maxBlockTransactions {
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

// candidate is a proposal or a decision, with the manifest that it names.
type candidate struct {
	*manifest
	*bft.Block
}

func (c *candidate) encode() []byte { return append(c.Encode(), c.encoded...) }

func (c *candidate) offer(age time.Duration) decide.Offer {
	return decide.Offer{Round: c.Round, Manifest: c.id, Block: c.ID, Age: age, NewKey: !c.choices.Key.IsZero()}
}

// decodeCandidate takes bft.ReadProposal or bft.ReadDecision.
func decodeCandidate(
	read func(*codec.Reader, int64) (*bft.Block, error), height int64, encoded []byte,
) (c *candidate, err error) {
	r, c := codec.NewReader(encoded), new(candidate)
	if c.Block, err = read(&r, height); err != nil {
		return nil, err
	}
	if c.manifest, err = decodeManifest(height, r.Rest()); err != nil {
		return nil, fmt.Errorf("its manifest: %w", err)
	}
	if c.partial || c.id != c.Manifest {
		return nil, errors.New("its manifest is partial, or another block's")
	}
	return c, nil
}
