package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// denialsWait is when Last gives up, so that its caller asks the nodes afresh.
	denialsWait = 5 * time.Second
	// adaptersWait is how long Last waits for an attached ledger's last adapter, and markWait then for a block.
	adaptersWait = 2 * time.Second
	markWait     = 3 * time.Minute
	// seatRules is the first version under which every node's program proves its validator keys to a gateway.
	seatRules = 4
)

// A denial is a node's word that it has signed and shown no block after a height.
type denial struct {
	node   Node
	height uint64
	// proofs are of its validator keys. unproved says that its program gives none.
	proofs   [][]byte
	unproved bool
}

// Last returns a height that is no lower than that of any block which was final when it was called. It is for members.
//
// Enough nodes to give an answer are too few for this, since a liar may side with one that is behind. It takes so many
// validators' denials of a later block that the rest, with all who may lie, could not have attested one.
//
// Adapters attest nothing, and any one may be the only sound one that has shown a block. So it takes all of them, or
// else a new block.
func (c *Client) Last(ctx context.Context) (uint64, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	waiting, cancel := context.WithTimeout(ctx, denialsWait)
	defer cancel()
	answers := make(chan denial, len(c.nodes))
	for _, n := range c.nodes {
		asking.Go(func() {
			for pause := firstRetry; waiting.Err() == nil; pause = min(2*pause, lastRetry) {
				if d, err := n.deny(waiting); err == nil {
					answers <- d
					return
				}
				wake.Sleep(waiting, pause)
			}
		})
	}
	var denials []denial
	began := time.Now()
	for pause := firstRetry; ; pause = min(2*pause, lastRetry) {
		response, err := c.Registry(ctx, &ledgerv1.RegistryRequest{})
		if err != nil {
			return 0, err
		}
		settings, err := registry.Decode(response.Registry)
		if err != nil {
			return 0, c.wrap(fmt.Errorf("registry at block %d: %w", response.Height, err))
		}
		seated := settings.Root.Kind == comet.Kind
		for again := time.After(pause); again != nil; {
			have, need := c.weigh(denials, settings, response.Height)
			if have >= need {
				return response.Height, nil
			}
			if !seated && time.Since(began) > adaptersWait {
				cancel()
				return c.mark(ctx)
			}
			select {
			case d := <-answers:
				denials = append(denials, d)
				if c.witnesses == 1 && d.height > response.Height {
					at := slices.IndexFunc(c.nodes, func(n node) bool { return n.Node == d.node })
					c.moveTo(c.stay.Load(), at, errors.New("another node has a later block"))
				}
			case <-again:
				again = nil
			case <-waiting.Done():
				return 0, c.wrap(connect.Errorf(connect.CodeUnavailable,
					"%d validators must say that block %d is the last, and %d do", need, response.Height, have))
			}
		}
	}
}

// mark returns a block that was made after it was called. The cancel names no call, and so changes nothing.
func (c *Client) mark(ctx context.Context) (uint64, error) {
	waiting, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	height, _, err := c.Transact(waiting, txn.Op{Kind: txn.Cancel, Service: "gateway", Key: rand.Text()})
	if err != nil && waiting.Err() != nil {
		return 0, c.wrap(connect.NewError(connect.CodeUnavailable,
			"an adapter has not said which block is the last, and the others get nothing into a new one"))
	}
	return height, err
}

func (n node) deny(ctx context.Context) (denial, error) {
	info, err := n.service.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return denial{}, err
	}
	if info.Pending {
		info.Height++
	}
	held, err := memberv1connect.NewMemberServiceClient(n.link.Client).Validators(ctx, &memberv1.ValidatorsRequest{})
	if err != nil && !Refusal(err) {
		return denial{}, err
	}
	return denial{n.Node, info.Height, held.GetProofs(), err != nil}, nil
}

// weigh counts the validators that deny the block after a height, under that height's registry.
func (c *Client) weigh(denials []denial, settings *registry.Registry, height uint64) (have, need int) {
	seated := settings.Root.Kind == comet.Kind
	var validators []identity.PublicKey
	switch {
	case seated:
		for _, key := range quorum.Validators(settings.Root.Data) {
			validators = append(validators, identity.PublicKey(key))
		}
		need = len(validators) - quorum.Threshold(len(validators)) + quorum.Faulty(len(validators)) + 1
	case len(c.nodes) > 1:
		need = len(namesOf(c.config.Nodes))
	}
	// The map has a seat for each node, since one that is moving answers at two addresses.
	seats := map[string]string{}
	for _, d := range denials {
		if d.height > height {
			continue
		}
		holds := func(key identity.PublicKey) bool { return identity.Possesses(d.node.Key, key, d.proofs) }
		if seat := slices.IndexFunc(validators, holds); seat >= 0 {
			seats[d.node.Name] = validators[seat].String()
		} else if !seated || d.unproved && settings.InForce().Rules < seatRules {
			seats[d.node.Name] = d.node.Name
		}
	}
	return len(slices.Compact(slices.Sorted(maps.Values(seats)))), need
}
