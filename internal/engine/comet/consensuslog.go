package comet

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	ossignal "os/signal"
	"path/filepath"
	"reflect"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

// consensusLog is the path of CometBFT's write-ahead log. Replaying it gives a validator back its lock.
type consensusLog string

// logged is one entry of the log, with its vote if it is one.
type logged struct {
	*consensus.TimedWALMessage
	vote *types.Vote
}

// read returns what the log holds for one height.
func (path consensusLog) read(height int64) (entries []logged, err error) {
	var written []byte
	for _, name := range append(path.rotated(), string(path)) {
		more, err := os.ReadFile(name)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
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
		of := encoded.GetTimeoutInfo().GetHeight()
		var vote *types.Vote
		if info := encoded.GetMsgInfo(); info != nil {
			cast := info.Msg.GetVote().GetVote()
			if of = max(cast.GetHeight(), info.Msg.GetProposal().GetProposal().Height,
				info.Msg.GetBlockPart().GetHeight()); cast != nil {
				vote, _ = types.VoteFromProto(cast) // the decoder has done the same
			}
		}
		if of == height {
			entries = append(entries, logged{entry, vote})
		}
	}
}

// rotated lists the files that CometBFT has moved aside, oldest first.
func (path consensusLog) rotated() []string {
	names, _ := filepath.Glob(string(path) + ".[0-9]*") // the pattern is valid
	return names
}

// rewrite leaves only one height's entries, after the mark that CometBFT looks for. Without that mark
// CometBFT would skip the replay, and so it would with a mark for the height's own end.
//
// A replay counts only a validator's first vote in each place. A lock may rest on a faulty one's second, so
// its first is left out.
func (path consensusLog) rewrite(e *epoch, height, lastBlock int64) error {
	entries, err := path.read(height)
	if err != nil {
		return err
	}
	votes := newTally(e)
	for _, entry := range entries {
		if entry.vote != nil && votes.wants(entry.vote) {
			votes.add(entry.vote)
		}
	}
	file, err := os.Create(string(path) + ".new")
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	encoder := consensus.NewWALEncoder(out)
	err = encoder.Encode(&consensus.TimedWALMessage{Msg: consensus.EndHeightMessage{Height: lastBlock}})
	for _, entry := range entries {
		if entry.vote == nil || !votes.overruled(entry.vote) {
			err = errors.Join(err, encoder.Encode(entry.TimedWALMessage))
		}
	}
	if err := errors.Join(err, out.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	}
	err = os.Rename(file.Name(), string(path))
	for _, name := range path.rotated() {
		if err == nil {
			err = os.Remove(name)
		}
	}
	return errors.Join(err, syncDir(filepath.Dir(string(path))))
}

// releaseLog ends the two goroutines, the ticker and the signal handler that a stopped state's log leaves behind.
// CometBFT expects to stop only with its process, and exports no way to reach them.
func releaseLog(stopped *consensus.State) {
	if log, opened := unexported(stopped, "wal").(*consensus.BaseWAL); opened {
		file := log.Group().Head
		if hangups, has := unexported(file, "hupc").(chan os.Signal); has {
			ossignal.Stop(hangups)
		}
		_ = file.Close() // the state has synced it
	}
}

func unexported(pointer any, name string) any {
	field := reflect.ValueOf(pointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface()
}
