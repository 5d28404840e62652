package ledgertest

import (
	"bytes"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// checkEnvelopes sees that only a sound envelope is taken, and that a spoilt one is in nobody's way.
func checkEnvelopes(s *session) {
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	delivery := s.peer.Call(echoService, "call")
	c.offer(delivery, invalid)
	altered := c.envelope(delivery)
	altered[len(altered)-1] ^= 1
	if answer := c.offer(altered, invalid); answer.GetFrozen() || answer.GetPending() != 0 {
		s.Fatalf("the answer to an altered envelope is %v", answer)
	}
	c.deliver(delivery, accepted)
	s.await("the call to be decided", func() bool { return s.routes().GetDecided() == 1 })
}

// checkPeerKey sees that waiting segments are encrypted again to a peer's new key, and that the ledger
// never goes back to the old one, across a restart too.
func checkPeerKey(s *session) {
	s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS).head()
	s.send("waiting", 1, 10)
	old := s.peer.Announcement
	s.peer.ReplaceKey()
	read := func(announcement []byte) {
		s.Helper()
		response, err := s.relay.ReadRoute(s.ctx, &ledgerv1.ReadRouteRequest{Peer: s.name, Announcement: announcement})
		if must(s.T, err); len(response.GetDeliveries()) == 0 {
			s.Fatal("the route is not served")
		}
		s.peer.Open(response.GetDeliveries()[0])
	}
	read(s.peer.Announcement)
	read(old)

	thief := s.peer.Fork()
	thief.validator = identity.NewKey()
	thief.ReplaceKey()
	read(thief.Announcement)

	s.send("once the key is in a block", 1, 10)
	s.restart()
	read(old)
}

// checkOwnKey sees that the admin can have the key replaced, that the new one is attested, and that the
// old one then opens nothing.
func checkOwnKey(s *session) {
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	delivery := s.peer.Call(echoService, "call")
	stale, old := c.envelope(delivery), c.announcement
	s.change(registry.Change{RetireKey: true})
	for bytes.Equal(c.announcement, old) {
		c.receive()
	}
	s.peer.Block(old, c.announcement)
	if announced, _ := route.DecodeAnnouncement(c.announcement); s.peer.Receiver().Key.Key != announced.Key {
		s.Fatalf("the peer holds key %v, want %v", s.peer.Receiver().Key, announced.Key)
	}
	// One time in 256 the two keys have the same hint, and the envelope then looks altered.
	if answer := c.answerTo(stale); answer.GetAdmission() != gap && answer.GetAdmission() != invalid {
		s.Fatalf("the answer to an envelope for the old key is %v", answer)
	}
	c.deliver(delivery, accepted)
	s.await("the call to be decided", func() bool { return s.routes().GetDecided() == 1 })
}
