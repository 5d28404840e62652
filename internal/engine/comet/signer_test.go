package comet

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// life is one run of validator a's process, with blocks up to 9.
type life struct {
	*signer
	t   *testing.T
	key crypto.PrivKey
}

func newLife(t *testing.T, key crypto.PrivKey, disk string) life {
	s, err := newSigner("chain", filepath.Join(disk, "last-signed.json"), newStanding(0, 2), func() {})
	if err != nil {
		t.Fatal(err)
	}
	own := address(key.PubKey().Address())
	s.advance(9, []address{own, "b", "c", "d"}, map[address]crypto.PrivKey{own: key})
	return life{s, t, key}
}

func (l life) meet(peers ...string) life {
	for _, peer := range peers {
		l.hear(peer, from(peer, 9, true))
	}
	return l
}

// hearOf is peer d's report of a vote.
func (l life) hearOf(vote *cmtproto.Vote) {
	r := from("d", 9, true)
	encoded, err := vote.Marshal()
	if err != nil {
		l.t.Fatal(err)
	}
	r.Votes, r.Proposed = [][]byte{encoded}, 1
	l.hear("d", r)
}

func (l life) vote(kind cmtproto.SignedMsgType, round int32, block byte) (*cmtproto.Vote, error) {
	hash := bytes.Repeat([]byte{block}, 32)
	vote := &cmtproto.Vote{
		Type: kind, Height: 10, Round: round, Timestamp: time.Unix(1, 0).UTC(), ValidatorAddress: l.key.PubKey().Address(),
		BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
	}
	err := l.SignVote("chain", vote)
	vote.ExtensionSignature = nil
	return vote, err
}

func TestSignerNeverContradictsAnEarlierLife(t *testing.T) {
	key, disk := cmted25519.GenPrivKey(), t.TempDir()
	earlier, err := newLife(t, key, disk).meet("b", "c", "d").vote(cmtproto.PrevoteType, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	kept := newLife(t, key, disk).meet("b", "c", "d")
	if _, err := kept.vote(cmtproto.PrevoteType, 0, 2); err == nil {
		t.Error("with its disk, it voted for a second block")
	}
	if cast := kept.release(); len(cast) != 1 || !bytes.Equal(cast[0].Signature, earlier.Signature) || cast[0].Verify("chain", key.PubKey()) != nil {
		t.Errorf("with its disk, it cast %v, not the earlier vote that no peer has", cast)
	}

	l := newLife(t, key, t.TempDir()).meet("b", "c")
	if _, err := l.vote(cmtproto.PrevoteType, 0, 2); !errors.Is(err, errWithheld) || len(l.release()) > 0 {
		t.Fatalf("it voted before hearing from d: %v", err)
	}
	l.hearOf(earlier)
	if cast := l.release(); len(cast) != 1 || !bytes.Equal(cast[0].Signature, earlier.Signature) {
		t.Fatalf("it cast %v, not its earlier vote", cast)
	}
	if err := l.SignProposal("chain", &cmtproto.Proposal{Height: 10, PolRound: -1}); !errors.Is(err, errWithheld) {
		t.Errorf("it proposed in a round that has a proposal: %v", err)
	}
	if _, err := l.vote(cmtproto.PrevoteType, 1, 2); err != nil {
		t.Errorf("it cannot vote in the next round: %v", err)
	}
}

func TestForgedReportCannotSilenceASigner(t *testing.T) {
	forged, err := newLife(t, cmted25519.GenPrivKey(), t.TempDir()).meet("b", "c", "d").vote(cmtproto.PrevoteType, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	l := newLife(t, cmted25519.GenPrivKey(), t.TempDir()).meet("b", "c")
	forged.ValidatorAddress = l.key.PubKey().Address()
	l.hearOf(forged)
	if _, err := l.vote(cmtproto.PrevoteType, 0, 2); err != nil {
		t.Error(err)
	}
}

func TestWithheldVotesAreCastWhenTheLedgerStalls(t *testing.T) {
	key, disk := cmted25519.GenPrivKey(), t.TempDir()
	if err := newLife(t, key, disk).file.SignProposal("chain", &cmtproto.Proposal{Height: 9, PolRound: -1}); err != nil {
		t.Fatal(err)
	}
	l := newLife(t, key, disk).meet("b", "c")
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		if _, err := l.vote(kind, 0, 1); !errors.Is(err, errWithheld) {
			t.Fatal(err)
		}
	}
	l.stall(8)
	if cast := l.release(); len(cast) > 0 {
		t.Fatalf("a stall at an earlier height released %v", cast)
	}
	l.stall(9)
	cast := l.release()
	if len(cast) != 2 {
		t.Fatalf("it cast %v", cast)
	}
	for _, vote := range cast {
		if err := errors.Join(vote.ValidateBasic(), vote.Verify("chain", l.key.PubKey())); err != nil || vote.ExtensionSignature != nil {
			t.Errorf("%v: %v", vote, err)
		}
	}
}

// R11: only the absent validator d saw the earlier vote, and nothing on this machine recalls it.
func TestSignerWithoutItsRecordWaitsForEveryoneThoughNeeded(t *testing.T) {
	key := cmted25519.GenPrivKey()
	earlier, err := newLife(t, key, t.TempDir()).meet("b", "c", "d").vote(cmtproto.PrevoteType, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	l := newLife(t, key, t.TempDir()).meet("b", "c")
	if _, err := l.vote(cmtproto.PrevoteType, 0, 2); !errors.Is(err, errWithheld) {
		t.Fatal(err)
	}
	l.stall(9)
	if cast := l.release(); len(cast) > 0 {
		t.Fatalf("it contradicted itself with %v", cast)
	}
	l.hearOf(earlier)
	if cast := l.release(); len(cast) != 1 || !bytes.Equal(cast[0].Signature, earlier.Signature) {
		t.Errorf("it cast %v, not its earlier vote", cast)
	}
}
