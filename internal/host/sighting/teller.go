package sighting

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// Keepers is how many peers keep a node's list. One would do, since a cold start asks them all.
	Keepers = 2
	// tellGap follows each telling. Any block after a backup proves it old, so this hides only a younger backup's loss.
	tellGap    = 2 * time.Second
	tellWithin = 10 * time.Second
	// tellAfter is the part of that gap which comes before a telling, so that a lone call's blocks share one.
	tellAfter = tellGap / 4
	// standInAfter is how long a keeper may be silent before the next is told too. No event marks a silence.
	standInAfter = tellGap / 4
	// mostTried bounds the peers that are tried at one go. The wait before the next go doubles up to longestRetry.
	mostTried    = 8
	longestRetry = time.Minute
	// linkLife is how long the links to a keeper outlast the ledger's work. By then their pings have cost a handshake.
	linkLife = 3 * time.Minute
	// retellEvery is how long a keeper that has lost its data may be without an idle ledger's list.
	retellEvery = time.Hour
)

// A teller sees to it that two keepers have the latest list. No request waits for another node's answer.
type teller struct {
	*Book
	posts   map[ledger.Node]*post
	replies chan telling
	asking  sync.WaitGroup

	list *sightingv1.KeepRequest
	// keepers are those of the present go, best first, and began is when that began.
	keepers [][]ledger.Node
	began   time.Time
}

// post is what a teller knows of one node of a keeper.
type post struct {
	link *rpc.Client
	// has is the last list that it took.
	has *sightingv1.KeepRequest
	// asked is when its last request began, which is either open, or has failed, or has succeeded.
	asked        time.Time
	open, failed bool
}

// telling is the end of one request.
type telling struct {
	to   *post
	key  identity.PublicKey
	list *sightingv1.KeepRequest
	err  error
}

func (t *teller) run(ctx context.Context, list func() *sightingv1.KeepRequest) {
	defer t.hangUp()
	defer t.asking.Wait()
	var fresh, again, silence, idle <-chan time.Time
	untold := t.own.untold
	retry := wake.Backoff{First: 2 * tellGap, Most: longestRetry}
	for {
		select {
		case <-ctx.Done():
			return
		case <-idle:
			t.hangUp()
		case <-untold:
			untold, fresh = nil, time.After(max(tellAfter, tellGap-min(time.Since(t.began), tellGap)))
		case <-fresh:
			select {
			case <-t.own.untold:
			default:
			}
			t.begin(list())
			untold, fresh, idle = t.own.untold, time.After(retellEvery), time.After(linkLife)
			again = time.After(tellGap)
			retry.Reset()
		case <-again:
			if untold != nil {
				t.begin(t.list)
				again = time.After(retry.Next())
			}
		case <-silence:
		case r := <-t.replies:
			if r.to.end(r); r.err == nil {
				t.kept.Store(r.key, lastOf(r.list).GetHeight())
			}
		}
		switch placed, sent := t.place(ctx); {
		case placed:
			again, silence = nil, nil
		case sent:
			silence = time.After(t.standInAfter)
		}
	}
}

// begin starts a go. Keepers that have failed come last, and take turns.
func (t *teller) begin(list *sightingv1.KeepRequest) {
	failedAt := func(nodes []ledger.Node) (last int64) {
		for _, node := range nodes {
			if p := t.posts[node]; p != nil && (p.failed || p.open) {
				last = max(last, p.asked.UnixNano())
			}
		}
		return last
	}
	keepers := slices.SortedStableFunc(slices.Values(t.config.Keepers()), func(a, b []ledger.Node) int {
		return cmp.Compare(failedAt(a), failedAt(b))
	})
	keepers = slices.DeleteFunc(keepers, func(nodes []ledger.Node) bool {
		return slices.ContainsFunc(nodes, t.mayProveOld)
	})
	t.list, t.keepers, t.began = list, keepers[:min(len(keepers), mostTried)], time.Now()
}

// place tells keepers until enough have the list or may soon. It reports whether enough have, and whether it told any.
func (t *teller) place(ctx context.Context) (placed, sent bool) {
	lacks := func(node ledger.Node) bool { return t.posts[node] == nil || t.posts[node].has != t.list }
	lacking := slices.DeleteFunc(slices.Clone(t.keepers), func(nodes []ledger.Node) bool {
		return !slices.ContainsFunc(nodes, lacks)
	})
	needed := min(Keepers, len(t.keepers)) - (len(t.keepers) - len(lacking))
	placed = needed <= 0 && len(t.keepers) > 0
	for i := 0; i < len(lacking) && needed > 0; i++ {
		likely := true
		for _, node := range lacking[i] {
			if !lacks(node) {
				continue
			}
			p := cmp.Or(t.posts[node], new(post))
			if t.posts[node] = p; !p.open && p.asked.Before(t.began) {
				t.send(ctx, node, p)
				sent = true
			}
			likely = likely && p.open && time.Since(p.asked) < t.standInAfter
		}
		if likely {
			needed--
		}
	}
	return placed, sent
}

func (t *teller) send(ctx context.Context, node ledger.Node, p *post) {
	if p.asked = time.Now(); p.link == nil {
		link, err := rpc.NewMuxClient(rpc.ClientConfig{
			Address: node.Address, Server: node.Key, Key: t.config.Key, MaxMessageBytes: answerBytes, Ping: linkLife,
		})
		if p.failed = err != nil; p.failed {
			return
		}
		p.link = link
	}
	p.open = true
	client, list, first := sightingv1connect.NewSightingServiceClient(p.link.Client), t.list, p.has == nil
	t.asking.Go(func() {
		select {
		case t.replies <- telling{p, node.Key, list, t.tell(ctx, client, node.Name, list, first)}:
		case <-ctx.Done():
		}
	})
}

// mayProveOld reports whether a node's list may be the only proof of a lost block, which a newer one would replace.
func (t *teller) mayProveOld(node ledger.Node) bool {
	if t.starting.Load() || t.standsAlone() && t.behind.Load() {
		return true // The node has yet to learn whom it doubts.
	}
	return t.config.IsUnheard != nil && t.config.LedgersOf != nil &&
		slices.ContainsFunc(t.config.LedgersOf(node.Key), t.config.IsUnheard)
}

// tell first weighs what a node already keeps, since that may prove this history false, and the list would replace it.
func (t *teller) tell(
	ctx context.Context, client sightingv1connect.SightingServiceClient, name string, list *sightingv1.KeepRequest,
	first bool,
) error {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	if first && t.config.Weigh != nil {
		t.own.mu.Lock()
		// Only the blocks of the present validators can be weighed.
		request := &sightingv1.AttestationsRequest{
			Next: slices.Max(append([]uint64{0}, t.own.rotations...)) + 1, Ledger: t.config.Ledger,
		}
		t.own.mu.Unlock()
		seen, err := client.Attestations(ctx, request)
		if err == nil {
			err = t.config.Weigh(ctx, "node "+name, Bounded(seen.GetAttestations()))
		}
		if err != nil {
			return err
		}
	}
	_, err := client.Keep(ctx, list)
	return err
}

func (p *post) end(r telling) {
	if p.open, p.failed = false, r.err != nil; p.failed {
		p.hangUp()
	} else {
		p.has = r.list
	}
}

func (p *post) hangUp() {
	if p.link != nil {
		p.link.Close()
	}
	p.link = nil
}

func (t *teller) hangUp() {
	for _, p := range t.posts {
		p.hangUp()
	}
}
