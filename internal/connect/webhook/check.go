package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// CheckLedger is the ledger from which a check's calls seem to come.
const CheckLedger = "ferry-check"

// The indexes of a check's calls.
const (
	callUnseen = 1 + iota
	callFirst
	callLate
	callSecond
	callEnded
	callForged
	callLast
)

// A Trial is how a service kept one rule of docs/apps/webhooks.md. Failure is empty if it did.
type Trial struct {
	Rule    string `json:"rule"`
	Failure string `json:"failure,omitempty"`
}

type check struct {
	*Config
	// forger signs with a secret that the service does not have.
	endpoint, forger *endpoint
	pair             *ferryv1.Pair
	payload          []byte
	deadline         time.Time
	trials           []Trial
}

// Check tries a service with calls from a made-up caller, and rolls them all back. The service must accept three calls
// with the payload at once. An error means that the trials prove nothing.
func Check(ctx context.Context, cfg Config, payload []byte) (_ []Trial, err error) {
	c := &check{
		Config: &cfg, payload: payload, deadline: time.Now().Add(10 * time.Minute),
		pair: &ferryv1.Pair{From: CheckLedger + "/run-" + strings.ToLower(rand.Text()[:12]), To: cfg.Service},
	}
	if c.endpoint, err = newEndpoint(&cfg); err != nil {
		return nil, err
	}
	forged := cfg
	forged.Secrets = [][]byte{[]byte(rand.Text())}
	if c.forger, err = newEndpoint(&forged); err != nil {
		return nil, err
	}
	err = c.tryOffers(ctx)
	// Even a check that is interrupted frees what it has reserved.
	freed := c.rollBackAll(context.WithoutCancel(ctx))
	if err != nil && freed != nil {
		return nil, fmt.Errorf("%w; free whatever the service has reserved for %s, since it took no verdict either",
			err, c.pair.From)
	} else if err != nil {
		return nil, err
	}
	c.note("takes verdicts, also of calls that it never saw", freed)
	c.note("takes a repeated verdict", c.rollBackAll(ctx))
	return c.trials, nil
}

func (c *check) tryOffers(ctx context.Context) error {
	first, err := c.accepts(ctx, callFirst)
	if err != nil {
		return err
	}
	if _, err := c.accepts(ctx, callSecond); err != nil {
		return err
	}
	c.note("gives a repeated offer its first vote", c.repeats(ctx, first))
	c.note("refuses a new offer below an index that it has reserved", c.refuses(ctx, callLate))
	if err = c.rollBack(ctx, callEnded); err == nil {
		err = c.refuses(ctx, callEnded)
	}
	c.note("refuses an offer whose verdict it has had", err)
	c.note("takes no request with a wrong signature", c.rejectsForgery(ctx))
	// A service that has run out of stock refuses everything, whatever rules it keeps.
	_, err = c.accepts(ctx, callLast)
	for _, trial := range c.trials {
		if trial.Failure != "" {
			return nil // What it wrongly reserved may be why.
		}
	}
	return err
}

func (c *check) note(rule string, failure error) {
	trial := Trial{Rule: rule}
	if failure != nil {
		trial.Failure = failure.Error()
	}
	c.trials = append(c.trials, trial)
}

func (c *check) offer(index uint64) message {
	return c.offerMessage(c.pair,
		&ferryv1.Offer{Index: index, Payload: c.payload, DeadlineUnixMs: c.deadline.UnixMilli()})
}

func (c *check) accepts(ctx context.Context, index uint64) (client.Vote, error) {
	vote, err := c.endpoint.ask(ctx, c.offer(index), new(ferryv1.Offer))
	if err == nil && vote.Refuse {
		err = fmt.Errorf("the service refused a sound offer with %.200q: give a --payload that it accepts three times "+
			"from the ledger %s", vote.Result, CheckLedger)
	}
	return vote, err
}

func (c *check) refuses(ctx context.Context, index uint64) error {
	vote, err := c.endpoint.ask(ctx, c.offer(index), new(ferryv1.Offer))
	if err == nil && !vote.Refuse {
		return fmt.Errorf("it reserved for call %d", index)
	}
	return err
}

// repeats pads the offer, as ensureRoom does.
func (c *check) repeats(ctx context.Context, first client.Vote) error {
	m := c.offer(callFirst)
	m.body = append(m.body, ' ')
	vote, err := c.endpoint.ask(ctx, m, new(ferryv1.Offer))
	if err == nil && (vote.Refuse || vote.Defer != first.Defer || !bytes.Equal(vote.Result, first.Result)) {
		return fmt.Errorf("its second vote differs, with the result %.80q after %.80q", vote.Result, first.Result)
	}
	return err
}

func (c *check) rejectsForgery(ctx context.Context) error {
	err := c.forger.post(ctx, c.offer(callForged), nil)
	if err == nil {
		return errors.New("it answered one with success")
	} else if _, answered := errors.AsType[*statusError](err); answered {
		return nil
	}
	return err
}

func (c *check) rollBack(ctx context.Context, index uint64) error {
	return c.endpoint.post(ctx, c.verdictMessage(&ferryv1.Decision{
		Pair: c.pair, Index: index,
		Verdict: ferryv1.Verdict_VERDICT_ROLLED_BACK, Reason: ferryv1.Reason_REASON_CANCELLED,
	}), nil)
}

// rollBackAll goes on past a failure, and returns the first.
func (c *check) rollBackAll(ctx context.Context) (failure error) {
	for index := uint64(callUnseen); index <= callLast; index++ {
		if err := c.rollBack(ctx, index); failure == nil {
			failure = err
		}
	}
	return failure
}
