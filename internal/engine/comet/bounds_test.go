package comet

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/codec"
)

// follower is a node with no seat, at the first height of an epoch. It logs to the buffer.
func (c council) follower(t *testing.T, height int64, log *bytes.Buffer) *node {
	n := &node{shared: shared{
		cfg: &Config{Logger: slog.New(slog.NewTextHandler(log, nil))}, metrics: newMetrics(prometheus.NewRegistry()),
		keys: newValidatorKeys(""), chain: &chain{epoch: c.Epoch}, clock: newClock(),
		disk: &disk{recent: recentOn(t, vfs.NewMem(), journalRules).recent},
		core: decide.New(decide.Config{Pacer: decide.Pacer{Interval: time.Second}}),
	}}
	n.seating.shared = &n.shared
	n.ballot = &ballot{shared: &n.shared, height: height, beginsEpoch: true, proposals: map[int32]offer{}}
	n.core.Begin(time.Now(), time.Now(), decide.Ballot{Height: height, Turns: c.Turns})
	return n
}

func (c council) prevote(seat int32, height int64, block types.BlockID) decide.Vote {
	by := bft.AddressOf(c.Key(seat))
	vote := &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: height, BlockID: block.ToProto(), Timestamp: time.Unix(height+1, 0),
		ValidatorAddress: []byte(by), ValidatorIndex: seat,
	}
	vote.Signature = ed25519.Sign(c.keys[by], types.VoteSignBytes(c.ChainID, vote))
	return must(bft.DecodeVote(must(vote.Marshal())))
}

// largest returns the longest manifest, and CometBFT's block for it, padded to the end of its one part.
func largest(height int64) (m *manifest, block []byte, id types.BlockID) {
	riders := encodedRiders{true, string(make([]byte, maxFieldBytes))}
	m = newManifest(height, time.UnixMicro(math.MaxInt64), broker.Proposal{}, riders)
	m.parts = make([]int, maxParts)
	m = m.extended(make([]hash, maxBlockTransactions), false)
	block, id = blockOf(m, nil)
	block = codec.AppendBytes(append(block, 14<<3|2), make([]byte, int(types.BlockPartSizeBytes)-len(block)-4))
	id.PartSetHeader = types.NewPartSetFromData(block, types.BlockPartSizeBytes).Header()
	return m, block, id
}

func TestTheLargestDecisionFitsALink(t *testing.T) {
	const height = 1 << 39
	m, block, id := largest(height)
	commit := &types.Commit{Height: height, Round: decide.MaxRounds, BlockID: id}
	// No set whose commit is any longer could put that in its next block.
	for commit.ToProto().Size()+int(types.MaxCommitSigBytes) < len(block) {
		commit.Signatures = append(commit.Signatures, types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: m.id[:20], Signature: make([]byte, 64),
		})
	}
	sent := append(codec.AppendBytes(codec.AppendBytes(nil, must(commit.ToProto().Marshal())), block), m.encoded...)
	passedOn := must(decodeCandidate(bft.ReadDecision, height, sent)).encode()
	if size := len(codec.AppendUints([]byte{decisionMessage}, height)) + len(passedOn); size > maxMessageBytes {
		t.Errorf("it has %d bytes, and a link takes %d", size, maxMessageBytes)
	}
}

func TestAPaddedBlockIsTakenOnlyOnceAQuorumHasBackedIt(t *testing.T) {
	c := newCouncil(4)
	n := c.follower(t, 10, new(bytes.Buffer))
	m, block, id := largest(10)
	signed := types.NewProposal(10, 0, -1, id).ToProto()
	signed.Signature = ed25519.Sign(c.keys[c.Proposer(10, 0)], types.ProposalSignBytes(c.ChainID, signed))
	body := append(codec.AppendBytes(codec.AppendBytes(nil, must(signed.Marshal())), block), m.encoded...)
	for seat := range int32(3) {
		n.takeVote(c.prevote(seat, 10, id))
		if taken := n.ballot.takeProposal(message{height: 10, body: body}, 0) != nil; taken != (seat == 2) {
			t.Fatalf("after %d prevotes it is taken: %v", seat+1, taken)
		}
	}
}

func TestConflictingVotesAreLoggedOnceAtAHeight(t *testing.T) {
	c, log := newCouncil(4), new(bytes.Buffer)
	n := c.follower(t, 10, log)
	_, _, id := largest(10)
	for range 100 {
		id.PartSetHeader.Total++
		n.takeVote(c.prevote(0, 10, id))
	}
	if lines, held := strings.Count(log.String(), "conflicting"), len(n.core.Votes().All()); lines != 1 || held != 2 {
		t.Errorf("it logged %d conflicts, and holds %d votes", lines, held)
	}
}
