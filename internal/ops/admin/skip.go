package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// offerAgain is the pause before the nodes are asked again.
	offerAgain = 200 * time.Millisecond
	// heightWait lets the order be offered again while nodes are starting afresh.
	heightWait = 5 * time.Second
	// voidWait is short, since the ledger may be stuck in the call that the order was meant for.
	voidWait = 10 * time.Second
	// repeatWait is how long an app has to repeat its call once the nodes would skip it.
	repeatWait = 5 * time.Second
	// unfinalSlack is more blocks than a simulated ledger cuts beyond those that its finality explains.
	unfinalSlack = 16
)

// ErrSkipOpen means that the ledger has not been seen to skip a handler, and may yet do so.
var ErrSkipOpen = errors.New("not skipped yet")

// Skip signs an order to skip a call, gives it to each node, and waits to see what the ledger does (R23). It returns
// the final block that skipped the handler, and how many nodes recorded the order. Any error but ErrSkipOpen means
// that the handler is not skipped, and that the order will have no effect.
//
// An app's call is not saved before its handler has run, and may never come again. The height is zero if it has not
// come, and the nodes run its service again.
func (a *Admin) Skip(ctx context.Context, order skip.Order) (height uint64, recorded int, err error) {
	signed, err := order.SignWith(txn.Target{Network: a.network.Name, Ledger: a.Ledger.Name}, a.Key())
	if err != nil {
		return 0, 0, err
	}
	offer := orderOffer{request: &memberv1.SkipRequest{Order: skip.Encode(signed)}, holds: map[int]bool{}}
	// A simulated ledger that restarts loses its blocks that are not final, and may meet the call in one of those.
	unfinal := uint64(a.Ledger.Finality()/a.Ledger.Interval()) + unfinalSlack
	first := order.Height - min(order.Height, unfinal)
	watch := skipWatch{
		Admin: a, order: order, first: first, next: first, nextEarly: order.Height - min(order.Height, skip.Reach-1),
	}
	open := func(why error) error {
		return errors.Join(fmt.Errorf("%w: the order was recorded by %d of %d nodes, and %s may obey it until block %d",
			ErrSkipOpen, offer.recorded, len(a.Ledger.Nodes), a.Ledger.Name, order.Height+skip.Reach-1),
			why, offer.failures)
	}
	for {
		// The ledger is read last, so it shows any skip for which a node has let go of the order.
		a.offer(ctx, &offer)
		var usable error
		if offer.dead {
			watch.least, usable = a.void(ctx, order)
			watch.doubtsHeight = true
		}
		err := watch.look(ctx)
		switch {
		case watch.skippedIn > 0:
			return watch.skippedIn, offer.recorded, nil
		case watch.passedIn > 0:
			return 0, offer.recorded, fmt.Errorf("not skipped: the call got past that handler in block %d of %s, "+
				"and the result stands", watch.passedIn, a.Ledger.Name)
		case usable != nil:
			return 0, offer.recorded, open(fmt.Errorf("no node admits to holding it, but a liar may: %w", usable))
		case offer.dead && (err == nil || ledger.Refusal(err) && offer.recorded == 0):
			return 0, offer.recorded, fmt.Errorf("not skipped, and the order is void on %s: %w", a.Ledger.Name,
				offer.failures)
		case order.ByKey() && err == nil && !offer.released.IsZero() &&
			time.Since(offer.released) > repeatWait+a.Ledger.Finality():
			return 0, offer.recorded, nil
		case !wake.Sleep(ctx, offerAgain):
			return 0, offer.recorded, open(nil)
		}
	}
}

// void makes sure that no block after the one that it returns obeys an order which the nodes have refused. A node that
// refuses has seen the order all the same, and a faulty one could propose it.
func (a *Admin) void(ctx context.Context, order skip.Order) (height uint64, err error) {
	// A ledger's only node is believed, and an attached ledger obeys no order.
	if len(a.Ledger.Nodes) == 1 || len(a.Ledger.Validators) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, voidWait+2*a.Ledger.Interval())
	defer cancel()
	response, err := a.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil {
		return 0, err
	}
	current, err := registry.Decode(response.GetRegistry())
	switch height = response.GetHeight(); {
	case err != nil:
		return 0, err
	case order.VoidIn(current), order.Height <= height && !order.Reaches(height+1):
		return height, nil
	}
	return a.Admin(ctx, registry.Change{VoidOrder: new(order.ID())})
}

// orderOffer is what the nodes have said to an order.
type orderOffer struct {
	request *memberv1.SkipRequest
	// holds has each node that has recorded the order, and says whether it has yet to refuse it.
	holds    map[int]bool
	recorded int
	// dead says that a sound node refuses the order, and that none is known to hold it.
	dead bool
	// released is since when a quorum would skip the call and holds up nothing for it, or zero.
	released time.Time
	failures error
}

func (a *Admin) offer(ctx context.Context, o *orderOffer) {
	type answer struct {
		released bool
		refusal  error
	}
	answers, failures := directory.AskEach(ctx, a.Ledger.Nodes, a.Key(),
		func(ctx context.Context, link *directory.Link) (*answer, error) {
			response, err := link.Skip(ctx, o.request)
			if err != nil && !ledger.Refusal(err) {
				return nil, err
			}
			return &answer{response.GetReleased(), err}, nil
		})
	holders, refusals, released := 0, 0, 0
	for i, answer := range answers {
		switch {
		case answer == nil:
		case answer.refusal == nil:
			if o.holds[i] = true; answer.released {
				released++
			}
		default:
			refusals, failures = refusals+1, errors.Join(failures,
				fmt.Errorf("%s: %w", a.Ledger.Nodes[i].Name, answer.refusal))
			if o.holds[i] {
				o.holds[i] = false
			}
		}
		if o.holds[i] {
			holders++
		}
	}
	// Spares need not be running.
	validators := min(len(a.Ledger.Nodes), len(a.Ledger.Validators))
	o.recorded, o.dead, o.failures = len(o.holds), holders == 0 && quorum.OverAThird(refusals, validators), failures
	if !quorum.OverTwoThirds(released, validators) {
		o.released = time.Time{}
	} else if o.released.IsZero() {
		o.released = time.Now()
	}
}

// skipWatch finds out from final blocks what became of the handler that an order names.
type skipWatch struct {
	*Admin
	order skip.Order
	// first is the earliest block that can hold the call if the order's height is right. next is the first from there
	// on that has not been read, and least one that must be.
	first, next, least uint64
	// An order reaches earlier blocks too. They are many, and are read from nextEarly on only if doubtsHeight is set.
	nextEarly    uint64
	doubtsHeight bool
	// skippedIn is the block that skipped the handler, and passedIn one that took the call past it without that.
	skippedIn, passedIn uint64
	// skips are the blocks that skipped it, by the admins' log up to entry logged.
	skips  []uint64
	logged uint64
}

// look reads up to the latest block that the nodes agree on.
func (w *skipWatch) look(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, heightWait)
	defer cancel()
	info, err := w.Info(asking, &ledgerv1.InfoRequest{})
	highest := max(w.least, info.GetHeight())
	if highest == 0 {
		return fmt.Errorf("the nodes tell no height: %v", err) //nolint:errorlint // It is no refusal of a block.
	}
	// A callback's fate is in its call's status, and reading the latest block keeps that from being any older.
	from, to, sections := highest, highest, []ledgerv1.Section{ledgerv1.Section_SECTION_NOTICES}
	inBlocks := w.order.Handler != "Callback" && w.order.Handler != "Rollback"
	if inBlocks {
		from, to = max(1, w.next), min(highest, w.order.Height+skip.Reach)
	}
	if w.order.Handler == "Execute" || w.order.Handler == "Prepare" {
		sections = append(sections, ledgerv1.Section_SECTION_VERDICTS)
	}
	if from <= to {
		err := w.Follow(ctx, &ledgerv1.FollowRequest{From: from, To: to, Sections: sections},
			func(response *ledgerv1.FollowResponse) error { return w.read(ctx, response.GetBlock()) })
		if w.skippedIn > 0 || w.passedIn > 0 || err != nil {
			return err
		}
	}
	if w.saves() || !inBlocks {
		if err := w.lookUp(ctx); !inBlocks || w.passedIn > 0 || err != nil {
			return err
		}
	}
	return w.lookEarly(ctx, highest)
}

// saves reports whether the call has got past the handler once it is saved.
func (w *skipWatch) saves() bool { return w.order.Handler == "Send" || w.order.Handler == "Propose" }

// lookEarly finds a skip by an order whose height is too high.
func (w *skipWatch) lookEarly(ctx context.Context, highest uint64) error {
	w.doubtsHeight = w.doubtsHeight || highest+1 < w.first
	from, to := max(1, w.nextEarly), min(highest, w.first)
	if !w.doubtsHeight || from > to {
		return nil
	}
	request := &ledgerv1.FollowRequest{
		From: from, To: to, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_NOTICES},
	}
	return w.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		block := response.GetBlock()
		skipped, err := w.skippedBy(ctx, block)
		if err != nil {
			return err
		}
		if w.nextEarly = block.GetHeight() + 1; skipped {
			w.skippedIn = block.GetHeight()
			return errFound
		}
		return nil
	})
}

// skippedBy reports whether a block skipped the handler. A notice's sentence is one node's word, so this goes by the
// admins' log, which is state.
func (w *skipWatch) skippedBy(ctx context.Context, block *ledgerv1.Block) (bool, error) {
	skips := false
	for notice, err := range event.Notices(block.GetNotices()) {
		if err != nil {
			return false, err
		}
		skips = skips || notice.Kind == event.Waived && notice.Peer == ""
	}
	if skips {
		if err := w.readLog(ctx); err != nil {
			return false, err
		}
	}
	return slices.Contains(w.skips, block.GetHeight()), nil
}

func (w *skipWatch) readLog(ctx context.Context) error {
	for more := true; more; {
		entries, last, err := w.AdminLog(ctx, w.logged+1, 0)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if w.logged = entry.Number; entry.Skip == w.order.String() {
				w.skips = append(w.skips, entry.Height)
			}
		}
		more = w.logged < last
	}
	return nil
}

func (w *skipWatch) read(ctx context.Context, block *ledgerv1.Block) error {
	skipped, err := w.skippedBy(ctx, block)
	if err != nil {
		return err
	}
	if w.next = block.GetHeight() + 1; skipped {
		w.skippedIn = block.GetHeight()
		return errFound
	}
	pair := w.order.Pair
	place := event.Place{
		Peer: pair.From.Ledger, Index: w.order.Index,
		Pair: route.Pair{From: pair.From.Service, To: pair.To.Service, Lane: pair.Lane},
	}
	for verdict, err := range event.Verdicts(block.GetVerdicts()) {
		if err != nil {
			return err
		}
		if verdict.Place == place {
			w.passedIn = block.GetHeight()
			return errFound
		}
	}
	return nil
}

// lookUp asks for the status of a call that this ledger makes.
func (w *skipWatch) lookUp(ctx context.Context) error {
	pair := w.order.Pair
	ref := &ledgerv1.CallRef{Service: pair.From.Service, Key: w.order.Key}
	if !w.saves() {
		named := &ferryv1.Pair{From: pair.From.String(), To: pair.To.String(), Lane: uint32(pair.Lane)}
		ref = &ledgerv1.CallRef{Pair: named, Index: w.order.Index}
	}
	found, err := w.Lookup(ctx, &ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{ref}})
	for _, call := range found.GetCalls() {
		switch executed := call.GetVerdict() == ferryv1.Verdict_VERDICT_EXECUTED; {
		case w.saves():
			w.passedIn = call.GetSavedHeight()
		case call.GetWaived() && executed == (w.order.Handler == "Callback"):
			if err := w.readLog(ctx); err != nil {
				return err
			} else if w.order.Key != "" && len(w.skips) == 0 {
				w.passedIn = call.GetSettledHeight() // The mark may be that of another call, which had this index.
			} else {
				w.skippedIn = call.GetSettledHeight()
			}
		default:
			w.passedIn = call.GetSettledHeight()
		}
	}
	return err
}
