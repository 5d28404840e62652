package cosmos

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	ics23 "github.com/cosmos/ics23/go"
	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// The log's head is under HeadKey in the store StoreName.
const (
	StoreName = "ferry"
	HeadKey   = "head"
)

// MaxAnchorBytes leaves room in an attestation for the longest path.
const MaxAnchorBytes = limit.AttestationBytes - (maxPath+2)*tlog.HashSize

// Head is the state of the log: the number of blocks in it, and the root of their tree.
type Head struct {
	Blocks uint64
	Tree   tlog.Hash
}

// Encode gives the value of HeadKey.
func (h Head) Encode() []byte { return append(codec.AppendUints(nil, h.Blocks), h.Tree[:]...) }

// DecodeHead decodes what Encode gave.
func DecodeHead(value []byte) (Head, error) {
	r := codec.NewReader(value)
	// The library's arithmetic needs a tree's size to be well within an int64.
	head := Head{Blocks: r.UpTo(1 << 60), Tree: r.Hash()}
	return head, r.Done()
}

// Anchor proves the log's head. Its header is the one after the block whose state is proven.
type Anchor struct {
	Signed     types.SignedHeader
	Validators []Validator
	// InStore leads from HeadKey to the store's root, and InChain from there to the header's app hash.
	InStore, InChain *ics23.ExistenceProof
}

// isEarly reports whether a precommit is dated before 1970. CometBFT does not check a vote's time, so any validator
// can make one.
func isEarly(precommit types.CommitSig) bool {
	return isFor(precommit) && precommit.Timestamp.Unix() < 0
}

func isFor(precommit types.CommitSig) bool { return precommit.BlockIDFlag == types.BlockIDFlagCommit }

// firstQuorum returns the positions of the first usable precommits that make over two thirds, or nil.
func firstQuorum(commit *types.Commit, set *types.ValidatorSet, usable func(types.CommitSig) bool) (positions []int) {
	var signed int64
	for i, precommit := range commit.Signatures {
		if usable(precommit) {
			positions, signed = append(positions, i), signed+set.Validators[i].VotingPower
		}
		if isQuorum(signed, set) {
			return positions
		}
	}
	return nil
}

// Encode keeps only the precommits that make the first two thirds, since the library reads no more. It leaves out the
// early ones if the others are enough.
func (a *Anchor) Encode() ([]byte, error) {
	header, errHeader := a.Signed.Header.ToProto().Marshal()
	inStore, errStore := a.InStore.Marshal()
	inChain, errChain := a.InChain.Marshal()
	if err := errors.Join(errHeader, errStore, errChain); err != nil {
		return nil, err
	}
	commit, set := a.Signed.Commit, setOf(a.Validators)
	if len(commit.Signatures) != set.Size() {
		return nil, fmt.Errorf("commit %d is not by these validators", commit.Height)
	}
	out := appendValidators(codec.AppendBytes(nil, header), a.Validators)
	parts := commit.BlockID.PartSetHeader
	out = append(codec.AppendUints(out, uint64(commit.Round), uint64(parts.Total)), parts.Hash...)
	positions := firstQuorum(commit, set, func(p types.CommitSig) bool { return isFor(p) && !isEarly(p) })
	if positions == nil {
		positions = firstQuorum(commit, set, isFor)
	}
	if positions == nil {
		return nil, fmt.Errorf("commit %d has too few precommits", commit.Height)
	}
	for _, i := range positions {
		at := commit.Signatures[i].Timestamp
		out = codec.AppendUints(out, uint64(i), uint64(at.Unix()), uint64(at.Nanosecond()))
		out = append(out, commit.Signatures[i].Signature...)
	}
	return codec.AppendBytes(codec.AppendBytes(out, inStore), inChain), nil
}

func isQuorum(power int64, set *types.ValidatorSet) bool { return power > set.TotalVotingPower()*2/3 }

// These are the years 1 and 9999. CometBFT panics when it encodes a time outside them.
const earliestSecond, latestSecond = -62135596800, 253402300799

// decodeAnchor returns the header's validators too. What CometBFT's commit repeats, it takes from them and the header.
func decodeAnchor(encoded []byte) (*Anchor, *types.ValidatorSet, error) {
	r := codec.NewReader(encoded)
	encodedHeader := r.Bytes()
	anchor := &Anchor{
		Validators: readValidators(&r), InStore: new(ics23.ExistenceProof), InChain: new(ics23.ExistenceProof),
	}
	if err := r.Err(); err != nil {
		return nil, nil, err
	}
	set := setOf(anchor.Validators)
	commit := readCommit(&r, set)
	var message cmtproto.Header
	err := errors.Join(message.Unmarshal(encodedHeader), anchor.InStore.Unmarshal(r.Bytes()),
		anchor.InChain.Unmarshal(r.Bytes()), r.Done())
	if err != nil {
		return nil, nil, err
	}
	header, err := types.HeaderFromProto(&message)
	if err != nil {
		return nil, nil, err
	}
	commit.Height, commit.BlockID.Hash = header.Height, header.Hash()
	anchor.Signed = types.SignedHeader{Header: &header, Commit: commit}
	// Protobuf skips unknown fields and accepts padded numbers, which no hash would cover.
	if canonical, err := anchor.Encode(); err != nil || !bytes.Equal(canonical, encoded) {
		return nil, nil, codec.ErrMalformed
	}
	return anchor, set, nil
}

func readCommit(r *codec.Reader, set *types.ValidatorSet) *types.Commit {
	commit := &types.Commit{Round: int32(r.UpTo(math.MaxInt32)), Signatures: make([]types.CommitSig, set.Size())}
	commit.BlockID.PartSetHeader = types.PartSetHeader{Total: uint32(r.UpTo(math.MaxUint32)), Hash: r.Take(32)}
	for i := range commit.Signatures {
		commit.Signatures[i] = types.NewCommitSigAbsent()
	}
	var signed int64
	for lowest := 0; !isQuorum(signed, set) && r.Err() == nil; {
		position, second := int(r.UpTo(uint64(set.Size()-1))), int64(r.Uint())
		if position < lowest || second < earliestSecond || second > latestSecond {
			r.Fail()
		}
		validator := set.Validators[position]
		commit.Signatures[position] = types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: validator.Address,
			Timestamp: time.Unix(second, int64(r.UpTo(999_999_999))).UTC(),
			Signature: r.Take(ed25519.SignatureSize),
		}
		signed, lowest = signed+validator.VotingPower, position+1
	}
	return commit
}

// Check returns the head that an encoded Anchor proves, if the root attests its header.
func (r Root) Check(untrustedAnchor []byte) (Head, error) {
	return Verifier{}.check(r, untrustedAnchor)
}

// CheckAcrossRestarts is Check for a header of any chain ID. A proof may have such an anchor.
func (r Root) CheckAcrossRestarts(untrustedAnchor []byte) (Head, error) {
	return Verifier{acrossRestarts: true}.check(r, untrustedAnchor)
}

func (v Verifier) check(r Root, untrustedAnchor []byte) (Head, error) {
	anchor, set, err := decodeAnchor(untrustedAnchor)
	if err != nil {
		return Head{}, fmt.Errorf("attestation: %w", err)
	}
	if v.acrossRestarts {
		r.ChainID = anchor.Signed.ChainID
	}
	if err := errors.Join(r.checkHeader(anchor.Signed, set), anchor.checkPath()); err != nil {
		return Head{}, fmt.Errorf("header %d: %w", anchor.Signed.Height, err)
	}
	return DecodeHead(anchor.InStore.Value)
}

func (r Root) checkHeader(signed types.SignedHeader, own *types.ValidatorSet) error {
	if err := signed.ValidateBasic(r.ChainID); err != nil {
		return err
	}
	if !bytes.Equal(signed.ValidatorsHash, own.Hash()) {
		return errors.New("it names other validators")
	}
	// The trusted set goes first, since a stranger chooses the other and could make it large.
	checked, third := types.NewSignatureCache(), cmtmath.Fraction{Numerator: 1, Denominator: 3}
	if err := types.VerifyCommitLightTrustingWithCache(r.ChainID, setOf(r.Validators), signed.Commit, third,
		checked); err != nil {
		return err
	}
	return types.VerifyCommitLightWithCache(r.ChainID, own, signed.Commit.BlockID, signed.Height,
		signed.Commit, checked)
}

// CheckQuorum checks that over two thirds of the root's own power signed a header, under any chain ID.
func (r Root) CheckQuorum(untrusted types.SignedHeader) error {
	if err := untrusted.ValidateBasic(untrusted.ChainID); err != nil {
		return err
	}
	return types.VerifyCommitLightTrusting(untrusted.ChainID, setOf(r.Validators), untrusted.Commit,
		cmtmath.Fraction{Numerator: 2, Denominator: 3})
}

func (a *Anchor) checkPath() error {
	storeRoot := a.InChain.Value
	if err := a.InStore.Verify(ics23.IavlSpec, storeRoot, []byte(HeadKey), a.InStore.Value); err != nil {
		return fmt.Errorf("the proof within the store: %w", err)
	}
	return CheckStore(a.Signed.Header, a.InChain)
}

// CheckStore checks that the value in a proof is the root of the module's store, as a header has it.
func CheckStore(header *types.Header, untrusted *ics23.ExistenceProof) error {
	return CheckNamedStore(header, StoreName, untrusted)
}

// CheckNamedStore is CheckStore for any of the chain's stores.
func CheckNamedStore(header *types.Header, store string, untrusted *ics23.ExistenceProof) error {
	if err := untrusted.Verify(ics23.TendermintSpec, ics23.CommitmentRoot(header.AppHash), []byte(store),
		untrusted.Value); err != nil {
		return fmt.Errorf("the proof of the store: %w", err)
	}
	return nil
}
