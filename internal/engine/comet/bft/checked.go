package bft

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// A vote's signature is checked by the driver, again by CometBFT, and a third time in the next block's commit. All
// three use keys that remember the signatures which they have found valid, so only the first does the work.

// checked is the latest valid signatures, each with its key and what it signs. It changes no answer.
type checked struct {
	// room is the size of a generation.
	room int

	mu           sync.Mutex
	newer, older map[string]bool
}

func claim(key crypto.PubKey, signed, signature []byte) string {
	return string(slices.Concat(key.Bytes(), signature, signed))
}

func (c *checked) add(claim string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) >= c.room {
		c.newer, c.older = make(map[string]bool, c.room), c.newer
	}
	c.newer[claim] = true
}

func (c *checked) has(claim string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newer[claim] || c.older[claim]
}

// rememberingKey has no encoding, so it is only for sets that CometBFT does not hash.
type rememberingKey struct {
	crypto.PubKey
	checked *checked
}

// Type keeps CometBFT from checking a commit as a batch, which would not ask the key.
func (rememberingKey) Type() string { return "remembering" }

// String keeps CometBFT's errors from printing checked, which another goroutine may be changing.
func (k rememberingKey) String() string { return fmt.Sprint(k.PubKey) }

func (k rememberingKey) VerifySignature(signed, signature []byte) bool {
	if len(signature) != cmted25519.SignatureSize {
		return false
	}
	claimed := claim(k, signed, signature)
	if k.checked.has(claimed) {
		return true
	}
	valid := k.PubKey.VerifySignature(signed, signature)
	if valid {
		k.checked.add(claimed)
	}
	return valid
}

// remember gives the epoch its second set. A generation holds two rounds of votes.
func (e *Epoch) remember() {
	e.checked = &checked{room: 4 * e.set.Size()}
	var validators []*types.Validator
	for _, validator := range e.set.Validators {
		key := rememberingKey{validator.PubKey, e.checked}
		validators = append(validators, types.NewValidator(key, validator.VotingPower))
	}
	e.remembering = types.NewValidatorSet(validators)
}

// useRememberingKeys is for the start of a height, before it has any vote.
func (m *Machine) useRememberingKeys() {
	set := m.signer.epoch.remembering
	m.state.Votes.Reset(m.state.Height, set)
	*m.state.LastValidators = *set.Copy()
}

// leastBatch is the fewest signatures that are quicker to check together.
const leastBatch = 3

// CheckTogether makes CheckVote quick for votes that are all valid.
func (e *Epoch) CheckTogether(votes []decide.Vote) {
	if len(votes) < leastBatch {
		return
	}
	batch, claims := cmted25519.NewBatchVerifier(), make([]string, len(votes))
	for i, vote := range votes {
		_, validator := e.set.GetByIndex(vote.Seat)
		signed := types.VoteSignBytes(e.ChainID, cometVote(vote).ToProto())
		if validator == nil || batch.Add(validator.PubKey, signed, vote.Signature) != nil {
			return
		}
		claims[i] = claim(validator.PubKey, signed, vote.Signature)
	}
	_, valid := batch.Verify()
	for i, claimed := range claims {
		if valid[i] {
			e.checked.add(claimed)
		}
	}
}
