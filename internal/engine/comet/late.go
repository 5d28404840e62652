package comet

import (
	"sync"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// lateLook spaces the looks at a node that is late and behind, for relays that have come since the last.
const lateLook = 100 * time.Millisecond

// lateness finds out whether this node is late. It does not rest on the driver, which on a slow node is busy with a
// block for most of the time. It is safe for concurrent use.
type lateness struct {
	// sendAway is called now and then, while the node is late and lacks a block.
	sendAway func()

	mu    sync.Mutex
	seats decide.Seats
	// heights are the peers' last attested blocks, by their places, and own is this node's.
	heights map[int]int64
	own     int64
	account decide.Lateness
	// timer is nil unless the node is behind.
	timer *time.Timer
}

func (l *lateness) setSeats(seats decide.Seats) { l.note(func() { l.seats = seats }) }

// hear takes zero for a peer whose link has ended.
func (l *lateness) hear(peer int, height int64) {
	l.note(func() {
		if l.heights == nil {
			l.heights = map[int]int64{}
		}
		l.heights[peer] = height
	})
}

func (l *lateness) reach(height int64) { l.note(func() { l.own = height }) }

func (l *lateness) isLate() bool {
	late, _ := l.note(func() {})
	return late
}

func (l *lateness) isBehind() bool {
	_, behind := l.note(func() {})
	return behind
}

// isPassed reports whether a quorum has a block, without this node.
func (l *lateness) isPassed(height int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quorumHeight() >= height
}

func (l *lateness) quorumHeight() int64 {
	return l.seats.QuorumHeight(func(peer int) int64 { return l.heights[peer] })
}

func (l *lateness) note(change func()) (late, behind bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	behind = l.quorumHeight() > l.own
	late = l.account.Note(time.Now(), behind)
	switch {
	case behind && l.timer == nil:
		l.timer = time.AfterFunc(max(l.account.Left(), lateLook), l.look)
	case !behind && l.timer != nil:
		l.timer.Stop()
		l.timer = nil
	}
	return late, behind
}

func (l *lateness) look() {
	if late, behind := l.note(func() { l.timer = nil }); late && behind {
		l.sendAway()
	}
}

func (n *node) sendRelaysAway() {
	if n.cfg.keepsRelays {
		return
	}
	if sent := n.host.SendRelaysAway(); sent > 0 {
		n.cfg.Logger.Info("slower than the other nodes, so sending relays to them", "streams", sent)
	}
}

// takeHeldAttestation is for a block that a quorum attested before this node had run it. It reports whether what the
// peers have sent makes an attestation. The block then needs neither this node's signature nor its copy in the archive.
func (n *node) takeHeldAttestation(block *unattested) bool {
	if !n.lateness.isPassed(block.height()) {
		return false
	}
	for _, p := range n.peers {
		for _, m := range p.early {
			if m.height == block.height() && m.kind == signatureMessage {
				block.takeSignature(m.body)
			} else if m.height == block.height() && m.kind == attestationMessage {
				_ = block.takeAttestation(m.body) // The message is still held, and fails again in its turn.
			}
		}
	}
	return block.attestation != nil
}
