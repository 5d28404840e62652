package comet

import (
	"context"
	"encoding/json"
	"reflect"
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/wire/codec"
)

// A message on the lane for consensus is one of these bytes, a height, and a body.
const (
	// reportMessage has a report, as JSON.
	reportMessage = iota + 1
	// draftMessage has a manifest that is about to be proposed, or a partial one.
	draftMessage
	proposalMessage
	voteMessage
	decisionMessage
	// signatureMessage has one validator's signature of an executed block, and attestationMessage a quorum's.
	signatureMessage
	attestationMessage
	// askMessage has no body. It asks for whatever the peer has of that height.
	askMessage
)

const (
	// maxMessageBytes holds a proposal with the largest manifest.
	maxMessageBytes = 512 << 10
	// maxEarlyBytes bounds one peer's messages for heights that this node has not reached.
	maxEarlyBytes = 2 << 20
	// reportEvery keeps the peers' view of this node's clock fresh while there are no blocks.
	reportEvery = 2 * time.Second
)

type message struct {
	kind    byte
	height  int64
	body    []byte
	peer    int
	arrived time.Time
}

// peer is another node, as the driver sees it.
type peer struct {
	name string
	// link is nil while it is not connected.
	link *mesh.Link
	// decided is the last height that it has said is decided.
	decided    int64
	early      []message
	earlyBytes int
}

func (p *peer) send(kind byte, height int64, body []byte) {
	if p.link != nil {
		p.link.Send(codec.AppendUints([]byte{kind}, uint64(height)), body)
	}
}

func (n *node) broadcast(kind byte, height int64, body []byte) {
	for _, p := range n.peers {
		p.send(kind, height, body)
	}
}

// servePeer passes all that happens on a link to the driver.
func (n *node) servePeer(ctx context.Context, link *mesh.Link) error {
	p := n.peers[link.Peer]
	n.post(ctx, func() error {
		n.meet(p, link)
		return nil
	})
	defer n.post(ctx, func() error {
		p.link, p.decided = nil, 0
		n.standing.lose(p.name)
		n.clock.forget(link.Peer)
		return nil
	})
	for {
		raw, err := link.Receive()
		if err != nil {
			return err
		}
		r := codec.NewReader(raw)
		m := message{kind: r.Byte(), height: r.Int(), body: r.Rest(), peer: link.Peer, arrived: time.Now()}
		n.post(ctx, func() error { return n.receive(m) })
	}
}

// meet sends a peer all that it may have missed or forgotten. The report comes last, so a peer that has
// heard it has also been shown every vote of its own that this node holds.
func (n *node) meet(p *peer, link *mesh.Link) {
	p.link = link
	if n.ballot != nil {
		n.answer(p, n.chain.height())
		n.answer(p, n.ballot.height)
	}
	if n.proof != nil {
		p.send(attestationMessage, n.standing.proven, n.proof.Attestation)
	}
	for _, other := range n.peers {
		for _, m := range other.early {
			if m.kind == voteMessage {
				p.send(m.kind, m.height, m.body)
			}
		}
	}
	n.reportedAt = time.Time{}
}

func (n *node) receive(m message) error {
	p := n.peers[m.peer]
	switch m.kind {
	case reportMessage:
		var heard report
		if valid := json.Unmarshal(m.body, &heard) == nil; valid {
			p.decided = max(p.decided, heard.Height)
			n.standing.hear(p.name, heard)
			n.clock.hear(m.peer, time.UnixMicro(heard.ClockUs), m.arrived)
		}
	case askMessage:
		if n.ballot != nil {
			n.answer(p, m.height)
		}
	case attestationMessage:
		if m.height > max(n.chain.height(), n.standing.proven) {
			n.takeProof("node "+p.name, m.body)
		}
		return n.take(m)
	case signatureMessage:
		p.decided = max(p.decided, m.height)
		fallthrough
	default:
		return n.take(m)
	}
	return nil
}

// take acts on a message about a block, or holds it until this node has reached that block.
func (n *node) take(m message) error {
	b, executed := n.ballot, m.kind == signatureMessage || m.kind == attestationMessage
	if b == nil || m.height > b.height || m.height == b.height && executed {
		n.peers[m.peer].hold(m)
		return nil
	}
	switch waiting := n.chain.waiting(m.height); {
	case m.kind == signatureMessage && waiting != nil:
		return waiting.takeSignature(m.body)
	case m.kind == attestationMessage && waiting != nil:
		return waiting.takeAttestation(m.body)
	case m.kind == decisionMessage:
		return n.takeDecision(m)
	case m.height < b.height || b.decision != nil:
	case m.kind == voteMessage:
		if vote, invalid := bft.DecodeVote(m.body); invalid == nil {
			n.takeVote(vote)
		}
	case m.kind == proposalMessage:
		n.takeProposal(m)
	case m.kind == draftMessage:
		n.takeDraft(m)
	}
	return nil
}

// heldBytes is what a held message or transaction costs beside its own bytes.
const heldBytes = 128

func (p *peer) hold(m message) {
	p.early, p.earlyBytes = append(p.early, m), p.earlyBytes+heldBytes+len(m.body)
	for p.earlyBytes > maxEarlyBytes {
		p.early, p.earlyBytes = p.early[1:], p.earlyBytes-heldBytes-len(p.early[0].body)
	}
}

// takeEarly goes through the held messages again, after the height has changed.
func (n *node) takeEarly() error {
	n.earlyIsDue = false
	for _, p := range n.peers {
		early := p.early
		p.early, p.earlyBytes = nil, 0
		for _, m := range early {
			if err := n.take(m); err != nil {
				return err
			}
		}
	}
	return nil
}

// report tells the peers how this node stands, if that has changed or they have not heard for a while.
// It is silent while it searches for later blocks, so that no peer takes its word before hearing what it finds.
func (n *node) report() {
	if n.standing.isSearching() {
		return
	}
	now := n.reported
	now.Witness, now.Signing, now.Keys = n.standing.witness(), n.signing, nil
	now.Proofs = n.keys.prove(n.cfg.Key)
	now.OneShort, now.Passed = n.standing.oneShort(), n.passed().Number()
	if height := n.standing.height; height != now.Height || n.reportedAt.IsZero() {
		now.Height, now.Oldest = height, n.disk.recent.oldest(height)
	}
	for _, key := range n.standing.own {
		now.Keys = append(now.Keys, []byte(key))
	}
	if reflect.DeepEqual(now, n.reported) && !n.due(n.reportedAt.Add(max(reportEvery, 3*n.cfg.Interval/2))) {
		return
	}
	n.reported, n.reportedAt = now, time.Now()
	now.Signed, now.ClockUs = n.disk.lastSigned.Number(), n.clock.own().UnixMicro()
	now.Decided = max(n.chain.height(), n.standing.marked)
	encoded, _ := json.Marshal(now) // every field has a type that marshals
	n.broadcast(reportMessage, now.Height, encoded)
}
