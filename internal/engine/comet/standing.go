package comet

import "slices"

// address is CometBFT's name for a validator key, as a string so that it can be compared.
type address string

// report is what a node tells its peers when it connects and after each block.
type report struct {
	// Height is the last block in its store.
	Height int64 `json:"height"`
	// Witness is false while the node knows that it has forgotten blocks.
	Witness bool `json:"witness"`
	// Keys are the addresses of the validator keys that it holds.
	Keys [][]byte `json:"keys"`
	// Votes are all that it holds for the next height. Only a connection's first report has them.
	Votes [][]byte `json:"votes,omitempty"`
	// Proposed is the number of rounds of the next height for which it may have seen a proposal.
	Proposed int32 `json:"proposed,omitempty"`
}

// heard is what one peer has reported since this process started.
type heard struct {
	keys      []address
	connected bool
	first     int64
	latest    int64
	// witnessed is the height in its first report as a witness, or -1.
	witnessed int64
}

// standing decides from peers' reports whether this node may sign and answer. It has no clock or lock.
//
// A node cannot tell an intact disk from an old copy, so every start is treated as a loss of memory.
// Whatever it signed before was signed at a height h whose parent a quorum had precommitted, and
// that quorum had stored h-2. Peers that make a quorum with this node include one of them. So once
// it has every block that they had, all its forgotten signatures lie in the next two heights.
//
// A peer that claims too much only fails to count, like a silent one, so no claim needs a proof.
type standing struct {
	// attested is the height kept beside the keys: this node has published that block.
	attested int64
	// maxLag is how many blocks it may fall behind and still answer.
	maxLag int64

	peers map[string]*heard
	own   []address
	// height is the last block executed, and validators sign the next.
	height     int64
	validators []address

	// cleared is set once it has caught up. It may have signed heights up to doubtful before it started.
	cleared  bool
	doubtful int64
	// informed is set once every other validator has said which of those signatures it holds.
	informed bool
	lagging  bool
}

func newStanding(attested, maxLag int64) *standing {
	return &standing{attested: attested, maxLag: maxLag, peers: map[string]*heard{}}
}

// advance records a block, the validators of the next one and this node's keys.
func (s *standing) advance(height int64, validators, own []address) {
	s.height, s.validators, s.own = height, validators, own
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
	p.connected, p.latest, p.keys = true, r.Height, p.keys[:0]
	for _, key := range r.Keys {
		p.keys = append(p.keys, address(key))
	}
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
	if size == 0 || s.forgetful() {
		return
	}
	everyone := self+s.count(func(p *heard) bool { return p.first <= s.height }) == size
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
	ahead := s.count(func(p *heard) bool { return p.connected && p.latest > s.height+lag })
	s.lagging = 3*ahead > size || ahead > 0 && self+ahead == s.reachable()
}

// forgetful reports whether this node lacks a block that it once published.
func (s *standing) forgetful() bool { return s.height < s.attested }

func (s *standing) self() int {
	if slices.ContainsFunc(s.own, func(a address) bool { return slices.Contains(s.validators, a) }) {
		return 1
	}
	return 0
}

// count returns how many other validators are peers that pass the test. A peer stands for one at most.
func (s *standing) count(test func(*heard) bool) int {
	counted := map[*heard]bool{}
	for _, validator := range s.validators {
		if slices.Contains(s.own, validator) {
			continue
		}
		for _, p := range s.peers {
			if !counted[p] && test(p) && slices.Contains(p.keys, validator) {
				counted[p] = true
				break
			}
		}
	}
	return len(counted)
}

func (s *standing) reachable() int {
	return s.self() + s.count(func(p *heard) bool { return p.connected })
}

// maySign reports whether this node may sign at a height, apart from the votes that peers hold.
// It sits out the doubtful heights unless it is informed or the ledger has stalled without it.
func (s *standing) maySign(height int64, stalled bool) bool {
	return s.cleared && !s.lagging && (height > s.doubtful || s.informed || stalled)
}

// mayAnswer is false while other validators are known to be ahead, or could be without this node's knowledge.
func (s *standing) mayAnswer() bool {
	size := len(s.validators)
	unreachable := size - s.reachable()
	// What it has published is one block behind what it has executed, and never goes back.
	// Nothing is published before block 1, which holds the registry.
	return s.cleared && !s.lagging && 3*unreachable <= 2*size && s.height > max(s.attested, 1)
}

func (s *standing) connected() (peers int) {
	for _, p := range s.peers {
		if p.connected {
			peers++
		}
	}
	return peers
}
