package relay

import (
	"maps"
	"slices"
	"time"
)

// Links and tracks are made when there is work for them, and closed when there has been none for a while.
const (
	// trackLinger spares a route that has a call every few minutes the handshake. An idle track costs only memory.
	trackLinger = 10 * time.Minute
	// linkLinger outlasts the rests between a ledger's summonses, so that lasting trouble brings no more handshakes.
	linkLinger = 30 * time.Second
)

// way names a route.
type way struct{ source, destination string }

// ends are a route's links. A ledger whose nodes change gets a new link, and new tracks.
type ends struct{ source, destination *link }

// use returns the link to a ledger, which stays open until release. It returns nil if the ledger is not known.
func (r *relay) use(name string) *link {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.links[name]
	if l == nil {
		nodes := r.view.Load().ledgers[name]
		if nodes == nil || r.ctx.Err() != nil {
			return nil
		}
		var err error
		if l, err = newLink(r, name, nodes); err != nil {
			r.config.Logger.Error("cannot make a link", "ledger", name, "error", err)
			return nil
		}
		r.links[name] = l
		r.workers.Go(l.run)
	}
	l.users++
	return l
}

// hold is use for a link that is at hand.
func (l *link) hold() {
	l.relay.mu.Lock()
	defer l.relay.mu.Unlock()
	l.users++
}

// release accepts a nil link.
func (l *link) release() {
	if l == nil {
		return
	}
	l.relay.mu.Lock()
	defer l.relay.mu.Unlock()
	l.users, l.usedAt = l.users-1, l.relay.now()
}

func (r *relay) closeLinks(stale func(*link) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, l := range r.links {
		if stale(l) {
			l.cancel()
			delete(r.links, name)
		}
	}
}

// open gives an event to a route's track, and makes the track if there is none.
func (r *relay) open(w way, event func(t *track, now time.Duration)) {
	for w.source != w.destination {
		t := r.findTrack(w)
		if t == nil {
			t = r.addTrack(w)
		}
		if t == nil || t.step(func(now time.Duration) { event(t, now) }) {
			return
		}
	}
}

func (r *relay) addTrack(w way) *track {
	e := ends{r.use(w.source), r.use(w.destination)}
	var t, made *track
	if e.source != nil && e.destination != nil && r.ctx.Err() == nil {
		made = newTrack(r, e)
		r.mu.Lock()
		if r.tracks[w] == nil {
			r.tracks[w] = made
		}
		t = r.tracks[w]
		r.mu.Unlock()
	}
	if t == nil || t != made {
		e.source.release()
		e.destination.release()
	}
	return t
}

func (r *relay) forget(t *track) {
	t.source.release()
	t.destination.release()
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.tracks, way{t.source.name, t.destination.name})
}

// tidy closes what has had no work for long enough.
func (r *relay) tidy(now time.Duration) {
	for _, t := range r.allTracks() {
		t.closeIfIdle(now)
	}
	r.closeLinks(func(l *link) bool { return l.users == 0 && now-l.usedAt >= linkLinger })
}

func (r *relay) findTrack(w way) *track {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.tracks[w]
}

func (r *relay) allTracks() []*track {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(maps.Values(r.tracks))
}

func (r *relay) allLinks() []*link {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(maps.Values(r.links))
}

// stepAll retires the tracks whose links have closed.
func (r *relay) stepAll() {
	for _, t := range r.allTracks() {
		t.step(nil)
	}
}
