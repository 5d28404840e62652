package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/registry"
)

// denialsWait is when Last gives up, so that its caller asks the nodes afresh.
const denialsWait = 5 * time.Second

// A denial is a node's word that it has signed and shown no block after a height.
type denial struct {
	node   int
	height uint64
}

// A canvass gathers the nodes' denials of a block after the last that the client has read.
type canvass struct {
	client  *Client
	answers chan denial
	denials []denial
	// settings is the registry at that height.
	height   uint64
	settings *registry.Registry
}

// Last returns a height that is no lower than that of any block which was final when it was called. It is for members.
//
// Enough nodes to give an answer are too few for this, since a liar may side with one that is behind. It takes so many
// validators' denials of a later block that the rest, with all who may lie, could not have attested one.
func (c *Client) Last(ctx context.Context) (uint64, error) {
	if _, err := c.Seats(ctx); err != nil {
		return 0, err
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	waiting, cancel := context.WithTimeout(ctx, denialsWait)
	defer cancel()
	v := &canvass{client: c, answers: make(chan denial, len(c.nodes))}
	for node := range c.nodes {
		asking.Go(func() { c.keepDenying(waiting, node, v.answers) })
	}
	if err := v.read(ctx); err != nil {
		return 0, err
	}
	if v.settings.Root.Kind != comet.Kind {
		return v.lastOfAdapters(ctx)
	}
	enough, err := v.await(ctx, waiting.Done(), func() bool {
		have, need := v.weigh()
		return have >= need
	})
	if enough || err != nil {
		return v.height, err
	}
	have, need := v.weigh()
	return 0, c.wrap(connect.Errorf(connect.CodeUnavailable,
		"%d validators must say that block %d is the last, and %d do", need, v.height, have))
}

func (v *canvass) read(ctx context.Context) error {
	response, err := v.client.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil {
		return err
	}
	if v.settings, err = registry.Decode(response.Registry); err != nil {
		return v.client.wrap(fmt.Errorf("registry at block %d: %w", response.Height, err))
	}
	v.height = response.Height
	return nil
}

// await takes denials and reads later heights until they are enough, or it is late.
func (v *canvass) await(ctx context.Context, late <-chan struct{}, isEnough func() bool) (bool, error) {
	c, retry := v.client, wake.Backoff{First: firstRetry, Most: lastRetry}
	for again := time.After(retry.Next()); !isEnough(); {
		select {
		case d := <-v.answers:
			v.denials = append(v.denials, d)
			if c.Witnesses() == 1 && d.height > v.height {
				c.moveTo(c.stay.Load(), d.node, errors.New("another node has a later block"))
				c.prompt.Store(&[]int{d.node})
			}
		case <-again:
			if err := v.read(ctx); err != nil {
				return false, err
			}
			again = time.After(retry.Next())
		case <-late:
			return false, nil
		}
	}
	return true, nil
}

// keepDenying asks a node until it gives one denial.
func (c *Client) keepDenying(ctx context.Context, node int, answers chan<- denial) {
	retry := wake.Backoff{First: firstRetry, Most: lastRetry}
	for ctx.Err() == nil {
		if info, err := c.nodes[node].service.Info(ctx, &ledgerv1.InfoRequest{}); err == nil {
			if info.Pending {
				info.Height++
			}
			c.meet(ctx, node)
			answers <- denial{node, info.Height}
			return
		}
		retry.Wait(ctx)
	}
}

// deniers names the nodes that deny the block after the height.
func (v *canvass) deniers() (names []string) {
	for _, d := range v.denials {
		if d.height <= v.height {
			names = append(names, v.client.nodes[d.node].Name)
		}
	}
	return names
}

// weigh counts the deniers' seats among the validators of the next block.
func (v *canvass) weigh() (have, need int) {
	set := v.client.trust.Set()
	if !v.client.trust.Trusts(v.settings.Root) {
		return 0, set.Quorum()
	}
	return set.Count(v.deniers()...), set.Quorum()
}
