package comet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/wire/codec"
)

// MoveClock makes a node's clock wrong from its start.
func (c *Config) MoveClock(by time.Duration) { c.skew = by }

// Packet is one message between two nodes, as a test's proxy sees it.
type Packet struct {
	From, To, Lane int
	Raw            []byte
}

func (p *Packet) message() message {
	r := codec.NewReader(p.Raw)
	return message{kind: r.Byte(), height: r.Int(), body: r.Rest()}
}

func (p *Packet) setBody(body []byte) {
	p.Raw = append(codec.AppendUints([]byte{p.Raw[0]}, uint64(p.Height())), body...)
}

// Height is that of a message on the lane for consensus.
func (p *Packet) Height() int64 { return p.message().height }

// Kind names the message.
func (p *Packet) Kind() string {
	switch {
	case len(p.Raw) == 0:
		return "ping"
	case p.Lane == 1:
		names := []string{"forward", "received", "missed", "again", "fetch", "body", "forward", "clock", "lag"}
		return names[p.Raw[0]-1]
	case p.Raw[0] != voteMessage:
		return []string{"report", "draft", "proposal", "", "decision", "signature", "attestation", "ask"}[p.Raw[0]-1]
	case p.vote().Type == cmtproto.PrevoteType:
		return "prevote"
	}
	return "precommit"
}

func (p *Packet) vote() *cmtproto.Vote {
	vote := new(cmtproto.Vote)
	return must(vote, vote.Unmarshal(p.message().body))
}

// ForNothing reports whether a vote names no block.
func (p *Packet) ForNothing() bool { return len(p.vote().BlockID.Hash) == 0 }

// Transactions counts those of a draft.
func (p *Packet) Transactions() int {
	return len(must(decodeManifest(p.Height(), p.message().body)).txs)
}

// Claim returns what a vote or signature says, and the place in which its validator may say one thing alone.
func (p *Packet) Claim() (place, value string) {
	switch p.Kind() {
	case "prevote", "precommit":
		vote := p.vote()
		return fmt.Sprintf("%s %d/%d of %x", p.Kind(), vote.Height, vote.Round, vote.ValidatorAddress),
			string(vote.BlockID.Hash)
	case "signature":
		return fmt.Sprintf("signature %d of node %d", p.Height(), p.From), string(p.message().body)
	}
	return "", ""
}

// Boast makes a report claim blocks far beyond the ledger's, and none of the earlier ones.
func (p *Packet) Boast() {
	var r report
	must(0, json.Unmarshal(p.message().body, &r))
	r.Height, r.Oldest = 1<<40, 1<<40
	p.setBody(must(json.Marshal(r)))
}

// Forger signs as a node's first validator.
type Forger struct {
	council
	self address
}

func NewForger(cfg *Config) Forger {
	keys := newValidatorKeys(cfg.ValidatorKeys)
	must(0, keys.refresh())
	return Forger{council{newEpoch(cfg.settings(), cfg.Genesis.Root), keys.keys}, keys.addresses()[0]}
}

// Turn is the validator's place in the order of proposers.
func (f Forger) Turn() int { return slices.Index(f.turns, f.self) }

// Vary turns a proposal of this validator into a valid one for the same block with its stamp moved.
func (f Forger) Vary(p *Packet, by time.Duration) bool {
	old := must(decodeProposal(p.Height(), p.message().body))
	if f.proposer(old.height, old.signed.Round) != f.self || old.height == 1 {
		return false
	}
	var block cmtproto.Block
	must(0, block.Unmarshal(old.part.Bytes))
	m := newManifest(old.height, old.stamp.Add(by), old.choices, old.limits, old.txs)
	p.setBody(f.propose(old.signed.Round, must(types.CommitFromProto(block.LastCommit)), m).encode())
	return true
}

// LoseUnsyncedLog cuts a stopped node's consensus log back to where it was when the node made its last
// signature, if that is the log's last vote. Nothing after that point need have reached the disk.
func LoseUnsyncedLog(path, lastSignedPath string) error {
	last := must(openLastSigned(vfs.Default, lastSignedPath))
	defer last.file.Close()
	written := must(os.ReadFile(path))
	reader := bytes.NewReader(written)
	for decoder := consensus.NewWALDecoder(reader); ; {
		start := len(written) - reader.Len()
		entry, _ := decoder.Decode()
		if entry == nil {
			return nil
		}
		if info := must(consensus.WALToProto(entry.Msg)).GetMsgInfo(); info != nil && info.PeerID == "" {
			if vote := info.Msg.GetVote().GetVote(); vote != nil &&
				(step{vote.Height, vote.Round, vote.Type}).number() == last.file.Mark().Height {
				return os.Truncate(path, int64(start+5)) // the write is torn
			}
		}
	}
}
