package ledger

import (
	"context"
	"crypto/ed25519"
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
)

const (
	// denialsWait is when Last gives up, so that its caller asks the nodes afresh.
	denialsWait = 5 * time.Second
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
	var asking sync.WaitGroup
	defer asking.Wait()
	waiting, cancel := context.WithTimeout(ctx, denialsWait)
	defer cancel()
	v := &canvass{client: c, answers: make(chan denial, len(c.nodes))}
	for _, n := range c.nodes {
		asking.Go(func() { n.keepDenying(waiting, v.answers) })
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
	c, pause := v.client, firstRetry
	for again := time.After(pause); !isEnough(); {
		select {
		case d := <-v.answers:
			v.denials = append(v.denials, d)
			if c.Witnesses() == 1 && d.height > v.height {
				at := slices.IndexFunc(c.nodes, func(n node) bool { return n.Node == d.node })
				c.moveTo(c.stay.Load(), at, errors.New("another node has a later block"))
			}
		case <-again:
			if err := v.read(ctx); err != nil {
				return false, err
			}
			pause = min(2*pause, lastRetry)
			again = time.After(pause)
		case <-late:
			return false, nil
		}
	}
	return true, nil
}

// keepDenying asks a node until it gives one denial.
func (n node) keepDenying(ctx context.Context, answers chan<- denial) {
	for pause := firstRetry; ctx.Err() == nil; pause = min(2*pause, lastRetry) {
		if d, err := n.deny(ctx); err == nil {
			answers <- d
			return
		}
		wake.Sleep(ctx, pause)
	}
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

// weigh counts the validators that deny the block after the height.
func (v *canvass) weigh() (have, need int) {
	validators := quorum.Validators(v.settings.Root.Data)
	// The map has a seat for each node, since one that is moving answers at two addresses.
	seats := map[string]string{}
	for _, d := range v.denials {
		if d.height > v.height {
			continue
		}
		holds := func(key ed25519.PublicKey) bool {
			return identity.Possesses(d.node.Key, identity.PublicKey(key), d.proofs)
		}
		if seat := slices.IndexFunc(validators, holds); seat >= 0 {
			seats[d.node.Name] = identity.PublicKey(validators[seat]).String()
		} else if d.unproved && v.settings.InForce().Rules < seatRules {
			seats[d.node.Name] = d.node.Name
		}
	}
	need = len(validators) - quorum.Threshold(len(validators)) + quorum.Faulty(len(validators)) + 1
	return len(slices.Compact(slices.Sorted(maps.Values(seats)))), need
}
