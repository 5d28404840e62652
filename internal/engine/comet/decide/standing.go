package decide

import (
	"math"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const (
	// noTurn is that of a peer which stands for no other validator.
	noTurn = -1
	// unasked is the searchedFrom of a node that has no search.
	unasked = math.MaxInt64
)

// peer is what one other node has reported since this process started.
type peer struct {
	Report
	// It is linked while its link is up, and connected once it has reported on that. heard says that it ever has.
	linked, connected, heard bool
	// first is the height in its first report, and decided the last that it has said is decided, on this link.
	first, decided int64
	// testimony is its first report as a witness, or else its first as one block short, or nil.
	testimony *Report
	// turn is that of the other validator that it stands for. It stands for one at most.
	turn int
	// parted says that its last block was of another history, when this node could last tell on this link.
	parted bool
	// silent says that it seems to have hung, though its link is up.
	silent bool
	// excused says that the operator has named it as absent. That counts only before block 1.
	excused bool
	// gone says that its place is empty.
	gone bool
	// result is that of its latest trial.
	result Result
}

// standing decides from peers' reports whether this node may sign and answer.
//
// A node cannot tell an intact disk from an old copy, so every start is treated as a loss of memory.
// Whatever it signed before was signed at a height h whose parent a quorum had precommitted, and
// that quorum had h-2 attested. Peers that make a quorum with this node include one of them. So once
// it has every block that they had, all its forgotten signatures lie in the next two heights. Likewise it entered
// no round there until a quorum had reached the one before, so the same peers bound its rounds.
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
	// early is set for the moment after a start in which a peer that runs may not yet have connected.
	early bool
	// searching is set until the sources have said whether they have later blocks than searchedFrom.
	searching    bool
	searchedFrom int64
	// advanced says that it has got further since advancedAt.
	advanced   bool
	advancedAt time.Time
	// proven is the height of a block that is attested and that this node lacks, or zero.
	proven int64

	peers []*peer
	own   []Address
	// height is the last attested block, and turns are the validators of the next.
	height int64
	turns  Turns
	turnOf map[Address]int
	// last is the last decided block.
	last Dated

	// cleared is set once it has caught up. It may have signed heights up to doubtful before it started.
	cleared  bool
	doubtful int64
	// current is set once it has every block that anyone can have shown before it started.
	current bool
	lagging bool
	// lastRun is how long the last block took to run, and runsIn the less of that and the one before.
	lastRun, runsIn time.Duration
	// reached counts the validators in touch, with this node, and signers the others that sign.
	reached, signers int
}

func newStanding(peers int, marked, maxLag int64) standing {
	s := standing{marked: marked, maxLag: maxLag, searchedFrom: unasked}
	for range peers {
		s.peers = append(s.peers, &peer{turn: noTurn})
	}
	return s
}

// advance records a block, the validators of the next one and this node's keys.
func (s *standing) advance(height int64, turns Turns, own []Address) {
	s.height, s.advanced = height, s.advanced || height > s.height
	if !slices.Equal(turns, s.turns) || !slices.Equal(own, s.own) {
		s.turns, s.own, s.turnOf = turns, own, map[Address]int{}
		for turn, validator := range turns {
			s.turnOf[validator] = turn
		}
		for _, p := range s.peers {
			s.seat(p)
		}
	}
	s.judge()
}

func (s *standing) seat(p *peer) {
	p.turn = noTurn
	for _, key := range p.Keys {
		if turn, inSet := s.turnOf[Address(key)]; inSet && !s.holds(Address(key)) {
			p.turn = turn
			return
		}
	}
}

// Hear takes a peer's report.
func (s *standing) Hear(from int, r Report) {
	p := s.peers[from]
	// Block 1 needs everyone, so a false claim must not outlast its node's mending. Any report could have been the
	// first to arrive.
	if !p.heard || max(s.height, r.Height, r.Decided) == 0 {
		p.first = r.Height
	}
	if r.OneShort && p.testimony == nil || r.Witness && (p.testimony == nil || !p.testimony.Witness) {
		p.testimony = &r
	}
	p.Report, p.connected, p.heard, p.decided = r, true, true, max(p.decided, r.Height)
	// Within one history, each block is dated after the one before.
	if theirs, own := r.Last, s.last; theirs.Height <= own.Height && theirs.TimeMs != 0 && own.TimeMs != 0 {
		p.parted = theirs != own && (theirs.Height == own.Height || theirs.TimeMs > own.TimeMs)
	}
	s.seat(p)
	s.judge()
}

// Heard returns the last report of a peer, if it is connected.
func (s *standing) Heard(from int) (_ Report, connected bool) {
	return s.peers[from].Report, s.peers[from].connected
}

// Lose says that a peer's link has ended.
func (s *standing) Lose(from int) {
	p := s.peers[from]
	p.linked, p.connected, p.parted, p.decided = false, false, false, 0
	s.judge()
}

func (s *standing) judge() {
	size, self := len(s.turns), s.selves()
	s.reached = self + s.count(isConnected)
	s.signers = s.count(isSigning)
	// A block that it signed and lost may be one that no running peer saw decided. It helps witnesses to decide
	// that height again: one of them is locked on the block, and the watermark bars it from signing any other.
	if size == 0 || s.height+1 < s.marked || s.isSearching() {
		return
	}
	level := 0
	for _, p := range s.peers {
		if p.heard && p.first <= s.height {
			level++
		}
	}
	everyone := !s.forgetful() && level >= s.awaited &&
		self+s.count(func(p *peer) bool { return p.first <= s.height && !p.Searching }) == size
	witnessed := s.quorumTestifies(func(r *Report) bool { return r.Height <= s.height })
	lag := s.maxLag
	if s.lagging || !s.cleared {
		lag = 1
	}
	caughtUp := everyone || s.foundsWithoutTheExcused() || witnessed && (!s.early || s.isRunning())
	if !s.cleared && caughtUp && s.proven == 0 {
		s.cleared, s.doubtful = true, s.height+2
	}
	s.current = s.current || s.quorumTestifies(func(r *Report) bool { return r.Decided <= s.height })

	// Over a third includes an honest validator. Fewer are believed if nobody else is in reach.
	ahead := s.count(func(p *peer) bool { return p.connected && p.Height > s.height+lag })
	s.lagging = quorum.OverAThird(ahead, size) || ahead > 0 && self+ahead == s.reached
}

// foundsWithoutTheExcused reports whether a quorum is empty, and the operator has named every other node. No bare
// quorum will do, since an absent node may hold the only copy of the ledger.
func (s *standing) foundsWithoutTheExcused() bool {
	return s.height == 0 && !s.forgetful() && !slices.ContainsFunc(s.peers, holdsUpFounding) &&
		quorum.OverTwoThirds(s.selves()+s.count(isEmpty), len(s.turns))
}

func isEmpty(p *peer) bool { return p.heard && p.first == 0 && !p.Searching }

func holdsUpFounding(p *peer) bool { return !p.gone && !p.excused && !isEmpty(p) }

// isRunning reports whether an honest validator is signing, and so has been through a start of its own.
func (s *standing) isRunning() bool { return quorum.OverAThird(s.signers, len(s.turns)) }

// isSearching reports whether the node has yet to learn, from its siblings or elsewhere, if there are later blocks.
func (s *standing) isSearching() bool {
	return (s.searching || s.hasOutgrownSearch()) && !s.cleared && !s.isVouchedFor()
}

// isVouchedFor reports whether the start is warm: a sound validator is past its own search, and this node has every
// block that it had. Each report is fresh, since it came on a link whose handshake this process took part in.
func (s *standing) isVouchedFor() bool {
	vouches := func(p *peer) bool { return p.testimony != nil && p.testimony.Height <= s.height }
	return quorum.OverAThird(s.count(vouches), len(s.turns))
}

// mayBeVouchedFor reports whether it may only be a matter of time. Validators that stay away while a quorum is in touch
// are not waited for.
func (s *standing) mayBeVouchedFor() bool {
	size, may := len(s.turns), s.count(func(p *peer) bool { return p.testimony != nil })
	if s.early || s.reached < quorum.Threshold(size) {
		may += size - s.selves() - s.count(func(p *peer) bool { return p.heard })
	}
	return quorum.OverAThird(may, size)
}

// hasOutgrownSearch reports whether the node has every block that it was shown, and more than it had when it asked.
func (s *standing) hasOutgrownSearch() bool { return s.height > s.searchedFrom && s.proven <= s.height }

func isConnected(p *peer) bool { return p.connected }

func isSigning(p *peer) bool { return p.connected && p.Signing }

// quorumTestifies reports whether witnesses that make a quorum with this node all pass a test.
//
// A peer that is one block short bounds this node's past as well as one that has that block unattested. Such
// peers count while no more validators have lost a block than may fail.
func (s *standing) quorumTestifies(test func(*Report) bool) bool {
	size := len(s.turns)
	passes := func(p *peer) bool { return p.testimony != nil && test(p.testimony) }
	witnesses := s.count(func(p *peer) bool { return passes(p) && p.testimony.Witness })
	if !s.forgetful() {
		witnesses = min(s.count(passes), witnesses+quorum.Faulty(size))
	}
	return quorum.OverTwoThirds(s.selves()+witnesses, size)
}

// isFresh reports whether this node cannot have signed in a round before it started: a quorum had not reached the
// round before. Round 0 may be signed with no record, so every node is taken to have reached that.
func (s *standing) isFresh(height int64, round int32) bool {
	if round < 2 {
		return false
	}
	before := Step{height, round - 1, Proposal}.Number()
	return s.quorumTestifies(func(r *Report) bool { return r.Signed < before })
}

// lacksSigners reports whether the other validators are too few to decide a block.
func (s *standing) lacksSigners() bool {
	size := len(s.turns)
	allAreKnown := !s.early || s.reached == size
	return allAreKnown && !quorum.OverTwoThirds(s.signers, size)
}

// forgetful reports whether this node lacks a block that it once signed or published.
func (s *standing) forgetful() bool { return s.height < s.marked }

// witness reports whether others may rely on this node's height.
func (s *standing) witness() bool {
	return !s.isSearching() && !s.forgetful() && (s.cleared || s.height > 0 && s.awaited == 0 && s.proven <= s.height)
}

// oneShort reports whether the only block that it is known to have lost is the next.
func (s *standing) oneShort() bool {
	return !s.isSearching() && s.height+1 == s.marked && s.awaited == 0 && s.proven <= s.marked
}

func (s *standing) holds(validator Address) bool { return slices.Contains(s.own, validator) }

// selves is 1 if this node is a validator.
func (s *standing) selves() int {
	for _, key := range s.own {
		if _, inSet := s.turnOf[key]; inSet {
			return 1
		}
	}
	return 0
}

// others marks, by their turns, the other validators whose peers pass the test.
func (s *standing) others(test func(*peer) bool) []bool {
	passed := make([]bool, len(s.turns))
	for _, p := range s.peers {
		if p.turn != noTurn && test(p) {
			passed[p.turn] = true
		}
	}
	return passed
}

func (s *standing) count(test func(*peer) bool) int { return marked(s.others(test)) }

func marked(turns []bool) (count int) {
	for _, passed := range turns {
		if passed {
			count++
		}
	}
	return count
}

// maySign reports whether this node may sign at a height, apart from the votes that peers hold.
//
// At the doubtful heights it signs only in a fresh round: a peer can forget or hide a vote.
func (s *standing) maySign(height int64, inFreshRound bool) bool {
	cannotRepeat := height > s.doubtful || inFreshRound
	return s.cleared && !s.lagging && height > s.proven && cannotRepeat
}

// mayAnswer is false while other validators are known to be ahead, or could be without this node's knowledge.
// Nothing is published before block 1, which holds the registry.
func (s *standing) mayAnswer() bool {
	size := len(s.turns)
	caughtUp := s.cleared && s.current && !s.forgetful() && !s.lagging
	return caughtUp && !quorum.OverTwoThirds(size-s.reached, size) && s.height > 0 && !s.isForsaken()
}

// isForsaken reports whether an honest validator has another history than this node, as after the ledger was put back
// without it. Either their blocks' times show that, or a quorum is deciding a height that a quorum has long attested.
func (s *standing) isForsaken() bool {
	size := len(s.turns)
	redoes := func(p *peer) bool { return isSigning(p) && max(p.Height, p.Decided) < s.height-s.maxLag }
	return quorum.OverAThird(s.count(func(p *peer) bool { return p.parted }), size) ||
		quorum.OverTwoThirds(s.count(redoes), size)
}

// isPast reports whether a peer has gone on, and can no longer give the next block whole.
func (s *standing) isPast(p *peer) bool {
	return p.connected && p.Height > s.height && p.Oldest > s.height+1
}

// offersNext reports whether a peer that is not past has the next block. One that has lost its data still reports its
// watermark as decided, which is then far beyond its height.
//
// A block that the peer has only run is no offer once a later one is proved. Its attestation is then with those who
// have gone on, and the two nodes would wait for each other's.
func (s *standing) offersNext(p *peer) bool {
	hasRunIt := p.Height == s.height && p.Decided == s.height+1
	return p.connected && (p.Height > s.height || hasRunIt && s.proven <= p.Decided)
}

// awaitsAttestation reports whether a peer has run one of this node's last blocks, and lacks its attestation. A node
// that copies gives none, and may not be cleared until that peer has it.
func (s *standing) awaitsAttestation(p *peer) bool {
	return p.connected && p.Decided == p.Height+1 && p.Decided <= s.height && p.Decided >= s.height-1
}

// tooFarBehind reports whether the next block is no longer to be had whole, so that the node must copy
// from its peers, or is not worth running. Over a third must say so, unless the node has no work to lose by it.
func (s *standing) tooFarBehind() bool {
	hasWork := func(p *peer) bool { return !s.isPast(p) && (s.offersNext(p) || s.awaitsAttestation(p)) }
	if s.isOutpaced() {
		return true
	}
	if !slices.ContainsFunc(s.peers, s.isPast) {
		return false
	}
	return s.isLeftBehind(s.isPast) || !slices.ContainsFunc(s.peers, hasWork) && (!s.cleared || s.lagging)
}

// isLeftBehind reports whether over a third of the validators are past, or of the nodes, whose keys may all have
// changed since this node's last block. Any number of spares may lie, so they need a proof to outweigh a quorum.
func (s *standing) isLeftBehind(isPast func(*peer) bool) bool {
	if s.isQuorumNear() && s.proven <= s.height {
		return false
	}
	nodes, past := 1, 0
	for _, p := range s.peers {
		if p.heard {
			nodes++
		}
		if isPast(p) {
			past++
		}
	}
	size := len(s.turns)
	mayLie := quorum.Faulty(size) + min(quorum.Faulty(size), max(0, nodes-size))
	return quorum.OverAThird(s.count(isPast), size) || quorum.OverAThird(past, max(size, nodes)) && past > mayLie
}

// canFollow reports whether a quorum is within this node's reach without any copying.
func (s *standing) canFollow() bool { return s.isQuorumNear() && !s.tooFarBehind() }

func (s *standing) isQuorumNear() bool {
	near := s.selves() + s.count(func(p *peer) bool { return p.connected && !s.isPast(p) })
	return quorum.OverTwoThirds(near, len(s.turns))
}
