package directory

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// vigilLife bounds how long nodes that hang or lie can keep news from a process.
const vigilLife = time.Minute

// errAnswered ends a vigil whose node has said that it has news.
var errAnswered = errors.New("the node has news")

// keepVigil leaves a request with a node that has no news, which it answers once it has some. The vigil ends then, or
// if the node fails or stops serving. A node that cannot hold a request answers at once, and so is polled.
func (f *follower) keepVigil(ctx context.Context, node netfile.Node) {
	to := endpoint{node.Reach(), node.Key}
	link, digest := f.links[to], f.digests[to]
	if f.vigils[to] != nil || len(digest) == 0 {
		return
	}
	vigil, end := context.WithCancelCause(ctx)
	f.vigils[to] = vigil
	f.waiting.Go(func() {
		defer end(nil) // A poll follows.
		ctx, cancel := context.WithTimeout(vigil, vigilLife)
		defer cancel()
		answer, err := link.Exchange(ctx, &memberv1.ExchangeRequest{DigestOnly: true, AfterDigest: digest})
		if err == nil && !bytes.Equal(answer.GetDigest(), digest) {
			end(errAnswered)
		}
	})
}

// unwatched lists the nodes of which to poll one. There are none while a sound node is sure to keep a vigil: the
// process itself, or one of over a third. Of the others, one that has just answered a vigil comes first, since it has
// the news and does not hang.
func (f *follower) unwatched(nodes []netfile.Node) []netfile.Node {
	answered := slices.DeleteFunc(slices.Clone(nodes), func(n netfile.Node) bool {
		vigil := f.vigils[endpoint{n.Reach(), n.Key}]
		return vigil == nil || !errors.Is(context.Cause(vigil), errAnswered)
	})
	maps.DeleteFunc(f.vigils, func(_ endpoint, vigil context.Context) bool { return vigil.Err() != nil })
	isSelf := func(n netfile.Node) bool { return n.Name == f.Name }
	rest := slices.DeleteFunc(slices.Clone(nodes), func(n netfile.Node) bool {
		return f.vigils[endpoint{n.Reach(), n.Key}] != nil
	})
	switch self := slices.IndexFunc(rest, isSelf); {
	case self < 0 && slices.ContainsFunc(nodes, isSelf), quorum.OverAThird(len(nodes)-len(rest), len(nodes)):
		return nil
	case self >= 0 && time.Since(f.failedItself) > vigilLife:
		return rest[self : self+1]
	case len(answered) > 0:
		return answered
	}
	return rest
}
