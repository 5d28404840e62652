package offer

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const workerContract = "worker"

// ballotBytes is where a Ballot takes no further vote, so that it does not hold up the operations of others.
const ballotBytes = 64 << 10

// Worker returns a service that a worker serves, and that the request's token covers.
func (srv *Server) Worker(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure) {
	service, failure := srv.gateway.Registered(ctx, name)
	if failure == nil && service.Contract != workerContract {
		failure = cause.Invalid("service %s runs contract %q, not %q", service.Name, service.Contract, workerContract)
	}
	return service, failure
}

// castOf leaves out a result that no transaction could hold, so that it fails its own call and not the request. A
// reason for refusing keeps its start.
func castOf(vote *ferryv1.Vote, maxBytes int) (txn.Cast, *ferryv1.Failure) {
	if len(vote.Attachments) > 0 && (vote.Refuse || vote.Defer || vote.Prepare) {
		return txn.Cast{}, cause.Invalid("vote for index %d: only one that executes its call has attachments",
			vote.Index)
	}
	defers, prepares := txn.Defers, txn.Prepares
	if vote.ReadsTerms {
		defers, prepares = txn.DefersOnTerms, txn.PreparesOnTerms
	}
	if vote.Defer {
		return txn.Cast{Index: vote.Index, Answer: defers}, nil
	}
	if vote.Prepare && !vote.Refuse {
		return txn.Cast{Index: vote.Index, Answer: prepares}, nil
	}
	result, failure := content.Body(vote.Result, vote.Text, vote.Json)
	if failure != nil {
		return txn.Cast{}, cause.Invalid("vote for index %d: %s", vote.Index, failure.Message)
	}
	attachments, err := document.ParseRefs(vote.Attachments, (*ferryv1.Attachment).GetId)
	if err != nil {
		return txn.Cast{}, cause.Invalid("vote for index %d: %v", vote.Index, err)
	}
	cast := txn.Cast{Index: vote.Index, Answer: txn.Accepts, Result: result, Attachments: attachments}
	if vote.Refuse {
		cast.Answer = txn.Refuses
	}
	switch {
	case len(result) <= limit.PayloadBytes && cast.MaxSize() <= maxBytes:
	case vote.Refuse:
		if cast.Result = result[:min(len(result), limit.LeastPayloadBytes)]; utf8.Valid(result) {
			cast.Result = bytes.ToValidUTF8(cast.Result, nil) // The cut may have split a character.
		}
	default:
		cast.Answer, cast.Result, cast.Attachments = txn.AcceptsOversized, nil, nil
	}
	return cast, nil
}

// appendBallots packs votes into copies of a blank Ballot.
func (srv *Server) appendBallots(ops []txn.Op, blank txn.Op, votes []txn.Cast) []txn.Op {
	for len(votes) > 0 {
		count, room := 1, min(ballotBytes, srv.gateway.MaxOpBytes())-blank.MaxSize()-votes[0].MaxSize()
		for ; count < min(len(votes), txn.BallotVotes) && votes[count].MaxSize() <= room; count++ {
			room -= votes[count].MaxSize()
		}
		blank.Votes, votes = votes[:count], votes[count:]
		ops = append(ops, blank)
	}
	return ops
}

// A poll is the ballots of one request, on their way to the ledger.
type poll struct {
	ops []txn.Op
	// own has the ballots that answer a stream of this gateway.
	own []ownBallot
	// void counts the votes that are left out, since they could have no effect.
	void uint32
	// waits says that some ballot has no desk to answer for it.
	waits bool
	// early has, by their places in ops, the ballots on early runs.
	early map[int]*earlyBallot
}

type earlyBallot struct {
	stream  *stream
	run     *early
	counted bool
}

type ownBallot struct {
	*ferryv1.Ballot
	stream *stream
	// on is its pair, if it has votes on one that the stream knows.
	on *offered
}

func (srv *Server) addBallot(p *poll, service string, ballot *ferryv1.Ballot) (failure *ferryv1.Failure) {
	var onEarly earlyBallot
	for _, s := range srv.offering.of(service) {
		if plain, run := s.unmark(ballot); plain != nil {
			ballot, onEarly = plain, earlyBallot{stream: s, run: run}
			break
		}
	}
	blank := submit.Entry{Op: callerOf(ballot.Pair).op(txn.Vote, service, ballot.Round)}
	if blank.Check(ballot.Pair.GetLane()); blank.Failure != nil {
		return blank.Failure
	}
	op, votes := blank.Op, make([]txn.Cast, len(ballot.Votes))
	if onEarly.run != nil {
		op.Kind = txn.EarlyBallot // That takes more room.
	}
	maxBytes := srv.gateway.MaxOpBytes() - op.MaxSize()
	for i, vote := range ballot.Votes {
		if votes[i], failure = castOf(vote, maxBytes); failure != nil {
			return failure
		}
	}
	var hasDesk, hasCrew, void bool
	for _, s := range srv.offering.of(service) {
		if o, own, late := s.receive(ballot); own {
			if len(votes) == 0 || ballot.Dropped {
				o = nil
			}
			p.own, hasDesk, hasCrew, void = append(p.own, ownBallot{ballot, s, o}), s.desk != nil, s.crew != nil, late
		}
	}
	if p.waits = p.waits || !hasDesk; void && len(votes) > 0 {
		// One is enough to show the ledger that the worker's votes come late (W4).
		shortest := slices.MinFunc(votes, func(a, b txn.Cast) int { return len(a.Result) - len(b.Result) })
		p.void, votes = p.void+uint32(len(votes)-1), []txn.Cast{shortest}
	}
	switch {
	case len(votes) == 0 && (void || ballot.Dropped):
	case len(votes) == 0 && hasCrew:
		// A crew's stream tells the other copies what they need to know.
	case len(votes) == 0:
		op.Kind = txn.Sign
		p.ops = append(p.ops, op)
	case onEarly.run != nil:
		first := len(p.ops)
		for p.ops = srv.appendBallots(p.ops, op, votes); first < len(p.ops); first++ {
			p.early[first] = new(onEarly)
		}
	case hasDesk:
		op.Kind = txn.Ballot
		p.ops = srv.appendBallots(p.ops, op, votes)
	default:
		for _, vote := range votes {
			op.Index, op.Body, op.Attachments = vote.Index, vote.Result, document.ListsOf(vote.Attachments)
			op.SetAnswer(vote.Answer)
			p.ops = append(p.ops, op)
		}
	}
	return nil
}

func (srv *Server) pollOf(ctx context.Context, req *ferryv1.VoteRequest) (*poll, *ferryv1.Failure) {
	p, votes := &poll{early: map[int]*earlyBallot{}}, 0
	for _, ballot := range req.Ballots {
		if votes += max(len(ballot.Votes), 1); votes > content.MaxItems {
			return nil, cause.Invalid("the request has over %d votes", content.MaxItems)
		}
		service, failure := srv.Worker(ctx, ballot.Pair.GetTo())
		if failure == nil {
			failure = srv.addBallot(p, service.Name, ballot)
		}
		if failure != nil {
			return nil, failure
		}
	}
	return p, nil
}

// Vote implements the API, for a request that began to arrive at the given time.
func (srv *Server) Vote(ctx context.Context, req *ferryv1.VoteRequest, began time.Time) (*ferryv1.VoteResponse, error) {
	p, failure := srv.pollOf(ctx, req)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	if len(p.own) > 0 {
		if p.own[0].stream.carried(proto.Size(req), began); req.Hands != nil {
			p.own[0].stream.takeHands(req.Hands)
		}
	}
	p.take()
	holding, cancel := context.WithTimeout(ctx, longestHold)
	defer cancel()
	for _, own := range p.own {
		if !own.Dropped {
			own.stream.holdBack(holding, own.Ballot)
		}
	}
	if err := ctx.Err(); err != nil {
		p.letGo(true)
		return nil, err
	}
	admitted := func() {
		for _, own := range p.own {
			own.stream.answered(own.Ballot)
		}
	}
	res := &ferryv1.VoteResponse{}
	if p.waits {
		res, failure = srv.castPoll(ctx, p, admitted)
	} else {
		failure = srv.castForDesks(ctx, p, admitted)
	}
	if failure != nil {
		return nil, cause.Error(failure)
	}
	res.Void += p.void
	return res, nil
}

// castForDesks returns once the operations are admitted. From then on their streams answer for them.
func (srv *Server) castForDesks(ctx context.Context, p *poll, admitted func()) *ferryv1.Failure {
	answer := make(chan *ferryv1.Failure, 1)
	go func() {
		taken := false
		_, failure := srv.castPoll(context.WithoutCancel(ctx), p, func() {
			admitted()
			taken = true
			answer <- nil
		})
		if !taken {
			answer <- failure
			return
		}
		for _, own := range p.own {
			own.stream.lost(failure)
		}
	}()
	return <-answer
}

// castPoll is cast, and tells each stream what came of the ballots on its early runs.
func (srv *Server) castPoll(ctx context.Context, p *poll, admitted func()) (*ferryv1.VoteResponse, *ferryv1.Failure) {
	for at, b := range p.early {
		b.stream.bind(b.run, &p.ops[at])
	}
	res, failure := srv.castEach(ctx, p.ops, admitted, func(at int) {
		if b := p.early[at]; b != nil {
			b.counted = true
		}
	})
	for _, at := range slices.Sorted(maps.Keys(p.early)) {
		if b := p.early[at]; p.ops[at].Kind == txn.EarlyBallot {
			b.stream.landed(b.run, p.ops[at], b.counted)
		}
	}
	p.letGo(failure != nil)
	return res, failure
}

// cast submits a worker's operations and waits for their blocks. It calls admitted once the gateway holds them all.
//
// Those that found no room follow those that did. A worker can only send the whole request again, and one that is
// larger than its share would then never end.
func (srv *Server) cast(ctx context.Context, ops []txn.Op, admitted func()) (*ferryv1.VoteResponse, *ferryv1.Failure) {
	return srv.castEach(ctx, ops, admitted, func(int) {})
}

// castEach also gives done the place of each operation that took effect.
func (srv *Server) castEach(
	ctx context.Context, ops []txn.Op, admitted func(), done func(at int),
) (*ferryv1.VoteResponse, *ferryv1.Failure) {
	res, entries, places := &ferryv1.VoteResponse{}, make([]submit.Entry, len(ops)), make([]int, len(ops))
	for i := range ops {
		entries[i].Op, places[i] = ops[i], i
	}
	admitted = sync.OnceFunc(admitted)
	for began := time.Now(); ; {
		var left []submit.Entry
		var pause time.Duration
		refused, replies := srv.gateway.Submit(ctx, entries)
		kept := make([]bool, len(entries))
		for i := range entries {
			if kept[i] = ctx.Err() == nil && srv.keeps(&entries[i], began); kept[i] {
				refused--
			}
		}
		if refused == 0 {
			admitted()
		}
		for i, r := range replies() {
			switch {
			case kept[i]:
				pause = time.Duration(max(r.Failure.GetRetryAfterMs(), 100)) * time.Millisecond
				places[len(left)], left = places[i], append(left, submit.Entry{Op: entries[i].Op})
			case r.Code == event.TooLate || r.Code == event.NotFound:
				res.Void += uint32(max(len(entries[i].Op.Votes), 1))
			case r.Failure.GetCause() == ferryv1.Cause_CAUSE_GATEWAY_FULL && len(left)+1 < len(entries):
				places[len(left)], left = places[i], append(left, entries[i])
			case r.Failure != nil:
				return nil, r.Failure
			default:
				done(places[i])
			}
			res.Height = max(res.Height, r.Height)
		}
		if entries = left; len(entries) == 0 {
			return res, nil
		}
		wake.Sleep(ctx, pause)
	}
}
