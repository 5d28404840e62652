package comet

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// decide encodes a decision that every validator has precommitted.
func (c council) decide(m *manifest) []byte {
	block, id := blockOf(m, nil)
	commit := &types.Commit{Height: m.height, BlockID: id}
	for seat := range int32(len(c.Turns)) {
		signer := bft.AddressOf(c.Key(seat))
		vote := &types.Vote{
			Type: cmtproto.PrecommitType, Height: m.height, BlockID: id, Timestamp: m.stamp,
			ValidatorAddress: []byte(signer), ValidatorIndex: seat,
		}
		vote.Signature = ed25519.Sign(c.keys[signer], types.VoteSignBytes(c.ChainID, vote.ToProto()))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	return append(codec.AppendBytes(codec.AppendBytes(nil, must(commit.ToProto().Marshal())), block), m.encoded...)
}

func TestR15ANodeTakesOnlyTheDecisionOfItsOwnLastBlock(t *testing.T) {
	c, own := newCouncil(4), route.Seed{1}
	last := &ledgerv1.Block{Height: 9}
	last.Statements = [][]byte{catchup.StateStatement("net", "bank", last.GetHeight(), route.Hash{7},
		event.Report(route.Hash{}, last), own)}
	recent := must(openRecent(vfs.Default, t.TempDir()))
	t.Cleanup(func() { _ = recent.close() })
	b := &ballot{height: 10, last: last, shared: &shared{disk: &disk{recent: recent}, chain: &chain{epoch: c.Epoch}}}
	for _, seed := range []route.Seed{{2}, own} {
		decided := newManifest(9, time.Unix(1_800_000_000, 0), broker.Proposal{Seed: seed}, encodedRiders{}).
			extended(nil, false)
		must(0, b.takeDecision(message{height: 9, body: c.decide(decided)}))
		if taken := !b.lacksParent(); taken != (seed == own) {
			t.Fatalf("the decision with seed %d is taken: %v", seed[0], taken)
		}
	}
}
