package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// reopenAfter is the pause after a node's stream of incoming calls has failed, and the longest that the client
	// listens to a node that reads have left.
	reopenAfter = time.Second
	// unechoedBytes bounds one generation of the calls that a node alone has shown. Two generations are kept.
	unechoedBytes = 4 << 20
)

// Incoming passes on, until ctx ends, the calls or receipts that enough nodes have shown alike from their mempools.
// One of those nodes is sound, so a peer has attested each. Any may be missed.
//
// It listens to the nodes that are the first to agree on reads, and so leaves one that hangs or lies when reads do.
func (c *Client) Incoming(
	ctx context.Context, request *ledgerv1.IncomingRequest, handle func([]*ledgerv1.IncomingCall),
) {
	type showing struct {
		node  int
		calls []*ledgerv1.IncomingCall
	}
	var listening sync.WaitGroup
	defer listening.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	showings, leave := make(chan showing), map[int]context.CancelFunc{}
	listen := func(ctx context.Context, node int) {
		for again := true; again; again = wake.Sleep(ctx, reopenAfter) {
			err := c.incomingAt(ctx, node, request, func(calls []*ledgerv1.IncomingCall) {
				select {
				case showings <- showing{node, calls}:
				case <-ctx.Done():
				}
			})
			if !Refusal(err) {
				_, _ = c.Info(ctx, new(ledgerv1.InfoRequest)) // Any read finds the nodes that answer.
			}
		}
	}
	review := time.NewTicker(reopenAfter)
	defer review.Stop()
	for echoes := make(echoes, len(c.nodes)); ; {
		prompt := *c.prompt.Load()
		if c.believesOne() {
			prompt = []int{c.stay.Load().index}
		}
		for node := range c.nodes {
			if wanted := slices.Contains(prompt, node); wanted && leave[node] == nil {
				during, end := context.WithCancel(ctx)
				leave[node] = end
				listening.Go(func() { listen(during, node) })
			} else if !wanted && leave[node] != nil {
				leave[node]()
				delete(leave, node)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-review.C:
		case shown := <-showings:
			enough := func(nodes []int) bool {
				return c.count(func(node int) bool { return slices.Contains(nodes, node) }) >= c.Witnesses()
			}
			if agreed := echoes.add(shown.node, shown.calls, enough); len(agreed) > 0 {
				handle(agreed)
			}
		}
	}
}

// IncomingAtOne passes on the word of the node in use alone, until its stream ends.
func (c *Client) IncomingAtOne(
	ctx context.Context, request *ledgerv1.IncomingRequest, handle func([]*ledgerv1.IncomingCall),
) error {
	return c.wrap(c.incomingAt(ctx, c.stay.Load().index, request, handle))
}

func (c *Client) incomingAt(
	ctx context.Context, node int, request *ledgerv1.IncomingRequest, handle func([]*ledgerv1.IncomingCall),
) error {
	stream, err := c.nodes[node].service.Incoming(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		handle(response.GetCalls())
	}
}

// echoes has, by node, the calls that too few others have shown. A liar fills only its own part.
type echoes []struct {
	young, old map[callPlace]*ledgerv1.IncomingCall
	bytes      int
}

type callPlace struct {
	from, to string
	lane     uint32
	index    uint64
}

func placeOf(call *ledgerv1.IncomingCall) callPlace {
	pair, index := call.GetPair(), call.GetCall().GetIndex()
	if call.GetReceipt() != nil {
		pair, index = call.Receipt.Pair, call.Receipt.Index
	}
	return callPlace{pair.GetFrom(), pair.GetTo(), pair.GetLane(), index}
}

// add returns those of a node's calls that enough have now shown.
func (all echoes) add(
	node int, calls []*ledgerv1.IncomingCall, enough func(nodes []int) bool,
) (agreed []*ledgerv1.IncomingCall) {
	for _, call := range calls {
		place, nodes := placeOf(call), []int{node}
		for other, e := range all {
			if other != node && (proto.Equal(e.young[place], call) || proto.Equal(e.old[place], call)) {
				nodes = append(nodes, other)
			}
		}
		if enough(nodes) {
			for _, other := range nodes {
				delete(all[other].young, place)
				delete(all[other].old, place)
			}
			agreed = append(agreed, call)
			continue
		}
		own := &all[node]
		if own.young == nil || own.bytes >= unechoedBytes {
			own.young, own.old, own.bytes = map[callPlace]*ledgerv1.IncomingCall{}, own.young, 0
		}
		own.young[place], own.bytes = call, own.bytes+proto.Size(call)+echoOverhead
	}
	return agreed
}

// echoOverhead is about the memory that a decoded call takes beyond its encoding.
const echoOverhead = 512
