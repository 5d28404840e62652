package comet

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// verifyHeader checks the attestation of a block that was made under rules version 1: CometBFT's signed
// header h+1, which has the commitment of block h as its app hash. It needs a header that names exactly the
// trusted set, and valid precommits for it from the fewest validators that make over two thirds.
func verifyHeader(trustedRoot, untrustedAttestation []byte) (route.Attested, error) {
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
	if err := set.VerifyCommitLightAllSignatures(signed.ChainID, signed.Commit.BlockID, signed.Height,
		signed.Commit); err != nil {
		return route.Attested{}, fmt.Errorf("header %d: %w", signed.Height, err)
	}
	return route.Attested{
		Height: uint64(signed.Height - 1), TimeMs: signed.Time.UnixMilli(), Commitment: route.Hash(signed.AppHash),
	}, nil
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
