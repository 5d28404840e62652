package inspect

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/document"
)

// Kind is a kind of problem.
type Kind string

// The kinds.
const (
	UnreachableLedger Kind = "unreachable ledger"
	StuckHandler      Kind = "stuck handler"
	HaltedLedger      Kind = "halted ledger"
	LedgerAhead       Kind = "ledger ahead"
	FrozenRoute       Kind = "frozen route"
	SuspendedRoute    Kind = "suspended route"
	WithheldCalls     Kind = "withheld calls"
	RetiringMember    Kind = "retiring member"
	UnregisteredPeer  Kind = "unregistered peer"
	NeglectedRoute    Kind = "neglected route"
	FailingHandler    Kind = "failing handler"
	StalledPair       Kind = "stalled pair"
	StuckWorker       Kind = "stuck worker"
	TroubledService   Kind = "troubled service"
	UnansweredRoute   Kind = "unanswered route"
	UnansweredPair    Kind = "unanswered pair"
	RolledBackCalls   Kind = "rolled-back calls"
	SlowWorker        Kind = "slow worker"
	SlowCalls         Kind = "slow calls"
	WrongRoot         Kind = "wrong trust root"
	OverdueCalls      Kind = "overdue calls"
	UncheckedCalls    Kind = "unchecked calls"
	DealsInDoubt      Kind = "deals in doubt"
	FullRoute         Kind = "full route"
	ProcessDown       Kind = "process down"
	NotServing        Kind = "not serving"
	ClosedAddress     Kind = "closed address"
	LostRedundancy    Kind = "lost redundancy"
	DoubleSigner      Kind = "double signer"
	FewEndorsers      Kind = "few endorsers"
	UnnamedAdmins     Kind = "unnamed admins"

	// Processes report these of themselves.
	FullDisk            Kind = "full disk"
	BlockedAdapter      Kind = "blocked adapter"
	ExpiredRoot         Kind = "expired trust root"
	OutdatedNode        Kind = "outdated node"
	OutvotedNode        Kind = "outvoted node"
	RetiredKey          Kind = "retired key"
	OutdatedGateway     Kind = "outdated gateway"
	TroubledStore       Kind = "troubled store"
	LostBlock           Kind = "lost block"
	FewCopies           Kind = "few copies"
	UnversionedArchive  Kind = "unversioned archive"
	SlowLinks           Kind = "slow links"
	SlowDisk            Kind = "slow disk"
	SlowArchive         Kind = "slow archive"
	WaitingArchive      Kind = "waiting archive"
	FillingDisk         Kind = "filling disk"
	LowFunds            Kind = "low funds"
	ExpiringRoot        Kind = "expiring trust root"
	ExpiringCertificate Kind = "expiring certificate"
)

// kindOrder has what has stopped calls, each cause before its effects, and then what soon may.
var kindOrder = []Kind{
	StuckHandler, BlockedAdapter, UnreachableLedger, HaltedLedger, ProcessDown, SlowLinks, SlowDisk, NotServing,
	ClosedAddress, FullDisk, TroubledStore, ExpiredRoot, FrozenRoute, WrongRoot, LedgerAhead,
	SuspendedRoute, WithheldCalls, RetiringMember, UnregisteredPeer, NeglectedRoute, FailingHandler, TroubledService,
	StalledPair, UnansweredRoute, FullRoute, StuckWorker, OverdueCalls, DealsInDoubt,
	UnansweredPair, RolledBackCalls, SlowWorker, SlowCalls, SlowArchive, UncheckedCalls,
	LostRedundancy, DoubleSigner, OutvotedNode, OutdatedNode, OutdatedGateway, FillingDisk, LowFunds, ExpiringRoot,
	ExpiringCertificate, LostBlock, FewCopies, UnversionedArchive, WaitingArchive, FewEndorsers, UnnamedAdmins,
	RetiredKey,
}

// Finding is one problem, with what to do about it.
type Finding struct {
	Kind Kind `json:"kind"`
	// Subject names the ledger, process, route or pair.
	Subject string `json:"subject"`
	// From and To are the ledgers of a route or pair. To is empty for a ledger or process.
	From    string `json:"from"`
	To      string `json:"to,omitempty"`
	Pair    Pair   `json:"pair,omitzero"`
	Problem string `json:"problem"`
	Next    string `json:"next"`
	// waitedMS is set if it is only that a pair has waited so long for its service.
	waitedMS int64
	// hearsay says that too few nodes report it for it to explain anything else.
	hearsay bool
	// blamesWorker says that it rests on a worker's votes being late.
	blamesWorker bool
}

func (f *Finding) isLike(other Finding) bool {
	return other.Kind == f.Kind && other.Subject == f.Subject
}

func routeFinding(kind Kind, r *Route, problem, next string) Finding {
	return Finding{Kind: kind, Subject: r.String(), From: r.From, To: r.To, Problem: problem, Next: next}
}

func ledgerFinding(kind Kind, l *Ledger, problem, next string) Finding {
	return Finding{Kind: kind, Subject: l.Name, From: l.Name, Problem: problem, Next: next}
}

// silentNodes names an own ledger's nodes that do not answer. If the ledger has stopped, they are the likely cause.
func (l *Ledger) silentNodes() (names []string) {
	for _, down := range l.Down {
		if l.Own && down.Silent && down.Role == netfile.RoleLedger {
			names = append(names, down.Name)
		}
	}
	return names
}

func unreachable(l *Ledger, waiting uint64) Finding {
	f := ledgerFinding(UnreachableLedger, l, fmt.Sprintf("it cannot be read from here: %q", l.Unreachable),
		fmt.Sprintf("check the network path to it, and tell the admin of %s", l.Name))
	if waiting > 0 {
		f.Problem += fmt.Sprintf("; calls to it that stay open until it is back: %d", waiting)
	}
	saying := func(words string) int {
		return slices.IndexFunc(l.Down, func(down Down) bool { return strings.Contains(down.Cause, words) })
	}
	cold, disputed := saying("`ferry proceed"), saying("no quorum has attested it")
	switch silent := l.silentNodes(); {
	case l.Refused:
		f.Next = fmt.Sprintf("put the present admin key of %s in the keys directory: `ferry admin rekey` voids every "+
			"earlier copy", l.Name)
	case strings.Contains(l.Unreachable, light.ErrExpired.Error()):
		f.Next = fmt.Sprintf("renew this machine's trust with `ferry trust %s`", l.Name)
	case cold >= 0:
		f.Problem = fmt.Sprintf("%s says: %q", l.Down[cold].Name, l.Down[cold].Cause)
		f.Next = fmt.Sprintf("start or reconnect any it names; if its data is the latest, its operator can name the "+
			"absent ones with `ferry proceed %s --without NAME,...`", l.Name)
	case disputed >= 0:
		f.Problem = fmt.Sprintf("%s says: %q", l.Down[disputed].Name, l.Down[disputed].Cause)
		f.Next = "delete nothing, and follow \"Validators that disagree\" in docs/on-call/runbook.md"
	case len(silent) > 0:
		f.Next = startAdvice(silent)
	case l.Own:
		f.Next = "its nodes run, so read their logs"
	}
	return f
}

func halted(l *Ledger, waited time.Duration) Finding {
	f := ledgerFinding(HaltedLedger, l, fmt.Sprintf("it answers, but has stayed at height %d for %v", l.Height, waited),
		"read its log and check its disk; on CometBFT, more than two thirds of the validators must run and reach "+
			"each other")
	if len(l.OverdueNodes) > 0 && !l.BlockOverdue {
		f.Problem += fmt.Sprintf("; work waits for a block, by the word of %s alone", hint.Some(l.OverdueNodes))
	}
	if silent := l.silentNodes(); len(silent) > 0 {
		f.Next = startAdvice(silent)
	}
	return f
}

func startAdvice(silent []string) string {
	return fmt.Sprintf("no answer comes from %s: read the log and check the network path; start what is down with "+
		"`ferry up` or `ferry ledger %s`", hint.Some(silent), silent[0])
}

func frozen(r *Route) Finding {
	// A ledger that was put back in time takes its peer's honest ack for a lie.
	if strings.Contains(r.Destination.Frozen, "that this ledger never made") {
		return routeFinding(FrozenRoute, r,
			fmt.Sprintf("%s and %s disagree on what %[2]s has sent, so %[2]s takes nothing from %[1]s and saves no "+
				"new call to it: %[3]q", r.From, r.To, r.Destination.Frozen),
			fmt.Sprintf("first find out whether %s itself was restored from a backup, and if so stop it and put back "+
				"its latest data; otherwise ask the admin of %s, and then run `ferry admin thaw %[1]s %[2]s`",
				r.To, r.From))
	}
	return routeFinding(FrozenRoute, r,
		fmt.Sprintf("%s contradicted itself, so %s takes nothing from it and saves no new call to it: %q", r.From, r.To,
			r.Destination.Frozen),
		fmt.Sprintf("show the admin of %[1]s what `ferry admin evidence %[2]s %[1]s` exports, and find out whether "+
			"it was restored or its keys were stolen; "+
			"once it continues from segment %[3]d of the true route, run `ferry admin thaw %[2]s %[1]s`", r.From, r.To,
			r.Destination.Cursor))
}

func suspended(r *Route) Finding {
	return routeFinding(SuspendedRoute, r,
		fmt.Sprintf("%s has suspended %s, so it refuses every new call to it and rolls back every call from it",
			r.From, r.To),
		fmt.Sprintf("to take calls again, run `ferry admin peer resume %s %s`", r.From, r.To))
}

func retiring(l *Ledger, name string) Finding {
	f := ledgerFinding(RetiringMember, l,
		fmt.Sprintf("%s has begun to leave, so %s refuses every new call to or from it", name, l.Name),
		fmt.Sprintf("its admin finishes with `ferry member retire %s`, or stays with --undo", name))
	f.Subject = name
	return f
}

func unregistered(r *Route) Finding {
	return routeFinding(UnregisteredPeer, r,
		fmt.Sprintf("%s does not have %s as a peer, so it takes no delivery from it", r.To, r.From),
		fmt.Sprintf("run `ferry admin peer add %s --ledger %s`", r.From, r.To))
}

func relayAdvice(r *Route) string {
	advice := fmt.Sprintf("make sure that a relay runs which reaches both %s and %s and is registered on both",
		r.From, r.To)
	if r.Destination != nil && r.Destination.Carrier != "" {
		advice += "; the last to carry it was " + r.Destination.Carrier + ", so read its log"
	}
	return advice +
		fmt.Sprintf("; if relays run and log nothing, %s may lack the encryption key of %s, as "+
			"docs/apps/privacy.md explains", r.From, r.To)
}

// hold explains why the head of a pair does not move.
func hold(e *PairEnd) Finding {
	f := Finding{
		Kind: StalledPair, Subject: e.Pair.String(), From: e.Pair.Source(), To: e.Pair.Destination(), Pair: e.Pair,
	}
	held, behind := e.HeldFor().Round(100*time.Millisecond), e.Received-min(e.Received, e.Head())
	switch e.Hold {
	case HoldHandler:
		f.Kind = FailingHandler
		f.Problem = fmt.Sprintf("the handler of %s for index %d has failed for %v: %s", e.Pair.From, e.Head(), held,
			quote(e.HoldDetail))
		f.Next = fmt.Sprintf("remove the cause, and the handler's next try succeeds; or skip it for good with `ferry "+
			"admin waive %s %d`", e.Pair.arguments(), e.Head())
		if strings.HasPrefix(e.HoldDetail, "panic: out_of_") {
			f.Next = fmt.Sprintf("raise its module's limits with `ferry admin contract limit %s CONTRACT`; or else %s",
				f.From, f.Next)
		}
	case HoldWorker:
		f.waitedMS = max(1, e.HeldMS)
		f.Problem = fmt.Sprintf("index %d has waited %v for a worker's vote", e.Head(), held)
		f.Next = fmt.Sprintf("start the worker of %s if it is down, or else read its log; without a vote the call is "+
			"rolled back at its deadline or the stall limit", e.Pair.To)
		if e.HoldDetail == "has_attachments" {
			f.Next += "; the call has attachments, so only a worker that says it reads them is offered it"
		}
	case HoldDocument:
		id, trouble, _ := strings.Cut(e.HoldDetail, ": ")
		f.Problem = fmt.Sprintf("index %d has waited %v for its document %.64s", e.Head(), held, id)
		if trouble == document.NoRoom {
			f.Problem += ", behind other documents of " + f.From
		} else if trouble != "" {
			f.Problem += ": " + quote(trouble)
		}
		f.Next = fmt.Sprintf("see that %s and %s each run a gateway that can use its store, and that a relay of this "+
			"release reaches both; otherwise the call is rolled back at its deadline", f.From, f.To)
	case HoldUnacked:
		f.Problem = fmt.Sprintf("index %d has waited %v for %s to ack earlier results", e.Head(), held, f.From)
		f.Next = fmt.Sprintf("check both routes with `ferry status %s %s`", f.From, f.To)
	default:
		f.Problem = fmt.Sprintf("%s has answered \"not ready\" to index %d for %v", e.Pair.To, e.Head(), held)
		if e.HoldDetail != "" {
			f.Problem += ": " + quote(e.HoldDetail)
		}
		f.Next = "give the contract what it waits for, or have the caller cancel the call; otherwise it is rolled " +
			"back at its deadline or the stall limit"
	}
	if behind > 0 && e.HeldIndex == 0 {
		f.Problem += fmt.Sprintf("; waiting behind it: %d", behind)
	}
	return f
}
