package decide

import "time"

// Outlook is what a machine needs to know to set its timeouts. It does not change once it is made.
type Outlook struct {
	Turns Turns
	// Self is the validator that the machine signs as.
	Self     Address
	Slot     time.Time
	Patience time.Duration
	// Held is the longest that this node has held a prevote at the height. Others may be that far behind it.
	Held time.Duration
	// Absent has the validators whose proposals are not worth waiting for.
	Absent map[Address]bool
}

// Stage is how far a machine has come.
type Stage struct {
	Height int64
	Round  int32
	// Prompted is false at an epoch's first height, where the machine does not wait for the word to begin.
	Prompted bool
	// Begun says that it has started this round's wait for a proposal.
	Begun bool
	// Unbacked says that it has precommitted, and that no block has a quorum's prevotes in this round.
	Unbacked bool
	// Sync is how long its last sync took.
	Sync time.Duration
}

// ProposerSyncs is how many a proposal may wait for after round 0: the log's, the last signature's and its own.
const ProposerSyncs = 3

// Timeouts are the waits for the next proposal, and for the last of a round's prevotes and precommits.
type Timeouts struct{ Proposal, Prevotes, Precommits time.Duration }

// Timeouts gives the waits of the steps that may come next. In its first pass over the validators a height
// wastes no time on a round that cannot succeed. After that every wait grows, as consensus needs in order to end.
func (o *Outlook) Timeouts(now time.Time, at Stage) Timeouts {
	next, rounds := at.Round, time.Duration(1+at.Round)
	if at.Begun {
		next++
	}
	waits := Timeouts{
		Proposal: max(o.Slot.Sub(now), 0) + o.Patience + o.Patience*time.Duration(next)/2 + o.Held,
		Prevotes: (o.Patience/10 + o.Held/2) * rounds,
		// A round's last wait is the same on every node, whatever each has held, so that they begin the next together.
		Precommits: o.Patience / 10 * rounds,
	}
	// The validators' disks are as a rule alike.
	waits.Proposal += ProposerSyncs * at.Sync
	firstPass, proposer := int(next) < len(o.Turns), o.Turns.Proposer(at.Height, next)
	waitedAlready := next == 0 && at.Prompted
	if proposer != o.Self && (waitedAlready || firstPass && o.Absent[proposer]) {
		waits.Proposal = 0
	}
	if firstPass && at.Unbacked {
		waits.Precommits = 0
	}
	return waits
}
