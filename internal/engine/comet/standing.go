package comet

import "slices"

// report is what a node tells its peers when it connects, and whenever it changes.
type report struct {
	// Height is the last attested block in its store. It can give whole blocks from Oldest on.
	Height int64 `json:"height"`
	Oldest int64 `json:"oldest"`
	// Witness is false while the node knows that it may lack blocks that were shown to someone.
	Witness bool `json:"witness"`
	// Signing says that it takes part in deciding the next block.
	Signing bool `json:"signing"`
	// Keys are the addresses of the validator keys that it holds, and Proofs show that it does.
	Keys   [][]byte `json:"keys"`
	Proofs [][]byte `json:"proofs"`
	// ClockUs is its machine's clock.
	ClockUs int64 `json:"clock_us"`
}

// heard is what one peer has reported since this process started.
type heard struct {
	report
	connected bool
	first     int64
	// witnessed is the height in its first report as a witness, or -1.
	witnessed int64
}

// standing decides from peers' reports whether this node may sign and answer. It has no clock or lock.
//
// A node cannot tell an intact disk from an old copy, so every start is treated as a loss of memory.
// Whatever it signed before was signed at a height h whose parent a quorum had precommitted, and
// that quorum had h-2 attested. Peers that make a quorum with this node include one of them. So once
// it has every block that they had, all its forgotten signatures lie in the next two heights.
//
// A peer that claims too much only fails to count, like a silent one, so no claim needs a proof.
type standing struct {
	// marked is the height kept beside the keys: this node has signed or published that block.
	marked int64
	// maxLag is how many blocks it may fall behind and still answer.
	maxLag int64
	// awaited is how many peers must report while the last block is from rules version 1, and otherwise zero.
	// Such a block was shown as soon as one node had it, so no quorum can vouch for the ledger's height.
	awaited int

	peers map[string]*heard
	own   []address
	// height is the last attested block, and validators sign the next.
	height     int64
	validators map[address]bool

	// cleared is set once it has caught up. It may have signed heights up to doubtful before it started.
	cleared  bool
	doubtful int64
	// informed is set once every other validator has said which of those signatures it holds.
	informed bool
	lagging  bool
	reached  int
}

func newStanding(marked, maxLag int64) *standing {
	return &standing{marked: marked, maxLag: maxLag, peers: map[string]*heard{}}
}

// advance records a block, the validators of the next one and this node's keys.
func (s *standing) advance(height int64, validators, own []address) {
	s.height, s.own, s.validators = height, own, map[address]bool{}
	for _, validator := range validators {
		s.validators[validator] = true
	}
	s.judge()
}

func (s *standing) hear(peer string, r report) {
	p := s.peers[peer]
	if p == nil {
		p = &heard{first: r.Height, witnessed: -1}
		s.peers[peer] = p
	}
	if r.Witness && p.witnessed < 0 {
		p.witnessed = r.Height
	}
	p.connected, p.report = true, r
	s.judge()
}

func (s *standing) lose(peer string) {
	if p := s.peers[peer]; p != nil {
		p.connected = false
		s.judge()
	}
}

func (s *standing) judge() {
	size, self := len(s.validators), s.self()
	s.reached = self + s.count(func(p *heard) bool { return p.connected })
	// A block that it signed and lost may be one that no running peer saw decided. It helps witnesses to decide
	// that height again: one of them is locked on the block, and the watermark bars it from signing any other.
	if size == 0 || s.height+1 < s.marked {
		return
	}
	level := 0
	for _, p := range s.peers {
		if p.first <= s.height {
			level++
		}
	}
	everyone := !s.forgetful() && level >= s.awaited &&
		self+s.count(func(p *heard) bool { return p.first <= s.height }) == size
	witnesses := s.count(func(p *heard) bool { return p.witnessed >= 0 && p.witnessed <= s.height })
	lag := s.maxLag
	if s.lagging || !s.cleared {
		lag = 1
	}
	if !s.cleared && (everyone || 3*(self+witnesses) > 2*size) {
		s.cleared, s.doubtful = true, s.height+2
	}
	s.informed = s.informed || everyone

	// Over a third includes an honest validator. Fewer are believed if nobody else is in reach.
	ahead := s.count(func(p *heard) bool { return p.connected && p.Height > s.height+lag })
	s.lagging = 3*ahead > size || ahead > 0 && self+ahead == s.reached
}

// forgetful reports whether this node lacks a block that it once signed or published.
func (s *standing) forgetful() bool { return s.height < s.marked }

// witness reports whether others may rely on this node's height.
func (s *standing) witness() bool {
	return !s.forgetful() && (s.cleared || s.height > 0 && s.awaited == 0)
}

func (s *standing) self() int {
	if slices.ContainsFunc(s.own, func(a address) bool { return s.validators[a] }) {
		return 1
	}
	return 0
}

// others returns the other validators whose peers pass the test. A peer stands for one at most.
func (s *standing) others(test func(*heard) bool) map[address]bool {
	passed := map[address]bool{}
	for _, p := range s.peers {
		at := slices.IndexFunc(p.Keys, func(key []byte) bool {
			return s.validators[address(key)] && !slices.Contains(s.own, address(key))
		})
		if at >= 0 && test(p) {
			passed[address(p.Keys[at])] = true
		}
	}
	return passed
}

func (s *standing) count(test func(*heard) bool) int { return len(s.others(test)) }

// maySign reports whether this node may sign at a height, apart from the votes that peers hold.
// It sits out the doubtful heights unless it is informed or the ledger has stalled without it.
func (s *standing) maySign(height int64, stalled bool) bool {
	return s.cleared && !s.lagging && (height > s.doubtful || s.informed || stalled)
}

// mayAnswer is false while other validators are known to be ahead, or could be without this node's knowledge.
// Nothing is published before block 1, which holds the registry.
func (s *standing) mayAnswer() bool {
	size := len(s.validators)
	return s.cleared && !s.forgetful() && !s.lagging && 3*(size-s.reached) <= 2*size && s.height > 0
}

// isPast reports whether a peer has gone on, and can no longer give the next block whole.
func (s *standing) isPast(p *heard) bool {
	return p.connected && p.Height > s.height && p.Oldest > s.height+1
}

// tooFarBehind reports whether the next block is no longer to be had whole, so that the node must copy
// its peers' state. Over a third must say so, unless the node has no work to lose by it. That is a third of the
// validators, or of the nodes, whose keys may all have changed since this node's last block.
func (s *standing) tooFarBehind() bool {
	past, offered := 0, false
	for _, p := range s.peers {
		if s.isPast(p) {
			past++
		} else if p.connected && p.Height > s.height {
			offered = true
		}
	}
	size := len(s.validators)
	return past > 0 &&
		(3*s.count(s.isPast) > size || 3*past > max(size, len(s.peers)+1) || !offered && (!s.cleared || s.lagging))
}

// canFollow reports whether a quorum is within this node's reach without any copying.
func (s *standing) canFollow() bool {
	near := s.self() + s.count(func(p *heard) bool { return p.connected && !s.isPast(p) })
	return 3*near > 2*len(s.validators) && !s.tooFarBehind()
}
