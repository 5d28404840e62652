// Package comet is the attestation of a CometBFT ledger: a signed header, checked by CometBFT's own code.
//
// A header carries the app hash of the block before it, so the header at height h+1 attests block h.
// The trust root is the whole validator set, with equal power, and a header counts only under the
// very set that it names. There is no trusting period and no skipping: sets change on the route (R14).
//
// Every byte of an attestation is covered by a hash or a signature, and has one encoding.
package comet

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/attest/quorum"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/route"
)

const (
	// Kind is the route.TrustRoot.Kind that this package verifies.
	Kind = "comet"
	// ChainPrefix starts the chain ID of every Ferry ledger, so that what the same keys sign for
	// another application's chain proves nothing here. The statements themselves name their ledger.
	ChainPrefix = "ferry-"
	// Power is every validator's voting power.
	Power = 10
	// MaxValidators keeps an attestation, at 76 bytes a signature, well within route.MaxAttestationBytes.
	MaxValidators = 256
)

// Root is the trust root of a set of validators: their keys in ascending order.
func Root(validators []ed25519.PublicKey) route.TrustRoot {
	return route.TrustRoot{Kind: Kind, Data: quorum.Root(validators).Data}
}

// Validators lists the validators in a trust root's data.
func Validators(root []byte) []*types.Validator {
	var validators []*types.Validator
	for _, key := range quorum.Validators(root) {
		validators = append(validators, types.NewValidator(cmted25519.PubKey(key), Power))
	}
	return validators
}

// Attest encodes a header with the precommits that committed it. It keeps just enough of them.
func Attest(header *types.Header, commit *types.Commit) ([]byte, error) {
	encoded, err := header.ToProto().Marshal()
	if err != nil {
		return nil, fmt.Errorf("encode header %d: %w", header.Height, err)
	}
	parts := commit.BlockID.PartSetHeader
	out := codec.AppendUints(codec.AppendBytes(nil, encoded), uint64(commit.Round), uint64(parts.Total))
	out = append(out, parts.Hash...)
	missing := quorum.Threshold(len(commit.Signatures))
	for position, vote := range commit.Signatures {
		if vote.BlockIDFlag != types.BlockIDFlagCommit {
			continue
		}
		// Seconds wrap round if negative: one validator's absurd clock must not spoil the attestation.
		out = codec.AppendUints(out, uint64(position), uint64(vote.Timestamp.Unix()), uint64(vote.Timestamp.Nanosecond()))
		out = append(out, vote.Signature...)
		if missing--; missing == 0 {
			return out, nil
		}
	}
	return nil, fmt.Errorf("the commit of block %d needs %d more signatures", header.Height, missing)
}

// Verifier implements route.Verifier.
type Verifier struct{}

// CheckRoot refuses an empty or oversized set, a repeated key, and a key that anyone could sign for.
func (Verifier) CheckRoot(root []byte) error {
	if len(root) > MaxValidators*ed25519.PublicKeySize {
		return fmt.Errorf("a CometBFT ledger has at most %d validators", MaxValidators)
	}
	return quorum.Verifier{}.CheckRoot(root)
}

// Verify needs a header that names exactly the trusted set, and valid precommits for it from the
// fewest validators that make over two thirds.
func (Verifier) Verify(trustedRoot, untrustedAttestation []byte) (route.Attested, error) {
	set := new(types.ValidatorSet)
	if err := set.UpdateWithChangeSet(Validators(trustedRoot)); err != nil || set.Size() == 0 {
		return route.Attested{}, errors.New("the trust root is not a set of validators")
	}
	signed, err := decode(set, untrustedAttestation)
	if err != nil {
		return route.Attested{}, fmt.Errorf("attestation: %w", err)
	}
	switch {
	case !strings.HasPrefix(signed.ChainID, ChainPrefix):
		return route.Attested{}, fmt.Errorf("chain %q is not a Ferry ledger", signed.ChainID)
	case signed.Height < 2 || len(signed.AppHash) != len(route.Hash{}):
		return route.Attested{}, fmt.Errorf("header %d carries no commitment", signed.Height)
	case !bytes.Equal(signed.ValidatorsHash, set.Hash()):
		return route.Attested{}, fmt.Errorf("header %d names other validators", signed.Height)
	}
	if err := signed.ValidateBasic(signed.ChainID); err != nil {
		return route.Attested{}, fmt.Errorf("header %d: %w", signed.Height, err)
	}
	if err := set.VerifyCommitLightAllSignatures(signed.ChainID, signed.Commit.BlockID, signed.Height, signed.Commit); err != nil {
		return route.Attested{}, fmt.Errorf("header %d: %w", signed.Height, err)
	}
	return route.Attested{Height: uint64(signed.Height - 1), TimeMs: signed.Time.UnixMilli(), Commitment: route.Hash(signed.AppHash)}, nil
}

// Protobuf's timestamps run from year 1 to year 9999. CometBFT panics when it encodes another.
const (
	earliestSecond = -62135596800
	latestSecond   = 253402300799
)

// decode rebuilds the signed header. What CometBFT's commit repeats, it takes from the header and the set.
func decode(set *types.ValidatorSet, attestation []byte) (types.SignedHeader, error) {
	r := codec.NewReader(attestation)
	encoded := r.Bytes()
	commit := &types.Commit{Round: int32(r.UpTo(math.MaxInt32)), Signatures: make([]types.CommitSig, set.Size())}
	commit.BlockID.PartSetHeader = types.PartSetHeader{Total: uint32(r.UpTo(math.MaxUint32)), Hash: r.Take(32)}
	for i := range commit.Signatures {
		commit.Signatures[i] = types.NewCommitSigAbsent()
	}
	var lowest uint64
	for range quorum.Threshold(set.Size()) {
		position, seconds, nanoseconds := r.Uint(), int64(r.Uint()), int64(r.UpTo(999_999_999))
		if position < lowest || position >= uint64(set.Size()) || seconds < earliestSecond || seconds > latestSecond {
			return types.SignedHeader{}, errors.New("too few precommits, or one that is repeated or malformed")
		}
		commit.Signatures[position], lowest = types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: set.Validators[position].Address,
			Timestamp: time.Unix(seconds, nanoseconds).UTC(), Signature: r.Take(ed25519.SignatureSize),
		}, position+1
	}
	if err := r.Done(); err != nil {
		return types.SignedHeader{}, err
	}

	var message cmtproto.Header
	if err := message.Unmarshal(encoded); err != nil {
		return types.SignedHeader{}, err
	}
	header, err := types.HeaderFromProto(&message)
	if err != nil {
		return types.SignedHeader{}, err
	}
	// Protobuf skips unknown fields and accepts padded numbers, which the header's hash would not cover.
	if canonical, err := header.ToProto().Marshal(); err != nil || !bytes.Equal(canonical, encoded) {
		return types.SignedHeader{}, codec.ErrMalformed
	}
	commit.Height, commit.BlockID.Hash = header.Height, header.Hash()
	return types.SignedHeader{Header: &header, Commit: commit}, nil
}
