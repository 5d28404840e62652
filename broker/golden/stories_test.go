package golden_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A story that has a digest never changes. Add another for a new case.
type story struct {
	play  func(*world)
	terms func(*registry.Terms)
}

var stories = map[string]story{
	"verdicts":    {play: verdicts},
	"keys":        {play: keys},
	"forgetting":  {play: forgetting},
	"holds":       {play: holds},
	"workers":     {play: workers},
	"full blocks": {play: fullBlocks},
	"changes":     {play: changes},
	"bases":       {play: bases},
	"rotations":   {play: rotations},
	"freezes":     {play: freezes},
	"proposals":   {play: proposals},
	"slow peer":   {play: slowPeer},
	"slow sends":  {play: slowSends},
	"full windows": {fullWindows, func(t *registry.Terms) {
		t.PayloadBytes, t.PairCalls, t.PairBytes, t.RouteCalls, t.RouteBytes = 1000, 4, 1500, 12, 4000
	}},
	"intake rate": {intakeRate, func(t *registry.Terms) { t.IntakeMessages = 10 }},

	"crowded windows": {crowdedWindows, func(t *registry.Terms) { t.PairCalls, t.RouteCalls = 64, 400 }},
	"large calls":     {largeCalls, func(t *registry.Terms) { t.IntakeBytes = 1000 }},
	"pooled limits":   {play: pooledLimits},
	"oversized votes": {play: oversizedVotes},
	"closed members":  {play: closedMembers},
	"strict afters":   {play: strictAfters},
	"long keys":       {play: longKeys},
	"unused keys":     {play: unusedKeys},
	"void orders":     {play: voidOrders},
	"clock falls":     {play: clockFalls},

	"waitlisted calls": {waitlistedCalls, func(t *registry.Terms) { t.PairCalls, t.RouteCalls = 64, 800 }},
	"old holds":        {play: oldHolds},
	"signs of life":    {play: signsOfLife},
}

func (w *world) pass(d time.Duration) {
	w.a.Env.Time, w.b.Env.Time = w.a.Env.Time.Add(d), w.b.Env.Time.Add(d)
}

func about(kind txn.Kind, call txn.Op) txn.Op {
	return txn.Op{Kind: kind, Service: call.Service, Key: call.Key}
}

func many(payload string, count int) []string { return slices.Repeat([]string{payload}, count) }

func verdicts(w *world) {
	for _, handler := range []string{"send", "execute"} {
		for _, order := range strings.Fields("call refuse panic overrun flood forget spam stray misname huge") {
			w.do(w.a, w.calls("app", 0, handler+" "+order)...)
		}
	}
	w.change(w.b, registry.Change{SetService: &registry.Service{Name: "private", Contract: "app"}})
	for _, service := range []string{"echo", "mute", "private", "absent"} {
		w.do(w.a, w.calls(service, 1, "callback call", "send wait")...)
	}
	late := w.calls("app", 2, "", "")
	late[0].Timeout = time.Millisecond
	w.do(w.a, append(late, about(txn.Cancel, late[1]))...)
	w.pass(time.Minute)
	w.carry(3)
}

func keys(w *world) {
	ops := w.calls("app", 0, "first", "other", "", "", "", "", "")
	first, conflict, barred, behind, orphan, foreign, stranger := ops[0], ops[1], ops[2], ops[3], ops[4], ops[5], ops[6]
	conflict.Key, behind.After, orphan.After, foreign.Service, stranger.Peer.Ledger = first.Key, first.Key, barred.Key,
		"absent", "nowhere"
	all := []txn.Op{
		first, first, conflict, about(txn.Withdraw, first), about(txn.Withdraw, barred), barred, behind, orphan,
		foreign, stranger,
	}
	w.do(w.a, append(all, about(txn.Cancel, barred), about(txn.Cancel, behind), about(txn.Cancel, behind))...)
	w.carry(2)
	w.do(w.a, append(all, about(txn.Cancel, first))...)
	batch := w.a.Sign("gateway", first)
	w.step(w.a, batch, batch, w.a.Sign("stranger", first))
}

func forgetting(w *world) {
	ops := w.calls("app", 0, "", "", "", "", "execute wait")
	for i := range ops {
		ops[i].Key = fmt.Sprintf("~t%d.%d", w.a.Env.Time.Unix(), i)
	}
	ops[3].Key = fmt.Sprintf("~t%d.ahead", w.a.Env.Time.Unix()+3600)
	key := brokertest.Key("gateway")
	session := txn.Session{Signer: [32]byte(key[ed25519.SeedSize:])}
	binary.BigEndian.PutUint64(session.ID[8:], uint64(w.a.Env.Time.UnixMilli()))
	batch := txn.Batch{
		Session: session, Sequence: 1, Ops: []txn.Op{ops[0], about(txn.Withdraw, ops[1]), ops[3], ops[4]},
	}
	dated := batch.Sign(txn.Target{Network: brokertest.Network, Ledger: "a"}, key)
	w.step(w.a, dated)
	for _, pause := range []time.Duration{0, 59 * time.Minute, 2 * time.Minute, 22 * time.Hour, 2 * time.Hour} {
		w.pass(pause)
		w.carry(1)
		w.do(w.a, ops[0], ops[1], ops[4])
		w.step(w.a, dated)
	}
	w.do(w.a, ops[2], about(txn.Withdraw, ops[2]), about(txn.Cancel, ops[0]))
}

func holds(w *world) {
	w.do(w.a, slices.Concat(w.calls("app", 0, "execute wait", "behind"),
		w.calls("app", 1, "callback refuse", "behind"))...)
	w.carry(2)
	w.pass(27 * time.Second)
	w.carry(4)
	waiver := registry.Change{Waive: &registry.Waiver{From: "app", Peer: "b", To: "app", Lane: 1, Index: 1}}
	w.change(w.a, waiver)
	w.change(w.a, waiver)
}

func workers(w *world) {
	jobs := w.calls("worker", 0, many("job", 9)...)
	jobs[5].Timeout = 10 * time.Second
	w.do(w.a, jobs...)
	w.carry(1)
	vote := func(shift txn.Shift, index uint64, accept bool, result string) txn.Op {
		status, err := w.b.View().Pair(&ferryv1.Pair{From: "a/app", To: "b/worker"})
		if err != nil {
			w.Fatal(err)
		}
		return txn.Op{
			Kind: txn.Vote, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"},
			Index: index, Round: shift.Round(status.Round), Accept: accept, Body: []byte(result),
		}
	}
	first, rival := w.b.View().Baton("worker").Begin(2), w.b.View().Baton("worker").Begin(4)
	oversized := vote(first, 3, true, "")
	oversized.Oversized = true
	w.do(w.b, vote(first, 2, false, "no"), vote(first, 2, true, "yes"), vote(rival, 1, true, "mine"),
		vote(first, 99, true, ""))
	w.do(w.b, vote(first, 1, true, "yes"), oversized, vote(first, 4, true, "void"))
	w.do(w.a, about(txn.Cancel, jobs[4]))
	w.carry(1)
	second := w.b.View().Baton("worker").Begin(6)
	w.do(w.b, vote(second, 1, true, "late"), vote(second, 6, true, "expires"), vote(second, 7, true, "void"))
	w.pass(20 * time.Second)
	w.do(w.b, vote(second, 4, true, "again"), vote(first, 7, true, "stale"))
	w.pass(time.Minute)
	w.carry(3)
}

func fullBlocks(w *world) {
	for lane := range uint8(3) {
		w.do(w.a, w.calls("app", lane, many("callback call", 10)...)...)
	}
	w.do(w.a, w.calls("echo", 0, many(strings.Repeat("x", 200_000), 5)...)...)
	w.a.Env.Steps, w.b.Env.Steps, w.b.Env.Bytes = 8, 8, 300_000
	w.carry(2)
	w.step(w.a, w.a.Sign("admin", w.calls("app", 0, many("", 8)...)...))
	w.carry(12)
}

func fullWindows(w *world) {
	for lane := range uint8(3) {
		w.do(w.a, w.calls("app", lane, "execute spam", strings.Repeat("x", 1001), strings.Repeat("x", 900),
			strings.Repeat("x", 900), "", "", "")...)
		w.do(w.a, w.calls("echo", lane, "", "")...)
	}
	w.carry(3)
}

func intakeRate(w *world) {
	for lane := range uint8(3) {
		w.do(w.a, w.calls("app", lane, many("", 40)...)...)
	}
	for range 9 {
		w.step(w.a)
	}
	w.carry(12)
}

func changes(w *world) {
	node, peer := &registry.Node{Name: "n", Key: registry.Key{1}}, w.a.View().Registry().Peers[0]
	raised, lowered, third := peer, peer, peer
	raised.Accept.PairCalls++
	lowered.Send.PairCalls--
	third.Name = "c"
	w.change(w.a,
		registry.Change{SetPeer: &raised}, registry.Change{SetPeer: &lowered}, registry.Change{SetPeer: &third},
		registry.Change{SetService: &registry.Service{
			Name: "s", Contract: "app", Callers: []string{"b/*"}, StallLimitMs: 5,
		}},
		registry.Change{SetService: &registry.Service{Name: "s", Contract: "echo"}},
		registry.Change{SetService: &registry.Service{Name: "t", Contract: "absent"}},
		registry.Change{SetRelay: node}, registry.Change{SetGateway: node}, registry.Change{SetKeyWindowS: 7200},
		registry.Change{SetKeyWindowS: 1},
		registry.Change{SetToken: &registry.Token{Name: "n", Hash: registry.Key{2}, Services: []string{"s"}}})
	w.change(w.a, registry.Change{RemoveRelay: "n"}, registry.Change{RemoveGateway: "n"},
		registry.Change{RemoveToken: "n"}, registry.Change{RemoveToken: "n"})
	w.step(w.a, w.a.Sign("admin", txn.Op{Kind: txn.Admin, Body: []byte(`{"unheard_of":1}`)}))
	w.do(w.a, txn.Op{Kind: txn.Admin, Body: registry.Change{SetRelay: node}.Encode()})

	upgrade := registry.Change{Upgrade: &registry.Upgrade{
		Height: w.a.Env.Height + 4, Versions: registry.Versions{Contracts: map[string]uint32{"app": 2}},
	}}
	w.change(w.a, upgrade, upgrade, registry.Change{Upgrade: &registry.Upgrade{}}, upgrade)
	for range 2 {
		w.do(w.a, w.calls("app", 0, "")...)
		w.carry(1)
	}
	w.change(w.a, registry.Change{SetAdmin: &node.Key}, registry.Change{SetRelay: node})
}

func bases(w *world) {
	change := registry.Change{SetService: &registry.Service{Name: "app", Contract: "app"}}
	change.Basis = new(w.a.View().Registry().BasisOf(change))
	w.change(w.a, change, change)
}

func rotations(w *world) {
	var root route.TrustRoot
	for _, label := range []string{"second", "third", "fourth"} {
		var validators []ed25519.PrivateKey
		validators, root = brokertest.Validators(label)
		w.a.Keys = append(w.a.Keys, validators...)
		w.do(w.a, w.calls("app", 0, label)...)
		w.change(w.a, registry.Change{Rotate: &root}, registry.Change{Rotate: &root})
		if label == "second" {
			w.carry(1)
		}
	}
	w.change(w.b, registry.Change{Trust: &registry.Trust{Peer: "a", Root: root}})
	w.carry(1)
	for range 2 {
		w.change(w.a, registry.Change{Reseal: "b"})
	}
	w.carry(2)
}

func freezes(w *world) {
	thaw := registry.Change{Thaw: &registry.Thaw{Peer: "a", AheadMs: 5}}
	backup := *w.a
	backup.State, backup.Blocks = maps.Clone(w.a.State), slices.Clone(w.a.Blocks)
	w.do(w.a, w.calls("app", 0, "true")...)
	w.carry(1)

	// A fork, from a copy that has gone back in time.
	w.step(&backup, backup.Sign("admin", w.calls("app", 0, "false")...))
	fork := backup.Delivery("b", 1, 1)
	w.step(w.b, fork, fork)
	w.do(w.b, txn.Op{Kind: txn.Send, Service: "app", Key: "k", Peer: contract.Address{Ledger: "a", Service: "app"}})
	w.change(w.b, thaw, thaw)
	w.step(w.b, fork)

	// Each other kind of contradiction.
	call := route.Message{Kind: route.Call, Pair: route.Pair{From: "app", To: "app", Lane: 1}, Index: 1}
	gap, oversized, receipt, unknown := call, call, call, call
	gap.Index, oversized.Body, receipt.Kind, unknown.Kind = 2, make([]byte, 256<<10+1), route.Receipt, 99
	for _, message := range []route.Message{gap, oversized, receipt, unknown} {
		w.pass(time.Minute)
		w.step(w.b, w.lie(route.Cursor{}, message))
		w.change(w.b, thaw)
	}
	w.pass(time.Minute)
	w.step(w.b, w.lie(route.Cursor{Segment: 99}, call))
}

// lie is a delivery that a's validators attest without a's broker.
func (w *world) lie(ack route.Cursor, message route.Message) []byte {
	body := message.AppendTo(nil)
	receiver, _, _ := w.b.View().Receiver("a")
	tree, _, _ := new(merkle.Builder).HashRecords(body)
	seal := route.Seal{
		Network: brokertest.Network, Source: "a", Destination: "b", Head: receiver.Cursor.Next(tree), Ack: ack,
	}
	commitment := route.Commit([][]byte{seal.Statement()})
	attestation, err := quorum.Attest(receiver.Root, w.a.Keys,
		quorum.Header{Height: 99, TimeMs: w.b.Env.Time.UnixMilli(), Commitment: commitment.Root()})
	if err != nil {
		w.Fatal(err)
	}
	return route.EncodeDelivery(receiver.Cursor.Link, [][]byte{body}, commitment.Prove(0, attestation))
}

func proposals(w *world) {
	w.a.Env.Proposal.Key = sha256.Sum256([]byte("a's key"))
	w.step(w.a)
	block := w.a.Blocks[len(w.a.Blocks)-1]
	announcement := route.EncodeAnnouncement(nil,
		route.Commit(block.Statements).Prove(len(block.Statements)-1, block.Attestation).Append(nil))
	w.step(w.b, announcement, announcement)
	w.change(w.a, registry.Change{RetireKey: true})

	w.a.Env.Proposal.DiskLow = true
	w.do(w.a, w.calls("app", 0, "")...)
	w.a.Env.Proposal.DiskLow = false
	w.do(w.a, slices.Concat(w.calls("app", 0, "execute wait"), w.calls("app", 1, many("", 4)...),
		w.calls("echo", 0, many("", 4)...))...)
	w.b.Env.Limits = []broker.Limit{{Runs: 2}}
	w.carry(4)
}

func slowPeer(w *world) {
	w.b.Env.Steps = 70
	for block := range 50 {
		calls := w.calls("echo", 0, many("", 140-block/20*60)...)
		w.step(w.a, append(w.b.Pending(w.a), w.a.Sign("gateway", calls...))...)
		w.step(w.b, w.a.Pending(w.b)...)
	}
}

func slowSends(w *world) {
	services := len(w.a.View().Registry().Services)
	w.a.Env.Limits = append(make([]broker.Limit, services), slices.Repeat([]broker.Limit{{Runs: 2}}, services)...)
	w.do(w.a, w.calls("app", 0, many("", 4)...)...)
}
