package bft

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
)

// height is where the tests of locks start a machine.
const height = 40

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// council is a validator set whose keys a test holds, so that it can speak for any of them.
type council struct {
	*Epoch
	keys map[decide.Address]ed25519.PrivateKey
}

func newCouncil(size int) council {
	c := council{keys: map[decide.Address]ed25519.PrivateKey{}}
	var public []ed25519.PublicKey
	for i := range size {
		key := identity.NewKey()
		public = append(public, key.Public().(ed25519.PublicKey))
		c.keys[AddressOf(public[i])] = key
	}
	c.Epoch = NewEpoch(decide.Hash{}, attest.Root(public))
	return c
}

func step(height int64, round int32, kind decide.Kind) decide.Step {
	return decide.Step{Height: height, Round: round, Kind: kind}
}

func (c council) vote(by decide.Address, at decide.Step, block decide.BlockID) decide.Vote {
	vote := decide.Vote{Step: at, Validator: by, Block: block}
	vote.Seat, _ = c.set.GetByAddress([]byte(by))
	vote.Signature = ed25519.Sign(c.keys[by], types.VoteSignBytes(c.ChainID, cometVote(vote).ToProto()))
	return vote
}

func (c council) commit(height int64, block decide.BlockID) *types.Commit {
	commit := &types.Commit{Height: height}
	for _, validator := range c.set.Validators {
		vote := cometVote(c.vote(decide.Address(validator.Address), step(height, 0, decide.Precommit), block))
		commit.BlockID, commit.Signatures = vote.BlockID, append(commit.Signatures, vote.CommitSig())
	}
	return commit
}

func (c council) propose(round int32, parent *types.Commit, manifest string) *Block {
	by, id := c.Proposer(height, round), sha256.Sum256([]byte(manifest))
	last := cmp.Or(parent, new(types.Commit))
	block := must(c.stateBefore(height, parent).MakeBlock(height, types.Txs{id[:]}, last, nil, []byte(by)))
	parts := must(block.MakePartSet(types.BlockPartSizeBytes))
	signed := types.NewProposal(height, round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	signed.Signature = ed25519.Sign(c.keys[by], types.ProposalSignBytes(c.ChainID, signed.ToProto()))
	return &Block{ID: blockID(signed.BlockID), Manifest: id, Round: round, part: parts.GetPart(0), proposal: signed}
}

func someBlock(name string) decide.BlockID {
	sum := sha256.Sum256([]byte(name))
	return decide.BlockID{Hash: sum, PartsHash: sum, Parts: 1}
}

func (c council) signer(t *testing.T, dir string, as decide.Address) *Signer {
	last := must(OpenLastSigned(vfs.Default, dir))
	t.Cleanup(func() { _ = last.Close() })
	return NewSigner(last, c.Epoch, c.keys[as])
}

type memoryLog struct{ written []byte }

func (l *memoryLog) ReadLog(int64) ([]byte, error) { return l.written, nil }

func (l *memoryLog) ReplaceLog(height int64, entries []byte) error {
	return l.ExtendLog(height, 0, entries)
}

func (l *memoryLog) ExtendLog(_ int64, at int, entries []byte) error {
	l.written = append(l.written[:at:at], entries...)
	return nil
}

// starter returns what starts the machine of a height's fourth proposer, on the same files each time.
func (c council) starter(t *testing.T, height int64, parent *types.Commit, view decide.Outlook) func() *Machine {
	dir := t.TempDir()
	view.Turns, view.Self = c.Turns, c.Proposer(height, 3)
	cfg := Config{
		Signer: c.signer(t, dir, view.Self), Height: height, Parent: &Block{commit: parent}, Outlook: &view,
		Log:    new(memoryLog),
		Logger: slog.New(slog.DiscardHandler),
	}
	return func() *Machine { return must(Start(t.Context(), cfg)) }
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
				want := decide.Address(theirs.GetProposer().Address)
				if decide.Address(derived.GetProposer().Address) != want || c.Proposer(height, round) != want {
					t.Fatalf("%d validators differ at height %d, round %d", size, height, round)
				}
			}
			running.IncrementProposerPriority(1)
		}
	}
}

func voteAt(t *testing.T, m *Machine, at decide.Step) decide.Vote {
	for {
		switch output := (<-m.Outputs).(type) {
		case error:
			t.Fatal(output)
		case decide.Doubt:
			m.Answer(true)
		case decide.Vote:
			if output.Step == at {
				return output
			}
		}
	}
}

// Whatever the log held before, as when the node has just copied its peers' state, a restart keeps the lock.
func TestRestartKeepsTheLock(t *testing.T) {
	for _, name := range []string{
		"first block of an epoch", "after catching up", "by a faulty validator's second vote",
	} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(4)
			others := []decide.Address{c.Proposer(height, 0), c.Proposer(height, 1), c.Proposer(height, 2)}
			var parent *types.Commit
			if name != "first block of an epoch" {
				parent = c.commit(height-1, someBlock("parent"))
			}
			start := c.starter(t, height, parent, decide.Outlook{Patience: time.Hour})
			m, locked := start(), c.propose(0, parent, "first")
			m.GiveProposal(locked)
			contested := name == "by a faulty validator's second vote"
			if contested {
				m.GiveVote(c.vote(others[0], step(height, 0, decide.Prevote), decide.BlockID{}), false)
			}
			for i, other := range others[:2] {
				m.GiveVote(c.vote(other, step(height, 0, decide.Prevote), locked.ID), contested && i == 0)
			}
			if vote := voteAt(t, m, step(height, 0, decide.Precommit)); vote.Block != locked.ID {
				t.Fatalf("it precommitted %v", vote.Block)
			}
			m.Stop()

			// The others have moved to round 1, and prevote there for blocks of their own.
			m = start()
			defer m.Stop()
			for i, other := range others {
				m.GiveVote(c.vote(other, step(height, 1, decide.Prevote), someBlock(fmt.Sprint(i))), false)
			}
			m.GiveProposal(c.propose(1, parent, "second"))
			if vote := voteAt(t, m, step(height, 1, decide.Prevote)); vote.Block != locked.ID {
				t.Errorf("after a restart it prevoted for %v, having locked on %v", vote.Block, locked.ID)
			}
		})
	}
}

// A faulty validator's first prevote takes the machine to round 1, and its second completes the lock there.
// The replay has only the second.
func TestRestartKeepsALockInARoundThatAnOverruledVoteOpened(t *testing.T) {
	c := newCouncil(4)
	others := []decide.Address{c.Proposer(height, 0), c.Proposer(height, 1), c.Proposer(height, 2)}
	start := c.starter(t, height, nil, decide.Outlook{Patience: time.Hour})
	m, locked := start(), c.propose(1, nil, "first")
	prevote := step(height, 1, decide.Prevote)
	for i, block := range []decide.BlockID{{}, locked.ID, {}} {
		m.GiveVote(c.vote(others[i], prevote, block), false)
	}
	m.GiveProposal(locked)
	voteAt(t, m, prevote)
	m.GiveVote(c.vote(others[0], prevote, locked.ID), true)
	if vote := voteAt(t, m, step(height, 1, decide.Precommit)); vote.Block != locked.ID {
		t.Fatalf("it precommitted %v", vote.Block)
	}
	m.Stop()

	m, prevote = start(), step(height, 2, decide.Prevote)
	defer m.Stop()
	for i, other := range others {
		m.GiveVote(c.vote(other, prevote, someBlock(fmt.Sprint(i))), false)
	}
	m.GiveProposal(c.propose(2, nil, "second"))
	if vote := voteAt(t, m, prevote); vote.Block != locked.ID {
		t.Errorf("after a restart it prevoted for %v, having locked on %v", vote.Block, locked.ID)
	}
}

func TestSignerNeverContradictsAnEarlierLife(t *testing.T) {
	c, dir := newCouncil(4), t.TempDir()
	self, prevote := c.Turns[0], step(10, 0, decide.Prevote)
	sign := func(s *Signer, at decide.Step, block string) (decide.Vote, error) {
		return s.signVote(context.Background(), cometVote(c.vote(self, at, someBlock(block))).ToProto())
	}
	first := NewSigner(must(OpenLastSigned(vfs.Default, dir)), c.Epoch, c.keys[self])
	earlier := must(sign(first, prevote, "one"))
	if err := first.last.Close(); err != nil {
		t.Fatal(err)
	}

	kept := NewSigner(must(OpenLastSigned(vfs.Default, dir)), c.Epoch, c.keys[self])
	for name, at := range map[string]decide.Step{
		"the same step": prevote, "an earlier height": step(9, 5, decide.Precommit),
	} {
		if _, err := sign(kept, at, "two"); !errors.Is(err, errWithheld) {
			t.Errorf("with its disk, it signed another block at %s: %v", name, err)
		}
	}
	if again := kept.LastVotes(t.Context(), 10)[0]; !reflect.DeepEqual(again, earlier) || c.CheckVote(again) != nil {
		t.Errorf("with its disk, it cast %v, not the earlier vote that no peer has", again)
	}

	later := must(sign(kept, step(10, 0, decide.Precommit), "one"))
	if err := kept.last.Close(); err != nil {
		t.Fatal(err)
	}
	again := c.signer(t, dir, self).LastVotes(t.Context(), 10)
	if fmt.Sprint(again) != fmt.Sprint([]decide.Vote{earlier, later}) {
		t.Errorf("after its precommit it cast %v, not both votes of the round", again)
	}

	emptied := c.signer(t, t.TempDir(), self)
	emptied.last.Recall(prevote)
	if _, err := sign(emptied, prevote, "two"); !errors.Is(err, errWithheld) {
		t.Errorf("it contradicted a vote that a peer showed it: %v", err)
	}
	if _, err := sign(emptied, step(10, 1, decide.Prevote), "two"); err != nil {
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
		"another block":     {func(m *types.Commit) { m.BlockID = c.commit(7, someBlock("other")).BlockID }, false},
		"another height":    {func(m *types.Commit) { m.Height++ }, false},
		"another set": {func(m *types.Commit) {
			m.Signatures = newCouncil(4).commit(7, block).Signatures
		}, false},
	} {
		commit := c.commit(7, block)
		test.edit(commit)
		if (c.CheckDecision(&Block{commit: commit}) == nil) != test.valid {
			t.Errorf("%s: valid is not %v", name, test.valid)
		}
	}
}

// What a peer encoded is checked, so its fields must come back as they were.
func TestOnlyAVoteAsAnHonestValidatorMakesItIsDecoded(t *testing.T) {
	c := newCouncil(4)
	for name, test := range map[string]struct {
		edit  func(*types.Vote)
		valid bool
	}{
		"honest":            {func(*types.Vote) {}, true},
		"another time":      {func(v *types.Vote) { v.Timestamp = v.Timestamp.Add(1) }, false},
		"an extension":      {func(v *types.Vote) { v.Extension, v.ExtensionSignature = []byte{1}, []byte{1} }, false},
		"a proposal's type": {func(v *types.Vote) { v.Type = cmtproto.ProposalType }, false},
		"half a block":      {func(v *types.Vote) { v.BlockID.Hash = nil }, false},
		"another seat":      {func(v *types.Vote) { v.ValidatorIndex ^= 1 }, false},
		"no seat":           {func(v *types.Vote) { v.ValidatorIndex = 4 }, false},
		"two parts":         {func(v *types.Vote) { v.BlockID.PartSetHeader.Total = 2 }, false},
	} {
		honest := c.vote(c.Turns[0], step(7, 1, decide.Precommit), someBlock("one"))
		sent := cometVote(honest)
		test.edit(sent)
		got, err := DecodeVote(marshal(sent.ToProto()))
		valid := err == nil && c.CheckVote(got) == nil
		if valid != test.valid || valid && !reflect.DeepEqual(got, honest) {
			t.Errorf("%s gave %+v, %v", name, got, err)
		}
	}
}
