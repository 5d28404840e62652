// Package worker is the program that serves a scenario's calls when it sets app.worker.
//
// It does what package app's Execute does, through a gateway and the Go client, and like the app it is a
// witness and not a guard: its store takes whatever it is told. It also hands each executed call a ticket
// from one counter that all its pairs share, so a vote that outlives its worker's state shows as a ticket
// given twice.
package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// TicketBytes is how much longer a worker's result is than the app's.
const TicketBytes = 4

// AppendTicket completes the app's result.
func AppendTicket(result []byte, ticket uint32) []byte {
	return binary.LittleEndian.AppendUint32(result, ticket)
}

type server struct {
	store  *store
	offers *os.File
	// lastTicket is the highest that was committed or, in this life, promised.
	lastTicket uint32
}

// Serve runs a service's worker on the store in dir, until ctx ends. It calls ready once the store is open.
func Serve(ctx context.Context, ferry *client.Client, service, dir string, ready func()) error {
	store, entries, cursor, err := openStore(dir)
	if err != nil {
		return err
	}
	s := &server{store: store}
	if s.offers, err = openOffers(dir); err != nil {
		return errors.Join(err, store.file.Close())
	}
	for _, entry := range entries {
		s.lastTicket = max(s.lastTicket, entry.Ticket)
	}
	ready()
	if err = ferry.Work(ctx,
		client.Worker{Service: service, Cursor: cursor, Vote: s.vote, Commit: s.commit}); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, store.file.Close(), s.offers.Close())
}

func (s *server) vote(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	votes := make([]client.Vote, len(run.Offers))
	seen, tag := make([]Offer, len(run.Offers)), tagOf(run.Pair)
	for i, offer := range run.Offers {
		seen[i] = Offer{Tag: tag, Index: uint32(offer.Index), PayloadSum: app.Sum(offer.Payload)}
		id, spec, err := app.ParsePayload(offer.Payload)
		app.Spend(time.Duration(spec.ExecuteUs) * time.Microsecond)
		if err != nil || spec.Behaviour&app.Refuse != 0 {
			votes[i].Refuse = true
			continue
		}
		s.lastTicket++
		votes[i].Result = AppendTicket(app.AppendResult(nil, id, seen[i].PayloadSum, spec.ResultBytes),
			s.lastTicket)
	}
	return votes, binary.Write(s.offers, binary.LittleEndian, seen)
}

func (s *server) commit(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	entries := make([]Entry, len(decisions))
	for i, d := range decisions {
		entry := &entries[i]
		*entry = Entry{
			Tag: tagOf(d.Pair), Index: uint32(d.Index), Height: uint32(d.Height), Reason: contract.Reason(d.Reason),
		}
		if d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED && len(d.Result) >= TicketBytes {
			entry.ID, _, _ = app.ParsePayload(d.Payload) // The checker finds an ID of 0.
			entry.PayloadSum, entry.ResultSum = app.Sum(d.Payload), app.Sum(d.Result)
			entry.Ticket = binary.LittleEndian.Uint32(d.Result[len(d.Result)-TicketBytes:])
			s.lastTicket = max(s.lastTicket, entry.Ticket)
		}
	}
	return s.store.commit(entries, next)
}

func tagOf(pair *ferryv1.Pair) app.Tag {
	return app.TagOf(contract.Pair{From: address(pair.From), To: address(pair.To), Lane: uint8(pair.Lane)})
}

func address(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}
