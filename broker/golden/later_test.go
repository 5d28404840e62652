package golden_test

import (
	"strings"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// storiesSince has the stories of what came with a version of the rules. Earlier versions do not play them.
var storiesSince = map[uint32]map[string]story{
	5: {
		"series": {play: series}, "restated terms": {play: restatedTerms}, "crews": {play: crews},
		"pace": {play: pace}, "long calls": {play: longCalls}, "deals": {play: deals},
	},
	6: {"renewals": {play: renewals}},
	7: {
		"modules": {play: modules},

		"backlog in short blocks": {backlogInShortBlocks, func(t *registry.Terms) { t.IntakeMessages = 1 }},

		"deals with terms": {play: dealsWithTerms}, "withdrawn invocation": {play: withdrawnInvocation},
		"early ballots": {play: earlyBallots}, "outlived calls": {play: outlivedCalls},
		"documents": {play: documents}, "kept pairs": {play: keptPairs},

		"largest writes": {play: largestWrites},
	},
	8: {
		"fenced completions": {play: fencedCompletions},

		"votes in parts": {play: votesInParts}, "late admission": {play: lateAdmission},

		"compared mask": {play: comparedMask}, "withdrawn dated invocation": {play: withdrawnDatedInvocation},
		"documents in line": {play: documentsInLine}, "leaps": {play: leaps},
		"settled document": {play: settledDocument}, "leg outlives two": {play: legOutlivesTwo},
		"named admins":                  {play: namedAdmins},
		"stray document":                {play: strayDocument},
		"unheard peers":                 {play: unheardPeers},
		"withdrawal for a call":         {play: withdrawalForACall},
		"endorsed without consents":     {play: endorsedWithoutConsents},
		"first record of former admins": {play: firstRecordOfFormerAdmins},
	},
}

// Of three calls that are deferred, one is cancelled, one is completed by a timer, and one expires.
func longCalls(w *world) {
	ops := w.calls("app", 0, many("", 3)...)
	for i := range ops {
		ops[i].Long = true
	}
	for range 2 { // The first attempt has the peer greeted.
		w.do(w.a, ops...)
		w.carry(1)
	}
	w.do(w.a, about(txn.Cancel, ops[0]))
	w.do(w.b, txn.Op{Kind: txn.Invoke, Service: "app", Key: "k", Body: []byte("done")})
	w.carry(2)
	w.pass(time.Hour)
	w.carry(1)
}

func withdrawnInvocation(w *world) {
	op := txn.Op{Kind: txn.Invoke, Service: "app", Key: "k", Body: []byte("done")}
	w.do(w.b, about(txn.Withdraw, op), op)
}

func withdrawalForACall(w *world) {
	op := txn.Op{Kind: txn.Withdraw, Service: "app", Key: "k"}
	w.a.Env.Unheard.Peers = []string{"b"}
	for _, to := range []string{"b/app", "c/app"} {
		op.Mean([]string{to})
		w.do(w.a, op)
	}
}

func pace(w *world) {
	w.a.Env.FollowsPace = true
	w.change(w.a, registry.Change{SetPace: &registry.PacePlan{Pace: registry.Pace{BlockSteps: 1}}},
		registry.Change{SetPace: &registry.PacePlan{Pace: registry.Pace{BlockMS: 200}}})
	w.carry(1)
}

func series(w *world) {
	ops := w.calls("app", 0, many("", 3)...)
	for i, name := range []string{"one", "one", "other"} {
		ops[i].Series = txn.DigestSeries(name)
	}
	ops[1].After, ops[2].After = ops[0].Key, ops[1].Key
	w.do(w.a, ops...)
}

func restatedTerms(w *world) {
	w.do(w.a, w.calls("app", 0, "")...)
	w.carry(2)
	accepting, sending := *w.b.View().Registry().Peer("a"), *w.a.View().Registry().Peer("b")
	accepting.Accept.RouteCalls++
	sending.Send.RouteCalls++
	w.change(w.b, registry.Change{SetPeer: &accepting})
	w.change(w.a, registry.Change{SetPeer: &sending})
	w.carry(1)
}

// The backlog's calls are over half of a block's part.
func backlogInShortBlocks(w *world) {
	w.do(w.a, w.calls("app", 0, many(strings.Repeat("x", 150<<10), 8)...)...)
	peer := *w.a.View().Registry().Peer("b")
	peer.Send = brokertest.Terms()
	w.a.Env.Bytes, w.a.Env.Interval = 1<<20, 200*time.Millisecond
	w.change(w.a, registry.Change{SetPeer: &peer})
	w.carry(16)
}
