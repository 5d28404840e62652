package comet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/skip"
)

// mostTraced runs' checksums fit a message.
const mostTraced = 1 << 16

// resultOf returns nil for a block that ran no contract.
func resultOf(manifest hash, account *broker.Account) *decide.Result {
	if !account.Ran {
		return nil
	}
	result := &decide.Result{Manifest: manifest, Sum: account.Sum}
	for _, run := range account.Runs[:min(len(account.Runs), mostTraced)] {
		// Only runs of one name are compared. A sound one differs too if it is given other keys, and is not to blame.
		name := crc32.ChecksumIEEE(skip.AppendCall(binary.BigEndian.AppendUint64(nil, run.KeysBefore), run.Call))
		result.Runs = append(result.Runs, decide.RunSum{Name: uint16(name), Did: uint16(run.Sum)})
	}
	return result
}

func encodeResult(r decide.Result) []byte {
	out := binary.BigEndian.AppendUint32(r.Manifest[:], r.Sum)
	for _, run := range r.Runs {
		out = binary.BigEndian.AppendUint32(out, uint32(run.Name)<<16|uint32(run.Did))
	}
	return out
}

// takeResult ignores one that is not valid.
func (n *node) takeResult(m message) {
	const head = sha256.Size + 4
	if len(m.body) < head || len(m.body)%4 != 0 || len(m.body) > head+4*mostTraced {
		return
	}
	r := decide.Result{Manifest: hash(m.body), Sum: binary.BigEndian.Uint32(m.body[sha256.Size:])}
	for run := range slices.Chunk(m.body[head:], 4) {
		name, did := binary.BigEndian.Uint16(run), binary.BigEndian.Uint16(run[2:])
		r.Runs = append(r.Runs, decide.RunSum{Name: name, Did: did})
	}
	n.core.HearResult(m.peer, r)
}

// blameRuns makes a suspect of each service's first run among some places in the trial. Its later ones may only have
// read what that wrote.
func (b *ballot) blameRuns(places []int) {
	blamed := map[string]bool{}
	for _, place := range places {
		if run := b.watched.account.Runs[place]; !blamed[run.Service()] {
			blamed[run.Service()] = true
			b.host.Blame(run.Suspect)
		}
	}
}

// toldResult is the last that a node has told.
type toldResult struct {
	height  int64
	encoded []byte
}

func (n *node) tellResult(r decide.Result) {
	if told := (toldResult{n.ballot.height, encodeResult(r)}); !bytes.Equal(told.encoded, n.told.encoded) {
		n.told = told
		n.broadcast(resultMessage, told.height, told.encoded)
	}
}
