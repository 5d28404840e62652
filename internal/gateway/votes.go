package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const workerContract = "worker"

// worker is registered for a service that a worker serves.
func (g *gateway) worker(t *grant, name string) (string, *ferryv1.Failure) {
	service, contract, failure := g.registered(t, name)
	if failure == nil && contract != workerContract {
		failure = invalid("service %s runs contract %q, not %q", service, contract, workerContract)
	}
	return service, failure
}

// shorten leaves out a result that no transaction could hold, so that it fails its own call and not the
// request. A reason for refusing keeps its start.
func shorten(vote *txn.Op, maxOpBytes int) {
	switch {
	case len(vote.Body) <= txn.MaxPayloadBytes && vote.MaxSize() <= maxOpBytes:
	case vote.Accept:
		vote.Body, vote.Oversized = nil, true
	default:
		vote.Body = bytes.ToValidUTF8(vote.Body[:min(len(vote.Body), registry.MinPayloadBytes)], nil)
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
		// The list is copied, since answered may be reading it.
		o.streams[s.service] = slices.DeleteFunc(slices.Clone(o.streams[s.service]),
			func(open *offerStream) bool { return open == s })
	}
}

func (o *offering) answered(service string, ballot *ferryv1.Ballot) {
	o.mu.Lock()
	streams := o.streams[service]
	o.mu.Unlock()
	for _, s := range streams {
		s.answered(ballot)
	}
}

// Vote implements the API.
func (g *gateway) Vote(ctx context.Context, req *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	var entries []entry
	maxOpBytes := g.queue.maxOpBytes()
	for _, ballot := range req.Ballots {
		service, failure := g.worker(grantOf(ctx), ballot.Pair.GetTo())
		if failure != nil {
			return nil, fail(failure)
		}
		if len(entries)+len(ballot.Votes) > maxRequestItems {
			return nil, fail(invalid("the request has over %d votes", maxRequestItems))
		}
		entries = slices.Grow(entries, len(ballot.Votes))
		for _, vote := range ballot.Votes {
			e := entry{op: txn.Op{
				Kind: txn.Vote, Service: service, Peer: addressOf(ballot.Pair.GetFrom()),
				Index: vote.Index, Round: ballot.Round, Accept: !vote.Refuse,
			}}
			e.op.Body, e.failure = bodyOf(vote.Result, vote.Text, vote.Json)
			shorten(&e.op, maxOpBytes)
			if e.check(ballot.Pair.GetLane()); e.failure != nil {
				return nil, fail(invalid("vote for index %d: %s", vote.Index, e.failure.Message))
			}
			entries = append(entries, e)
		}
		g.offering.answered(service, ballot)
	}
	res := &ferryv1.VoteResponse{}
	// Votes that found no room follow those that did. A worker can only send the whole request again, and
	// one that is larger than its share would then never end.
	for len(entries) > 0 {
		var left []entry
		for i, r := range g.submit(ctx, entries...) {
			switch {
			case r.code == event.TooLate || r.code == event.NotFound:
				res.Void++
			case r.failure.GetCause() == ferryv1.Cause_CAUSE_GATEWAY_FULL && len(left)+1 < len(entries):
				left = append(left, entries[i])
			case r.failure != nil:
				return nil, fail(r.failure)
			}
			res.Height = max(res.Height, r.height)
		}
		entries = left
	}
	return res, nil
}
