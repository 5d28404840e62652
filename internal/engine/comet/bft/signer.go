package bft

import (
	"context"
	stdcrypto "crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/signature"
)

// errWithheld refuses a signature that might contradict an earlier one.
var errWithheld = errors.New("this validator has signed here before")

// The files of a LastSigned.
const signedFile, passedFile = "last-signed", "last-passed"

// LastSigned guards a node's validator keys against contradicting themselves. It has two memories: files
// beside the keys with the last signature and the last round passed, and the signatures of its own that peers have
// shown it. Either may fall short after a start, which the node's standing allows for.
type LastSigned struct {
	mu           sync.Mutex
	file, passed *watermark.File
	recalled     map[decide.Step]bool
}

// OpenLastSigned opens the files in a directory, or makes them.
func OpenLastSigned(disk vfs.FS, dir string) (*LastSigned, error) {
	file, err := openSteps(disk, disk.PathJoin(dir, signedFile))
	if err != nil {
		return nil, err
	}
	passed, err := openSteps(disk, disk.PathJoin(dir, passedFile))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &LastSigned{file: file, passed: passed, recalled: map[decide.Step]bool{}}, nil
}

func openSteps(disk vfs.FS, path string) (*watermark.File, error) {
	file, err := watermark.Open(disk, path, true)
	if errors.Is(err, watermark.ErrDamaged) {
		err = fmt.Errorf("%w; delete that file, and the node learns from its peers what it signed", err)
	}
	return file, err
}

// ForgetLastSigned deletes the files in a directory, which must be closed.
func ForgetLastSigned(disk vfs.FS, dir string) error {
	return errors.Join(disk.RemoveAll(disk.PathJoin(dir, signedFile)), disk.RemoveAll(disk.PathJoin(dir, passedFile)))
}

// Close follows the last machine's Stop.
func (l *LastSigned) Close() error { return errors.Join(l.passed.Close(), l.file.Close()) }

// Number is that of the last step that was signed or passed.
func (l *LastSigned) Number() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.file.Mark().Height, l.passed.Mark().Height)
}

// Passed is the last step that Pass was given. The two belong to one goroutine.
func (l *LastSigned) Passed() decide.Step { return decide.StepNumbered(l.passed.Mark().Height) }

// Pass returns once it is on the disk that nothing more is signed up to a step.
func (l *LastSigned) Pass(upTo decide.Step) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.passed.Advance(watermark.Mark{Height: upTo.Number()}); err != nil {
		return fmt.Errorf("record a round: %w", err)
	}
	return nil
}

// Recall notes a signature that this node made, and forgets those of earlier heights.
func (l *LastSigned) Recall(signed decide.Step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.recalled, func(old decide.Step, _ bool) bool { return old.Height < signed.Height })
	l.recalled[signed] = true
}

// record returns once the signature that is about to be made is on the disk, or in round 0 on its way there.
// It allows the last one again.
func (l *LastSigned) record(at decide.Step, digest, detail []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	mark, last := watermark.Mark{Height: at.Number()}, l.file.Mark()
	copy(mark.Digest[:], digest)
	copy(mark.Detail[:], detail)
	taken := l.recalled[at] || mark.Height <= max(last.Height, l.passed.Mark().Height)
	if mark != last && (taken || at.Round >= decide.MaxRounds) {
		return errWithheld
	}
	// Every start skips round 0, so its signatures may leave first. That saves two or three syncs a block.
	if at.Round == 0 {
		return l.file.Note(mark)
	}
	return l.file.Advance(mark)
}

// Signer is one validator key, for one epoch.
type Signer struct {
	Address decide.Address
	last    *LastSigned
	epoch   *Epoch
	key     stdcrypto.Signer
}

// NewSigner takes a key of the epoch's set.
func NewSigner(last *LastSigned, epoch *Epoch, key stdcrypto.Signer) *Signer {
	return &Signer{AddressOf(key.Public().(ed25519.PublicKey)), last, epoch, key}
}

// sign takes a step that is recorded. An outside key fails only when ctx ends, or if it has signed there before.
func (s *Signer) sign(ctx context.Context, at decide.Step, message []byte) ([]byte, error) {
	place := signature.Place{
		Series: s.epoch.ChainID, Height: uint64(at.Height), Step: uint64(at.Round)<<8 | uint64(at.Kind),
	}
	signed, err := signature.ZIP215.SignAt(ctx, s.key, place, message)
	if err != nil {
		return nil, errWithheld
	}
	return signed, nil
}

func (s *Signer) signVote(ctx context.Context, vote *cmtproto.Vote) (decide.Vote, error) {
	if err := s.last.record(stepOf(vote), vote.BlockID.Hash, vote.BlockID.PartSetHeader.Hash); err != nil {
		return decide.Vote{}, err
	}
	vote.Timestamp = voteTime(vote.Height)
	var err error
	if vote.Signature, err = s.sign(ctx, stepOf(vote), types.VoteSignBytes(s.epoch.ChainID, vote)); err != nil {
		return decide.Vote{}, err
	}
	return voteFrom(vote)
}

// LastVotes makes the last two signatures again, if they were votes at this height. They may have reached
// nobody, and nothing else can be signed in their places.
func (s *Signer) LastVotes(ctx context.Context, height int64) (votes []decide.Vote) {
	s.last.mu.Lock()
	marks := []watermark.Mark{s.last.file.Previous(), s.last.file.Mark()}
	s.last.mu.Unlock()
	for _, mark := range marks {
		vote := decide.Vote{Step: decide.StepNumbered(mark.Height), Validator: s.Address}
		if vote.Height != height || vote.Kind != decide.Prevote && vote.Kind != decide.Precommit {
			continue
		}
		vote.Seat, _ = s.epoch.set.GetByAddress([]byte(s.Address))
		if mark.Digest != (decide.Hash{}) {
			vote.Block = decide.BlockID{Hash: mark.Digest, PartsHash: mark.Detail, Parts: 1}
		}
		var err error
		message := types.VoteSignBytes(s.epoch.ChainID, cometVote(vote).ToProto())
		if vote.Signature, err = s.sign(ctx, vote.Step, message); err == nil {
			votes = append(votes, vote)
		}
	}
	return votes
}

// voter is the signer as CometBFT sees it. It signs only once all that led to the signature is on the disk. The
// exceptions are the proposal and the prevote of round 0: no lock can precede them, and neither makes one.
type voter struct {
	*Machine
	log *logWriter
}

func (v voter) GetPubKey() (crypto.PubKey, error) {
	return cmted25519.PubKey(v.signer.key.Public().(ed25519.PublicKey)), nil
}

// SignVote gives the vote to the driver as soon as it is signed.
func (v voter) SignVote(_ string, vote *cmtproto.Vote) error {
	if err := v.syncIf(vote.Round > 0 || vote.Type == cmtproto.PrecommitType); err != nil {
		return err
	}
	signed, err := v.signer.signVote(v.ctx, vote)
	if err == nil {
		v.tell(signed)
	}
	return v.report(err)
}

func (v voter) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := v.syncIf(proposal.Round > 0); err != nil {
		return err
	}
	signed := types.ProposalSignBytes(chainID, proposal)
	at := decide.Step{Height: proposal.Height, Round: proposal.Round, Kind: decide.Proposal}
	digest := sha256.Sum256(signed)
	err := v.signer.last.record(at, digest[:], nil)
	if err == nil {
		proposal.Signature, err = v.signer.sign(v.ctx, at, signed)
	}
	return v.report(err)
}

// syncIf ends the node on a failed write. It signs nothing more meanwhile, since a second sync may falsely succeed.
func (v voter) syncIf(needed bool) error {
	if needed && v.ctx.Err() == nil {
		began := time.Now()
		if err := v.log.sync(); err != nil {
			v.tell(fmt.Errorf("sync before a signature: %w", err))
			v.cancel()
		}
		v.lastSync.Store(int64(time.Since(began)))
	}
	if v.ctx.Err() != nil {
		return errWithheld
	}
	return nil
}

// report ends the node on a failed write, which CometBFT would only log.
func (v voter) report(err error) error {
	if err != nil && !errors.Is(err, errWithheld) {
		v.tell(fmt.Errorf("record a signature: %w", err))
	}
	return err
}
