package ledgertest

import (
	"bytes"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func (s *session) lookup(key string) *ferryv1.CallStatus {
	s.Helper()
	response, err := s.gateway.Lookup(s.ctx,
		&ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: echoService, Key: s.name + "/" + key}}})
	must(s.T, err)
	return response.GetCalls()[0]
}

// checkOutgoing carries a call there and back on pushes alone.
func checkOutgoing(s *session) {
	owner, standby := s.carry(s.relay, ledgerv1.Interest_INTEREST_DELIVERIES),
		s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	if a, b := owner.head(), standby.head(); a.GetSegment() != 0 || b.GetSegment() != 0 {
		s.Fatalf("a new route's heads are %v and %v", a, b)
	}
	s.send("call", 1, 10)
	full, bare := owner.head(), standby.head()
	if bare.GetSegment() != 1 || !bytes.Equal(bare.GetLink(), full.GetLink()) || bare.GetDelivery() != nil ||
		int(bare.GetBytes()) != len(full.GetDelivery()) {
		s.Fatalf("the standby got %v, and the owner %v", bare, full)
	}
	if stage := s.lookup("call/0").GetStage(); stage != ferryv1.Stage_STAGE_SAVED {
		s.Fatalf("a call that was pushed is %s", stage)
	}
	owner.deliver(s.peer.Block(s.peer.Open(full.GetDelivery()))[0], accepted)
	s.await("the outcome", func() bool { return s.lookup("call/0").GetStage() == ferryv1.Stage_STAGE_SETTLED })
	if call := s.lookup("call/0"); call.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED ||
		len(call.GetResult()) != 10 {
		s.Errorf("the call ended as %v", call)
	}

	must(s.T, owner.stream.Send(&ledgerv1.CarryRequest{Echo: 7}))
	for echo := uint64(0); echo != 7; {
		echo = owner.receive().GetEcho()
	}
}

// checkIncoming offers deliveries in every order, and sees that each takes effect once.
func checkIncoming(s *session) {
	owner, standby := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS),
		s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	if cursor := standby.cursor(); cursor.GetPending() != 0 ||
		!bytes.Equal(cursor.GetTrustRoot(), rootOf(s.Validators[s.name]).Encode()) {
		s.Fatalf("a new route's cursor is %v", cursor)
	}
	first, second := s.peer.Call(echoService, "first"), s.peer.Call(echoService, "second")
	altered := bytes.Clone(first)
	altered[len(altered)-1] ^= 1

	owner.deliver(second, gap)
	owner.deliver(altered, invalid)
	owner.offer([]byte{route.DeliveryTag}, invalid)
	owner.deliver(first, accepted)
	if answer := owner.deliver(second, accepted); answer.GetPending() != 2 || answer.GetOffered() != 2 {
		s.Fatalf("the second delivery's answer is %v", answer)
	}
	owner.deliver(second, duplicate)
	for _, offered := range []uint64{1, 2, 2} {
		if notice := standby.cursor(); notice.GetOffered() != offered || notice.GetPending() != offered ||
			notice.GetCarrier() != s.name || notice.GetAdmission() != 0 {
			s.Fatalf("the standby heard %v, want segment %d offered by %s", notice, offered, s.name)
		}
	}

	s.await("both calls to be decided", func() bool { return s.routes().GetDecided() == 2 })
	owner.deliver(first, duplicate)
	survey, err := s.relay.Survey(s.ctx, &ledgerv1.SurveyRequest{})
	must(s.T, err)
	if !slices.ContainsFunc(survey.GetCursors(), func(c *ledgerv1.Cursor) bool {
		return c.GetPeer() == s.name && c.GetPending() == 2 && c.GetIncluded() == 2 && c.GetCarrier() == s.name
	}) || !slices.ContainsFunc(survey.GetHeads(), func(h *ledgerv1.Head) bool {
		return h.GetPeer() == s.name && h.GetSegment() > 0
	}) {
		s.Errorf("the survey lacks the route's cursor or the receipts' head: %v", survey)
	}
	survey, err = s.relay.Survey(s.ctx, &ledgerv1.SurveyRequest{Brief: true})
	must(s.T, err)
	brief := survey.GetBrief()
	if at := slices.Index(strings.Fields(brief.GetPeers()), s.name); at < 0 || brief.Cursors[at] != 2 ||
		brief.Heads[at] == 0 || !brief.Open[at] {
		s.Errorf("the brief survey lacks them: %v", survey)
	}
}

// checkBacklog rebuilds a route that no relay watched, from many blocks and in pieces that fit the terms.
func checkBacklog(s *session) {
	const blocks, large, size = 3, 5, 40 << 10
	for _, key := range []string{"a", "b", "c"} {
		s.send(key, 1, 10)
	}
	s.send("large", large, size)
	s.await("everything to be sealed", func() bool { return s.routes().GetUnsealed() == 0 })
	read, back := s.drain()
	if len(read) < 2 || len(read[0].Bodies) < blocks {
		s.Fatalf("the backlog came as %d deliveries, the first of %d segments", len(read), len(read[0].Bodies))
	}
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	for _, delivery := range back {
		c.deliver(delivery, accepted)
	}
	s.await("every outcome", func() bool { return s.routes().GetSettled() == blocks+large })
	response, err := s.relay.ReadRoute(s.ctx, &ledgerv1.ReadRouteRequest{Peer: s.name})
	if must(s.T, err); len(response.GetDeliveries()) > 0 || response.GetHead().GetSegment() == 0 {
		s.Errorf("after the ack, a read from the start has %d deliveries and head %v", len(response.GetDeliveries()),
			response.GetHead())
	}
}

// checkPeerRotation delivers behind a rotation without waiting for its block.
func checkPeerRotation(s *session) {
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	rotation := s.peer.Rotate()
	retired := s.peer.Fork()
	retired.validator = s.Validators[s.name]
	if answer := c.deliver(rotation, accepted); !bytes.Equal(answer.GetTrustRoot(), rootOf(s.peer.validator).Encode()) {
		s.Errorf("the answer to a rotation lacks the new root: %v", answer)
	}
	c.deliver(retired.Call(echoService, "call"), invalid)
	c.deliver(s.peer.Call(echoService, "call"), accepted)
	s.await("the call to be decided", func() bool { return s.routes().GetDecided() == 1 })
}

// checkFork sees that admission lets evidence through, that a thaw resumes at the same cursor, and that
// the lost history can then neither freeze the peer nor hold up its route.
func checkFork(s *session) {
	c, twin := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS), s.peer.Fork()
	c.deliver(s.peer.Call(echoService, "one history"), accepted)
	evidence := twin.Call(echoService, "another")
	c.deliver(evidence, accepted)
	s.await("the freeze", func() bool { return s.routes().GetFrozen() != "" })
	next := s.peer.Call(echoService, "next")
	c.deliver(next, frozen)

	kept, err := s.admin.Evidence(s.ctx, &ledgerv1.EvidenceRequest{Peer: s.name})
	if err != nil || !bytes.Equal(kept.GetDelivery(), evidence) || kept.GetAttestedUnixMs() == 0 {
		s.Fatalf("the evidence is %v: %v", kept, err)
	}
	statements := s.blocks(kept.GetHeight(), kept.GetHeight(), ledgerv1.Section_SECTION_PROOF)[0].GetStatements()
	if !slices.ContainsFunc(statements, func(statement []byte) bool {
		claim, notClaim := route.DecodeClaim(route.FreezeTopic, statement)
		freeze, notFreeze := route.DecodeFreeze(claim.Value)
		return notClaim == nil && notFreeze == nil && freeze.Peer == s.name && freeze.Taken.Segment == 1
	}) {
		s.Fatalf("block %d does not state that it froze the peer with one segment taken", kept.GetHeight())
	}

	unseen := twin.Call(echoService, "more of it")
	// The peer's clock is the wall's, which block time may trail.
	s.change(registry.Change{Thaw: &registry.Thaw{Peer: s.name, AheadMs: 60_000}})
	if notice := c.cursor(); notice.GetFrozen() || notice.GetPending() != 1 {
		s.Fatalf("after the thaw the relay heard %v", notice)
	}
	c.deliver(evidence, invalid)
	c.deliver(unseen, invalid)
	c.deliver(next, accepted)
	s.await("the second call to be decided", func() bool { return s.routes().GetDecided() == 2 })
}

// checkRotation sees that a peer which trusts only the old validators can follow the route past them.
func checkRotation(s *session) {
	s.send("before", 1, 10)
	root := s.rotate()
	s.send("after", 1, 10)
	s.send("later", 1, 10)
	read, _ := s.drain()
	if len(read) != 2 || !s.peer.Receiver().Root.Equal(root) {
		s.Errorf("the route came as %d deliveries, want one that ends at the rotation and one after it", len(read))
	}

	// The peer now trusts only the new validators, so they must be the ones that sign after a restart.
	head := s.peer.Receiver().Cursor.Segment
	s.restart()
	s.send("restarted", 1, 10)
	if s.drain(); s.peer.Receiver().Cursor.Segment != head+1 {
		s.Errorf("after a restart the peer reached segment %d, want %d", s.peer.Receiver().Cursor.Segment, head+1)
	}
}

// rotate returns the new trust root once it is final.
func (s *session) rotate() route.TrustRoot {
	if s.running.Rotate == nil {
		root := s.running.NextRoot()
		s.change(registry.Change{Rotate: &root})
		return root
	}
	former := s.registry().Root
	s.running.Rotate()
	s.await("the trust root to follow the validators", func() bool { return !s.registry().Root.Equal(former) })
	return s.registry().Root
}

// restart returns once the ledger answers again.
func (s *session) restart() {
	s.running.Restart()
	s.admin, s.gateway, s.relay = s.dial(s.Admin), s.dial(s.Gateway), s.dial(s.Relays[s.name])
	s.registry()
}

// checkRestart sees that whatever was shown as final survives, and that the route goes on from it.
func checkRestart(s *session) {
	delivered := s.peer.Call(echoService, "call")
	s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS).deliver(delivered, accepted)
	s.await("the call to be decided", func() bool { return s.routes().GetDecided() == 1 })
	height := s.send("before", 1, 10)
	history, head := s.blocks(1, height, allSections...), s.routes().GetHead()

	s.restart()
	if now := s.info().GetHeight(); now < height {
		s.Fatalf("the node answers from block %d, and had shown %d", now, height)
	}
	if !slices.EqualFunc(history, s.blocks(1, height, allSections...), s.sameBlock) {
		s.Error("the history changed")
	}
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	if got := c.head().GetSegment(); got != head {
		s.Errorf("the head is %d, and was %d", got, head)
	}
	c.deliver(delivered, duplicate)
	s.send("after", 1, 10)
	if s.drain(); s.peer.Receiver().Cursor.Segment != head+1 {
		s.Errorf("the peer reached segment %d, want %d", s.peer.Receiver().Cursor.Segment, head+1)
	}
}
