package host

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/host/outbox"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// maxWatches bounds the routes that one stream watches in each direction.
	maxWatches = 4096
	// maxRequestTransactions bounds the deliveries or batches of one request.
	maxRequestTransactions = 4096
)

var errDone = errors.New("the relay has nothing more to send")

// A carry is the receiving half of one relay's stream.
type carry struct {
	*Host
	stream *stream
	outbox *outbox.Box
	// outgoing and incoming are the peers that it watches.
	outgoing, incoming map[string]bool
	// dozes says that the parking has the stream's switch.
	dozes bool
	// claimed is the name that the relay has given, if any.
	claimed string
}

// Carry writes, and leaves receiving to a goroutine: only the handler's return can interrupt a Receive.
func (s service) Carry(ctx context.Context, link ledgerv1connect.LedgerServiceCarryServerStream) error {
	stream, err := s.openStream(ctx, Relay)
	if err != nil {
		return err
	}
	defer s.closeStream(stream)
	stream.carries.Store(true)
	c := &carry{
		Host: s.Host, stream: stream, outbox: outbox.New(), outgoing: map[string]bool{}, incoming: map[string]bool{},
	}
	defer s.announceTo(c.outbox)()
	defer s.feed.readers.leave(stream.key)
	s.readers.Go(func() {
		defer c.unwatch()
		stream.end(c.receive(link))
	})
	for {
		select {
		case <-c.outbox.Ready:
		case <-stream.ctx.Done():
		}
		// A relay that has stopped sending still gets its answers. One that has lost its role gets nothing more.
		cause := context.Cause(stream.ctx)
		if cause != nil && !errors.Is(cause, errDone) {
			return cause
		}
		for response, shed := c.outbox.Next(); response != nil; response, shed = c.outbox.Next() {
			s.counts.shed.Add(uint64(shed))
			if response.GetEcho() != 0 {
				response.CutsInUs, response.HoldIntervalUs = s.cutsInMicros(), s.holdInterval().Microseconds()
			}
			if err := link.Send(response); err != nil {
				return err
			}
			if cause == nil && stream.ctx.Err() != nil {
				break
			}
		}
		if cause != nil {
			return nil
		}
	}
}

func (c *carry) receive(link ledgerv1connect.LedgerServiceCarryServerStream) (err error) {
	defer c.catchUnreadable(&err)
	for c.stream.ctx.Err() == nil {
		if c.outbox.Congested() {
			select {
			case <-c.outbox.Drained:
			case <-c.stream.ctx.Done():
			}
			continue
		}
		request, err := link.Receive()
		if errors.Is(err, io.EOF) {
			return errDone
		}
		if err != nil {
			return refusalOf(err)
		}
		if err := c.handle(request); err != nil {
			return err
		}
	}
	return nil
}

// refusalOf words an error from Receive, such as that for an oversized message, as this handler's own.
func refusalOf(err error) error {
	if known, ok := errors.AsType[*connect.Error](err); ok {
		return connect.NewError(known.Code(), known.Message())
	}
	return err
}

func (c *carry) handle(request *ledgerv1.CarryRequest) error {
	offers := len(request.GetDeliveries()) + len(request.GetAnnouncements())
	if err := checkCount("deliveries", offers, maxRequestTransactions); err != nil {
		return err
	}
	for _, raw := range request.GetAnnouncements() {
		c.admitAnnouncement(raw)
	}
	if err := c.watch(request.GetOutgoing(), c.outgoing, c.feed.watch); err != nil {
		return err
	}
	if err := c.watch(request.GetIncoming(), c.incoming, c.watchIncoming); err != nil {
		return err
	}
	if request.GetTacit() && !c.dozes && c.holdInterval() > 0 {
		c.dozes = true
		c.parking.enlist(c.outbox, rpcserver.Dozer(c.stream.ctx))
	}
	if name := request.GetRelay(); route.ValidName(name) {
		c.claimed = name
	}
	relay := c.chain.latest.Load().roles.relayName(c.stream.key, c.claimed)
	from := origin{client: true, carrier: relay, submitter: c.outbox, tacit: request.GetTacit()}
	for _, raw := range request.GetDeliveries() {
		if c.stream.ctx.Err() != nil {
			break
		}
		if len(raw) > 0 && raw[0] == txn.BatchTag {
			return connect.NewError(connect.CodeInvalidArgument,
				"Carry takes deliveries; a member sends batches by Submit")
		}
		c.takeEnvelope(raw, from)
	}
	if echo := request.GetEcho(); echo != 0 {
		c.outbox.SetEcho(echo)
	}
	c.outbox.WakeIfFilled()
	return nil
}

func (c *carry) watch(
	watches []*ledgerv1.Watch, watched map[string]bool, set func(*outbox.Box, *ledgerv1.Watch),
) error {
	if err := checkCount("watches", len(watches), maxWatches); err != nil {
		return err
	}
	for _, watch := range watches {
		peer := watch.GetPeer()
		if !route.ValidName(peer) {
			return connect.Errorf(connect.CodeInvalidArgument, "peer %.80q: a name is %s", peer, route.NameRule)
		}
		watched[peer] = true
		if watch.GetInterest() == ledgerv1.Interest_INTEREST_UNSPECIFIED {
			delete(watched, peer)
		}
		if err := checkCount("watched routes", len(watched), maxWatches); err != nil {
			return err
		}
		set(c.outbox, watch)
	}
	return nil
}

func (h *Host) watchIncoming(box *outbox.Box, watch *ledgerv1.Watch) {
	if watch.GetInterest() != ledgerv1.Interest_INTEREST_UNSPECIFIED {
		h.unparkRoute(watch.GetPeer())
	}
	h.intake.watch(box, watch)
}

func (c *carry) unwatch() {
	c.parking.dismiss(c.outbox)
	for peer := range c.outgoing {
		c.feed.watch(c.outbox, &ledgerv1.Watch{Peer: peer})
	}
	for peer := range c.incoming {
		c.intake.watch(c.outbox, &ledgerv1.Watch{Peer: peer})
	}
}

func checkCount(what string, count, limit int) error {
	if count > limit {
		return connect.Errorf(connect.CodeResourceExhausted, "%d %s are over the limit of %d", count, what, limit)
	}
	return nil
}
