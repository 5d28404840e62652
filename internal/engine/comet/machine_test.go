package comet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/network/identity"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// council is a validator set whose keys a test holds, so that it can speak for any of them.
type council struct {
	*epoch
	keys map[address]cmted25519.PrivKey
}

func newCouncil(size int) council {
	c := council{keys: map[address]cmted25519.PrivKey{}}
	var public []ed25519.PublicKey
	for range size {
		key := cmted25519.PrivKey(identity.NewKey())
		c.keys[address(key.PubKey().Address())], public = key, append(public, key.PubKey().Bytes())
	}
	c.epoch = newEpoch(hash{}, attest.Root(public))
	return c
}

func (c council) vote(by address, at step, block types.BlockID) *types.Vote {
	vote := &types.Vote{
		Type: at.kind, Height: at.height, Round: at.round, BlockID: block, Timestamp: voteTime(at.height),
		ValidatorAddress: []byte(by),
	}
	vote.ValidatorIndex, _ = c.set.GetByAddress(vote.ValidatorAddress)
	vote.Signature = must(c.keys[by].Sign(types.VoteSignBytes(c.chainID, vote.ToProto())))
	return vote
}

func (c council) commit(height int64, block types.BlockID) *types.Commit {
	commit := &types.Commit{Height: height, BlockID: block}
	for _, validator := range c.set.Validators {
		commit.Signatures = append(commit.Signatures,
			c.vote(address(validator.Address), step{height, 0, cmtproto.PrecommitType}, block).CommitSig())
	}
	return commit
}

func (c council) propose(round int32, parent *types.Commit, m *manifest) *proposal {
	by, last := c.proposer(m.height, round), parent
	if last == nil {
		last = new(types.Commit)
	}
	block := must(c.stateBefore(m.height, parent).MakeBlock(m.height, types.Txs{m.id[:]}, last, nil, []byte(by)))
	parts := must(block.MakePartSet(types.BlockPartSizeBytes))
	signed := types.NewProposal(m.height, round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	signed.Signature = must(c.keys[by].Sign(types.ProposalSignBytes(c.chainID, signed.ToProto())))
	return &proposal{candidate{m, signed.BlockID, parts.GetPart(0)}, signed}
}

// logIn is the log of a machine whose blocks have no transactions to sync.
func logIn(dir string) consensusLog {
	return consensusLog{vfs.Default, filepath.Join(dir, "log"), func() error { return nil }}
}

func someBlock(name string) types.BlockID {
	sum := sha256.Sum256([]byte(name))
	return types.BlockID{Hash: sum[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: sum[:]}}
}

func (c council) signer(t *testing.T, dir string, as address) *signer {
	last := must(openLastSigned(vfs.Default, filepath.Join(dir, "last-signed")))
	t.Cleanup(func() { _ = last.file.Close() })
	return &signer{last, c.epoch, c.keys[as]}
}

// A node that starts at any height must pick the proposers that one which has run all along picks.
func TestDerivedTurnsAreCometBFTsOwn(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 7, 10, 31} {
		c := newCouncil(size)
		running := c.setAt(1)
		for height := int64(1); height < 100; height++ {
			for round := range int32(size + 2) {
				derived, theirs := c.setAt(height), running.Copy()
				if round > 0 {
					derived.IncrementProposerPriority(round)
					theirs.IncrementProposerPriority(round)
				}
				if want := address(theirs.GetProposer().Address); address(derived.GetProposer().Address) != want ||
					c.proposer(height, round) != want {
					t.Fatalf("%d validators differ at height %d, round %d", size, height, round)
				}
			}
			running.IncrementProposerPriority(1)
		}
	}
}

func voteAt(t *testing.T, m *machine, at step) *types.Vote {
	for output := range m.outputs {
		if vote, is := output.(*types.Vote); is && seatOf(vote).step == at {
			return vote
		} else if err, is := output.(error); is {
			t.Fatal(err)
		} else if asked, is := output.(*doubt); is {
			asked.answer <- true
		}
	}
	return nil
}

// Whatever the log held before, as when the node has just copied its peers' state, a restart keeps the lock.
func TestRestartKeepsTheLock(t *testing.T) {
	for _, name := range []string{
		"first block of an epoch", "after catching up", "by a faulty validator's second vote",
	} {
		t.Run(name, func(t *testing.T) {
			const height = 40
			c, dir := newCouncil(4), t.TempDir()
			self, others := c.proposer(height, 3),
				[]address{c.proposer(height, 0), c.proposer(height, 1), c.proposer(height, 2)}
			var parent *types.Commit
			if name != "first block of an epoch" {
				parent = c.commit(height-1, someBlock("parent"))
			}
			key, log := c.signer(t, dir, self), newLogger(t.Context(), slog.New(slog.DiscardHandler))
			start := func() *machine {
				file := logIn(dir)
				return must(startMachine(log, file, c.epoch, key, height, parent, &outlook{patience: time.Hour}))
			}
			m, locked := start(), c.propose(0, parent, contentOf(height, []byte("first")).manifest)
			m.giveProposal(locked)
			contested := name == "by a faulty validator's second vote"
			if contested {
				m.giveVote(c.vote(others[0], step{height, 0, cmtproto.PrevoteType}, types.BlockID{}), false)
			}
			for i, other := range others[:2] {
				m.giveVote(c.vote(other, step{height, 0, cmtproto.PrevoteType}, locked.blockID), contested && i == 0)
			}
			if vote := voteAt(t, m, step{height, 0, cmtproto.PrecommitType}); !vote.BlockID.Equals(locked.blockID) {
				t.Fatalf("it precommitted %v", vote.BlockID)
			}
			m.stop()

			// The others have moved to round 1, and prevote there for blocks of their own.
			m = start()
			defer m.stop()
			for i, other := range others {
				m.giveVote(c.vote(other, step{height, 1, cmtproto.PrevoteType}, someBlock(fmt.Sprint(i))), false)
			}
			m.giveProposal(c.propose(1, parent, contentOf(height, []byte("second")).manifest))
			if vote := voteAt(t, m, step{height, 1, cmtproto.PrevoteType}); !vote.BlockID.Equals(locked.blockID) {
				t.Errorf("after a restart it prevoted for %v, having locked on %v", vote.BlockID, locked.blockID)
			}
		})
	}
}

// A faulty validator's first prevote takes the machine to round 1, and its second completes the lock there.
// The replay has only the second.
func TestRestartKeepsALockInARoundThatAnOverruledVoteOpened(t *testing.T) {
	const height = 40
	c, dir := newCouncil(4), t.TempDir()
	self := c.proposer(height, 3)
	others := []address{c.proposer(height, 0), c.proposer(height, 1), c.proposer(height, 2)}
	key, log := c.signer(t, dir, self), newLogger(t.Context(), slog.New(slog.DiscardHandler))
	start := func() *machine {
		file := logIn(dir)
		return must(startMachine(log, file, c.epoch, key, height, nil, &outlook{patience: time.Hour}))
	}
	m, locked := start(), c.propose(1, nil, contentOf(height, []byte("first")).manifest)
	prevote := step{height, 1, cmtproto.PrevoteType}
	for i, block := range []types.BlockID{{}, locked.blockID, {}} {
		m.giveVote(c.vote(others[i], prevote, block), false)
	}
	m.giveProposal(locked)
	voteAt(t, m, prevote)
	m.giveVote(c.vote(others[0], prevote, locked.blockID), true)
	if vote := voteAt(t, m, step{height, 1, cmtproto.PrecommitType}); !vote.BlockID.Equals(locked.blockID) {
		t.Fatalf("it precommitted %v", vote.BlockID)
	}
	m.stop()

	m, prevote = start(), step{height, 2, cmtproto.PrevoteType}
	defer m.stop()
	for i, other := range others {
		m.giveVote(c.vote(other, prevote, someBlock(fmt.Sprint(i))), false)
	}
	m.giveProposal(c.propose(2, nil, contentOf(height, []byte("second")).manifest))
	if vote := voteAt(t, m, prevote); !vote.BlockID.Equals(locked.blockID) {
		t.Errorf("after a restart it prevoted for %v, having locked on %v", vote.BlockID, locked.blockID)
	}
}

func TestSignerNeverContradictsAnEarlierLife(t *testing.T) {
	c, dir := newCouncil(4), t.TempDir()
	self, prevote := c.turns[0], step{10, 0, cmtproto.PrevoteType}
	sign := func(s *signer, at step, block string) (*types.Vote, error) {
		return s.signVote(c.vote(self, at, someBlock(block)).ToProto())
	}
	first := &signer{must(openLastSigned(vfs.Default, filepath.Join(dir, "last-signed"))), c.epoch, c.keys[self]}
	earlier := must(sign(first, prevote, "one"))
	if err := first.last.file.Close(); err != nil {
		t.Fatal(err)
	}

	kept := &signer{must(openLastSigned(vfs.Default, filepath.Join(dir, "last-signed"))), c.epoch, c.keys[self]}
	for name, at := range map[string]step{
		"the same step": prevote, "an earlier height": {9, 5, cmtproto.PrecommitType},
	} {
		if _, err := sign(kept, at, "two"); !errors.Is(err, errWithheld) {
			t.Errorf("with its disk, it signed another block at %s: %v", name, err)
		}
	}
	if again := kept.lastVotes(10)[0]; again.String() != earlier.String() ||
		c.checkVote(again) != nil {
		t.Errorf("with its disk, it cast %v, not the earlier vote that no peer has", again)
	}

	later := must(sign(kept, step{10, 0, cmtproto.PrecommitType}, "one"))
	if err := kept.last.file.Close(); err != nil {
		t.Fatal(err)
	}
	if again := c.signer(t, dir, self).lastVotes(10); fmt.Sprint(again) != fmt.Sprint([]*types.Vote{earlier, later}) {
		t.Errorf("after its precommit it cast %v, not both votes of the round", again)
	}

	emptied := c.signer(t, t.TempDir(), self)
	emptied.last.recall(prevote)
	if _, err := sign(emptied, prevote, "two"); !errors.Is(err, errWithheld) {
		t.Errorf("it contradicted a vote that a peer showed it: %v", err)
	}
	if _, err := sign(emptied, step{10, 1, cmtproto.PrevoteType}, "two"); err != nil {
		t.Errorf("it cannot vote in the next round: %v", err)
	}
}

func TestOnlyAQuorumsOwnPrecommitsAreADecision(t *testing.T) {
	c, block := newCouncil(4), someBlock("decided")
	for name, test := range map[string]struct {
		edit  func(*types.Commit)
		valid bool
	}{
		"all four": {func(*types.Commit) {}, true},
		"three":    {func(m *types.Commit) { m.Signatures[1] = types.NewCommitSigAbsent() }, true},
		"two": {func(m *types.Commit) {
			m.Signatures[0], m.Signatures[1] = types.NewCommitSigAbsent(), types.NewCommitSigAbsent()
		}, false},
		"one signed twice":  {func(m *types.Commit) { m.Signatures[1] = m.Signatures[0] }, false},
		"a fourth is false": {func(m *types.Commit) { m.Signatures[3].Signature = m.Signatures[0].Signature }, false},
		"another block":     {func(m *types.Commit) { m.BlockID = someBlock("other") }, false},
		"another height":    {func(m *types.Commit) { m.Height++ }, false},
		"another set": {func(m *types.Commit) {
			m.Signatures = newCouncil(4).commit(7, block).Signatures
		}, false},
	} {
		commit := c.commit(7, block)
		if test.edit(commit); (c.checkCommit(commit) == nil) != test.valid {
			t.Errorf("%s: valid is not %v", name, test.valid)
		}
	}
}

func TestAProposalBindsItsManifest(t *testing.T) {
	c := newCouncil(4)
	p := c.propose(0, nil, contentOf(5, []byte("a"), []byte("b")).manifest)
	encoded := p.encode()
	if decoded, err := decodeProposal(5, encoded); err != nil || decoded.id != p.id ||
		c.checkProposal(decoded.signed) != nil {
		t.Fatalf("an honest proposal: %v", err)
	}
	for i := range encoded {
		encoded[i] ^= 1
		if decoded, err := decodeProposal(5, encoded); err == nil && c.checkProposal(decoded.signed) == nil &&
			decoded.id != p.id {
			t.Errorf("byte %d changes the manifest of a valid proposal", i)
		}
		encoded[i] ^= 1
	}
	if _, err := decodeManifest(5, contentOf(5, make([][]byte, maxBlockTransactions+1)...).encoded); err == nil {
		t.Error("a manifest with too many transactions is valid")
	}
}
