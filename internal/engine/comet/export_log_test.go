package comet

import (
	"bytes"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
)

// cutLog shortens the consensus log of a stopped node's last height.
func cutLog(dataDir string, keep func(log []byte) int) {
	r := &recent{store: must(store.Open(filepath.Join(dataDir, "ledger"), store.Options{})), journaling: true}
	defer r.store.Close()
	height := r.store.JournalEnd()
	must(0, r.eachRecord(int64(height), func(kind byte, body []byte) error {
		if kind == logRecord {
			r.settings = hash(body)
		}
		return nil
	}))
	if log := must(r.ReadLog(int64(height))); len(log) > 0 {
		cut := codec.AppendUints(r.settings[:], uint64(keep(log)))
		must(0, r.store.Journal(height, [][]byte{codec.AppendBytes([]byte{logRecord}, cut)}))
	}
}

// LoseLog makes a stopped node forget the votes of its last height.
func LoseLog(dataDir string) { cutLog(dataDir, func([]byte) int { return 0 }) }

// LoseUnsyncedLog cuts a stopped node's consensus log back to where it was when the node made its last
// signature, if that is the log's last vote. Nothing after that point need have reached the disk.
func LoseUnsyncedLog(dataDir, lastSignedPath string) {
	last := must(watermark.Open(vfs.Default, lastSignedPath, true))
	defer last.Close()
	cutLog(dataDir, func(written []byte) int {
		reader := bytes.NewReader(written)
		for decoder := consensus.NewWALDecoder(reader); ; {
			start := len(written) - reader.Len()
			entry, _ := decoder.Decode()
			if entry == nil {
				return len(written)
			}
			if info := must(consensus.WALToProto(entry.Msg)).GetMsgInfo(); info != nil && info.PeerID == "" {
				if vote := info.Msg.GetVote().GetVote(); vote != nil &&
					must(bft.DecodeVote(must(vote.Marshal()))).Number() == last.Mark().Height {
					return start + 5 // the write is torn
				}
			}
		}
	})
}
