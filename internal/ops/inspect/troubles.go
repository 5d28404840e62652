package inspect

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/network/netfile"
)

// remedies has the next step for each trouble. LEDGER is the reporting process's own, and PEER the one that it names.
var remedies = map[Kind]string{
	FullDisk:    "grow the disk, and delete nothing in the data directory; the node then takes calls again",
	FillingDisk: "grow the disk, or give the ledger an archive",
	BlockedAdapter: "send coins to the account that it names, or compare the chain's limits with those in " +
		"docs/operate/cosmos.md",
	LowFunds: "send coins to that account",
	ExpiredRoot: "get the present root from the admin of PEER, have the admin of LEDGER run `ferry admin peer trust " +
		"LEDGER PEER --root DATA`, and that of PEER `ferry admin peer reseal PEER LEDGER`",
	ExpiringRoot: "make sure that PEER runs and that a relay carries this route, which renews the root",
	OutdatedNode: "install a program that has those versions, or run `ferry admin upgrade LEDGER --cancel`",
	OutvotedNode: "restart it on the program that the other nodes run; if it has that already, a contract is not " +
		"deterministic, or the machine computes wrongly",
	RetiredKey: "on its machine, run `sync` and delete that file, since the key can still forge old blocks",
	LostBlock: "apps that need the block get HISTORY_LOST until you restore the object or the data directory that " +
		"had it, from a backup or the bucket's versions; the nodes then mend the rest",
	FewCopies: "replace no disk until this has passed; start the nodes that are down, bring the archive back, or " +
		"grow the disk, and the node mends the rest; if the archive refuses uploads, check its policy, the node's " +
		"credentials and FERRY_ARCHIVE_SSE",
	UnversionedArchive: "use a bucket with versions, and let the nodes list and get those but not delete them; or " +
		"remove `archive_versioned`, as `ferry admin archive` does without --versioned",
	SlowArchive: "see whether the store or the way to it is overloaded, or move to a bucket nearer to the " +
		"nodes with `ferry admin archive`; this clears after nine quick blocks",
	SlowLinks:      "give the validators of LEDGER faster links to each other, or more CPU if they are short of it",
	SlowDisk:       "see what else uses that disk, or move the node's data to a faster one",
	WaitingArchive: "once every node of LEDGER runs this release, run `ferry admin upgrade LEDGER`",
}

// spareWorkers takes the blame off the workers of a ledger that is slow itself, which delays their votes too.
func (v *visit) spareWorkers() {
	for i, f := range v.Findings {
		at := slices.IndexFunc(v.Findings, func(cause Finding) bool {
			return f.blamesWorker && cause.From == f.To && (cause.Kind == SlowLinks || cause.Kind == SlowDisk)
		})
		if at >= 0 {
			v.Findings[i].Next = fmt.Sprintf("see first to the %s of %s, which a worker's votes wait for too",
				v.Findings[at].Kind, v.Findings[at].Subject)
		}
	}
}

func remedy(kind Kind, ledger, peer string) string {
	return fill(remedies[kind], "LEDGER", ledger, "PEER", peer)
}

func fill(advice string, names ...string) string {
	return strings.NewReplacer(names...).Replace(advice)
}

// trustAdvice is for a route that does not move. An attached ledger can change so that its peer's root attests nothing.
// Relays then carry none of its segments, and neither ledger hears why.
func (v *visit) trustAdvice(source, destination string) string {
	if !v.network.Ledger(source).Traits().Attached {
		return ""
	}
	return fmt.Sprintf("; if relays log that %s fails verification, as after a restart under a new chain ID, %s",
		source, remedy(ExpiredRoot, destination, source))
}

// noteTroubles records what a process says of itself. Each node reports a route's trouble, which is recorded once.
func (l *Ledger) noteTroubles(answer probed) {
	if answer.gateway.Expiry != "" {
		l.Troubles = append(l.Troubles, Finding{
			Kind: ExpiringCertificate, Subject: answer.Name, From: l.Name,
			Problem: fmt.Sprintf("browsers cannot call it after %.40q", answer.gateway.Expiry),
			Next:    "renew the file of its --certificate, which needs no restart",
		})
	}
	if answer.gateway.Store != "" {
		l.Troubles = append(l.Troubles, Finding{
			Kind: TroubledStore, Subject: answer.Name, From: l.Name,
			Problem: fmt.Sprintf("it says: %.400q", answer.gateway.Store),
			Next:    "read its log for the store's own answer; check its --documents, and the store's room and locks",
		})
	}
	for _, report := range answer.said.GetTroubles() {
		f := Finding{Kind: Kind(words(report.Kind)), Subject: answer.Name, From: l.Name}
		if netfile.CheckName(report.Peer) == nil {
			f = routeFinding(f.Kind, &Route{From: report.Peer, To: l.Name}, "", "")
		}
		f.Problem = fmt.Sprintf("%s says: %.600q", answer.Name, report.Detail)
		f.Next = remedy(f.Kind, l.Name, f.From)
		if f.Next != "" && !slices.ContainsFunc(l.Troubles, f.isLike) {
			l.Troubles = append(l.Troubles, f)
		}
	}
}

// noteOutdatedGateway reports one that was left out of an upgrade. It cannot read all that newer rules put in a block.
func (r *reading) noteOutdatedGateway(answer probed) {
	if known := answer.gateway.Rules; r.registry != nil && known > 0 && known < r.registry.Versions.Rules {
		r.Troubles = append(r.Troubles, Finding{
			Kind: OutdatedGateway, Subject: answer.Name, From: r.Name,
			Problem: fmt.Sprintf("its release is older than rules %d, which %s is under, so some requests may fail",
				r.registry.Versions.Rules, r.Name),
			Next: "restart it on the release that the nodes run",
		})
	}
}
