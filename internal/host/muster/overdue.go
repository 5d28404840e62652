package muster

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/transport/ration"
)

const (
	// A peer's receipts are overdue after two blocks and answerSlack. That doubles for a peer that has proved slower,
	// once at least, and on up to longestPatience.
	answerSlack, longestPatience = 2 * time.Second, 8 * time.Second
	// Each wave of summonses goes to twice as many relays as the last. Once all have had one, they take turns, and all
	// come round in repeatWaves.
	waveEvery, repeatEvery = time.Second, 2 * time.Second
	repeatWaves            = 4
	// A summons may cost a handshake, and when machines are short of CPU every peer is overdue. So a node has a ration
	// of two for each relay, and leastRation at least. It comes back in refillTime.
	leastRation = 32
	refillTime  = 32 * time.Second
	// visitorSample is how many overdue peers a relay is told of when it joins.
	visitorSample = 2
	// A segment with no call may go unacked for ever (R13). It may also hold a rotation that nobody has carried, so one
	// relay is asked to look now and then.
	firstAckRest, longestAckRest = time.Minute, time.Hour
	// A cancel or a greeting may go unacked though it was carried. So once every relay has been summoned for one, there
	// is a rest, which doubles until it is longestAckRest for each relay.
	firstRoundRest = 8 * time.Second
	// grain lets many peers be looked at in one wake-up.
	grain = time.Second
)

// Ledger is what a roll reads of its node's last published block.
type Ledger struct {
	// Peers lists those for which a segment has ever been cut.
	Peers func() []string
	// Owed gives what the ledger awaits from each of some peers, or nil if the state cannot be read.
	Owed func(peers []string) []broker.Owed
}

// debts is what the peers owe. Only their attested receipts and acks settle it, so no relay's word can.
type debts struct {
	Ledger
	// lacks has the peers whose documents do not come.
	byPeer, lacks map[string]*debt
	// The timer rings at ringsAt, or not at all if that is zero.
	timer   *time.Timer
	ringsAt time.Time
	// The ration's moments count from openedAt.
	ration   ration.Ration
	openedAt time.Time
}

type debt struct {
	// owed is as of the last look, and dueAt is the next look, or zero.
	owed     broker.Owed
	dueAt    time.Time
	patience time.Duration
	// since is when the debt fell overdue, or zero, and summoned counts the summonses from then on.
	since    time.Time
	summoned int
	// servedAt is when it last had a summons, and rest is the last pause between two rounds.
	servedAt time.Time
	rest     time.Duration
}

// awaited reports whether a caller waits for what is owed.
func (d *debt) awaited() bool { return d.owed.Calls > 0 || d.owed.Pressing > 0 }

func (d *debts) stop() {
	if d.timer != nil {
		d.timer.Stop()
	}
}

// sample is of the peers that are overdue with what a caller waits for, and of those whose documents do not come.
func (d *debts) sample() map[string]bool {
	peers := map[string]bool{}
	for peer, debt := range d.byPeer {
		if debt.awaited() && !debt.since.IsZero() && len(peers) < visitorSample {
			peers[peer] = true
		}
	}
	for peer, lack := range d.lacks {
		if lack.summoned > 0 && !lack.lapsed(time.Now()) && len(peers) < 2*visitorSample {
			peers[peer] = true
		}
	}
	return peers
}

// Sealed reports the peers for which the last published block has segments, or that it thawed. It reads the ledger.
func (r *Roll) Sealed(peers []string) {
	defer r.lockToRead()()
	if r.gathered {
		r.expect(peers)
	}
}

func (r *Roll) lockToRead() (unlock func()) {
	r.reading.Lock()
	r.mu.Lock()
	return func() {
		r.mu.Unlock()
		r.reading.Unlock()
	}
}

// owed needs lockToRead. It lets go of mu meanwhile, so that no block or relay waits for the disk.
func (r *Roll) owed(peers []string) []broker.Owed {
	if len(peers) == 0 {
		return nil
	}
	read := r.debts.Owed
	r.mu.Unlock()
	defer r.mu.Lock()
	return read(peers)
}

func (r *Roll) expect(peers []string) {
	d, now := &r.debts, time.Now()
	var fresh []string
	for _, peer := range peers {
		if d.byPeer[peer] == nil {
			d.byPeer[peer] = new(debt)
		}
		if d.byPeer[peer].owed.Calls == 0 {
			fresh = append(fresh, peer)
		}
	}
	for i, owed := range r.owed(fresh) {
		debt := d.byPeer[fresh[i]]
		debt.review(now, owed, r.interval)
		r.lookAt(debt.dueAt)
	}
}

// review reports whether the debt stands, and renews it if not. It never puts off a wait that has begun.
func (d *debt) review(now time.Time, owed broker.Owed, interval time.Duration) (stands bool) {
	if !d.stands(owed) {
		d.renew(now, owed, interval)
		return false
	}
	if owed.Pressing != d.owed.Pressing {
		if d.rest > 0 {
			d.summoned = 0
		}
		d.owed.Pressing, d.rest = owed.Pressing, 0
		d.dueAt = now.Add(min(d.dueAt.Sub(now), d.patience))
	}
	return true
}

// renew starts the wait afresh.
func (d *debt) renew(now time.Time, owed broker.Owed, interval time.Duration) {
	patience := d.patience - d.patience/16
	if d.owed.Calls > 0 && !d.since.IsZero() {
		patience = 2 * d.patience
	}
	least := answerSlack + 2*interval
	*d = debt{owed: owed, patience: min(max(patience, least), max(2*least, longestPatience))}
	if d.awaited() {
		d.dueAt = now.Add(d.patience)
	} else if owed.Ack {
		d.dueAt = now.Add(firstAckRest)
	}
}

func (r *Roll) lookAt(at time.Time) {
	d := &r.debts
	if at.IsZero() || !d.ringsAt.IsZero() && !at.Before(d.ringsAt) {
		return
	}
	d.stop()
	d.ringsAt, d.timer = at, time.AfterFunc(max(time.Until(at), grain), r.look)
}

func (r *Roll) look() {
	defer r.lockToRead()()
	d, now := &r.debts, time.Now()
	var due []string
	for peer, debt := range d.byPeer {
		if !debt.dueAt.IsZero() && !debt.dueAt.After(now) {
			due = append(due, peer)
		}
	}
	live := r.live()
	for _, peer := range r.standing(now, due, len(live)) {
		summon(d.wave(now, d.byPeer[peer], live), peer)
	}
	d.ringsAt = time.Time{}
	for _, debt := range d.byPeer {
		r.lookAt(debt.dueAt)
	}
}

func summon(wave []*Attendant, peer string) {
	for _, a := range wave {
		a.overdue[peer] = true
		a.ask()
	}
}

// standing returns the peers that have not paid, in the order of their turns, and renews the debts of the rest.
func (r *Roll) standing(now time.Time, peers []string, relays int) (overdue []string) {
	d := &r.debts
	for i, owed := range r.owed(peers) {
		if debt := d.byPeer[peers[i]]; debt.review(now, owed, r.interval) {
			debt.since, overdue = cmp.Or(debt.since, now), append(overdue, peers[i])
		}
	}
	slices.SortFunc(overdue, func(a, b string) int {
		return cmp.Or(d.byPeer[a].queuedAt(relays).Compare(d.byPeer[b].queuedAt(relays)), cmp.Compare(a, b))
	})
	return overdue
}

// queuedAt lets a debt keep its place until every relay has been summoned. Each later wave sends it to the back.
func (d *debt) queuedAt(relays int) time.Time {
	if d.summoned < relays {
		return d.since
	}
	return d.servedAt
}

// stands reports that what was awaited at the last look has not come. While a segment is unacked, that is its ack,
// since receipts for earlier calls say nothing of it.
func (d *debt) stands(owed broker.Owed) bool {
	if (owed.Calls > 0) != (d.owed.Calls > 0) || (owed.Pressing > 0) != (d.owed.Pressing > 0) {
		return false
	}
	if d.owed.Ack {
		return owed.Ack && owed.Acked == d.owed.Acked
	}
	return owed.Calls > 0 && owed.Receipts == d.owed.Receipts
}

// wave returns the relays to summon now, and sets the next look. Half of the ration is kept for the first waves about
// what a caller waits for, so that a peer which stays away uses none of that.
func (d *debts) wave(now time.Time, debt *debt, live []*Attendant) (wave []*Attendant) {
	first, count, rest, kept := debt.summoned, (len(live)+repeatWaves-1)/repeatWaves, repeatEvery, refillTime/2
	switch {
	case !debt.awaited():
		first, count = rand.IntN(len(live)+1), min(len(live), 1)
		rest = min(now.Sub(debt.since)+2*firstAckRest, longestAckRest)
	case first < len(live):
		count, rest, kept = min(first+len(Duties), len(live)-first), waveEvery, 0
	}
	price := refillTime / time.Duration(max(leastRation, 2*len(live)))
	for len(wave) < count && d.ration.Spend(now.Sub(d.openedAt), price, refillTime-kept) {
		wave, debt.servedAt = append(wave, live[(first+len(wave))%len(live)]), now
	}
	if debt.owed.Pressing > 0 && len(wave) > 0 && slices.Contains(wave, live[len(live)-1]) {
		debt.rest = min(max(2*debt.rest, firstRoundRest), longestAckRest*time.Duration(len(live)))
		rest = debt.rest
	}
	debt.summoned, debt.dueAt = debt.summoned+len(wave), now.Add(rest)
	return wave
}
