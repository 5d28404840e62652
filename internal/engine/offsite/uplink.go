package offsite

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

const (
	// piecesAtOnce leaves the head one of the connections that a bucket's client keeps open.
	piecesAtOnce = 15
	// A piece that takes crowdedAfter is near the limit at which a starved connection is given up. One that takes a
	// tenth of that shows that the link has room.
	crowdedAfter = 10 * time.Second
)

// An uplink says how many pieces a validator sends at once. Over a narrow link many would starve each other, and each
// would begin again. It is safe for concurrent use.
type uplink struct {
	// width is zero for piecesAtOnce.
	width atomic.Int32
}

func (u *uplink) atOnce() int { return cmp.Or(int(u.width.Load()), piecesAtOnce) }

// send makes uploads that may be repeated. If several are under way and none lands in time, it calls them off and goes
// on with one, which may take as long as it needs.
func (u *uplink) send(ctx context.Context, uploads []func(context.Context) error) (failure error) {
	type landing struct {
		upload  func(context.Context) error
		err     error
		took    time.Duration
		isEnded bool
	}
	landed := make(chan landing)
	newRound := func() (context.Context, context.CancelFunc) { return context.WithCancel(ctx) }
	round, endRound := newRound()
	defer func() { endRound() }()
	for running := 0; running > 0 || len(uploads) > 0 && failure == nil; {
		for ; failure == nil && len(uploads) > 0 && running < u.atOnce(); running++ {
			go func(round context.Context, upload func(context.Context) error, began time.Time) {
				err := upload(round)
				landed <- landing{upload, err, time.Since(began), round.Err() != nil && ctx.Err() == nil}
			}(round, uploads[0], time.Now())
			uploads = uploads[1:]
		}
		var crowded <-chan time.Time
		if running > 1 {
			crowded = time.After(crowdedAfter)
		}
		select {
		case l := <-landed:
			switch running--; {
			case l.err != nil && l.isEnded:
				uploads = append(uploads, l.upload)
			case l.err != nil:
				failure = cmp.Or(failure, l.err)
			case l.took > crowdedAfter:
				u.width.Store(1)
			case l.took < crowdedAfter/10:
				u.width.Store(int32(min(2*u.atOnce(), piecesAtOnce)))
			}
		case <-crowded:
			u.width.Store(1)
			endRound()
			round, endRound = newRound()
		}
	}
	return failure
}
