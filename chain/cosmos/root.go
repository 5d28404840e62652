// Package cosmos makes and checks the attestations of a Cosmos SDK chain that runs Ferry's module, as a light
// client would.
//
// The module keeps a log of its blocks, and the log's head under one key of its store. An attestation has
// three links: the chain's signed header, an ICS-23 proof from that header to the head, and the path from
// the head to one block. So any recent header proves any earlier block.
//
// A trust root is the validators of one moment, with their power. It attests a header that more than two
// thirds of the header's own validators signed, if the signers hold more than a third of the root's power.
// The module rotates to a new root before that could fail, and before the root expires (R22).
package cosmos

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/big"
	"slices"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Kind is the route.TrustRoot.Kind that this package verifies.
	Kind = "cosmos"
	// MaxValidators keeps an attestation, at 120 bytes a validator, within limit.AttestationBytes.
	MaxValidators = 400
)

// Validator is a consensus key with its voting power.
type Validator struct {
	Key   [ed25519.PublicKeySize]byte
	Power int64
}

// Root is the content of a trust root.
type Root struct {
	// ExpiresMs is a time, in Unix milliseconds, until which the validators' stake is sure to be bonded.
	ExpiresMs int64
	// After is the last of the ledger's blocks that the root does not attest. Without it, an old rotation
	// under a new header could undo a root that was set by hand (R14).
	After      uint64
	ChainID    string
	Validators []Validator
}

// TrustRoot encodes the root, whatever the order of its validators.
func (r Root) TrustRoot() route.TrustRoot {
	data := codec.AppendBytes(codec.AppendUints(nil, uint64(r.ExpiresMs), r.After), r.ChainID)
	return route.TrustRoot{Kind: Kind, Data: appendValidators(data, r.Validators)}
}

// DecodeRoot decodes a trust root's data.
func DecodeRoot(data []byte) (Root, error) {
	r := codec.NewReader(data)
	root := Root{ExpiresMs: r.Int(), After: r.Uint(), ChainID: string(r.Bytes()), Validators: readValidators(&r)}
	if err := r.Done(); err != nil {
		return Root{}, fmt.Errorf("the trust root of a Cosmos chain: %w", err)
	}
	return root, nil
}

func appendValidators(out []byte, validators []Validator) []byte {
	out = codec.AppendUints(out, uint64(len(validators)))
	for _, validator := range slices.SortedFunc(slices.Values(validators), byKey) {
		out = codec.AppendUints(append(out, validator.Key[:]...), uint64(validator.Power))
	}
	return out
}

func byKey(a, b Validator) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// readValidators takes only a set that CometBFT can hold: some validators, each once, within its limit on power.
func readValidators(r *codec.Reader) []Validator {
	validators := make([]Validator, r.UpTo(MaxValidators))
	room := types.MaxTotalVotingPower
	for i := range validators {
		validators[i] = Validator{Key: r.Hash(), Power: int64(r.UpTo(uint64(room)))}
		room -= validators[i].Power
		if validators[i].Power == 0 || i > 0 && byKey(validators[i-1], validators[i]) >= 0 {
			r.Fail()
		}
	}
	if len(validators) == 0 {
		r.Fail()
	}
	return validators
}

// setOf takes what readValidators returned.
func setOf(validators []Validator) *types.ValidatorSet {
	list := make([]*types.Validator, len(validators))
	for i, validator := range validators {
		list[i] = types.NewValidator(cmted25519.PubKey(validator.Key[:]), validator.Power)
	}
	return types.NewValidatorSet(list)
}

// HashOf is how a header names its validators. It takes what ValidatorsOf returned.
func HashOf(validators []Validator) []byte { return setOf(validators).Hash() }

// ValidatorsOf converts CometBFT's validators, and refuses a list that is no set of them.
func ValidatorsOf(list []*types.Validator) ([]Validator, error) {
	validators := make([]Validator, len(list))
	for i, validator := range list {
		if validator == nil {
			return nil, errNoSet
		}
		key, isEd25519 := validator.PubKey.(cmted25519.PubKey)
		if !isEd25519 || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("validator %s has no Ed25519 key", validator.Address)
		}
		validators[i] = Validator{[ed25519.PublicKeySize]byte(key), validator.VotingPower}
	}
	r := codec.NewReader(appendValidators(nil, validators))
	if readValidators(&r); r.Done() != nil {
		return nil, errNoSet
	}
	return validators, nil
}

var errNoSet = errors.New("the validators are not a set that a chain can have")

// Usable leaves out the validators whose keys no root may have. Staking takes any 32 bytes, and either nobody or
// everybody can sign for such a key, so its signature tells a peer nothing.
func Usable(validators []Validator) []Validator {
	return slices.DeleteFunc(slices.Clone(validators), func(v Validator) bool {
		return quorum.Verifier{}.CheckRoot(v.Key[:]) != nil
	})
}

// Drifted reports whether more than a quarter of the voting power has changed hands since the root.
//
// While it has not, signers with over 2/3 of the present power hold over 2/3 - 1/4 of the root's, which is
// more than the third that Verify asks for. So the root attests every commit of the present validators.
func (r Root) Drifted(present []Validator) bool {
	before := make(map[[ed25519.PublicKeySize]byte]int64, len(r.Validators))
	for _, validator := range r.Validators {
		before[validator.Key] = validator.Power
	}
	// Shares are compared as multiples of 1 / (rootTotal * presentTotal).
	rootTotal, presentTotal := totalPower(r.Validators), totalPower(present)
	gained := new(big.Int)
	for _, validator := range present {
		gain := new(big.Int).Mul(big.NewInt(validator.Power), rootTotal)
		gain.Sub(gain, new(big.Int).Mul(big.NewInt(before[validator.Key]), presentTotal))
		if gain.Sign() > 0 {
			gained.Add(gained, gain)
		}
	}
	return gained.Lsh(gained, 2).Cmp(new(big.Int).Mul(rootTotal, presentTotal)) > 0
}

func totalPower(validators []Validator) *big.Int {
	var total int64
	for _, validator := range validators {
		total += validator.Power
	}
	return big.NewInt(total)
}

// Verifier implements route.Verifier, route.Expirer and route.Restarter.
type Verifier struct{ acrossRestarts bool }

// AcrossRestarts takes a header of any chain ID, for any block in its log. No header of a chain proves the state
// that it exports, so only the chain that starts from there can attest the last blocks.
func (Verifier) AcrossRestarts() route.Verifier { return Verifier{acrossRestarts: true} }

// CheckRoot refuses a root that is malformed, names no chain or expiry, or has a key that anyone could sign for.
func (Verifier) CheckRoot(data []byte) error {
	root, err := DecodeRoot(data)
	if err != nil {
		return err
	}
	if root.ChainID == "" || len(root.ChainID) > types.MaxChainIDLen || root.ExpiresMs == 0 {
		return errors.New("the trust root of a Cosmos chain needs a chain ID and an expiry")
	}
	var keys []byte
	for _, validator := range root.Validators {
		keys = append(keys, validator.Key[:]...)
	}
	return quorum.Verifier{}.CheckRoot(keys)
}

// ExpiresMs implements route.Expirer.
func (Verifier) ExpiresMs(data []byte) int64 {
	r := codec.NewReader(data)
	return r.Int()
}
