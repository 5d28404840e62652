package decide

import (
	"fmt"
	"strings"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const (
	// reportEvery keeps the peers' view of this node's clock fresh while there are no blocks. An idle node with a
	// steady clock has only its drift to tell.
	reportEvery, idleReportEvery = 2 * time.Second, time.Minute
	// explainAfter is how long a node makes no progress before it logs why it does not answer.
	explainAfter = 2 * time.Second
)

// Report is what a node tells its peers when it connects, and whenever it changes. The caller fills in Oldest, Proofs,
// Signed, ClockUs, InDoubt and Compares.
type Report struct {
	// Height is the last attested block in its store. It can give whole blocks from Oldest on.
	Height int64 `json:"height"`
	Oldest int64 `json:"oldest"`
	// Decided is the last block that it has run. Another node may have shown that one already.
	Decided int64 `json:"decided"`
	// Last is the last block that it holds.
	Last Dated `json:"last"`
	// Witness is false while the node knows that it may lack blocks that were shown to someone.
	Witness bool `json:"witness"`
	// OneShort says that the only such block is the next, which it has signed.
	OneShort bool `json:"one_short"`
	// Searching says that it has yet to find out whether there are later blocks. It is then neither of those.
	Searching bool `json:"searching,omitempty"`
	// InDoubt says that it has gone on from a cold start without the answers of some other ledgers.
	InDoubt bool `json:"in_doubt,omitempty"`
	// Unheard names those that it still lacks. HasAsked says that it doubts no others.
	Unheard  []string `json:"unheard,omitempty"`
	HasAsked bool     `json:"has_asked,omitempty"`
	// UnheardSinceMs is when it began to lack those.
	UnheardSinceMs int64 `json:"unheard_since_ms,omitempty"`
	// Signing says that it takes part in deciding the next block.
	Signing bool `json:"signing"`
	// Late says that it has lately had its blocks well after a quorum, and is not to be waited for as a proposer.
	Late bool `json:"late,omitempty"`
	// Keys are the addresses of the validator keys that it holds, and Proofs show that it does.
	Keys   [][]byte `json:"keys"`
	Proofs [][]byte `json:"proofs"`
	// Signed is the number of the last step that it has signed or passed, and Passed of the last that it has passed.
	Signed uint64 `json:"signed"`
	Passed uint64 `json:"passed"`
	// ClockUs is its machine's clock.
	ClockUs int64 `json:"clock_us"`
	// LiftsTo, if set, is the rules to which it is ready to lift a ledger that is under older ones.
	LiftsTo uint32 `json:"lifts_to,omitempty"`
	// Lifted, if set, is the block that it has agreed to lift. Its result there is not an earlier release's.
	Lifted int64 `json:"lifted,omitempty"`
	// Edition is that of its archive.
	Edition uint64 `json:"edition,omitempty"`
	// Wanted, if set, is a height that it needs the ledger to reach, even with empty blocks.
	Wanted int64 `json:"wanted,omitempty"`
	// Compares says that it tells its trials' results, as 0.7.0 does not.
	Compares bool `json:"compares,omitempty"`
	// CoreWait is as in Ballot.
	CoreWait time.Duration `json:"core_wait_ns,omitempty"`
}

// Dated is a decided block's height and time. The time is zero if it is unknown.
type Dated struct {
	Height int64 `json:"height"`
	TimeMs int64 `json:"time_ms"`
}

// told is what a node last told its peers and its operator, and when.
type told struct {
	news                    news
	reason                  string
	reportedAt, reasonSince time.Time
}

// news is all that makes a report go out at once if it changes.
type news struct {
	height, wanted             int64
	witness, oneShort, signing bool
	searching, late            bool
	keys                       int
	passed                     Step
	liftsTo                    uint32
	unheard                    int
	hasAsked                   bool
}

// Meet says that a peer has connected. It is owed a report.
func (n *Node) Meet(peer int) { n.peers[peer].linked, n.told.reportedAt = true, time.Time{} }

// report tells the peers how this node stands, if that has changed or they have not heard for a while.
func (n *Node) report() {
	if n.facts.Held != "" {
		return
	}
	now := news{
		n.height, n.wanted(), n.witness(), n.oneShort(), n.signing, n.isSearching(), n.facts.Late, len(n.own),
		n.passed, n.facts.LiftsTo, len(n.facts.Unheard), n.facts.HasAsked,
	}
	every := max(reportEvery, 3*n.cfg.Interval/2)
	if n.Idle() && n.answering && n.facts.Attested == n.facts.Height && n.facts.ClockSteady {
		every = idleReportEvery
	}
	if now == n.told.news && !n.due(n.told.reportedAt.Add(every)) {
		return
	}
	n.told.news, n.told.reportedAt = now, n.facts.Now
	r := Report{
		Height: n.height, Decided: max(n.facts.Height, n.marked), Witness: now.witness, OneShort: now.oneShort,
		Searching: now.searching, Signing: n.signing, Passed: n.passed.Number(), Last: n.last, LiftsTo: now.liftsTo,
		Wanted: now.wanted, CoreWait: n.coreWait, Late: now.late, Unheard: n.facts.Unheard, HasAsked: now.hasAsked,
	}
	for _, key := range n.own {
		r.Keys = append(r.Keys, []byte(key))
	}
	n.do(r)
}

// explain tells the operator why the node does not answer. Once a reason has lasted it is logged, and its proof is
// shown to the peers, who may be out of its source's reach.
func (n *Node) explain() {
	t, reason := &n.told, n.obstacle()
	if reason != t.reason {
		t.reason, t.reasonSince = reason, n.facts.Now
		n.do(Explain{Reason: reason})
	}
	if reason == "" || t.reasonSince.IsZero() || !n.due(t.reasonSince.Add(explainAfter)) {
		return
	}
	t.reasonSince = time.Time{}
	n.do(Explain{Reason: reason, Lasted: true})
	if n.proven > 0 {
		n.do(n.proof)
	}
}

func (n *Node) obstacle() string {
	const remedy = "; it waits to copy the blocks from enough of the nodes, and if fewer have them, " +
		"`ferry restore` brings the ledger back from one node's data"
	if n.answering {
		return ""
	}
	stored, absent := n.facts.Height, n.names(func(p *peer) bool { return !p.linked })
	lacks := n.proven > 0 || max(n.cfg.Marked, n.cfg.Traced) > stored && n.facts.Unlifted == ""
	switch {
	case n.facts.Held != "":
		return n.facts.Held
	case n.facts.Disputed != "":
		return n.facts.Disputed
	case n.isForsaken():
		return "the other validators have gone on with another history than this node's: see \"Frozen peer\" in " +
			"docs/on-call/runbook.md"
	case lacks && n.isOffered():
		return n.catchingUp()
	case n.proven > 0:
		return n.proof.Explain(uint64(stored)) + remedy
	case n.cfg.Marked > stored && n.facts.Unlifted == "":
		return fmt.Sprintf("its watermark shows that it signed block %d, and its data has only %d blocks", n.cfg.Marked,
			stored) + remedy
	case n.cfg.Traced > stored:
		return fmt.Sprintf("its machine remembers signing block %d, and its data has only %d blocks", n.cfg.Traced,
			stored) + remedy + "; if those blocks were of a false history, use `ferry vouch`"
	case n.isSearching() && n.unanswered != "":
		return n.unanswered
	case n.facts.Unlifted != "":
		return n.facts.Unlifted
	case n.isHeldByAClaim():
		return "it has no blocks, and only " + strings.Join(n.names(hasClaimed), ", ") + " has claimed any" + remedy +
			"; if the ledger is new, that claim is false, and block 1 waits until its node is mended, or is named " +
			"with `ferry proceed LEDGER --without NODE`"
	case len(absent) > 0 && stored == 0 && !n.cleared:
		return "it has heard from too few validators to know that it is up to date; start or reconnect " +
			strings.Join(absent, ", ") + ", or if the ledger is new, name them with " +
			"`ferry proceed LEDGER --without NODE,...`"
	case len(absent) > 0 && !n.lagging && !n.mayAnswer():
		return "it has heard from too few validators to know that it is up to date; start or reconnect " +
			strings.Join(absent, ", ")
	case n.facts.Uncopied != "" && n.ballot != nil:
		return n.facts.Uncopied
	}
	return n.catchingUp()
}

// catchingUp names no block while the node copies, since the facts then stand still.
func (n *Node) catchingUp() string {
	if n.ballot == nil {
		return "it is catching up, by copying from the other nodes"
	}
	return fmt.Sprint("it is catching up, and has block ", n.facts.Height)
}

// isOffered reports whether enough validators have later blocks for this node to get them with no help.
func (n *Node) isOffered() bool {
	return quorum.OverAThird(n.count(func(p *peer) bool { return p.connected && p.Height > n.height }), len(n.turns))
}

func hasClaimed(p *peer) bool { return p.first > 0 }

// isHeldByAClaim reports whether a quorum is empty, while too few to be believed say that there are blocks.
func (n *Node) isHeldByAClaim() bool {
	empty := n.selves() + n.count(func(p *peer) bool { return !hasClaimed(p) })
	return n.facts.Height == 0 && !n.cleared && n.count(hasClaimed) > 0 && quorum.OverTwoThirds(empty, len(n.turns))
}

// Health counts the validators and those that sign, and names the nodes that do not. It allocates nothing while
// all sign.
func (n *Node) Health() (validators, signing int, idle []string) {
	idle = n.names(func(p *peer) bool { return !isSigning(p) })
	if n.signing {
		return len(n.turns), n.signers + 1, idle
	}
	return len(n.turns), n.signers, append([]string{n.cfg.Name}, idle...)
}

// IsLevel reports whether the node has caught up, and is in touch with a quorum that has not left it behind.
func (n *Node) IsLevel() bool {
	return n.cleared && !n.lagging && quorum.OverTwoThirds(n.reached, len(n.turns))
}

func (n *Node) names(test func(*peer) bool) (names []string) {
	for i, p := range n.peers {
		if !p.gone && test(p) {
			names = append(names, n.cfg.Peers[i])
		}
	}
	return names
}
