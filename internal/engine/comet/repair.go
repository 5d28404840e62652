package comet

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// A request lists what its sender has by fingerprints, of which no signer can make two alike. Otherwise each node of a
// stalled set would be sent each vote of each round by every other, again and again.
const fingerprintBytes, maxFingerprints = 16, 16 << 10

func fingerprint(of []byte) string {
	sum := sha256.Sum256(of)
	return string(sum[:fingerprintBytes])
}

// A node keeps one proposal for each round, so the round names it.
func proposalPrint(round int32) string { return fingerprint(fmt.Append(nil, round)) }

// listing gives the fingerprints of proposals and votes, end to end.
func listing(proposals map[int32]offer, votes []decide.Vote) (listed []byte) {
	for round := range proposals {
		listed = append(listed, proposalPrint(round)...)
	}
	for _, vote := range votes {
		listed = append(listed, fingerprint(bft.EncodeVote(vote))...)
	}
	return listed[:min(len(listed), maxFingerprints*fingerprintBytes)]
}

// unlisted returns the proposals and votes that a listing lacks, as messages.
func unlisted(listed []byte, proposals map[int32]offer, votes []decide.Vote) (lacking []message) {
	has := map[string]bool{}
	for one := range slices.Chunk(listed, fingerprintBytes) {
		has[string(one)] = true
	}
	for round, offered := range proposals {
		if !has[proposalPrint(round)] {
			lacking = append(lacking, message{kind: proposalMessage, body: offered.encode()})
		}
	}
	for _, vote := range votes {
		if encoded := bft.EncodeVote(vote); !has[fingerprint(encoded)] {
			lacking = append(lacking, message{kind: voteMessage, body: encoded})
		}
	}
	return lacking
}

// ask has the peers send what this node lacks of a height.
func (n *node) ask(height int64) {
	var listed []byte
	if height == n.ballot.height {
		listed = listing(n.ballot.proposals, n.core.Votes().All())
	}
	n.broadcast(askMessage, height, listed)
}

// answer sends a peer all that this node has of a height, except what the peer has listed.
func (n *node) answer(p *peer, height int64, listed []byte) {
	if n.told.height == height && height > 0 {
		p.send(resultMessage, height, n.told.encoded)
	}
	if d := n.disk.recent.decision(height); d != nil {
		p.send(decisionMessage, height, d.encode())
	}
	if waiting := n.chain.waiting(height); waiting != nil && waiting.own != nil {
		p.send(signatureMessage, height, waiting.own)
	} else if attestation := n.attestationOf(height); attestation != nil {
		p.send(attestationMessage, height, attestation)
	} else if last := n.chain.attested(); height < last && n.attestationOf(last) != nil {
		p.send(attestationMessage, last, n.attestationOf(last)) // It proves that the peer must copy.
	}
	if b := n.ballot; height == b.height-1 && b.decision != nil && n.chain.waiting(height) != nil {
		p.send(decisionMessage, b.height, b.decision.encode()) // It shows that the peer may sign again.
	} else if height == b.height {
		for _, m := range unlisted(listed, b.proposals, n.core.Votes().All()) {
			p.send(m.kind, height, m.body)
		}
		for _, vote := range n.courier.Piled() {
			p.send(voteMessage, vote.Height, vote.Body)
		}
	}
}

// attestationOf returns nil but for the last few blocks, each of which it reads once. A peer that lacks an earlier
// attestation lacks the blocks after it too, and copies them all.
func (n *node) attestationOf(height int64) []byte {
	if last := n.chain.attested(); height < max(1, last-recentHeights) || height > last {
		return nil
	}
	kept := &n.attestations[height%int64(len(n.attestations))]
	if kept.height != height {
		// A node that is still copying its history lacks the block, and another peer answers.
		record, err := n.disk.store.Block(uint64(height))
		if err != nil {
			return nil
		}
		kept.height, kept.attestation = height, bytes.Clone(record.GetAttestation())
	}
	return kept.attestation
}

type keptAttestation struct {
	height      int64
	attestation []byte
}
