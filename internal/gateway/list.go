package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	defaultListed = 1000
	maxListed     = 10_000
	// pageBytes is where a page ends early. It leaves room for one more call, the framing of each, and the cursor.
	pageBytes = maxAnswerBytes - 64<<10
	// listTime is how long a page may go on looking after its first block. It then ends early, with a cursor.
	listTime = 500 * time.Millisecond
)

// errPageEnds stops the reading of blocks.
var errPageEnds = errors.New("the page ends")

// page is one response of ListCalls in the making.
type page struct {
	*gateway
	req     *ferryv1.ListCallsRequest
	res     *ferryv1.ListCallsResponse
	service string
	// peerService is empty if any service of the peer will do, and peer if any ledger will.
	peer, peerService string
	start             *ferryv1.Cursor
	deadline          time.Time
	// lastHeight is the last block that was read, and lastMs the time at which it counts.
	lastHeight uint64
	lastMs     int64
	lastMark   string
	// bytes is the size of the calls so far.
	bytes int
}

// ListCalls implements the API.
func (g *gateway) ListCalls(ctx context.Context, req *ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error) {
	p := &page{gateway: g, req: req}
	// A node may fail at one block again and again, and the page holds one of its token's turns meanwhile.
	ctx, cancel := context.WithTimeout(ctx, g.pageWait)
	defer cancel()
	if failure := p.checkRequest(grantOf(ctx)); failure != nil {
		return nil, cause.Error(failure)
	}
	var err error
	p.start, err = g.resume(ctx, req.Cursor)
	if err != nil {
		return nil, err
	}
	if failure := g.catchUp(ctx); failure != nil {
		return nil, cause.Error(failure)
	}
	height, timeMs := g.feed.Tip()
	if timeMs < req.UntilUnixMs && req.UntilUnixMs <= g.feed.LedgerTimeMs() {
		g.askForBlock() // Only a later block shows that the listing is complete.
	}
	p.res = &ferryv1.ListCallsResponse{Height: height, TimeUnixMs: timeMs}
	wanted := &ledgerv1.FindRequest{
		Incoming: req.Incoming, Services: []string{p.service},
		RolledBack: req.Verdict == ferryv1.Verdict_VERDICT_ROLLED_BACK, SinceUnixMs: req.SinceUnixMs,
	}
	if req.Incoming {
		wanted.Peer = p.peer // On a source, the index knows only the peer of a deal's first leg.
	}
	add := func(block *ledgerv1.Block) error {
		if p.deadline.IsZero() {
			p.deadline = time.Now().Add(listTime)
		}
		return p.add(ctx, block)
	}
	err = inRoom(ctx, func() (err error) {
		for from := max(p.start.Height, p.lastHeight+1); from <= height && err == nil; {
			from, err = g.oldBlocks(ctx, p.follow, wanted, from, height, add)
		}
		if errors.Is(err, errNoRoom) && len(p.res.Calls) > 0 { // It must not wait with those in hand.
			p.res.Next = &ferryv1.Cursor{Height: p.lastHeight + 1, Mark: p.lastMark}
			return errPageEnds
		}
		return err
	})
	switch {
	case err == nil, errors.Is(err, errPageEnds):
		return p.res, nil
	case errors.Is(ctx.Err(), context.DeadlineExceeded) && !errors.Is(err, errNoRoom):
		return nil, cause.Error(cause.Unavailable(fmt.Sprintf(
			"ledger %s has not given the page's blocks within %v", g.name, g.pageWait)))
	}
	return nil, err
}

// follow also asks for the notices, which have the outcomes' tokens.
func (p *page) follow(
	ctx context.Context, req *ledgerv1.FollowRequest, visit func(*ledgerv1.FollowResponse) error,
) error {
	if !p.req.Incoming {
		req = proto.CloneOf(req)
		req.Sections = append(req.Sections, ledgerv1.Section_SECTION_NOTICES)
	}
	return p.fetchEach(ctx, req, visit)
}

func (p *page) checkRequest(t *grant) (failure *ferryv1.Failure) {
	req := p.req
	// A service that was removed still has its history, so the name need not be registered.
	p.service, failure = t.service(req.Service)
	if failure != nil {
		return failure
	}
	var qualified bool
	p.peer, p.peerService, qualified = strings.Cut(req.Peer, "/")
	switch {
	case !route.ValidName(p.service):
		return cause.Invalid("service %.80q: a name is %s", p.service, route.NameRule)
	case req.Peer != "" &&
		(!route.ValidName(p.peer) || p.peer == p.name || qualified && !route.ValidName(p.peerService)):
		return cause.Invalid("peer %.140q is neither another ledger nor its ledger/service", req.Peer)
	case ferryv1.Verdict_name[int32(req.Verdict)] == "":
		return cause.Invalid("there is no verdict %d", req.Verdict)
	case req.SinceUnixMs < 0 || req.UntilUnixMs != 0 && req.UntilUnixMs < req.SinceUnixMs:
		return cause.Invalid("since_unix_ms must be from 0 to until_unix_ms")
	case req.Limit > maxListed:
		return cause.Invalid("a limit of %d is over the %d calls that a page holds", req.Limit, maxListed)
	}
	return nil
}

// add takes the wanted calls of a block, and returns errPageEnds once there is no room or time for more.
func (p *page) add(ctx context.Context, block *ledgerv1.Block) error {
	if err := p.enter(ctx, block); err != nil {
		return err
	}
	if p.req.UntilUnixMs != 0 && p.lastMs >= p.req.UntilUnixMs {
		return errPageEnds
	}
	endBefore := func(height uint64, position uint32) error {
		p.res.Next = &ferryv1.Cursor{Height: height, Position: position, Mark: p.mark(block.Height, block.TimeUnixMs)}
		return errPageEnds
	}
	position := uint32(0)
	for ended, err := range p.endedIn(block) {
		if err != nil {
			return fmt.Errorf("events of block %d: %w", block.Height, err)
		}
		position++
		if block.Height == p.start.Height && position <= p.start.Position || p.lastMs < p.req.SinceUnixMs {
			continue
		}
		if call := p.pick(&ended); call != nil {
			call.Height, call.TimeUnixMs = block.Height, p.lastMs
			p.res.Calls, p.bytes = append(p.res.Calls, call), p.bytes+proto.Size(call)
			if len(p.res.Calls) == int(cmp.Or(p.req.Limit, defaultListed)) || p.bytes >= pageBytes {
				return endBefore(block.Height, position)
			}
		}
	}
	if block.Height < p.res.Height && time.Now().After(p.deadline) {
		return endBefore(block.Height+1, 0)
	}
	return nil
}

// enter counts a block at the time of the one before, if its own fell. A Cosmos chain that an earlier build restarted
// from an export has such a block, whose calls would otherwise be in no period.
func (p *page) enter(ctx context.Context, block *ledgerv1.Block) (err error) {
	hidesCalls := block.TimeUnixMs < p.req.SinceUnixMs && len(block.Outcomes)+len(block.Verdicts) > 0
	if before := block.Height - 1; hidesCalls && before > p.lastHeight {
		req := &ledgerv1.FollowRequest{From: before, To: before}
		err = p.followOld(ctx, p.ledger.Follow, req, func(earlier *ledgerv1.Block) error {
			p.lastMs = max(p.lastMs, earlier.TimeUnixMs)
			return nil
		})
	}
	p.lastHeight, p.lastMs = block.Height, max(p.lastMs, block.TimeUnixMs)
	p.lastMark = p.mark(block.Height, block.TimeUnixMs)
	return err
}

// endedIn yields the calls that ended in a block at the wanted end. A destination knows less of each.
func (p *page) endedIn(block *ledgerv1.Block) iter.Seq2[event.Outcome, error] {
	if !p.req.Incoming {
		return event.OutcomesIn(block)
	}
	return func(yield func(event.Outcome, error) bool) {
		for verdict, err := range event.Verdicts(block.Verdicts) {
			if !yield(event.Outcome{Place: verdict.Place, Reason: verdict.Reason, Waived: verdict.Waived()}, err) {
				return
			}
		}
	}
}

// placeOf is that of a deal's leg at the wanted peer, if it has one, and else the call's own.
func (p *page) placeOf(ended *event.Outcome) event.Place {
	if ended.Deal != nil {
		if leg := ended.Deal.Find(p.peer); leg >= 0 {
			return ended.Deal.Place(leg)
		}
	}
	return ended.Place
}

// pick returns nil for a call that the request does not ask for.
func (p *page) pick(ended *event.Outcome) *ferryv1.EndedCall {
	place := p.placeOf(ended)
	own, other := place.Pair.From, place.Pair.To
	if p.req.Incoming {
		own, other = other, own
	}
	verdict, reason := verdictOf(ended.Reason)
	if own != p.service || cmp.Or(p.peer, place.Peer) != place.Peer || cmp.Or(p.peerService, other) != other ||
		cmp.Or(p.req.Verdict, verdict) != verdict ||
		verdict == ferryv1.Verdict_VERDICT_PENDING && p.req.Verdict != verdict {
		return nil
	}
	pair := &ferryv1.Pair{From: p.name + "/" + own, To: place.Peer + "/" + other, Lane: uint32(place.Pair.Lane)}
	if p.req.Incoming {
		pair.From, pair.To = pair.To, pair.From
	}
	// The key shares the block's memory, which a page must not keep.
	return &ferryv1.EndedCall{
		Pair: pair, Index: place.Index, Verdict: verdict, Reason: reason, Key: strings.Clone(ended.Key),
		Waived: ended.Waived, Agreed: ended.Agreed,
		Parent: event.ParentOf(p.name, ended.Parent), Token: ended.Token, Deal: ended.DealStatus(),
	}
}
