package relay

import (
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// watchAll asks for the heads of the routes to these peers, which are sorted, and of no others but those of tracks.
func (s *stream) watchAll(peers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.standing
	s.standing = peers
	for _, peer := range slices.Concat(before, peers) {
		_, was := slices.BinarySearch(before, peer)
		if _, is := slices.BinarySearch(peers, peer); is != was && !s.tracked[peer] {
			s.outgoing[peer] = s.standingInterest(peer)
		}
	}
	if len(s.outgoing) > 0 {
		s.queued(0)
	}
}

func (s *stream) standingInterest(peer string) ledgerv1.Interest {
	if _, stands := slices.BinarySearch(s.standing, peer); stands {
		return ledgerv1.Interest_INTEREST_PROGRESS
	}
	return ledgerv1.Interest_INTEREST_UNSPECIFIED
}

// watchOutgoing is for a track. When its watch ends, a standing one is renewed, so no head falls between the two.
func (s *stream) watchOutgoing(peer string, interest ledgerv1.Interest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tracked[peer] = true; interest == ledgerv1.Interest_INTEREST_UNSPECIFIED {
		delete(s.tracked, peer)
		interest = s.standingInterest(peer)
	}
	s.watch(s.outgoing, peer, interest)
}

func (s *stream) watchIncoming(peer string, interest ledgerv1.Interest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watch(s.incoming, peer, interest)
}

func (s *stream) watch(interests map[string]ledgerv1.Interest, peer string, interest ledgerv1.Interest) {
	if interests[peer] = interest; interest == ledgerv1.Interest_INTEREST_UNSPECIFIED {
		wake.Raise(s.wake) // the end of a watch has no answer
	} else {
		s.queued(0)
	}
}

func takeWatches(interests map[string]ledgerv1.Interest) []*ledgerv1.Watch {
	var watches []*ledgerv1.Watch
	for peer, interest := range interests {
		watches = append(watches, &ledgerv1.Watch{Peer: peer, Interest: interest})
	}
	clear(interests)
	return watches
}
