package comet

import (
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/courier"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// A collector adds three one-way trips to a block, and saves each of n validators about 3n-9 messages. So it is only
// for a proposer that has a quorum near it, and from the size at which each saves as many milliseconds of CPU as the
// block is later. See journal/large-sets.md.
const leastCollected = 25

func voteParcel(vote decide.Vote) courier.Message {
	m := courier.Message{Height: vote.Height, Round: vote.Round, Block: vote.Block, Body: bft.EncodeVote(vote)}
	if vote.Kind == decide.Precommit {
		m.Stage = courier.Precommits
	}
	return m
}

func signatureParcel(height int64, body []byte) courier.Message {
	return courier.Message{Stage: courier.Signatures, Height: height, Body: body}
}

func kindOf(parcel courier.Message) byte {
	if parcel.Stage == courier.Signatures {
		return signatureMessage
	}
	return voteMessage
}

// pile offers a message to the courier, on its link's goroutine.
func (n *node) pile(m message) (kept, enough bool) {
	parcel := signatureParcel(m.height, m.body)
	if m.kind == voteMessage {
		vote, err := bft.DecodeVote(m.body)
		if err != nil {
			return false, false
		}
		parcel = voteParcel(vote)
	} else if m.kind != signatureMessage {
		return false, false
	}
	parcel.Peer = m.peer
	return n.courier.Pile(parcel)
}

// follow shows the courier a valid proposal. It leaves alone a node that does not sign, which acts on the first
// signature that it hears.
func (n *node) follow(proposed *bft.Block, source int) {
	b, validators := n.ballot, len(n.chain.epoch.Turns)
	if n.machine == nil {
		return
	}
	first := n.courier.Open(time.Now(), courier.Proposal{
		Height: b.height, Round: proposed.Round, Block: proposed.ID, Validators: validators, Source: source,
		Stall: n.chain.pacer.Patience() / 4,
	})
	if !first {
		return
	}
	for _, vote := range n.core.Votes().All() {
		n.courier.Count(voteParcel(vote))
	}
	if source == courier.Self && validators >= leastCollected && n.hasNearQuorum() {
		n.courier.CollectAt(courier.Self, b.height)
		n.broadcast(collectMessage, b.height, nil)
	}
}

func (n *node) hasNearQuorum() bool {
	trip, known := n.quorumTrip()
	return known && trip <= nearby
}

// dispatch sends one of this node's own votes or signatures.
func (n *node) dispatch(parcel courier.Message) { n.deliver(n.courier.Address(time.Now(), parcel)) }

// deliver goes peer by peer, so that each gets one write.
func (n *node) deliver(parcels ...courier.Message) {
	for i, p := range n.peers {
		for _, parcel := range parcels {
			if parcel.Peer == i || parcel.Peer == courier.Everyone {
				p.send(kindOf(parcel), parcel.Height, parcel.Body)
			}
		}
	}
}

// passParcels sends and takes all that the courier has ready.
func (n *node) passParcels() error {
	for {
		take, send := n.courier.Next(time.Now())
		n.deliver(send...)
		if len(take) == 0 {
			return nil
		}
		n.checkTogether(take)
		for _, parcel := range take {
			m := message{kind: kindOf(parcel), height: parcel.Height, body: parcel.Body, peer: parcel.Peer}
			if err := n.receive(m); err != nil {
				return err
			}
		}
	}
}

func (n *node) checkTogether(parcels []courier.Message) {
	var votes []decide.Vote
	for _, parcel := range parcels {
		if parcel.Height == n.ballot.height && parcel.Stage != courier.Signatures {
			vote, _ := bft.DecodeVote(parcel.Body) // it was decoded to be piled
			votes = append(votes, vote)
		}
	}
	n.chain.epoch.CheckTogether(votes)
}
