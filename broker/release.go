package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// The ack of a segment gives back the room of the calls that its receipts answer, to their pairs and their route (R8).
//
// A segment's tally names the pair of each receipt, and the ack then has to read and write all those pairs. So
// a pair notes its own part of a segment while it has a slot free, and the segment keeps only the sum of such
// parts. The ack leaves those pairs alone, and whoever needs a pair's window takes off what has been acked.

// release is the room that an ack gives back.
type release struct{ calls, bytes, resultBytes uint64 }

func (r *release) add(more release) {
	*r = release{r.calls + more.calls, r.bytes + more.bytes, r.resultBytes + more.resultBytes}
}

func (r *release) append(out []byte) []byte {
	return codec.AppendUints(out, r.calls, r.bytes, r.resultBytes)
}

func readRelease(r *codec.Reader) release { return release{r.Uint(), r.Uint(), r.Uint()} }

func (u *usage) free(r release) {
	u.calls, u.bytes, u.resultBytes = u.calls-r.calls, u.bytes-r.bytes, u.resultBytes-r.resultBytes
}

// pairRelease is that of one receipt.
type pairRelease struct {
	pair *pair
	release
}

// unacked is a pair's part of a segment. The pair's usage still counts it, also once the segment is acked.
type unacked struct {
	segment uint64
	release
}

// usageAt is the pair's window once the route is acked up to a segment.
func (p *pair) usageAt(acked uint64) usage {
	window := p.usage
	for i := range p.unacked {
		if p.unacked[i].segment <= acked {
			window.free(p.unacked[i].release)
		}
	}
	return window
}

// window is the pair's as it stands.
func (p *pair) window() usage { return p.usageAt(p.routes.acked.Segment) }

// note reports whether the pair has a slot for a receipt of the segment being cut, and fills it if so.
func (p *pair) note(segment uint64, receipt release) bool {
	var vacant *unacked
	for i := range p.unacked {
		switch slot := &p.unacked[i]; {
		case slot.segment == segment:
			slot.add(receipt)
			return true
		case slot.segment <= p.routes.acked.Segment:
			p.usage.free(slot.release)
			*slot, vacant = unacked{}, slot
		}
	}
	if vacant != nil {
		*vacant = unacked{segment, receipt}
	}
	return vacant != nil
}

// tallyReceipts fills in the record of a segment that is being cut. The receipts' pairs have been touched.
func (b *Block) tallyReceipts(record *segmentRecord, receipts []pairRelease) {
	b.tally = b.tally[:0]
	for i := range receipts {
		receipt, p := receipts[i].release, receipts[i].pair
		// A worker is offered its pair's calls whenever the pair is written, and so again after an ack.
		if !b.service(p.name.To).isWorker() && p.note(record.head.Segment, receipt) {
			record.noted.add(receipt)
		} else {
			b.tally = codec.AppendUints(p.name.Append(b.tally), receipt.bytes, receipt.resultBytes)
		}
	}
	record.tally = b.tally
}

// listReleases adds those of a tally to the intake. Their pairs may not have been read yet.
func (b *Block) listReleases(r *peerRoutes, tally []byte) {
	warm(tally)
	var p *pair
	for reader := codec.NewReader(tally); reader.Len() > 0; {
		name, receipt := route.ReadPair(&reader), release{1, reader.Uint(), reader.Uint()}
		mustDecode("tally", reader.Err())
		p = b.wishPair(p, false, r.peer.Name, name)
		b.releases = append(b.releases, pairRelease{p, receipt})
		b.intake.released.add(receipt)
	}
}
