// Package worker is the program that serves a scenario's calls when it sets app.worker.
//
// It does what package app's Execute does, through a gateway and the Go client, and like the app it is a
// witness and not a guard: its store takes whatever it is told. It also hands each executed call a ticket
// from one counter that all its pairs share, so a vote that outlives its worker's state shows as a ticket
// given twice. Copies that share a service's pairs must keep their reservations in a database, so each of those
// has its own part of the tickets, and never draws one again.
package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/transport/wake"
)

// TicketBytes is how much longer a worker's result is than the app's.
const TicketBytes = 4

// AppendTicket completes the app's result.
func AppendTicket(result []byte, ticket uint32) []byte {
	return binary.LittleEndian.AppendUint32(result, ticket)
}

// A run costs one round trip however long it is. A worker that waits for its database has many in progress.
const maxRun, runsOnCPU, runsAtDatabase = 4096, 16, 1024

// Config says what a worker serves, and how its database behaves.
type Config struct {
	// Dir has the store of Service.
	Service, Dir string
	// Copy is this process's number among the Copies that share the service's pairs.
	Copy, Copies uint32
	// Each Vote and each Commit waits for a time between these.
	LeastWait, MostWait time.Duration
}

type server struct {
	Config
	store *store
	// cores has a value for each run that is computing. Busy work goes by the clock, so runs must not share a core.
	cores chan struct{}

	mu     sync.Mutex
	offers *os.File
	// offered counts the rows of offers, those of earlier lives too.
	offered uint32
	// lastTicket is the highest that was committed or, in this life, promised.
	lastTicket uint32
	jobs       map[callName]job
}

// Serve runs a service's worker until ctx ends. It calls ready once the store is open.
func Serve(ctx context.Context, ferry *client.Client, config Config, ready func()) error {
	store, entries, cursor, err := openStore(config.Dir)
	if err != nil {
		return err
	}
	s := &server{Config: config, store: store, cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
	s.jobs = map[callName]job{}
	if s.offers, s.offered, err = openOffers(config.Dir); err != nil {
		return errors.Join(err, store.file.Close())
	}
	for _, entry := range entries {
		s.lastTicket = max(s.lastTicket, entry.Ticket)
		s.track(&entry)
	}
	var completing sync.WaitGroup
	defer completing.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	completing.Go(func() { s.completeJobs(serving, ferry) })
	ready()
	worker := client.Worker{
		Service: config.Service, Cursor: cursor, Vote: s.vote, Commit: s.commit,
		MaxRun: maxRun, Concurrency: runsOnCPU, Shared: config.Copies > 1, Early: true, ReadsAttachments: true,
	}
	if config.MostWait > 0 {
		worker.Concurrency = runsAtDatabase
	}
	if err = ferry.Work(ctx, worker); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, store.file.Close(), s.offers.Close())
}

// wait stands for a round trip to a database.
func (s *server) wait() { time.Sleep(s.LeastWait + rand.N(s.MostWait-s.LeastWait+1)) }

// stallOf is how long the worker hangs on a call.
func stallOf(offer *ferryv1.Offer) time.Duration {
	_, spec, _ := app.ParsePayload(offer.Payload) // vote refuses one that fails.
	return time.Duration(spec.StallMs) * time.Millisecond
}

func (s *server) vote(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	s.wait()
	wake.Sleep(ctx, stallOf(run.Offers[0])) // If the run is void by then, it is still evidence.
	s.cores <- struct{}{}
	defer func() { <-s.cores }()
	count := 1
	for count < len(run.Offers) && stallOf(run.Offers[count]) == 0 {
		count++
	}
	votes, seen, tag := make([]client.Vote, count), make([]Offer, count), tagOf(run.Pair)
	for i, offer := range run.Offers[:count] {
		seen[i] = Offer{Tag: tag, Index: uint32(offer.Index), PayloadSum: app.Sum(offer.Payload)}
		id, spec, err := app.ParsePayload(offer.Payload)
		app.Spend(time.Duration(spec.ExecuteUs) * time.Microsecond)
		if votes[i].Defer = offer.Long; offer.Long {
			continue
		}
		if err != nil || spec.Behaviour&app.Refuse != 0 {
			votes[i].Refuse = true
			continue
		}
		votes[i].Result = app.AppendResult(nil, id, seen[i].PayloadSum, spec.ResultBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range votes {
		if s.offered++; !votes[i].Refuse && !votes[i].Defer {
			votes[i].Result = AppendTicket(votes[i].Result, s.nextTicket())
		}
	}
	return votes, binary.Write(s.offers, binary.LittleEndian, seen)
}

func (s *server) nextTicket() uint32 {
	if s.Copies > 1 {
		return s.offered*s.Copies + s.Copy
	}
	s.lastTicket++
	return s.lastTicket
}

func (s *server) commit(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	s.wait()
	entries, highest := make([]Entry, len(decisions)), uint32(0)
	for i, d := range decisions {
		entry := &entries[i]
		*entry = Entry{
			Tag: tagOf(d.Pair), Index: uint32(d.Index), Height: uint32(d.Height), Reason: contract.Reason(d.Reason),
			WasPending: d.WasPending,
		}
		if d.Verdict == ferryv1.Verdict_VERDICT_PENDING {
			id, spec, _ := app.ParsePayload(d.Payload) // The checker finds an ID of 0.
			entry.Reason, entry.ID, entry.PayloadSum = contract.Pending, id, app.Sum(d.Payload)
			entry.ResultBytes, entry.Refuse = spec.ResultBytes, spec.Behaviour&app.Refuse != 0
		}
		if d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED && len(d.Result) >= TicketBytes {
			entry.ID, _, _ = app.ParsePayload(d.Payload) // The checker finds an ID of 0.
			entry.PayloadSum, entry.ResultSum = app.Sum(d.Payload), app.Sum(d.Result)
			entry.Ticket = binary.LittleEndian.Uint32(d.Result[len(d.Result)-TicketBytes:])
			highest = max(highest, entry.Ticket)
		}
	}
	s.mu.Lock()
	s.lastTicket = max(s.lastTicket, highest)
	for i := range entries {
		s.track(&entries[i])
	}
	s.mu.Unlock()
	return s.store.commit(entries, next)
}

func tagOf(pair *ferryv1.Pair) app.Tag {
	return app.TagOf(contract.Pair{From: address(pair.From), To: address(pair.To), Lane: uint8(pair.Lane)})
}

func address(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}
