package ledger

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// A Query handler can end its node's process, and enough nodes to be believed are enough to halt a ledger. So an input
// goes to one node, its taster, and to no other until the handler has returned there.
// See journal/bugs/one-query-ends-nodes.md.

const (
	// quarantine is how long a taster at which it has not returned keeps an input from the others. It may have died
	// of something else, or lie. One that did die of it has been started again by then, and refuses it.
	quarantine = time.Minute
	// Over mostTastings, those that are long past are forgotten.
	mostTastings = 4096
)

// WithheldError says that a query's input is kept from the other nodes for now.
type WithheldError struct {
	Node string
	// Failure is that node's word.
	Failure string
}

func (e *WithheldError) Error() string {
	return fmt.Sprintf("this input may end node %s, so no other gets it for up to %v: %.200s", e.Node, quarantine,
		e.Failure)
}

// A tasting is the nodes that have been given one input, and have not been seen to finish with it.
type tasting struct {
	// given is in order, and since is when the last of them got it.
	given []int
	since time.Time
	// leftBy names those that have said that the handler does not return.
	leftBy []string
}

// atRisk returns the node that may still die of the input, or -1.
func (t tasting) atRisk() int {
	if len(t.given) == 0 || time.Since(t.since) >= quarantine {
		return -1
	}
	return t.given[len(t.given)-1]
}

func (t *tasting) give(node int) {
	if t.atRisk() < 0 {
		t.given, t.since = append(without(t.given, node), node), time.Now()
	}
}

func without[T comparable](all []T, some ...T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(each T) bool { return slices.Contains(some, each) })
}

// tastings are by the hash of a service and its inputs.
type tastings struct {
	mu   sync.Mutex
	open map[route.Hash]tasting
}

// change returns one as it has become.
func (t *tastings) change(id route.Hash, edit func(*tasting)) tasting {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.open) > mostTastings {
		maps.DeleteFunc(t.open, func(_ route.Hash, old tasting) bool { return old.atRisk() < 0 })
	}
	one := t.open[id]
	if edit(&one); len(one.given) == 0 {
		delete(t.open, id)
	} else {
		t.open[id] = one
	}
	return one
}

// tasters orders the nodes by the service's name, so that all clients risk the same one. Those that have lately failed
// at it go last.
func (c *Client) tasters(service string) (order []int) {
	ranks := make([][]byte, len(c.nodes))
	for index, n := range c.nodes {
		rank := sha256.Sum256([]byte(service + "/" + n.Name))
		if rank[0] = 0; inLast(faultShunnedFor, n.choked) {
			rank[0] = 1
		}
		order, ranks[index] = append(order, index), rank[:]
	}
	slices.SortStableFunc(order, func(a, b int) int { return bytes.Compare(ranks[a], ranks[b]) })
	return order
}

// taste returns the first node at which the handler returns, with its answer.
func (c *Client) taste(ctx context.Context, request *ledgerv1.QueryRequest) (int, *queryAnswer, error) {
	named := codec.AppendBytes(nil, request.GetService())
	for _, input := range request.GetInputs() {
		named = codec.AppendBytes(named, input)
	}
	id := sha256.Sum256(named)
	before := c.tastings.change(id, func(*tasting) {})
	order := append(without(c.tasters(request.GetService()), before.given...), before.given...)
	if node := before.atRisk(); node >= 0 {
		order = append([]int{node}, without(order, node)...)
	}
	why, refusers := errSilent, map[connect.Code][]string{}
	for _, node := range order {
		answer, after, err := c.tasteAt(ctx, node, id, request)
		if err == nil {
			return node, &answer, nil
		}
		why = err
		code := connect.CodeOf(why)
		refusers[code] = append(refusers[code], c.nodes[node].Name)
		refusers[connect.CodeFailedPrecondition] = after.leftBy
		if Refusal(why) && c.AreEnough(ctx, refusers[code]) {
			return 0, nil, c.wrap(why)
		}
		if atRisk := after.atRisk(); atRisk >= 0 {
			withheld := &WithheldError{c.nodes[atRisk].Name, why.Error()}
			cause := errors.Join(withheld, ctx.Err())
			return 0, nil, c.wrap(connect.NewError(connect.CodeUnavailable, withheld.Error()).WithCause(cause))
		}
	}
	return 0, nil, c.wrap(unconfirmed(why))
}

// tasteAt gives a node an input, unless another is at risk from it.
func (c *Client) tasteAt(
	ctx context.Context, node int, id route.Hash, request *ledgerv1.QueryRequest,
) (answer queryAnswer, after tasting, err error) {
	err = c.ping(ctx, node, request.GetMinHeight())
	after = c.tastings.change(id, func(t *tasting) {
		if err == nil {
			t.give(node)
		}
	})
	if err != nil || after.atRisk() != node {
		return answer, after, cmp.Or(err, errSilent)
	}
	began, name := time.Now(), c.nodes[node].Name
	answer, err = c.queryAt(ctx, node, request)
	if time.Since(began) > queryPatience || mayStillRun(err) && ctx.Err() == nil {
		c.nodes[node].choked.Store(new(time.Now()))
	}
	return answer, c.tastings.change(id, func(t *tasting) {
		switch {
		case err == nil:
			*t = tasting{}
		case !mayStillRun(err) && t.atRisk() == node:
			t.given, t.since = without(t.given, node), time.Time{}
		case connect.CodeOf(err) == connect.CodeFailedPrecondition:
			t.leftBy = slices.Clip(append(without(t.leftBy, name), name))
		}
	}), err
}

// ping asks whether a node is up and has reached a height. One that fails a query after that may have died of it.
func (c *Client) ping(ctx context.Context, node int, height uint64) error {
	waiting, cancel := context.WithTimeout(ctx, patience+c.costOfMoving())
	defer cancel()
	info, err := c.nodes[node].service.Info(waiting, &ledgerv1.InfoRequest{})
	if waiting.Err() != nil && ctx.Err() == nil {
		c.nodes[node].choked.Store(new(time.Now()))
	}
	if err == nil && info.Height < height {
		return connect.Errorf(connect.CodeUnavailable, "%s has only reached block %d", c.nodes[node].Name, info.Height)
	}
	return err
}

// mayStillRun reports whether a node's failure leaves it open that the handler runs on there, or has ended it.
func mayStillRun(err error) bool {
	if connect.CodeOf(err) == connect.CodeUnavailable {
		return !errors.Is(err, mux.ErrAnswered)
	}
	return err != nil && (!Refusal(err) || connect.CodeOf(err) == connect.CodeFailedPrecondition)
}
