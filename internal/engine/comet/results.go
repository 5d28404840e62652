package comet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/skip"
)

const (
	// mostTraced runs' checksums fit a message.
	mostTraced = 1 << 16
	// mostOutvoted is how many blocks in a row a node copies for having run them differently from a quorum. A contract
	// that is not deterministic would sometimes agree, so the node most likely has another program, and then exits.
	mostOutvoted = 8
	// resultsWithin is how long a decided block waits to hear a quorum's result. Its signatures then have the last word.
	resultsWithin = 10 * time.Second
)

// resultOf returns nil for a block that ran no contract.
func resultOf(manifest hash, account *broker.Account) *decide.Result {
	if !account.Ran {
		return nil
	}
	result := &decide.Result{Manifest: manifest, Sum: account.Sum}
	for _, run := range account.Runs[:min(len(account.Runs), mostTraced)] {
		name := crc32.ChecksumIEEE(skip.AppendCall(nil, run.Call))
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
		r.Runs = append(r.Runs, decide.RunSum{Name: binary.BigEndian.Uint16(run), Did: binary.BigEndian.Uint16(run[2:])})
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

// mayKeep reports whether the node is to sign and store its own result of the decided block. It waits until it knows
// whether a quorum shares that, and has the block copied if a quorum has another.
func (n *node) mayKeep(ran *ranBlock) bool {
	b, own := n.ballot, resultOf(ran.content.id, ran.account)
	if own == nil {
		return true
	}
	shared, outvoted := n.core.JudgeResult(*own)
	if !shared && b.seemsAttested(ran.content) {
		shared = b.attested.Commitment == event.CommitmentOf(ran.record)
		outvoted = !shared
	}
	switch {
	case shared:
		n.outvoted = 0
		return true
	case !outvoted:
		return time.Since(ran.since) >= resultsWithin
	case n.outvoted == mostOutvoted:
		return true
	}
	n.outvoted++
	n.cfg.Logger.Warn("a quorum's contracts did something else in this block than this node's: one is not "+
		"deterministic, or this node has another program", "height", b.height)
	n.core.CannotRun()
	return false
}
