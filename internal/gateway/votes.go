package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const workerContract = "worker"

// worker is registered for a service that a worker serves.
func (g *gateway) worker(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure) {
	service, failure := g.registered(ctx, name)
	if failure == nil && service.Contract != workerContract {
		failure = cause.Invalid("service %s runs contract %q, not %q", service.Name, service.Contract, workerContract)
	}
	return service, failure
}

// shorten leaves out a result that no transaction could hold, so that it fails its own call and not the
// request. A reason for refusing keeps its start.
func shorten(vote *txn.Op, maxOpBytes int) {
	switch {
	case len(vote.Body) <= limit.PayloadBytes && vote.MaxSize() <= maxOpBytes:
	case vote.Accept:
		vote.Body, vote.Oversized = nil, true
	default:
		vote.Body = bytes.ToValidUTF8(vote.Body[:min(len(vote.Body), limit.LeastPayloadBytes)], nil)
	}
}

// offering finds the open offer streams of a service, for its votes to pace them.
type offering struct {
	mu      sync.Mutex
	streams map[string][]*offerStream
}

func (o *offering) add(s *offerStream) (remove func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams == nil {
		o.streams = map[string][]*offerStream{}
	}
	o.streams[s.service] = append(o.streams[s.service], s)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		// The list is copied, since a vote may be reading it.
		o.streams[s.service] = slices.DeleteFunc(slices.Clone(o.streams[s.service]),
			func(open *offerStream) bool { return open == s })
	}
}

func (o *offering) of(service string) []*offerStream {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.streams[service]
}

// Vote implements the API.
func (g *gateway) Vote(ctx context.Context, req *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	var entries []submit.Entry
	maxOpBytes := g.submitter.MaxOpBytes()
	for _, ballot := range req.Ballots {
		service, failure := g.worker(ctx, ballot.Pair.GetTo())
		if failure != nil {
			return nil, cause.Error(failure)
		}
		if len(entries)+len(ballot.Votes) > maxRequestItems {
			return nil, cause.InvalidError("the request has over %d votes", maxRequestItems)
		}
		entries = slices.Grow(entries, len(ballot.Votes))
		for _, vote := range ballot.Votes {
			e := submit.Entry{Op: txn.Op{
				Kind: txn.Vote, Service: service.Name, Peer: addressOf(ballot.Pair.GetFrom()),
				Index: vote.Index, Round: ballot.Round, Accept: !vote.Refuse,
			}}
			e.Op.Body, e.Failure = bodyOf(vote.Result, vote.Text, vote.Json)
			shorten(&e.Op, maxOpBytes)
			check(&e, ballot.Pair.GetLane())
			if e.Failure != nil {
				return nil, cause.InvalidError("vote for index %d: %s", vote.Index, e.Failure.Message)
			}
			entries = append(entries, e)
		}
		for _, s := range g.offering.of(service.Name) {
			s.answered(ballot)
		}
	}
	res := &ferryv1.VoteResponse{}
	// Votes that found no room follow those that did. A worker can only send the whole request again, and
	// one that is larger than its share would then never end.
	for len(entries) > 0 {
		var left []submit.Entry
		for i, r := range g.await(ctx, entries...) {
			switch {
			case r.Code == event.TooLate || r.Code == event.NotFound:
				res.Void++
				for _, s := range g.offering.of(entries[i].Op.Service) {
					s.voided(&entries[i].Op)
				}
			case r.Failure.GetCause() == ferryv1.Cause_CAUSE_GATEWAY_FULL && len(left)+1 < len(entries):
				left = append(left, entries[i])
			case r.Failure != nil:
				return nil, cause.Error(r.Failure)
			}
			res.Height = max(res.Height, r.Height)
		}
		entries = left
	}
	return res, nil
}
