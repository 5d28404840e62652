package host

import (
	"context"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// Submit promises nothing durable: a batch has run only when a finalized block has its results.
func (s service) Submit(_ context.Context, request *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	batches := request.GetTransactions()
	session, err := sessionOf(request)
	if err != nil {
		return nil, err
	}
	response := &ledgerv1.SubmitResponse{Admission: ledgerv1.Admission_ADMISSION_ACCEPTED}
	for _, raw := range batches {
		c := s.admit(raw, origin{client: true})
		s.counts.batches[c.Admission].Add(1)
		if c.Admission != mempool.Accepted && c.Admission != mempool.Duplicate {
			response.Admission, response.Detail = ledgerv1.Admission(c.Admission), c.Detail
			break
		}
	}
	roomy := s.hasCapacity()
	if !s.intake.with(func(pool *mempool.Pool) {
		response.NextSequence, response.WaitingSequence = pool.NextSequence(session), pool.WaitingSequence(session)
		if roomy {
			response.Room = uint64(pool.RoomFor(session))
		}
	}) {
		return nil, s.unavailable()
	}
	if s.isPaced() {
		response.CutsInUs = s.cutsInMicros()
	}
	return response, nil
}

func sessionOf(request *ledgerv1.SubmitRequest) (first txn.Session, err error) {
	batches := request.GetTransactions()
	if len(batches) == 0 {
		asked := codec.NewReader(request.GetSession())
		return txn.ReadSession(&asked), nil // A session that is cut short is one that has sent nothing.
	}
	if err := checkCount("batches", len(batches), maxRequestTransactions); err != nil {
		return first, err
	}
	for i, raw := range batches {
		session, _, err := txn.Peek(raw)
		if i == 0 {
			first = session
		}
		if err != nil || session != first {
			return first, connect.Errorf(connect.CodeInvalidArgument,
				"transaction %d is not a batch of the request's one session", i)
		}
	}
	return first, nil
}
