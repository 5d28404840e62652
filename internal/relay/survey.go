package relay

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/sweep"
)

const (
	// surveyTimeout also bounds how many rounds overlap behind a silent ledger.
	surveyTimeout = 3 * time.Second
	// A hurried round comes within hurryWithin, and at most once in a period.
	hurryWithin = time.Second
	// maxNap is how late a change of the roster may reach the schedule.
	maxNap = 10 * time.Second
)

// sweepForEver starts a round at each of this relay's turns, and when the ledgers prompt it.
func (r *relay) sweepForEver(ctx context.Context) {
	var (
		hurriedAt, mayHurryAt, sweptAt time.Duration
		prompts                        sweep.Prompts
	)
	start := func() {
		now := r.now()
		hurriedAt = 0
		prompts.Swept(now)
		v := r.view.Load()
		if now >= sweptAt+sweepStrains*r.strained(now) {
			sweptAt = now
		} else if v = v.prompt(now); len(v.links) < 2 {
			return
		}
		if v.place >= 0 {
			r.workers.Go(func() { r.sweep(ctx, v) })
		}
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	// due means that the timer is set for a round, and not for the end of a nap.
	var due bool
	plan := func() {
		wait := r.untilTurn()
		if hurriedAt != 0 {
			wait = min(wait, hurriedAt-r.now())
		}
		due = wait <= maxNap
		timer.Reset(min(wait, maxNap))
	}
	for plan(); ; {
		select {
		case <-ctx.Done():
			return
		case ledger := <-r.prompts:
			v, few := r.view.Load(), prompts.Repeated(r.now(), ledger)
			if prompts.Add(r.now(), ledger, v.reached()) {
				start()
				plan()
			} else if v = v.prompt(r.now()).only(func(l *link) bool { return few[l.name] }); v.place >= 0 &&
				len(v.links) >= 2 {
				r.workers.Go(func() { r.sweep(ctx, v) })
			}
		case <-r.hurry:
			if now := r.now(); now >= mayHurryAt {
				hurriedAt, mayHurryAt = now+rand.N(hurryWithin), now+sweep.Period(r.view.Load().roster.Len())
				plan()
			}
		case <-timer.C:
			if due {
				start()
			}
			plan()
		}
	}
}

func (v *view) reached() (ledgers int) {
	for _, l := range v.links {
		if l.stream.Load() != nil {
			ledgers++
		}
	}
	return ledgers
}

// untilTurn also sweeps for the relays whose routes this one has adopted: if
// it holds a tenth of all routes, it takes the fleet to be ten at most. So the
// rate holds up however few survive, and at worst doubles.
func (r *relay) untilTurn() time.Duration {
	v := r.view.Load()
	adopted := 0
	for _, t := range r.allTracks() {
		if t.status().Rank >= decide.Watchers {
			adopted++
		}
	}
	place, fleet := max(v.place, 0), max(v.roster.Len(), 1)
	if adopted > 0 {
		fleet = max(min(fleet, len(v.links)*(len(v.links)-1)/adopted), 1)
	} else {
		place, fleet = place*sweep.Stretch(len(v.links)), fleet*sweep.Stretch(len(v.links))
	}
	return sweep.Turn(time.Duration(time.Now().UnixNano()), place%fleet, fleet)
}

// sweep runs one round. Each ledger is surveyed, and then asked again about
// its lagging cursors, at its own pace.
func (r *relay) sweep(ctx context.Context, v *view) {
	r.metrics.sweeps.Inc()
	var (
		mu                sync.Mutex
		round             sweep.Round
		surveys, rechecks sync.WaitGroup
	)
	lags := make(map[string]chan *sweep.Lag, len(v.links))
	for name, l := range v.links {
		// A round finds at most one lag for each source.
		queue := make(chan *sweep.Lag, len(v.links))
		lags[name] = queue
		rechecks.Go(func() { r.recheck(ctx, v, l, queue) })
	}
	for name, l := range v.links {
		r.view.Load().spreadKey(l)
		// In a large fleet, some relay that uses sound nodes soon sweeps. In a small one there may be none.
		if sweep.Period(v.roster.Len()) <= maxDoubtRest {
			l.audit()
		}
		surveys.Go(func() {
			survey, height, ok := l.survey()
			if !ok {
				return
			}
			if l.sweptHeight.Swap(height) == height {
				l.doubt() // The ledger is idle, or this node has fallen behind.
			}
			mu.Lock()
			defer mu.Unlock()
			for _, lag := range round.Add(name, survey) {
				lags[lag.Destination] <- &lag
			}
		})
	}
	surveys.Wait()
	for _, queue := range lags {
		close(queue)
	}
	doubts := round.Doubts()
	if earlier := r.doubts.Swap(&doubts); earlier != nil {
		for _, doubt := range doubts.Since(*earlier) {
			t := r.track(ends{v.links[doubt.Source], v.links[doubt.Destination]})
			t.step(t.core.Doubted)
		}
	}
	rechecks.Wait()
}

func (r *relay) adopt(e ends, head uint64) {
	r.metrics.neglected.Inc()
	for {
		t := r.track(e)
		if t.step(func(now time.Duration) { t.core.Neglected(now, head) }) {
			return
		}
	}
}

// survey also returns the height of the node that answered.
func (l *link) survey() (survey sweep.Survey, height uint64, ok bool) {
	s := l.stream.Load()
	if s == nil {
		return nil, 0, false
	}
	ctx, cancel := context.WithTimeout(s.ctx, surveyTimeout+silenceStrains*l.relay.strained(l.relay.now()))
	defer cancel()
	defer time.AfterFunc(doubtSilence, l.doubt).Stop()
	response, err := l.client.Survey(ctx, &ledgerv1.SurveyRequest{Brief: true})
	if err == nil {
		survey, err = readBrief(response.GetBrief())
	}
	if err != nil {
		l.relay.config.Logger.Debug("survey failed", "ledger", l.name, "error", err)
	}
	return survey, response.GetHeight(), err == nil
}

func readBrief(brief *ledgerv1.Brief) (sweep.Survey, error) {
	count := len(brief.GetOpen())
	lengths := []int{
		len(brief.GetHeads()), len(brief.GetHeadLinks()), len(brief.GetCursors()), len(brief.GetCursorLinks()),
	}
	if slices.Min(lengths) != count || slices.Max(lengths) != count {
		return nil, errors.New("its lists differ in length")
	}
	survey, peers := make(sweep.Survey, count), brief.GetPeers()
	for i := range count {
		var peer string
		peer, peers, _ = strings.Cut(peers, " ")
		ends := sweep.Ends{
			Head: brief.Heads[i], HeadLink: brief.HeadLinks[i], Cursor: brief.Cursors[i],
			CursorLink: brief.CursorLinks[i], Open: brief.Open[i],
		}
		if i < len(brief.HeadAgesMs) {
			ends.HeadAge = time.Duration(min(brief.HeadAgesMs[i], math.MaxUint32)) * time.Millisecond
		}
		survey[peer] = ends
	}
	return survey, nil
}
