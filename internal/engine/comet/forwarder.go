package comet

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// These are the first bytes of the messages on the lane for transactions.
const (
	// forwardMessage has a position, the name of the relay that brought a transaction if one did, and the transaction.
	forwardMessage = iota + 1
	// receivedMessage has the position of the last forwarded transaction that has arrived.
	receivedMessage
	// missedMessage asks for the whole mempool, and has the hashes of the transactions that need not be sent.
	missedMessage
	// againMessage has one of those hashes, in the transaction's place.
	againMessage
	// fetchMessage has a height, a manifest's hash and places in it. bodyMessage answers with one transaction.
	fetchMessage
	bodyMessage
	// runMessage is a forwardMessage that another follows at once.
	runMessage
	// clockMessage has the sender's clock, in microseconds. lagMessage answers with how much later it came.
	clockMessage
	lagMessage
	// unwatchedMessage says that the sender needs no pings on this lane.
	unwatchedMessage
	// copyingMessage asks for no more transactions but those that are fetched, until a followingMessage.
	copyingMessage
	followingMessage
)

const (
	// A node says what it has received every receiptBytes. A proposer may be unreceivedBytes ahead of a quorum.
	receiptBytes    = 128 << 10
	unreceivedBytes = 4 * receiptBytes
	// askGap is the least time between two requests for one peer's mempool.
	askGap = 100 * time.Millisecond
	// maxListed bounds the hashes in such a request.
	maxListed = 16 << 10
	// maxNeededBytes bounds the bodies that one peer has asked for and not been sent.
	maxNeededBytes = 2 * MaxBlockBytes
)

// forwarder sends each transaction that a client gives this node to every other node, so that
// whoever proposes next has it, and so that a block need carry only its hash.
//
// Mempools admit only in order, so a node that missed one transaction would refuse the rest of its
// session or route for as long as they kept coming. It therefore asks the sender for its whole mempool.
type forwarder struct {
	host   *host.Host
	bodies *bodies
	recent *recent
	// open is false while this node's state is too old to judge transactions.
	open        atomic.Bool
	bottlenecks bottlenecks

	mu sync.Mutex
	// position counts the bytes let out. The rest wait until the seats have room.
	position uint64
	waiting  turns
	seats    decide.Seats
	feeds    map[int]*feed
	// copying says that this node runs no blocks for now.
	copying bool
	// held waits for the alarm, which rings at due. holding says that the host allowed some of it to wait.
	held    run
	holding bool
	alarm   *time.Timer
	due     time.Time
	// The peers were last asked for their lag at measured, after a run of measuredBytes.
	measured      time.Time
	measuredBytes int
}

// spread returns the position up to which forwarded transactions have reached a quorum, or soon will.
// A block that waited for more could be voted down for being slow.
func (f *forwarder) spread(seats decide.Seats) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seats = seats
	f.release() // a block that is cut off the timetable may name what is held
	// Only a node with a seat cuts blocks, so there is at least its own.
	received := decide.BySeat(seats, f.position, func(peer int) (uint64, bool) {
		if from := f.feeds[peer]; from != nil {
			return from.received, true
		}
		return 0, false
	})
	slices.Sort(received)
	return received[max(0, len(received)-seats.Quorum())] + unreceivedBytes
}

// setOpen says whether to take peers' transactions. On opening it asks for those that it let pass.
func (f *forwarder) setOpen(open bool) {
	was := f.open.Swap(open)
	if open && !was {
		for _, from := range f.connected() {
			f.ask(from)
		}
	}
}

// setCopying spares a node that copies from its peers their transactions, which cost it as much as the copy does.
func (f *forwarder) setCopying(copying bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if copying == f.copying {
		return
	}
	kind := byte(followingMessage)
	if f.copying = copying; copying {
		kind = copyingMessage
	}
	for _, from := range f.feeds {
		from.Send([]byte{kind}, nil)
	}
}

func (f *forwarder) connected() (feeds []*feed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, from := range f.feeds {
		feeds = append(feeds, from)
	}
	return feeds
}

func (f *forwarder) ask(from *feed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if since := time.Since(from.asked); since >= 0 {
		wait := max(askGap-since, 0)
		from.asked = time.Now().Add(wait)
		time.AfterFunc(wait, func() { from.Send([]byte{missedMessage}, f.bodies.list(maxListed)) })
	}
}

func (f *forwarder) serve(_ context.Context, link *mesh.Link) error {
	from := &feed{Link: link}
	f.mu.Lock()
	f.feeds[link.Peer], from.received = from, f.position
	if f.copying {
		link.Send([]byte{copyingMessage}, nil)
	}
	f.mu.Unlock()
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.feeds, link.Peer)
		f.giveTurns()
	}()
	link.Pull(func() []mesh.Message { return f.pull(from) })
	link.Send([]byte{unwatchedMessage}, nil)
	if f.open.Load() {
		f.ask(from)
	}

	var arrived run
	for told := uint64(0); ; {
		message, err := link.Receive()
		if err != nil {
			return err
		}
		switch r := codec.NewReader(message[1:]); message[0] {
		case forwardMessage, runMessage:
			position, carrier, raw := r.Uint(), string(r.Bytes()), r.Rest()
			if len(carrier) > limit.NameBytes {
				continue // the transaction would keep the whole message in memory
			}
			if position >= told+receiptBytes {
				told = position
				link.Send(codec.AppendUints([]byte{receivedMessage}, position), nil)
			}
			f.bodies.add(raw, 0)
			if link.Senior && len(raw) >= largeBytes {
				f.yieldTo(raw, time.Now())
			}
			arrived.add(forwarded{raw: raw, carrier: carrier})
			if message[0] == forwardMessage || arrived.full() {
				f.take(from, arrived.txs)
				arrived = run{}
			}
		case unwatchedMessage:
			link.StopPinging()
		case copyingMessage, followingMessage:
			f.mu.Lock()
			if from.copying = message[0] == copyingMessage; from.copying {
				from.revise(func([]forwarded) []forwarded { return nil })
			}
			f.giveTurns()
			f.mu.Unlock()
		case clockMessage:
			lag := max(time.Now().UnixMicro()-r.Int(), 0)
			link.Send(codec.AppendUints([]byte{lagMessage}, uint64(lag)), nil)
		case lagMessage:
			f.mu.Lock()
			from.lag = time.Duration(min(r.Int(), time.Hour.Microseconds())) * time.Microsecond
			f.mu.Unlock()
		case receivedMessage:
			f.mu.Lock()
			from.received = r.UpTo(f.position)
			f.mu.Unlock()
		case missedMessage:
			f.resend(from, r.Rest())
		case againMessage:
			f.offer(from, f.bodies.get(r.Hash()).raw, "")
		case fetchMessage:
			f.sendBodies(from, &r)
		case bodyMessage:
			f.bodies.add(r.Rest(), 0)
		}
	}
}

// sendBodies answers a fetchMessage, up to the first place that the manifest lacks.
func (f *forwarder) sendBodies(to *feed, r *codec.Reader) {
	var txs []forwarded
	for c := f.recent.content(r.Int(), r.Hash()); c != nil && r.Len() > 0 && len(txs) < len(c.bodies); {
		place := r.Uint()
		if r.Err() != nil || place >= uint64(len(c.bodies)) {
			break
		}
		txs = append(txs, forwarded{id: c.txs[place], raw: c.bodies[place]})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if to.need(txs); bytesOf(to.needed)+len(to.needed)*heldBytes > maxNeededBytes {
		to.Drop()
	}
	to.Wake()
}

func (f *forwarder) offer(from *feed, raw []byte, carrier string) {
	if len(raw) == 0 || !f.open.Load() {
		return
	}
	admission, _ := f.host.Offer(raw, carrier)
	if admission == ledgerv1.Admission_ADMISSION_GAP {
		f.ask(from)
	} else if admission == ledgerv1.Admission_ADMISSION_ACCEPTED && !f.bodies.holds(raw) {
		f.bodies.addAdmitted(raw, 0)
	}
}

// resend answers a missedMessage, in place of what is left of the last answer. It leaves out what the peer is to be
// sent anyway.
func (f *forwarder) resend(to *feed, listed []byte) {
	has := map[hash]bool{}
	for r := codec.NewReader(listed); r.Len() >= sha256.Size; {
		has[r.Hash()] = true
	}
	var missed []forwarded
	for _, tx := range f.host.Pending() {
		switch id, position := f.bodies.identify(tx.Raw); {
		case has[id]:
			missed = append(missed, forwarded{id: id})
		case position != unspread:
			missed = append(missed, forwarded{id: id, raw: tx.Raw})
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	owed := map[hash]bool{}
	for _, t := range to.fresh {
		owed[t.id] = true
	}
	to.missed = slices.DeleteFunc(missed, func(t forwarded) bool { return owed[t.id] })
	to.Wake()
}
