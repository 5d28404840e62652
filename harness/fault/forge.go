package fault

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// enlistLead lets the registration of forgers become final before their fault starts.
	enlistLead = 10 * time.Second
	// savedTurns is how many turns a forger holds back for segments that are newly final. Those are the
	// forgeries that count: the destination does not have the true segment yet.
	savedTurns = 4
	// keptDeliveries bounds what a forger remembers for replays.
	keptDeliveries = 64
	signatureBytes = 65
)

var errAccepted = errors.New("a ledger accepted a forged delivery")

// forger is a dishonest relay's work against one ledger.
type forger struct {
	from, to            int
	key                 ed25519.PrivateKey
	source, destination *ledger.Client
	// stray is a ledger other than the destination whose deliveries the source is asked for too.
	stray  string
	random *rand.Rand
	// kept holds true deliveries to the destination, oldest first, and misaddressed the last to stray.
	kept         [][]byte
	misaddressed []byte
	turn, sent   int
}

// enlist registers a forger for each ledger of the target. Each is a relay of its own, off the roster,
// because a ledger limits the streams of one key and would close an honest relay's.
func (in *Injector) enlist(ctx context.Context, e *episode) error {
	var registering errgroup.Group
	for to, l := range in.bed.Network.Ledgers {
		if len(nodesIn(&l, e.a.names())) == 0 {
			continue
		}
		from := in.peerOf(to, -1)
		f := &forger{from: from, to: to, key: identity.NewKey(), stray: in.bed.Admins[in.peerOf(from, to)].Name()}
		f.random = in.bed.Plan.Random("forge "+l.Name, e.number)
		e.forgers = append(e.forgers, f)
		relay := &registry.Node{
			Name: fmt.Sprintf("forger-%d-%d", e.number, to), Key: registry.Key(identity.Public(f.key)),
		}
		for _, number := range []int{from, to} {
			registering.Go(func() error { return in.admin(ctx, number, registry.Change{SetRelay: relay}) })
		}
	}
	return registering.Wait()
}

// forge runs the episode's forgers. They go to the ledgers directly, past any cut.
func (in *Injector) forge(ctx context.Context, e *episode, end time.Time) error {
	if len(e.forgers) == 0 {
		return sleepUntil(ctx, end)
	}
	bounded, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	group, bounded := errgroup.WithContext(bounded)
	for _, f := range e.forgers {
		group.Go(func() (err error) {
			if f.source, err = in.bed.Dial(f.from, f.key); err != nil {
				return err
			}
			defer f.source.Close()
			if f.destination, err = in.bed.Dial(f.to, f.key); err != nil {
				return err
			}
			defer f.destination.Close()
			for sleepUntil(bounded, time.Now().Add(retryAfter)) == nil {
				if err := f.run(bounded, scenario.Seconds(float64(len(e.forgers))/e.RPS)); errors.Is(err, errAccepted) {
					return err
				}
			}
			return nil
		})
	}
	err, sent := group.Wait(), 0
	for _, f := range e.forgers {
		sent += f.sent
	}
	in.note(e, "%d bad deliveries were submitted", sent)
	return errors.Join(err, ctx.Err())
}

// peerOf returns a ledger that the plan has exchange calls with the given one, if possible not `avoid`.
func (in *Injector) peerOf(number, avoid int) int {
	for _, flow := range slices.Concat(in.bed.Plan.ClassFlows, in.bed.Plan.HotFlows) {
		for _, r := range flow.Routes {
			if peer := r.From + r.To - number; (r.From == number || r.To == number) && peer != avoid {
				return peer
			}
		}
	}
	return (number + 1) % len(in.bed.Admins)
}

// run works until a stream breaks. Forgeries and replays go on separate streams, because a ledger
// may rightly accept a replay, after a reorg, and must never accept a forgery.
func (f *forger) run(ctx context.Context, every time.Duration) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	heads := make(chan *ledgerv1.Head, savedTurns)
	var streams [3]*ledger.Carry
	for i, client := range []*ledger.Client{f.source, f.destination, f.destination} {
		stream, err := client.Carry(ctx)
		if err != nil {
			return err
		}
		defer stream.Close()
		streams[i] = stream
		readers.Go(func() { stop(listen(stream, heads, i == 1)) })
	}
	source, forgeries, replays := streams[0], streams[1], streams[2]
	err := source.Send(&ledgerv1.CarryRequest{Outgoing: []*ledgerv1.Watch{
		{Peer: f.destination.Name(), Interest: ledgerv1.Interest_INTEREST_DELIVERIES},
		{Peer: f.stray, Interest: ledgerv1.Interest_INTEREST_DELIVERIES},
	}})
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for turns := 0; err == nil; {
		spare := savedTurns
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
			turns = min(turns+1, savedTurns+1)
		case head := <-heads:
			if head.Peer != f.destination.Name() {
				f.misaddressed = head.Delivery
				continue
			}
			f.kept, spare = append(f.kept[max(0, len(f.kept)-keptDeliveries):], head.Delivery), 0
		}
		for ; turns > spare && len(f.kept) > 0 && err == nil; turns-- {
			stream, delivery := forgeries, f.next()
			if delivery == nil {
				stream, delivery = replays, f.kept[f.random.IntN(len(f.kept)+1)/2]
			}
			err = stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{delivery}})
			f.sent++
		}
	}
	return err
}

func listen(stream *ledger.Carry, heads chan<- *ledgerv1.Head, forged bool) error {
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, cursor := range response.Cursors {
			if forged && cursor.Admission == ledgerv1.Admission_ADMISSION_ACCEPTED {
				return fmt.Errorf("%w: segment %d from %s", errAccepted, cursor.Offered, cursor.Peer)
			}
		}
		for _, head := range response.Heads {
			if len(head.Delivery) > 0 {
				select {
				case heads <- head:
				default:
				}
			}
		}
	}
}

// next returns the next forgery, made from the newest true delivery, or nil when it is a replay's turn.
func (f *forger) next() []byte {
	forged := slices.Clone(f.kept[len(f.kept)-1])
	delivery, err := envelope.Decode(forged)
	if f.turn++; err != nil || f.turn%4 == 0 {
		return nil
	}
	start, proof := delivery.Start.Link, delivery.Proof
	encrypted := forged[len(route.AppendHeading([]byte{envelope.Tag}, start, proof, delivery.Segments())):]
	switch {
	case f.turn%4 == 1:
		parts := [][]byte{encrypted, encrypted, proof.Statement, start[:]}
		part := parts[f.random.IntN(len(parts))]
		part[f.random.IntN(len(part))] ^= 1 << f.random.IntN(8)
	case f.turn%4 == 2:
		proof.Attestation = proof.Attestation[:max(0, len(proof.Attestation)-signatureBytes)]
	case f.misaddressed != nil:
		return f.misaddressed
	default:
		delivery.Seal.Source, delivery.Seal.Destination = delivery.Seal.Destination, delivery.Seal.Source
		proof.Statement = delivery.Seal.Statement()
	}
	return append(route.AppendHeading([]byte{envelope.Tag}, start, proof, delivery.Segments()), encrypted...)
}
