package relay

// A source encrypts to the last key that its destination has announced, and relays bring it that
// announcement (R19). They do so at once, so that a leaked key goes out of use, and again with each read,
// in case that was lost. The source checks it against the destination's trust root.

// announce offers the destination's key to the source, once for each key and stream.
func (t *track) announce() {
	if t.from == nil || t.to == nil {
		return
	}
	if latest := t.to.announced.Load(); latest != t.announced && latest != nil &&
		t.from.offer(offer{kind: announcementOffer, bytes: *latest}) {
		t.announced = latest
	}
}

// hearAnnouncement passes the ledger's key on to the sources of its routes.
func (l *link) hearAnnouncement(s *stream, announcement []byte) {
	if len(announcement) == 0 {
		return
	}
	s.announced.Store(&announcement)
	for _, t := range l.relay.allTracks() {
		if t.destination == l {
			t.step(nil)
		}
	}
}

// announcement is nil until the ledger has been reached and has a key.
func (s *stream) announcement() []byte {
	if s == nil || s.announced.Load() == nil {
		return nil
	}
	return *s.announced.Load()
}
