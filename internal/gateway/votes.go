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
	signs   map[string]sign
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

// appendVotes makes the entries for a ballot. One with no votes is a sign of life.
func (g *gateway) appendVotes(
	entries []submit.Entry, service string, ballot *ferryv1.Ballot,
) ([]submit.Entry, *ferryv1.Failure) {
	blank := submit.Entry{
		Op: txn.Op{Kind: txn.Vote, Service: service, Peer: addressOf(ballot.Pair.GetFrom()), Round: ballot.Round},
	}
	if len(ballot.Votes) == 0 && g.access.Load().rules >= txn.SignRules {
		blank.Op.MakeSign()
		if check(&blank, ballot.Pair.GetLane()); blank.Failure == nil {
			entries = append(entries, blank)
		}
	}
	entries = slices.Grow(entries, len(ballot.Votes))
	maxOpBytes := g.submitter.MaxOpBytes()
	for _, vote := range ballot.Votes {
		e := blank
		e.Op.Index, e.Op.Accept = vote.Index, !vote.Refuse
		e.Op.Body, e.Failure = bodyOf(vote.Result, vote.Text, vote.Json)
		shorten(&e.Op, maxOpBytes)
		if check(&e, ballot.Pair.GetLane()); e.Failure != nil {
			return nil, cause.Invalid("vote for index %d: %s", vote.Index, e.Failure.Message)
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Vote implements the API.
func (g *gateway) Vote(ctx context.Context, req *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	var entries []submit.Entry
	var bids []func(context.Context)
	for _, ballot := range req.Ballots {
		service, failure := g.worker(ctx, ballot.Pair.GetTo())
		if failure != nil {
			return nil, cause.Error(failure)
		}
		if len(entries)+max(len(ballot.Votes), 1) > maxRequestItems {
			return nil, cause.InvalidError("the request has over %d votes", maxRequestItems)
		}
		if entries, failure = g.appendVotes(entries, service.Name, ballot); failure != nil {
			return nil, cause.Error(failure)
		}
		for _, s := range g.offering.of(service.Name) {
			s.answered(ballot)
			bids = append(bids, func(ctx context.Context) { s.holdBack(ctx, ballot) })
		}
	}
	holding, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	for _, holdBack := range bids {
		holdBack(holding)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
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
