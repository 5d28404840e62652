package bft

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
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/storage/files"
)

// Log is the file of the messages that CometBFT has had at one height, in CometBFT's own encoding.
// Replaying them gives a validator back its lock.
type Log struct {
	Disk vfs.FS
	Path string
	// Contents returns once the transactions of every block that CometBFT has seen are on the disk.
	Contents func() error
}

// logged is one entry of the log, with its vote if it is one.
type logged struct {
	*consensus.TimedWALMessage
	vote *decide.Vote
	// round is one that the machine had reached, as a timeout or a proposal shows. ends says that the entry ended it.
	round int32
	ends  bool
}

// read returns what the log holds for one height.
func (l Log) read(height int64) (entries []logged, err error) {
	names, err := l.rotated()
	if err != nil {
		return nil, err
	}
	var written []byte
	for _, name := range append(names, l.Path) {
		more, err := files.Read(l.Disk, name)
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
		timeout, message := encoded.GetTimeoutInfo(), encoded.GetMsgInfo().GetMsg()
		proposal, cast := message.GetProposal().GetProposal(), message.GetVote().GetVote()
		of := max(timeout.GetHeight(), proposal.Height, cast.GetHeight(), message.GetBlockPart().GetHeight())
		if of != height {
			continue
		}
		found := logged{TimedWALMessage: entry, round: max(timeout.GetRound(), proposal.Round)}
		found.ends = timeout.GetStep() == uint32(cstypes.RoundStepPrecommitWait)
		if vote, invalid := voteFrom(cast); invalid == nil {
			found.vote = &vote
		}
		entries = append(entries, found)
	}
}

// Votes returns those that the log holds for a height.
func (l Log) Votes(height int64) (votes []decide.Vote, err error) {
	entries, err := l.read(height)
	for _, entry := range entries {
		if entry.vote != nil {
			votes = append(votes, *entry.vote)
		}
	}
	return votes, err
}

// rotated lists the files that CometBFT's own writer moved aside under an earlier release, oldest first.
func (l Log) rotated() (paths []string, err error) {
	dir := l.Disk.PathDir(l.Path)
	names, err := l.Disk.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		suffix, found := strings.CutPrefix(name, l.Disk.PathBase(l.Path)+".")
		if found && strings.Trim(suffix, "0123456789") == "" {
			paths = append(paths, l.Disk.PathJoin(dir, name))
		}
	}
	return paths, err
}

// open leaves only one height's entries in the log, durably, and returns its writer.
//
// A replay counts only a validator's first vote in each place. A lock may rest on a faulty one's second, so
// its first is left out. That one may have taken the machine to a round, so the end of each round is written out:
// a replay that stayed behind would ignore the proposal that it had locked on.
func (l Log) open(e *Epoch, height int64) (_ *logWriter, err error) {
	entries, err := l.read(height)
	if err != nil {
		return nil, err
	}
	votes := decide.NewTally(len(e.Turns))
	for _, entry := range entries {
		if entry.vote != nil {
			votes.Add(*entry.vote)
		}
	}
	w := &logWriter{height: height}
	w.encoder = consensus.NewWALEncoder(&w.entries)
	if w.file, err = l.Disk.Create(l.Path+".new", vfs.WriteCategoryUnspecified); err != nil {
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
		if entry.vote == nil || !votes.Overruled(*entry.vote) {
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
func (l Log) replace() error {
	rotated, err := l.rotated()
	if err == nil {
		err = l.Disk.Rename(l.Path+".new", l.Path)
	}
	for _, path := range rotated {
		if err == nil {
			err = l.Disk.Remove(path)
		}
	}
	return errors.Join(err, files.SyncDir(l.Disk, l.Disk.PathDir(l.Path)))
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

// FlushAndSync comes before each signature, and is not told which. The voter is, and syncs in its place.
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
