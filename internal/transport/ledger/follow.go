package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// Follow passes finalized blocks to handle, each once and in order of height, through any number of
// broken streams and moves. It returns nil after the block at request.To, and otherwise only handle's
// error, a Refusal, or the end of ctx or of the client.
//
// A block's height, time, events and statements are a sound validator's. The broker's sentences in the
// events, and the block's other figures, are one node's word.
func (c *Client) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) error {
	f := c.newFollower(request)
	defer f.closeTaps(0)
	retry := wake.Backoff{First: firstRetry, Most: lastRetry}
	for {
		before := f.from
		over, err := f.run(ctx, handle)
		if over || Refusal(err) {
			return err
		}
		if f.from != before {
			retry.Reset()
		}
		select {
		case <-ctx.Done():
			return c.wrap(ctx.Err())
		case <-c.life.Done():
			return c.wrap(connect.NewError(connect.CodeCanceled, "the client is closed"))
		case <-time.After(retry.Next()):
		}
	}
}

// A follower has two ways to a block. Enough nodes may agree on it, which works for every engine and age. Or
// the node in use alone may prove it, if it has a state statement and the block before is known. That is
// for the newest blocks while KeepUp runs, which notices when that node withholds one.
type follower struct {
	client *Client
	wanted []ledgerv1.Section
	// from is the next height, and previousMs the time of the block before, if that is known.
	from, to   uint64
	previousMs int64

	// taps are by node, and prompt is as the client's.
	taps   []*tap
	prompt atomic.Pointer[[]int]
	// lease is set while the tap on the node in use is the only one.
	lease *lease

	// root attests the next block. It is nil until it is needed.
	root *route.TrustRoot
	// previous is the commitment of the block before, if that has a state statement.
	previous *route.Hash
}

func (c *Client) newFollower(request *ledgerv1.FollowRequest) *follower {
	f := &follower{
		client: c, wanted: request.GetSections(), from: request.GetFrom(), to: request.GetTo(),
		previousMs: request.GetPreviousTimeUnixMs(), taps: make([]*tap, len(c.nodes)),
	}
	f.prompt.Store(c.prompt.Load())
	return f
}

// run passes blocks on until something fails, and reports whether the whole job is over.
func (f *follower) run(ctx context.Context, handle func(*ledgerv1.FollowResponse) error) (over bool, err error) {
	if f.from == 0 {
		// Fixing the height first means that a stream which breaks before its first block loses none.
		info, err := f.client.Info(ctx, &ledgerv1.InfoRequest{})
		if err != nil {
			return false, err
		}
		f.from = info.GetHeight() + 1
	}
	for f.to == 0 || f.from <= f.to {
		response, err := f.next(ctx)
		if err != nil {
			return false, err
		}
		f.from, f.previousMs = f.from+1, response.Block.TimeUnixMs
		if err := handle(response); err != nil {
			return true, err
		}
	}
	return true, nil
}

var everySection = []ledgerv1.Section{
	ledgerv1.Section_SECTION_RESULTS, ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_VERDICTS,
	ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_LOGS, ledgerv1.Section_SECTION_NOTICES,
	ledgerv1.Section_SECTION_PROOF,
}

func (f *follower) next(ctx context.Context) (_ *ledgerv1.FollowResponse, err error) {
	c := f.client
	var response committed
	live := f.to == 0 && c.pulse.listening.Load()
	switch {
	case c.believesOne():
		return f.fromNodeInUse(ctx, f.wanted)
	case !live:
		response, err = f.agreed(ctx, f.wanted)
	case f.previous == nil:
		response, err = f.agreed(ctx, everySection)
	default:
		response, err = f.proved(ctx)
	}
	if err != nil {
		return nil, err
	}
	block := response.Block
	c.see(block.Height)
	if root, rotates := rotationIn(block); rotates {
		f.root = &root
		c.expect(root)
	}
	f.previous = nil
	if live && stateOf(block) != nil {
		f.previous = &response.commitment
	}
	if live {
		c.temper(block)
		f.strip(block)
	}
	return response.FollowResponse, nil
}

// proved takes the block from the node in use, and turns to the others if that node does not prove it.
func (f *follower) proved(ctx context.Context) (committed, error) {
	c := f.client
	if err := f.learnRoot(ctx); err != nil {
		return committed{}, err
	}
	if !c.trust.Trusts(*f.root) {
		return f.agreed(ctx, everySection)
	}
	from := f.leased(ctx).stay
	arrived := c.pulse.await(f.from, from.graceForBlock(c.costOfMoving()),
		func() { c.shun(from, from.index+1, "it withholds a block") })
	response, err := f.fromNodeInUse(ctx, everySection)
	arrived()
	large := errors.Is(err, errLarge)
	if err != nil && !Refusal(err) && !large {
		return committed{}, err
	}
	given := committed{response, route.Commit(response.GetBlock().GetStatements()).Root()}
	if err == nil && c.proves(*f.root, *f.previous, given) {
		c.trust.Attested(*f.root, time.UnixMilli(given.Block.TimeUnixMs))
		return given, nil
	}
	agreed, err := f.agreed(ctx, everySection)
	excused := large && proto.Size(agreed.FollowResponse) > loneBytes/2
	if err == nil && !excused && c.proves(*f.root, *f.previous, agreed) {
		c.config.Logger.Warn("a node did not give a block as its validators attested it", "ledger", c.config.Name,
			"node", c.nodes[from.index].Name, "height", f.from)
		c.shun(from, from.index+1, "it gave a false block")
	}
	return agreed, err
}

func (f *follower) fromNodeInUse(ctx context.Context, sections []ledgerv1.Section) (*ledgerv1.FollowResponse, error) {
	lease := f.leased(ctx)
	response, err := f.read(lease.ctx, lease.stay.index, sections, f.client.alone)
	if errors.Is(err, errLarge) {
		return nil, err
	} else if err != nil {
		defer f.closeTaps(0)
		return nil, lease.failed(err)
	}
	return response, nil
}

func (f *follower) leased(ctx context.Context) *lease {
	if f.lease == nil {
		f.closeTaps(0)
		f.lease = f.client.lease(ctx)
	}
	return f.lease
}

// agreed returns the next block as enough nodes give it. Their attestations may differ, so if one is wanted it
// looks for one that holds.
func (f *follower) agreed(ctx context.Context, sections []ledgerv1.Section) (committed, error) {
	answers, err := f.witnessed(ctx, sections)
	if err != nil {
		return committed{}, err
	}
	if !slices.Contains(sections, ledgerv1.Section_SECTION_PROOF) {
		return committed{FollowResponse: answers[0].FollowResponse}, nil
	}
	f.client.see(f.from)
	if err := f.learnRoot(ctx); err != nil {
		return committed{}, err
	}
	commitment := route.Commit(answers[0].Block.Statements).Root()
	at := slices.IndexFunc(answers, func(r digested) bool { return f.client.attests(*f.root, r.Block, commitment) })
	if at < 0 {
		// The root may be lost, and a node that copied the block since may then have no attestation.
		at = max(0, slices.IndexFunc(answers, func(r digested) bool { return len(r.Block.Attestation) > 0 }))
	}
	return committed{answers[at].FollowResponse, commitment}, nil
}

// digested is a node's word on a block, with the digest of what other nodes must say alike.
type digested struct {
	*ledgerv1.FollowResponse
	report route.Hash
}

func (f *follower) witnessed(ctx context.Context, sections []ledgerv1.Section) ([]digested, error) {
	if f.lease != nil {
		f.closeTaps(0)
	}
	defer f.closeTaps(f.from + 1)
	together := f.client.newLockstep()
	return agree(ctx, f.client, question[digested]{
		ask: func(ctx context.Context, node int) (digested, error) {
			response, err := f.read(ctx, node, sections, together.gauge(ctx, node))
			if err != nil {
				return digested{}, err
			}
			return digested{response, event.Report(route.Hash{}, response.Block)}, nil
		},
		alike: func(a, b digested) bool {
			return a.report == b.report && slices.EqualFunc(a.Block.Statements, b.Block.Statements, slices.Equal)
		},
		prompt: &f.prompt, patience: f.client.config.Patience,
	})
}

// strip drops what was read only to check the block.
func (f *follower) strip(block *ledgerv1.Block) {
	for i, section := range Sections(block) {
		if !slices.Contains(f.wanted, everySection[i]) {
			*section = nil
		}
	}
	if !slices.Contains(f.wanted, ledgerv1.Section_SECTION_PROOF) {
		block.Statements, block.Attestation = nil, nil
	}
}

// A tap is an open stream of one node's blocks.
type tap struct {
	stream   *blockStream
	cancel   context.CancelFunc
	sections []ledgerv1.Section
	// next is the height that it will give, or zero if it has failed.
	next uint64
}

// read returns one node's word on the next block. It may be called for several nodes at once.
func (f *follower) read(
	ctx context.Context, node int, sections []ledgerv1.Section, room gauge,
) (*ledgerv1.FollowResponse, error) {
	t := f.taps[node]
	if t == nil || t.next != f.from || !slices.Equal(t.sections, sections) {
		t.close()
		t = &tap{sections: sections}
		f.taps[node] = t
	}
	// The stream outlives this read, unless the read is given up.
	life := f.client.life
	if t.stream == nil {
		life, t.cancel = context.WithCancel(life)
	}
	untie := context.AfterFunc(ctx, t.cancel)
	response, err := f.receive(life, node, t, room.metered(ctx))
	t.next = 0
	if untie() && err == nil {
		t.next = f.from + 1
	}
	return response, err
}

func (f *follower) receive(life context.Context, node int, t *tap, room gauge) (*ledgerv1.FollowResponse, error) {
	if t.stream == nil {
		stream, err := f.client.nodes[node].service.Follow(life, &ledgerv1.FollowRequest{
			From: f.from, To: f.to, Sections: t.sections, PreviousTimeUnixMs: f.previousMs,
		})
		if err != nil {
			return nil, err
		}
		t.stream = &stream
	}
	response, err := f.client.receiveBlock(*t.stream, room)
	if height := response.GetBlock().GetHeight(); err == nil && height != f.from {
		return nil, fmt.Errorf("got block %d in place of %d", height, f.from)
	}
	return response, err
}

func (t *tap) close() {
	if t != nil {
		t.cancel()
	}
	if t != nil && t.stream != nil {
		_ = t.stream.Close()
	}
}

// closeTaps keeps only those that will give a height, and none for zero.
func (f *follower) closeTaps(keep uint64) {
	for node, t := range f.taps {
		if t != nil && (keep == 0 || t.next != keep) {
			t.close()
			f.taps[node] = nil
		}
	}
	if f.lease != nil {
		f.lease.release()
		f.lease = nil
	}
}
