package comet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/watermark"
)

// errWithheld refuses a signature that might contradict an earlier one.
var errWithheld = errors.New("this validator has signed here before")

// step is a place for one signature of a validator.
type step struct {
	height int64
	round  int32
	kind   cmtproto.SignedMsgType
}

// passKind is no signature. It stands for a round in which the validator signs nothing more.
const passKind = cmtproto.UnknownType

// stepKinds are in the order in which a round signs them.
var stepKinds = [4]cmtproto.SignedMsgType{cmtproto.ProposalType, cmtproto.PrevoteType, cmtproto.PrecommitType, passKind}

// A step's number has the height above 22 bits of round and two of kind, so numbers rise as consensus goes on.
const roundBits = 22

func (s step) number() uint64 {
	number := (uint64(s.height)<<roundBits | uint64(s.round)) << 2
	for stepKinds[number%4] != s.kind {
		number++
	}
	return number
}

func stepNumbered(number uint64) step {
	return step{int64(number >> (roundBits + 2)), int32(number >> 2 % (1 << roundBits)), stepKinds[number%4]}
}

// lastSigned guards a node's validator keys against contradicting themselves. It has two memories: a file
// beside the keys with the last signature, and the signatures of its own that peers have shown it. Either may
// fall short after a start, which standing allows for.
type lastSigned struct {
	// lazy lets the signatures of round 0 leave before they are synced. That saves two or three syncs a block,
	// and every start skips that round.
	lazy atomic.Bool

	mu       sync.Mutex
	file     *watermark.File
	recalled map[step]bool
	passed   uint64
}

func openLastSigned(disk vfs.FS, path string) (*lastSigned, error) {
	file, err := watermark.Open(disk, path, true)
	if err != nil {
		return nil, err
	}
	return &lastSigned{file: file, recalled: map[step]bool{}}, nil
}

// number is that of the last step that was signed or passed.
func (l *lastSigned) number() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.file.Mark().Height, l.passed)
}

// pass withholds every signature up to a step's number.
func (l *lastSigned) pass(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.passed = number
}

// recall notes a signature that this node made, and forgets those of earlier heights.
func (l *lastSigned) recall(signed step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for old := range l.recalled {
		if old.height < signed.height {
			delete(l.recalled, old)
		}
	}
	l.recalled[signed] = true
}

// record returns once the signature that is about to be made is on the disk, or in round 0 on its way there.
// It allows the last one again.
func (l *lastSigned) record(at step, digest, detail []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	mark := watermark.Mark{Height: at.number()}
	copy(mark.Digest[:], digest)
	copy(mark.Detail[:], detail)
	if last := l.file.Mark(); mark != last &&
		(l.recalled[at] || mark.Height <= max(last.Height, l.passed) || at.round >= 1<<roundBits) {
		return errWithheld
	}
	if at.round == 0 && l.lazy.Load() {
		return l.file.Note(mark)
	}
	return l.file.Advance(mark)
}

// signer is one validator key, for one epoch.
type signer struct {
	last  *lastSigned
	epoch *epoch
	key   crypto.PrivKey
}

func (s *signer) address() address { return address(s.key.PubKey().Address()) }

func (s *signer) signVote(vote *cmtproto.Vote) (*types.Vote, error) {
	if err := s.last.record(step{vote.Height, vote.Round, vote.Type}, vote.BlockID.Hash,
		vote.BlockID.PartSetHeader.Hash); err != nil {
		return nil, err
	}
	return s.sign(vote)
}

func (s *signer) sign(vote *cmtproto.Vote) (_ *types.Vote, err error) {
	vote.Timestamp = voteTime(vote.Height)
	if vote.Signature, err = s.key.Sign(types.VoteSignBytes(s.epoch.chainID, vote)); err != nil {
		return nil, err
	}
	return types.VoteFromProto(vote)
}

// lastVotes makes the last two signatures again, if they were votes at this height. They may have reached
// nobody, and nothing else can be signed in their places.
func (s *signer) lastVotes(height int64) (votes []*types.Vote) {
	s.last.mu.Lock()
	marks := []watermark.Mark{s.last.file.Previous(), s.last.file.Mark()}
	s.last.mu.Unlock()
	for _, mark := range marks {
		at := stepNumbered(mark.Height)
		if at.height != height || at.kind == cmtproto.ProposalType {
			continue
		}
		vote := &cmtproto.Vote{Type: at.kind, Height: height, Round: at.round, ValidatorAddress: []byte(s.address())}
		vote.ValidatorIndex, _ = s.epoch.set.GetByAddress(vote.ValidatorAddress)
		if mark.Digest != (hash{}) {
			vote.BlockID = cmtproto.BlockID{
				Hash: mark.Digest[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: mark.Detail[:]},
			}
		}
		if signed, err := s.sign(vote); err == nil {
			votes = append(votes, signed)
		}
	}
	return votes
}

// voter is the signer as CometBFT sees it. A vote goes to the driver as soon as it is signed.
type voter struct {
	*signer
	machine *machine
}

func (v voter) GetPubKey() (crypto.PubKey, error) { return v.key.PubKey(), nil }

func (v voter) SignVote(_ string, vote *cmtproto.Vote) error {
	if v.machine.ctx.Err() != nil {
		return errWithheld
	}
	signed, err := v.signVote(vote)
	if err == nil {
		v.machine.tell(signed)
	}
	return v.report(err)
}

func (v voter) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	if v.machine.ctx.Err() != nil {
		return errWithheld
	}
	signed := types.ProposalSignBytes(chainID, proposal)
	digest := sha256.Sum256(signed)
	if err = v.last.record(step{proposal.Height, proposal.Round, cmtproto.ProposalType}, digest[:], nil); err == nil {
		proposal.Signature, err = v.key.Sign(signed)
	}
	return v.report(err)
}

// report ends the node on a failed write, which CometBFT would only log.
func (v voter) report(err error) error {
	if err != nil && !errors.Is(err, errWithheld) {
		v.machine.tell(fmt.Errorf("record a signature: %w", err))
	}
	return err
}
