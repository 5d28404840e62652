package light

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// canvassWait is when a canvass gives up on silent nodes, so that its caller asks afresh.
	canvassWait = 10 * time.Second
	// meetWait covers a handshake with a node on another continent.
	meetWait = time.Second
	// askAgain is the pause before a node that has failed is asked again, while others are awaited.
	askAgain = 250 * time.Millisecond
	// objectionWait is how long the other nodes have, beyond twice a quorum's time, to contradict it. They get that
	// at first, whenever the set changes, and once in ReviewEvery.
	objectionWait = 250 * time.Millisecond
	// ReviewEvery is how often a reader at work hears every node.
	ReviewEvery = time.Minute
)

var errSilent = errors.New("no answer")

// A Source is a node and the way to ask it.
type Source struct {
	Node
	Ask Ask
}

// UnconfirmedError says that no set was shown to be in office.
type UnconfirmedError struct {
	error
	// Failures are those of the nodes that gave no word.
	Failures []error
}

func (e *UnconfirmedError) Unwrap() error { return e.error }

// Confirm returns the set in office. Unless that is leased, a quorum of its keys must say that they know no later one.
// That misses the other nodes, so those that the caller is about to count get a moment to prove their keys too.
func (c *Client) Confirm(ctx context.Context, sources []Source, counted ...string) (Set, error) {
	set, err := c.confirm(ctx, sources)
	if err != nil || len(counted) == 0 {
		return set, err
	}
	waiting, cancel := context.WithTimeout(ctx, meetWait)
	defer cancel()
	var meeting sync.WaitGroup
	for _, source := range sources {
		if slices.Contains(counted, source.Name) {
			meeting.Go(func() { c.Meet(waiting, source.Node, source.Ask) })
		}
	}
	meeting.Wait()
	return c.confirm(ctx, sources)
}

func (c *Client) confirm(ctx context.Context, sources []Source) (Set, error) {
	called := time.Now()
	if v := c.view.Load(); c.isNamed() || v.isLeased() {
		return v.set, nil
	}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return Set{}, fmt.Errorf("its validators have yet to show that they are in office: %w", ctx.Err())
	}
	if v := c.view.Load(); v.isLeased() || v.leased.After(called) {
		return v.set, nil
	}
	return c.renew(ctx, sources)
}

// Review asks the nodes whatever the lease, and holds up no caller meanwhile. A reader that renews its lease by
// attestations owes one in each ReviewEvery, since retired keys on a single node could make those.
func (c *Client) Review(ctx context.Context, sources []Source) {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
		c.patientAt = time.Time{}
		_, _ = c.renew(ctx, sources) // What it has learnt is in the view.
	default:
	}
}

// Explore returns the set to which the nodes' words lead, whether or not a quorum upholds it, and keeps none of that.
func (c *Client) Explore(ctx context.Context, sources []Source) Set {
	if c.reload(); c.Err() != nil {
		return Set{}
	}
	scout := &Client{config: c.config}
	scout.view.Store(c.view.Load())
	words, _ := scout.canvass(ctx, sources)
	found, _, err := scout.weigh(*scout.view.Load(), words)
	if err != nil {
		return Set{}
	}
	return SetOf(found.anchor.Root)
}

// renew needs the turn.
func (c *Client) renew(ctx context.Context, sources []Source) (Set, error) {
	if err := c.Err(); err != nil {
		return Set{}, err
	}
	asked := time.Now()
	words, failures := c.canvass(ctx, sources)
	set, err := c.Judge(asked, words)
	if err == nil {
		return set, nil
	}
	c.patientAt = time.Time{}
	c.reload()
	for i, failure := range failures {
		if failure != nil {
			err = fmt.Errorf("%w; %s: %.200s", err, sources[i].Name, failure.Error())
		}
	}
	return Set{}, &UnconfirmedError{err, slices.DeleteFunc(failures, func(err error) bool { return err == nil })}
}

// canvass hears the nodes until a quorum upholds a set, or each has answered or failed. The failures are by source.
func (c *Client) canvass(ctx context.Context, sources []Source) (words []*Word, failures []error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	type reply struct {
		source int
		word   *Word
		err    error
	}
	replies := make(chan reply, len(sources))
	ask := func(i int, after time.Duration) {
		asking.Go(func() {
			select {
			case <-time.After(after):
				word, err := c.Hear(ctx, sources[i].Node, sources[i].Ask)
				replies <- reply{i, word, err}
			case <-ctx.Done():
			}
		})
	}
	for i := range sources {
		failures = append(failures, errSilent)
		ask(i, 0)
	}
	began, v := time.Now(), *c.view.Load()
	var objected <-chan time.Time
	for slices.Contains(failures, errSilent) {
		select {
		case r := <-replies:
			if failures[r.source] = r.err; r.err != nil {
				ask(r.source, askAgain)
				continue
			}
			words = append(words, r.word)
		case <-objected:
			c.patientAt = time.Now()
			return words, failures
		case <-ctx.Done():
			return words, failures
		}
		next, upheld, err := c.weigh(v, words)
		v.set = next.set // No proof is checked twice.
		// A reader that has been in touch, and hears nothing new, does not wait for a node that may be hung.
		usual := next.anchor.Root.Equal(v.anchor.Root) && time.Since(c.patientAt) < ReviewEvery
		if enough := upheld >= next.set.Quorum(); err != nil || enough && usual {
			return words, failures
		} else if enough && objected == nil {
			objected = time.After(time.Since(began) + objectionWait)
		}
	}
	c.patientAt = time.Now()
	return words, failures
}
