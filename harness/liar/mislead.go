package liar

import (
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/txn"
)

// farOff is how far ahead the liar puts what is about to happen.
const farOff = time.Minute

// dropBatches turns a Submit into a question about its session.
func (c *call) dropBatches(request *ledgerv1.SubmitRequest) {
	asked := codec.NewReader(request.Session)
	c.session = txn.ReadSession(&asked)
	for _, raw := range request.Transactions {
		if session, sequence, err := txn.Peek(raw); err == nil {
			c.session = session
			c.liar.mu.Lock()
			c.liar.dropped[session] = max(c.liar.dropped[session], sequence+1)
			c.liar.mu.Unlock()
		}
	}
	request.Transactions, request.Session = nil, c.session.Append(nil)
}

// dropDeliveries answers a relay's deliveries as a node that took them would, unless the liar is silent.
func (c *call) dropDeliveries(request *ledgerv1.CarryRequest, way Way) error {
	taken := new(ledgerv1.CarryResponse)
	for _, raw := range request.Deliveries {
		if sealed, err := envelope.Decode(raw); err == nil {
			head := sealed.Seal.Head
			taken.Cursors = append(taken.Cursors, &ledgerv1.Cursor{
				Peer: sealed.Seal.Source, Pending: head.Segment, PendingLink: head.Link[:], Offered: head.Segment,
				Included: sealed.Start.Segment, Admission: ledgerv1.Admission_ADMISSION_ACCEPTED,
			})
		}
	}
	request.Deliveries = nil
	if len(taken.Cursors) == 0 {
		return nil
	}
	if c.liar.count(way); way == Withhold {
		return nil
	}
	return c.send(taken)
}

// mislead changes what no signature covers.
func (c *call) mislead(answer proto.Message) {
	switch answer := answer.(type) {
	case *ledgerv1.SubmitResponse:
		c.liar.mu.Lock()
		answer.NextSequence = max(answer.NextSequence, c.liar.dropped[c.session])
		c.liar.mu.Unlock()
		postpone(answer.CutsInUs)
	case *ledgerv1.FollowResponse:
		postpone(answer.CutsInUs)
		answer.Block.BusyUs, answer.Block.StepsPerS = farOff.Microseconds(), 1
		answer.Block.CutUnixUs += farOff.Microseconds()
	case *ledgerv1.InfoResponse:
		answer.MaxBatchOps, answer.MaxTransactionBytes, answer.AgeMs = 1, 256, farOff.Milliseconds()
	case *ledgerv1.CarryResponse:
		postpone(answer.CutsInUs)
		for _, head := range answer.Heads {
			head.BusyMs = uint32(farOff.Milliseconds())
		}
	case *ledgerv1.SurveyResponse:
		// No route seems to need a relay.
		answer.Heads = nil
		clear(answer.GetBrief().GetHeads())
	case *ledgerv1.FindResponse:
		answer.Heights, answer.Through = nil, answer.Through>>rand.N(2)
	case *ledgerv1.HeldResponse:
		answer.Pairs, answer.Total = nil, 0
	case *ledgerv1.RoutesResponse:
		answer.StuckHandler, answer.Relays = "so says the liar", nil
	}
}

// postpone misstates a schedule: by a little, so that what is held for a block misses it, or by a lot.
func postpone(cutsInUs []int64) {
	by := farOff.Microseconds()
	if len(cutsInUs) > 1 && rand.N(2) == 0 {
		by = (cutsInUs[1] - cutsInUs[0]) / 2
	}
	for i := range cutsInUs {
		cutsInUs[i] += by
	}
}
