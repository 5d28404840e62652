package comet

import (
	"context"
	"encoding/binary"
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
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
	// askMessage asks for whatever the peer has of that height, and lists what the sender has.
	askMessage
	// collectMessage follows a proposal whose proposer collects the votes and signatures. It has no body.
	collectMessage
	// probeMessage is answered at once by an echoMessage.
	probeMessage
	echoMessage
	// resultMessage has what its sender's contracts did in a trial.
	resultMessage
)

const (
	// maxMessageBytes holds the largest decision, so a node can pass on whatever it has taken.
	maxMessageBytes = 1 + binary.MaxVarintLen64 + bft.MaxEncodedBytes + maxManifestBytes
	// maxEarlyBytes bounds one peer's messages for heights that this node has not reached.
	maxEarlyBytes = 2 << 20
	// maxQueued bounds one peer's messages in the driver's queue, and so how long it can keep the others' waiting.
	maxQueued = 8
)

type message struct {
	kind    byte
	height  int64
	body    []byte
	peer    int
	arrived time.Time
	// report is the body of a sound reportMessage, and proven are the keys that it proves.
	report *decide.Report
	proven [][]byte
}

// peer is another node, as the driver sees it.
type peer struct {
	name string
	key  identity.PublicKey
	// gone says that it is no longer listed.
	gone bool
	// link is nil while it is not connected, and once this node has dropped it.
	link       *mesh.Link
	prober     *prober
	early      []message
	earlyBytes int
	// trip is the shortest round trip on its link, or zero until that is known.
	trip time.Duration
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
	p, probes := n.peerAt(link.Peer), n.newProber(ctx, link)
	n.post(ctx, func() error {
		p.prober = probes
		n.meet(p, link)
		return nil
	})
	defer n.post(ctx, func() error {
		p.link = nil
		n.noteTrip(p, 0)
		probes.await(time.Time{})
		n.metrics.peers.Dec()
		n.core.Lose(link.Peer)
		n.clock.forget(link.Peer)
		return nil
	})
	defer n.lateness.hear(link.Peer, 0)
	reported := reports{holder: p.key, keep: n.cfg.keepProofs}
	queued := make(chan struct{}, maxQueued)
	for {
		raw, err := link.Receive()
		if err != nil {
			return err
		}
		r := codec.NewReader(raw)
		m := message{kind: r.Byte(), height: r.Int(), body: r.Rest(), peer: link.Peer, arrived: time.Now()}
		// An early vote is passed on as it came, perhaps to a node with a lower limit.
		if padded := m.kind == voteMessage && len(m.body) > bft.MaxVoteBytes; probes.hear(m) || padded {
			continue
		}
		if m.kind == reportMessage {
			if m.report, m.proven = reported.read(m.body); m.report != nil {
				n.lateness.hear(link.Peer, m.report.Height)
			}
		}
		switch kept, enough := n.pile(m); {
		case enough:
			n.post(ctx, func() error { return nil })
		case !kept:
			select {
			case queued <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			n.post(ctx, func() error {
				<-queued
				return n.receive(m)
			})
		}
	}
}

// meet sends a peer all that it may have missed or forgotten. The report comes last, so a peer that has
// heard it has also been shown every vote of its own that this node holds.
func (n *node) meet(p *peer, link *mesh.Link) {
	p.link = link
	n.metrics.peers.Inc()
	if n.ballot != nil {
		n.answer(p, n.chain.height(), nil)
		n.answer(p, n.ballot.height, nil)
	}
	if proof := n.core.Proof(); proof.Height > 0 {
		p.send(attestationMessage, proof.Height, proof.Attestation)
	}
	for _, other := range n.peers {
		for _, m := range other.early {
			if m.kind == voteMessage {
				p.send(m.kind, m.height, m.body)
			}
		}
	}
	n.core.Meet(link.Peer)
}

func (n *node) receive(m message) error {
	p := n.peers[m.peer]
	if p.gone {
		return nil
	}
	switch m.kind {
	case reportMessage:
		if heard := m.report; heard != nil && p.link != nil {
			heard.Keys = m.proven
			if len(heard.Unheard) > maxNamed {
				heard.Unheard, heard.HasAsked = nil, false
			}
			n.core.Hear(m.peer, *heard)
			n.keepLogFor(p.key, uint64(max(0, heard.Height)))
			n.clock.hear(m.peer, time.UnixMicro(heard.ClockUs), m.arrived)
			n.followSeats()
			n.hearDoubt(heard)
			if heard.Edition > n.offSite.edition && n.cfg.HasMoved != nil {
				n.cfg.HasMoved(heard.Edition)
			}
		}
	case collectMessage:
		n.courier.CollectAt(m.peer, m.height)
	case askMessage:
		if n.ballot != nil {
			n.answer(p, m.height, m.body)
		}
	case attestationMessage:
		if m.height > max(n.chain.height(), n.core.Proof().Height) {
			n.takeProof(hindsight.PassedOn+p.name, m.body)
		}
		return n.take(m)
	case decisionMessage:
		n.fetchAhead(m)
		return n.take(m)
	case signatureMessage:
		n.core.HearSigned(m.peer, m.height)
		fallthrough
	default:
		return n.take(m)
	}
	return nil
}

// take acts on a message about a block, or holds it until this node has reached that block.
func (n *node) take(m message) error {
	b, executed := n.ballot, m.kind == signatureMessage || m.kind == attestationMessage
	if b != nil && m.height == b.height && m.kind == attestationMessage {
		b.noteAttestation(m.body)
	}
	if b == nil || m.height > b.height || m.height == b.height && executed {
		n.peers[m.peer].hold(m)
		return nil
	}
	switch waiting := n.chain.waiting(m.height); {
	case m.kind == signatureMessage && waiting != nil:
		if waiting.takeSignature(m.body) {
			n.courier.Count(signatureParcel(m.height, m.body))
		}
	case m.kind == attestationMessage && waiting != nil:
		return waiting.takeAttestation(m.body)
	case m.kind == decisionMessage:
		return b.takeDecision(m)
	case m.kind == resultMessage && m.height == b.height:
		n.takeResult(m)
	case m.height < b.height || b.decision != nil:
	case m.kind == voteMessage:
		if vote, invalid := bft.DecodeVote(m.body); invalid == nil {
			n.takeVote(vote)
		}
	case m.kind == proposalMessage:
		taken := b.takeProposal(m, n.lastSync())
		if taken != nil {
			n.follow(taken.Block, m.peer)
		}
	case m.kind == draftMessage:
		b.takeDraft(m)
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

// takeEarly goes through the held messages again, if the height has changed.
func (n *node) takeEarly() error {
	if !n.earlyIsDue {
		return nil
	}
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
