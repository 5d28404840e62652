package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// straggle is how long a node may take beyond twice the first answer's time before all the others are asked.
	straggle = 20 * time.Millisecond
	// Nodes that differ are asked again after pauses that double from firstRetry, so many times.
	maxRounds = 8
)

// A question is put to the nodes until enough of them answer alike.
type question[Answer any] struct {
	ask func(ctx context.Context, node int) (Answer, error)
	// alike reports whether two nodes bear each other out.
	alike func(a, b Answer) bool
	// stale, if set, reports that an answer is too old to count.
	stale func(Answer) bool
	// lacking, if set, is a refusal that some sound nodes may give while others answer, and that the caller has
	// another way round. It stands once all that are sure to be at work have done one or the other, or enough to be
	// believed have, and the rest have failed or had their patience.
	lacking connect.Code
	// prompt has the nodes to ask first, and is set to those that agreed. They have patience before the others
	// are asked too.
	prompt   *atomic.Pointer[[]int]
	patience time.Duration
}

type testimony[Answer any] struct {
	node   int
	answer Answer
	err    error
}

// A hearing is one question's course. Only the goroutine of agree uses it.
type hearing[Answer any] struct {
	question[Answer]
	client *Client
	// waiting and heard are by node. One that is still at work is not asked again.
	waiting, heard []bool
	failures       []error
	// kept has the answers of every round, since nodes that are asked together may reach a height apart.
	kept []testimony[Answer]
}

// agree returns the answers of the first nodes that are enough to believe, or the refusal that enough have given. An
// answer may be long in coming, so their set must be in office after it too.
func agree[Answer any](ctx context.Context, c *Client, q question[Answer]) ([]Answer, error) {
	before, err := c.Seats(ctx)
	for err == nil {
		agreed, failure := hear(ctx, c, q)
		if ctx.Err() != nil && failure != nil {
			return nil, failure
		}
		var after light.Set
		if after, err = c.Seats(ctx); err == nil && after.Root.Equal(before.Root) {
			return agreed, failure
		}
		before = after
	}
	return nil, err
}

func hear[Answer any](ctx context.Context, c *Client, q question[Answer]) ([]Answer, error) {
	count := len(c.nodes)
	h := hearing[Answer]{
		question: q, client: c, waiting: make([]bool, count), heard: make([]bool, count),
		failures: make([]error, count),
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	testimonies := make(chan testimony[Answer], count)
	ask := func(node int) {
		h.waiting[node] = true
		asking.Go(func() {
			wake.Deepen()
			c.meet(ctx, node)
			answer, err := q.ask(ctx, node)
			testimonies <- testimony[Answer]{node, answer, err}
		})
	}
	for _, node := range *q.prompt.Load() {
		ask(node)
	}
	began, round := time.Now(), 0
	widen := time.NewTimer(q.patience)
	defer widen.Stop()
	var again, lacked <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil, c.wrap(connect.NewError(codeOfEnd(ctx), h.verdict().Error()).WithCause(ctx.Err()))
		case <-widen.C:
			for node := range count {
				if !h.waiting[node] && !h.heard[node] && h.failures[node] == nil {
					ask(node)
				}
			}
		case <-again:
			round++
			if round >= maxRounds && !slices.Contains(h.waiting, true) {
				return nil, c.wrap(connect.NewError(connect.CodeUnavailable, h.verdict().Error()))
			}
			again = nil
			for _, node := range h.worthAsking() {
				ask(node)
			}
		case <-lacked:
			if _, _, refusal := h.lack(); refusal != nil {
				return nil, c.wrap(refusal)
			}
		case t := <-testimonies:
			if agreed, err := h.take(t); agreed != nil || err != nil {
				return agreed, err
			}
			if replied, _, refusal := h.lack(); lacked == nil && refusal != nil && replied >= c.Witnesses() {
				lacked = time.After(q.patience)
			}
			if t.err != nil {
				widen.Reset(0)
			} else {
				widen.Reset(min(time.Since(began)+straggle, q.patience))
			}
		}
		if again == nil && len(h.worthAsking()) > 0 {
			again = time.After(min(firstRetry<<min(round, maxRounds)/4, lastRetry))
		}
	}
}

func codeOfEnd(ctx context.Context) connect.Code {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return connect.CodeDeadlineExceeded
	}
	return connect.CodeCanceled
}

// take returns nothing while the question is open.
func (h *hearing[Answer]) take(t testimony[Answer]) ([]Answer, error) {
	c := h.client
	h.waiting[t.node], h.heard[t.node], h.failures[t.node] = false, t.err == nil, t.err
	if t.err != nil && h.refusers(t.err) >= c.refusersNeeded(t.err) {
		return nil, c.wrap(t.err)
	}
	if t.err == nil && (h.stale == nil || !h.stale(t.answer)) {
		if agreed := h.bearOut(t); agreed != nil {
			return agreed, nil
		}
	}
	replied, awaited, refusal := h.lack()
	if refusal != nil && (replied >= c.working() || replied >= c.Witnesses() && awaited == 0) {
		return nil, c.wrap(refusal)
	}
	if h.hopeless() && (refusal == nil || replied+awaited < c.Witnesses()) {
		return nil, c.wrap(connect.NewError(connect.CodeUnavailable, h.verdict().Error()))
	}
	return nil, nil
}

func (h *hearing[Answer]) hasAnswered(node int) bool { return h.heard[node] }

// awaited counts the nodes that have yet to reply. Any of them may prove to have a seat.
func (h *hearing[Answer]) awaited() (count int) {
	for node, failure := range h.failures {
		if !h.heard[node] && failure == nil {
			count++
		}
	}
	return count
}

// lack counts the seats that have answered or given the refusal that is lacking, and the nodes that still may.
func (h *hearing[Answer]) lack() (replied, awaited int, refusal error) {
	set := h.client.trust.Set()
	replied = h.client.count(func(node int) bool {
		failure := h.failures[node]
		lacks := failure != nil && connect.CodeOf(failure) == h.lacking && set.Holds(h.client.nodes[node].Name)
		if lacks {
			refusal = failure
		}
		return lacks || h.heard[node]
	})
	return replied, h.awaited(), refusal
}

// hopeless reports that too few nodes are left to agree, on an answer or on a refusal.
func (h *hearing[Answer]) hopeless() bool {
	c, awaited := h.client, h.awaited()
	refused := c.count(func(node int) bool { return Refusal(h.failures[node]) })
	tooFewAnswers := c.count(h.hasAnswered)+awaited < c.Witnesses()
	return tooFewAnswers && (awaited == 0 || refused+awaited < c.Witnesses())
}

// bearOut keeps an answer, and returns it with those like it if they are from enough seats.
func (h *hearing[Answer]) bearOut(t testimony[Answer]) []Answer {
	var nodes []int
	var answers []Answer
	var names []string
	set := h.client.trust.Set()
	h.kept = append(h.kept[max(0, len(h.kept)-2*len(h.heard)):], t)
	for i, kept := range h.kept {
		with := append(names, h.client.nodes[kept.node].Name)
		if set.Count(with...) > len(names) && (i == len(h.kept)-1 || h.alike(kept.answer, t.answer)) {
			nodes, answers, names = append(nodes, kept.node), append(answers, kept.answer), with
		}
	}
	if len(nodes) < set.Enough() {
		return nil
	}
	h.prompt.Store(&nodes)
	return answers
}

// refusers counts the seats that have refused as err does. Each may word it in its own way.
func (h *hearing[Answer]) refusers(err error) int {
	return h.client.count(func(node int) bool {
		return Refusal(h.failures[node]) && connect.CodeOf(h.failures[node]) == connect.CodeOf(err)
	})
}

// refusersNeeded asks more of a loss, since a sound node may lack a block that others still have.
func (c *Client) refusersNeeded(err error) int {
	if connect.CodeOf(err) == connect.CodeDataLoss {
		return c.working()
	}
	return c.Witnesses()
}

// worthAsking lists the idle nodes whose next answer may settle the question: all that have not refused, if enough
// have answered and differ, and otherwise those that failed and might yet bear an answer out.
func (h *hearing[Answer]) worthAsking() (nodes []int) {
	answered := h.client.count(h.hasAnswered)
	differ := answered >= h.client.Witnesses()
	for node, failure := range h.failures {
		if !h.waiting[node] && !Refusal(failure) && (differ || answered > 0 && failure != nil) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// verdict says why there is no answer.
func (h *hearing[Answer]) verdict() error {
	why := fmt.Errorf("%d nodes must give the same answer from a recent block, and they do not", h.client.Witnesses())
	for node, failure := range h.failures {
		if name := h.client.nodes[node].Name; failure != nil {
			why = fmt.Errorf("%w; %s: %.200s", why, name, failure.Error())
		} else if h.waiting[node] && !h.heard[node] {
			why = fmt.Errorf("%w; %s: %w", why, name, errSilent)
		} else if h.heard[node] && !h.client.trust.Set().Holds(name) {
			why = fmt.Errorf("%w; %s has no seat", why, name)
		}
	}
	return why
}
