package bft

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// Log keeps the messages that CometBFT has had at one height, in CometBFT's own encoding. Replaying them gives a
// validator back its lock.
//
// A write returns once it is on the disk, with the transactions of every block that CometBFT has seen.
type Log interface {
	// ReadLog may return entries of other heights too, and a torn one at the end.
	ReadLog(height int64) ([]byte, error)
	// ReplaceLog takes effect all at once. It is a machine's first write.
	ReplaceLog(height int64, entries []byte) error
	// ExtendLog adds entries to a height that has so many bytes.
	ExtendLog(height int64, at int, entries []byte) error
}

// logged is one entry of the log, with its vote if it is one.
type logged struct {
	*consensus.TimedWALMessage
	vote *decide.Vote
	// round is one that the machine had reached, as a timeout or a proposal shows. ends says that the entry ended it.
	round int32
	ends  bool
}

// readLog returns what the log holds for one height.
func readLog(l Log, height int64) (entries []logged, err error) {
	written, err := l.ReadLog(height)
	if err != nil {
		return nil, fmt.Errorf("read CometBFT's log: %w", err)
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

// LoggedVotes returns those that the log holds for a height.
func LoggedVotes(l Log, height int64) (votes []decide.Vote, err error) {
	entries, err := readLog(l, height)
	for _, entry := range entries {
		if entry.vote != nil {
			votes = append(votes, *entry.vote)
		}
	}
	return votes, err
}

// openLog leaves only one height's entries in the log, durably, and returns its writer.
//
// A replay counts only a validator's first vote in each place. A lock may rest on a faulty one's second, so
// its first is left out. That one may have taken the machine to a round, so the end of each round is written out:
// a replay that stayed behind would ignore the proposal that it had locked on.
func openLog(l Log, e *Epoch, height int64) (_ *logWriter, err error) {
	entries, err := readLog(l, height)
	if err != nil {
		return nil, err
	}
	votes := decide.NewTally(len(e.Turns))
	for _, entry := range entries {
		if entry.vote != nil {
			votes.Add(*entry.vote)
		}
	}
	w := &logWriter{log: l, height: height}
	w.encoder = consensus.NewWALEncoder(&w.entries)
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
	if err != nil {
		return nil, err
	}
	w.synced = w.entries.Len()
	return w, l.ReplaceLog(height, w.entries.Bytes())
}

// logWriter takes the place of CometBFT's own, which syncs five times a block, and after one failed write
// refuses every later vote in silence. This one keeps a height's entries in memory until a signature rests
// on them. It belongs to CometBFT's goroutine.
type logWriter struct {
	log     Log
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
	if err := w.log.ExtendLog(w.height, w.synced, w.entries.Bytes()[w.synced:]); err != nil {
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

func (*logWriter) Start() error { return nil }
func (*logWriter) Stop() error  { return nil }
func (*logWriter) Wait()        {}
