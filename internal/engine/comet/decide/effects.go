package decide

import "time"

// These effects are for the node as a whole.
type (
	// Search asks for later blocks than the last, in place of any earlier search. The caller owes a call of Searched.
	Search struct{}
	// StopSearch calls off a Search that is not needed after all.
	StopSearch struct{}
	// Remember syncs a proof, for the search after the next start.
	Remember Proof
	// Admit starts or stops taking the peers' transactions.
	Admit struct{ On bool }
	// Serve starts or stops answering clients. So many validators are in reach.
	Serve struct {
		On      bool
		Reached int
	}
	// Store writes the last decided block.
	Store struct{}
	// Copy drops the ballot, and copies the peers' state. After that, or StopCopying, the caller begins another.
	Copy struct{}
	// StopCopying calls off a Copy that is not needed after all.
	StopCopying struct{}
	// Leave ends a node that cannot lift its ledger, since the others go on with an earlier release.
	Leave struct{ Unlifted string }
	// Reseat looks for new validator keys, and calls Seat.
	Reseat struct{}
	// Explain shows why the node does not answer, or "" once it does. A reason that has lasted is to be logged.
	Explain struct {
		Reason string
		Lasted bool
	}
	// Ask has every peer send what it has of a height. A Report or a Proof is an effect too, and goes to every peer.
	Ask struct{ Height int64 }
)

// These are for the machine. So is an *Outlook, which starts one if none runs.
type (
	// Halt stops it.
	Halt struct{}
	// Repeat casts the node's last votes again, if they are of this height.
	Repeat struct{}
	// Pass syncs that the node signs nothing more up to a step.
	Pass struct{ UpTo Step }
	// GiveVotes gives it every vote of the height.
	GiveVotes struct{}
	// GiveProposal gives it a round's proposal.
	GiveProposal struct{ Round int32 }
	// Begin ends its wait in round 0.
	Begin struct{}
	// EndRound has it leave a round.
	EndRound struct{ Round int32 }
	// Propose answers its wish for a block.
	Propose struct{ Manifest Hash }
	// Verdict answers its doubt, which was held for so long.
	Verdict struct {
		Accepted bool
		Held     time.Duration
	}
)

// These are for the blocks of the ballot.
type (
	// CutPart sends a part of the block with this stamp, if the transactions that wait are at least so much work.
	CutPart struct {
		Stamp time.Time
		Work  time.Duration
	}
	// Cut ends this node's block, sends its manifest and gathers it. The caller owes a call of HasCut.
	Cut struct{}
	// Gather collects the transactions of a round's proposal, and then calls Gathered.
	Gather struct{ Round int32 }
	// CheckKey calls KeyBacked if the node backs the new encryption key of a round's proposal (R19). A late one
	// follows the turns of more validators than may fail.
	CheckKey struct {
		Round int32
		Late  bool
	}
	// CheckUnheard calls OmitsNone if a round's proposal names every ledger that the node has yet to hear.
	CheckUnheard struct{ Round int32 }
	// Refuse logs why a block gets no vote.
	Refuse struct{ Reason error }
	// Try runs a block in the place of the one on trial.
	Try struct{ Manifest Hash }
	// Judge fails the trial, and calls Overran, if handlers that its block does not limit have taken so long.
	Judge struct{ Tolerated time.Duration }
	// Need has the trial run to its end, whatever its handlers do.
	Need struct{}
	// Trace has the ballot's later trials sum each run apart. A Result is an effect too, and goes to every peer.
	Trace struct{}
	// Blame names the places in the trial's Result of the runs that did something else on another validator.
	Blame struct{ Runs []int }
)
