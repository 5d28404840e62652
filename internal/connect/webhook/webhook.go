// Package webhook connects a service to an HTTP service, which gets its offers, verdicts and outcomes as signed
// requests. See docs/apps/webhooks.md and journal/connectors.md.
package webhook

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// Config says what to connect.
type Config struct {
	connect.Config
	URL string
	// AllowHTTP admits a URL without TLS whose host is not this machine. Whoever is on that path can then forge votes.
	AllowHTTP bool
	// Secrets each sign every request, so that one can be replaced with no outage.
	Secrets [][]byte
	// Founding goes into each call's ID, to tell this ledger from any other that has had its name.
	Founding string
	// Serve adds offers and verdicts to the outcomes.
	Serve bool
	// Deals admits the offers of deals' legs, whose reservations may outlast any deadline.
	Deals bool
	// State is the spool's file.
	State string
}

type connector struct {
	*Config
	// ctx outlives each run of offers, and end stops the connector.
	ctx      context.Context
	end      context.CancelCauseFunc
	client   *client.Client
	endpoint *endpoint
	spool    *spool
	retries  *connect.Retries
	drains   connect.Drains
	troubles troubles
	replay   replay
	tasks    sync.WaitGroup
	// pairs has a *pair under each name.
	pairs sync.Map
	// verdicts is that stream's cursor in the spool.
	verdicts atomic.Pointer[ferryv1.Cursor]
}

// Run connects the service until ctx ends, the spool fails or the ledger refuses it for good.
func Run(parent context.Context, cfg Config) (err error) {
	ctx, end := context.WithCancelCause(parent)
	defer end(nil)
	k := &connector{Config: &cfg, ctx: ctx, end: end, retries: connect.NewRetries(cfg.Connections)}
	if k.endpoint, err = newEndpoint(&cfg); err != nil {
		return err
	}
	if k.spool, err = openSpool(cfg.State, cfg.Service); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, k.spool.db.Close()) }()
	c, err := cfg.Open()
	if err != nil {
		return err
	}
	defer c.Close()
	if err := k.start(c); err != nil {
		end(err)
	}
	k.tasks.Wait()
	k.drains.Wait()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

func (k *connector) start(c *client.Client) error {
	cursors, err := k.findCursors(c)
	if err != nil {
		return err
	}
	if k.replay.until, err = k.spool.replayEnd(); err != nil {
		return err
	}
	k.client = c
	k.verdicts.Store(cursors[verdicts])
	k.replay.over = make(chan struct{})
	waiting, err := k.spool.pairs()
	if err != nil {
		return err
	}
	k.drains.Drain = k.drain
	for _, name := range waiting {
		k.drains.Wake(name)
	}
	k.tasks.Go(func() { k.end(k.FollowOutcomes(k.ctx, c, cursors[outcomes], k.takeOutcomes, k.replay.heard.Store)) })
	if k.Serve {
		server := &connect.Server{
			Service: k.Service, Retries: k.retries, Cursor: cursors[verdicts], Vote: k.vote, Commit: k.takeVerdicts,
			ReadsTerms: k.ReadsTerms, ReadsAttachments: k.ReadsAttachments, CommitBytes: writeBytes,
		}
		k.tasks.Go(func() { k.end(server.Run(k.ctx, c)) })
	}
	var reporter connect.Reporter
	k.tasks.Go(func() { reporter.Run(k.ctx, c, k.Service) })
	k.tasks.Go(func() {
		for wake.Sleep(k.ctx, time.Second/4) {
			reporter.Set(append(k.troubles.list(), k.NoteLag(k.lag())...)...)
		}
	})
	k.Logger.Info("connected", "service", k.Service, "state", k.State)
	k.Ready(true)
	return nil
}

func (k *connector) takeOutcomes(res *ferryv1.OutcomesResponse) error {
	var messages []message
	for _, o := range res.Outcomes {
		messages = append(messages, k.outcomeMessage(o, res))
	}
	return k.take(outcomes, messages, res.Cursor)
}

func (k *connector) takeVerdicts(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	var messages []message
	for _, d := range decisions {
		messages = append(messages, k.verdictMessage(d))
		if !d.WasPending {
			k.pair(connect.Incoming(d.Pair)).decided.Store(d.Index)
		}
	}
	if err := k.take(verdicts, messages, next); err != nil {
		return err
	}
	for _, d := range decisions {
		if !d.WasPending {
			k.pair(connect.Incoming(d.Pair)).order.spooled.Store(d.Index)
		}
	}
	k.verdicts.Store(next)
	return nil
}

func (k *connector) take(stream string, messages []message, next *ferryv1.Cursor) error {
	if err := k.withRoom("reading "+stream, func() error { return k.spool.add(stream, messages, next) }); err != nil {
		return err
	}
	for _, m := range messages {
		k.drains.Wake(m.pair)
	}
	return nil
}
