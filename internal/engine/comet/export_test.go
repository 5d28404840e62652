package comet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// MoveClock makes a node's clock wrong from its start.
func (c *Config) MoveClock(by time.Duration) { c.skew = by }

// KeepRelays has a node end no relay's stream for being slow, which any node is now and then on a busy machine.
func (c *Config) KeepRelays() { c.keepsRelays = true }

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
		names := strings.Fields("forward received missed again fetch body forward clock lag ping copying following")
		return names[p.Raw[0]-1]
	case p.Raw[0] != voteMessage:
		names := strings.Fields("report draft proposal vote decision signature attestation ask collect probe echo " +
			"result")
		return names[p.Raw[0]-1]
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
		return fmt.Sprintf("signature %d by %d", p.Height(), p.message().body[0]), string(p.message().body)
	}
	return "", ""
}

// Boast makes a report claim blocks far beyond the ledger's, and none of the earlier ones.
func (p *Packet) Boast() {
	var r decide.Report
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
	held := map[address]ed25519.PrivateKey{}
	for at, key := range keys.keys {
		held[at] = key.(ed25519.PrivateKey)
	}
	return Forger{council{bft.NewEpoch(cfg.settings(), cfg.Genesis.Root), held}, keys.addresses()[0]}
}

// Turn is the validator's place in the order of proposers.
func (f Forger) Turn() int { return slices.Index(f.Turns, f.self) }

// forge makes a proposal of this validator a valid one for an edited manifest, if the edit returns true.
func (f Forger) forge(p *Packet, edit func(*manifest) bool) bool {
	honest := must(decodeCandidate(bft.ReadProposal, p.Height(), p.message().body))
	forged := *honest.manifest
	forged.parts = nil
	if f.Proposer(honest.height, honest.Round) != f.self || !edit(&forged) {
		return false
	}
	p.setBody(f.propose(forged.extended(nil, false), honest))
	return true
}

// Vary turns a proposal of this validator into a valid one for the same block with its stamp moved.
func (f Forger) Vary(p *Packet, by time.Duration) bool {
	return f.forge(p, func(m *manifest) bool {
		m.stamp = m.stamp.Add(by)
		return m.height > 1
	})
}

// NameKey has a proposal of this validator name an encryption key, and reports whether it was one.
func (f Forger) NameKey(p *Packet, key route.PublicKey) bool {
	return f.forge(p, func(m *manifest) bool {
		m.choices.Key = key
		return m.height > 1
	})
}

// Smuggle adds a transaction to a proposal in this validator's turn, and reports whether it was that.
func (f Forger) Smuggle(p *Packet, tx []byte) bool {
	return f.forge(p, func(m *manifest) bool {
		m.txs = append(m.txs, sha256.Sum256(tx))
		return true
	})
}

// DropLimits takes the limits, and any orders with them, out of a proposal of this validator. Its draft keeps them.
func (f Forger) DropLimits(p *Packet) bool {
	return f.forge(p, func(m *manifest) bool {
		had := strings.Trim(m.riders.bytes, "\x00") != ""
		m.riders.bytes = ""
		return had
	})
}

// HideResults makes a report that of a node which tells of no results, as one of 0.7.0 does.
func (p *Packet) HideResults() {
	p.setBody(bytes.Replace(p.message().body, []byte(`"compares":true`), []byte(`"compares":false`), 1))
}

// MostOutvoted is mostOutvoted.
const MostOutvoted = mostOutvoted
