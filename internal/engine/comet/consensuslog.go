package comet

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// consensusLog is the path of CometBFT's write-ahead log. Replaying it gives a validator back its lock.
type consensusLog string

// read returns what the log holds for one height, and the votes among it.
func (path consensusLog) read(height int64) (entries []*consensus.TimedWALMessage, votes []*cmtproto.Vote, err error) {
	var written []byte
	for _, name := range append(path.rotated(), string(path)) {
		more, err := os.ReadFile(name)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, nil, fmt.Errorf("read CometBFT's log: %w", err)
		}
		written = append(written, more...)
	}
	for decoder := consensus.NewWALDecoder(bytes.NewReader(written)); ; {
		// There is no entry at the end of the log, or where its last write was torn.
		entry, _ := decoder.Decode()
		if entry == nil {
			return entries, votes, nil
		}
		encoded, err := consensus.WALToProto(entry.Msg)
		if err != nil {
			return nil, nil, fmt.Errorf("read CometBFT's log: %w", err)
		}
		of := encoded.GetTimeoutInfo().GetHeight()
		if info := encoded.GetMsgInfo(); info != nil {
			vote := info.Msg.GetVote().GetVote()
			if of = max(vote.GetHeight(), info.Msg.GetProposal().GetProposal().Height, info.Msg.GetBlockPart().GetHeight()); of == height && vote != nil {
				votes = append(votes, vote)
			}
		}
		if of == height {
			entries = append(entries, entry)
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
func (path consensusLog) rewrite(height, lastBlock int64) error {
	entries, _, err := path.read(height)
	if err != nil {
		return err
	}
	file, err := os.Create(string(path) + ".new")
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	encoder := consensus.NewWALEncoder(out)
	for _, entry := range slices.Insert(entries, 0, &consensus.TimedWALMessage{Msg: consensus.EndHeightMessage{Height: lastBlock}}) {
		err = errors.Join(err, encoder.Encode(entry))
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
