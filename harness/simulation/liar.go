package simulation

import (
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// A lie is a way in which one ledger's validators break faith.
type lie int

const (
	honest lie = iota
	// nonsense attests segments that contradict the route, beside a chain that stays sound. Its
	// victims must freeze it, and after a thaw even its own calls must keep every promise.
	nonsense
	// restored goes back to a backup, watermark and all, and makes another history.
	restored
	// inventive attests segments that could be true. Nothing can be promised for its own pairs.
	inventive
)

// poisonService sends the valid call that leads each segment of nonsense, and must never be decided.
const poisonService = "poison"

type liar struct {
	*ledger
	lie lie
	// victims are the ledgers that have grounds to freeze it.
	victims []*ledger
	ahead   time.Duration
}

// excused reports whether the ledger's own pairs are outside the promises.
func (w *world) excused(l *ledger) bool { return l == w.liar.ledger && w.liar.lie >= restored }

func (w *world) drawLiar() {
	w.liar = liar{
		ledger: oneOf(w, w.ledgers...),
		lie:    oneOf(w, honest, honest, honest, honest, nonsense, nonsense, restored, inventive),
	}
	if w.chains() {
		w.liar.lie = honest
	}
	tell := map[lie]func(){
		nonsense: w.liar.talkNonsense, restored: w.liar.restore, inventive: w.liar.invent,
	}[w.liar.lie]
	for range 1 + w.IntN(3) {
		if tell != nil {
			w.after(w.between(time.Second, stormLength), tell)
		}
	}
}

func (l *liar) restore() {
	l.crash()
	l.final = l.IntN(l.final + 1)
	l.chain, l.victims = l.chain[:l.final+1], l.ledgers
	l.note("ledger is restored from a backup", l.name, "at", l.final)
	l.admin.restart()
	l.gateway.restart()
	l.start()
}

// forge continues the route from where a victim's next block would take it, and puts the segment in that block.
func (l *liar) forge(what string, write func(victim *ledger, seal *route.Seal) []byte) {
	victim := oneOf(l.world, l.ledgers...)
	if victim == l.ledger || !victim.up || len(victim.smuggled) > 0 {
		return
	}
	receiver, wasFrozen, _ := victim.tip().view.Receiver(l.name)
	seal := route.Seal{Network: networkName, Source: l.name, Destination: victim.name}
	body := write(victim, &seal)
	root, _, err := new(merkle.Builder).HashRecords(body)
	l.must(err)
	seal.Head = receiver.Cursor.Next(root)
	commitment := route.Commit([][]byte{seal.Statement()})
	attestedMs := l.timeFor(victim)
	attestation, err := quorum.Attest(receiver.Root, l.validatorKeys,
		quorum.Header{TimeMs: attestedMs, Commitment: commitment.Root()})
	l.must(err)
	raw := route.EncodeDelivery(receiver.Cursor.Link, [][]byte{body}, commitment.Prove(0, attestation))
	l.note(what, l.name, "to", victim)
	if l.victims = append(slices.Clip(l.victims), victim); l.chance(0.5) {
		victim.admit(raw, nil)
		return
	}
	victim.smuggled = [][]byte{raw}
	victim.cut()
	// A block may turn the segment down as a frozen peer's, and then thaw that peer.
	_, frozen, _ := victim.tip().view.Receiver(l.name)
	if l.lie == nonsense && !wasFrozen && !frozen && len(raw) <= int(victim.peer(l.name).Accept.DeliveryBytes) {
		l.fail("R15: %s did not freeze %s, which %s", victim, l.name, what)
	}
}

// timeFor dates a forgery. Each is further ahead of its victim's clock than the last, so no thaw has pardoned it.
func (l *liar) timeFor(victim *ledger) int64 {
	l.ahead += 24 * time.Hour
	return victim.tip().env.Time.Add(l.ahead).UnixMilli()
}

func (l *liar) talkNonsense() {
	poison := route.Message{
		Kind: route.Call, Pair: route.Pair{From: poisonService, To: appServices[0]}, Index: 1, DeadlineMs: 1 << 60,
		Body: app.AppendPayload(nil, 0, app.Spec{}),
	}
	kinds := []string{
		"skips an index", "repeats an index", "answers no call", "cancels no call", "acks the future",
		"acks another link",
		"sends too large a payload", "overfills a window", "sends no message at all", "rotates to nobody",
		"goes on after a rotation",
	}
	kind := oneOf(l.world, kinds...)
	l.forge("liar "+kind, func(victim *ledger, seal *route.Seal) []byte {
		body, next := poison.AppendTo(nil), poison
		next.Index++
		head, _, _ := victim.tip().view.Outgoing(l.name)
		// The terms are at their largest in the victim's newest state.
		peers := victim.tip().view.Registry().Peers
		terms := peers[slices.IndexFunc(peers, l.isPeer)].Accept
		switch kind {
		case "skips an index":
			next.Index++
		case "repeats an index":
			next.Index--
		case "answers no call":
			next.Kind, next.Index = route.Receipt, 1
		case "cancels no call":
			next.Kind, next.Body = route.Cancel, nil
		case "acks the future":
			seal.Ack = route.Cursor{Segment: head.Segment + 1000}
		case "acks another link":
			seal.Ack = route.Cursor{Segment: head.Segment + 1, Link: route.Hash{1}}
			if head.Segment > 0 && l.chance(0.5) {
				seal.Ack.Segment--
			}
		case "sends too large a payload":
			next.Body = make([]byte, terms.PayloadBytes+1)
		case "overfills a window":
			// A raise that is on its way could make room for one call more, but not for this many.
			for ; next.Index <= min(16*terms.PairCalls, 1000); next.Index++ {
				body = next.AppendTo(body)
			}
			if 16*terms.PairCalls > 1000 {
				next.Index++
			}
		case "sends no message at all":
			return append(body, 1, 0xff)
		case "rotates to nobody":
			next = route.Message{Kind: route.Rotation, Body: route.TrustRoot{Kind: quorum.Kind}.Encode()}
		case "goes on after a rotation":
			body = (&route.Message{Kind: route.Rotation, Body: l.drawValidators().Encode()}).AppendTo(body)
		}
		return next.AppendTo(body)
	})
}

// invent answers the victim's open calls with verdicts that were never given, and makes calls that were never saved.
func (l *liar) invent() {
	l.forge("liar invents", func(victim *ledger, _ *route.Seal) (body []byte) {
		view := victim.tip().view
		for _, ours := range appServices {
			for _, theirs := range appServices {
				pair := contract.Pair{
					From: contract.Address{Ledger: victim.name, Service: theirs},
					To:   contract.Address{Ledger: l.name, Service: ours},
				}
				out, err := view.Pair(pairName(pair))
				l.must(err)
				for index := out.GetReceived() + 1; index <= out.GetOutbound(); index++ {
					reason := contract.Reason(l.IntN(int(contract.Failed) + 1))
					body = (&route.Message{
						Kind: route.Receipt, Pair: route.Pair{From: theirs, To: ours}, Index: index, Reason: reason,
					}).AppendTo(body)
				}
				in, err := view.Pair(pairName(contract.Pair{From: pair.To, To: pair.From}))
				if l.must(err); l.chance(0.2) {
					call := route.Message{
						Kind: route.Call, Pair: route.Pair{From: ours, To: theirs}, Index: in.GetReceived() + 1,
						DeadlineMs: l.Int64(),
					}
					call.Body = oneOf(l.world, nil, app.AppendPayload(nil, 0, app.Spec{Behaviour: app.FollowOn}))
					body = call.AppendTo(body)
				}
			}
		}
		return body
	})
}

func (l *liar) isPeer(peer registry.Peer) bool { return peer.Name == l.name }
