package ledger

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/route"
)

// AtTheirWord returns nodes that a client takes as a named set. It is for asking a node about itself.
func AtTheirWord(nodes ...Node) []Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Genesis = ""
	}
	return nodes
}

func newTrust(config Config, verifiers *route.Verifiers) *light.Client {
	trust := light.Config{Origin: config.Origin, Verifiers: verifiers, Logger: config.Logger}
	genesis, _ := route.DecodeTrustRoot([]byte(config.Nodes[0].Genesis))
	if len(trust.Origin.Roots) == 0 && genesis.Kind == comet.Kind {
		trust.Origin = light.Origin{Network: config.Network, Ledger: config.Name, Roots: []route.TrustRoot{genesis}}
	}
	for _, node := range config.Nodes {
		trust.Names = append(trust.Names, node.Name)
	}
	return light.New(trust)
}

func (c *Client) sourceOf(n node) light.Source {
	return light.Source{
		Node: light.Node{Name: n.Name, Key: n.Key}, Ask: lightv1connect.NewLightServiceClient(n.link.Client).Office,
	}
}

// Seats returns the validators in office, as light.Client.Confirm does.
func (c *Client) Seats(ctx context.Context, counted ...string) (light.Set, error) {
	set, err := c.trust.Confirm(ctx, c.sources, counted...)
	switch {
	case err == nil:
		return set, nil
	case errors.Is(err, light.ErrExpired): // No command should wait for that to pass.
		return set, c.wrap(connect.NewError(connect.CodeAborted, err.Error()).WithCause(err))
	case ctx.Err() != nil:
		return set, c.wrap(connect.NewError(codeOfEnd(ctx), err.Error()).WithCause(ctx.Err()))
	}
	return set, c.wrap(connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err))
}

// KnownSeats returns the latest set that the client knows, once some nodes have had a chance to prove their seats. It
// needs no quorum, so the set may have left office.
func (c *Client) KnownSeats(ctx context.Context, counted ...string) light.Set {
	if c.trust.Set().Count(counted...) < len(counted) {
		_, _ = c.Seats(ctx, counted...) // What it has learnt is in the set.
	}
	return c.trust.Set()
}

// AreEnough reports whether some nodes hold so many of the present seats that one of them is sound.
func (c *Client) AreEnough(ctx context.Context, names []string) bool {
	if len(names) < c.Witnesses() {
		return false
	}
	set, err := c.Seats(ctx, names...)
	return Refusal(err) || set.Count(names...) >= set.Enough()
}

// Witnesses is how many seats are sure to include a sound one. It is 1 if the ledger tolerates no liar.
func (c *Client) Witnesses() int { return c.trust.Set().Enough() }

func (c *Client) working() int { return c.trust.Set().Quorum() }

// believesOne reports whether the ledger is a named set of one node, which has nothing to prove.
func (c *Client) believesOne() bool {
	set := c.trust.Set()
	return set.Root.Kind == "" && set.Enough() == 1
}

func (c *Client) meet(ctx context.Context, node int) {
	c.trust.Meet(ctx, c.sources[node].Node, c.sources[node].Ask)
}

// count is how many seats are held by the nodes of which something is true.
func (c *Client) count(holds func(node int) bool) int {
	var names []string
	for node, n := range c.nodes {
		if holds(node) {
			names = append(names, n.Name)
		}
	}
	return c.trust.Set().Count(names...)
}

// expect has the validators confirmed again if a believed answer names others.
func (c *Client) expect(root route.TrustRoot) {
	if !c.trust.Trusts(root) {
		c.trust.Doubt()
	}
}
