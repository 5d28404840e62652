package comet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// consensusLog is the file of the messages that CometBFT has had at one height, in CometBFT's own encoding.
// Replaying them gives a validator back its lock.
type consensusLog struct {
	disk vfs.FS
	path string
	// contents returns once the transactions of every block that CometBFT has seen are on the disk.
	contents func() error
}

// logged is one entry of the log, with its vote if it is one.
type logged struct {
	*consensus.TimedWALMessage
	vote *types.Vote
	// round is one that the machine had reached, as a timeout or a proposal shows. ends says that the entry ended it.
	round int32
	ends  bool
}

// read returns what the log holds for one height.
func (l consensusLog) read(height int64) (entries []logged, err error) {
	names, err := l.rotated()
	if err != nil {
		return nil, err
	}
	var written []byte
	for _, name := range append(names, l.path) {
		more, err := readFile(l.disk, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read CometBFT's log: %w", err)
		}
		written = append(written, more...)
	}
	for decoder := consensus.NewWALDecoder(bytes.NewReader(written)); ; {
		// There is no entry at the end of the log, or where its last write was torn.
		entry, _ := decoder.Decode()
		if entry == nil {
			return entries, nil
		}
		encoded, err := consensus.WALToProto(entry.Msg)
		if err != nil {
			return nil, fmt.Errorf("read CometBFT's log: %w", err)
		}
		timeout := encoded.GetTimeoutInfo()
		of, round := timeout.GetHeight(), timeout.GetRound()
		var vote *types.Vote
		if info := encoded.GetMsgInfo(); info != nil {
			round = info.Msg.GetProposal().GetProposal().Round
			cast := info.Msg.GetVote().GetVote()
			if of = max(cast.GetHeight(), info.Msg.GetProposal().GetProposal().Height,
				info.Msg.GetBlockPart().GetHeight()); cast != nil {
				vote, _ = types.VoteFromProto(cast) // the decoder has done the same
			}
		}
		if of == height {
			ends := timeout.GetStep() == uint32(cstypes.RoundStepPrecommitWait)
			entries = append(entries, logged{entry, vote, round, ends})
		}
	}
}

// rotated lists the files that CometBFT's own writer moved aside under an earlier release, oldest first.
func (l consensusLog) rotated() (paths []string, err error) {
	dir := l.disk.PathDir(l.path)
	names, err := l.disk.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		suffix, found := strings.CutPrefix(name, l.disk.PathBase(l.path)+".")
		if found && strings.Trim(suffix, "0123456789") == "" {
			paths = append(paths, l.disk.PathJoin(dir, name))
		}
	}
	return paths, err
}

// open leaves only one height's entries in the log, durably, and returns its writer.
//
// A replay counts only a validator's first vote in each place. A lock may rest on a faulty one's second, so
// its first is left out. That one may have taken the machine to a round, so the end of each round is written out:
// a replay that stayed behind would ignore the proposal that it had locked on.
func (l consensusLog) open(e *epoch, height int64) (_ *logWriter, err error) {
	entries, err := l.read(height)
	if err != nil {
		return nil, err
	}
	votes := newTally(e)
	for _, entry := range entries {
		if entry.vote != nil && votes.wants(entry.vote) {
			votes.add(entry.vote)
		}
	}
	w := &logWriter{height: height}
	w.encoder = consensus.NewWALEncoder(&w.entries)
	if w.file, err = l.disk.Create(l.path+".new", vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	var round int32
	for _, entry := range entries {
		for ; round < entry.round; round++ {
			err = errors.Join(err, w.Write(endOfRound(height, round)))
		}
		if entry.ends && entry.round == round {
			round++
		}
		if entry.vote == nil || !votes.overruled(entry.vote) {
			err = errors.Join(err, w.encoder.Encode(entry.TimedWALMessage))
		}
	}
	if err = errors.Join(err, w.sync()); err == nil {
		err = l.replace()
	}
	if err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w, nil
}

// replace puts the new file in the place of all the old ones.
func (l consensusLog) replace() error {
	rotated, err := l.rotated()
	if err == nil {
		err = l.disk.Rename(l.path+".new", l.path)
	}
	for _, path := range rotated {
		if err == nil {
			err = l.disk.Remove(path)
		}
	}
	return errors.Join(err, syncDir(l.disk, l.disk.PathDir(l.path)))
}

// logWriter takes the place of CometBFT's own, which syncs five times a block, and after one failed write
// refuses every later vote in silence. This one keeps a height's entries in memory until a signature rests
// on them. Each height overwrites the last, whose block the driver has by then. It belongs to CometBFT's goroutine.
type logWriter struct {
	file    vfs.File
	encoder *consensus.WALEncoder
	height  int64
	entries bytes.Buffer
	// synced is how many of those bytes are on the disk.
	synced int
}

// install gives the writer to a state that has not started. CometBFT takes any consensus.WAL that it finds in this
// field, and exports no way to set it.
func (w *logWriter) install(state *consensus.State) {
	field := reflect.ValueOf(state).Elem().FieldByName("wal")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(w))
}

func (w *logWriter) Write(message consensus.WALMessage) error {
	switch message := message.(type) {
	case types.EventDataRoundState: // a replay works its steps out again
		return nil
	case consensus.EndHeightMessage:
		w.entries.Reset()
		w.height, w.synced = message.Height+1, 0
		return nil
	}
	return w.encoder.Encode(&consensus.TimedWALMessage{Msg: message})
}

// WriteSync is for this validator's own votes, which its last signatures restore, and for the end of a height.
func (w *logWriter) WriteSync(message consensus.WALMessage) error { return w.Write(message) }

// FlushAndSync comes before each signature, and is not told which. loggedVoter is, and syncs in its place.
func (*logWriter) FlushAndSync() error { return nil }

func (w *logWriter) sync() error {
	if _, err := w.file.WriteAt(w.entries.Bytes()[w.synced:], int64(w.synced)); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	w.synced = w.entries.Len()
	return nil
}

// SearchForEndHeight returns what is to be replayed after an earlier height.
func (w *logWriter) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height >= w.height {
		return nil, false, nil
	}
	return io.NopCloser(bytes.NewReader(slices.Clone(w.entries.Bytes()))), true, nil
}

func (*logWriter) Start() error  { return nil }
func (w *logWriter) Stop() error { return w.file.Close() }
func (*logWriter) Wait()         {}

// loggedVoter signs only once all that led to the signature is on the disk. The exceptions are the proposal and
// the prevote of round 0: no lock can precede them, and neither makes one.
type loggedVoter struct {
	voter
	log      *logWriter
	contents func() error
}

func (v loggedVoter) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := v.syncIf(proposal.Round > 0); err != nil {
		return err
	}
	return v.voter.SignProposal(chainID, proposal)
}

func (v loggedVoter) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := v.syncIf(vote.Round > 0 || vote.Type == cmtproto.PrecommitType); err != nil {
		return err
	}
	return v.voter.SignVote(chainID, vote)
}

// syncIf ends the node on a failed write. It signs nothing more meanwhile, since a second sync may falsely succeed.
func (v loggedVoter) syncIf(needed bool) error {
	if v.machine.ctx.Err() != nil {
		return errWithheld
	}
	if !needed {
		return nil
	}
	// The transactions go first, or a replay could lock on a block that nobody can run.
	err := v.contents()
	if err == nil {
		err = v.log.sync()
	}
	if err != nil {
		v.machine.tell(fmt.Errorf("sync before a signature: %w", err))
		v.machine.cancel()
	}
	return err
}
