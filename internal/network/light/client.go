package light

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Lease is how long a set that was shown to be in office is taken to stay there. For that long, a key that has
	// been rotated out may still count as a witness.
	Lease = 3 * time.Second
	// storeEvery is how old the stored anchor's date may get while the set is in use.
	storeEvery = time.Hour
)

// Config describes a reader of one ledger.
type Config struct {
	Origin    Origin
	Verifiers *route.Verifiers
	// Names are the listed nodes. They are the seats if the Origin has no roots.
	Names  []string
	Logger *slog.Logger
}

// Client keeps track of one ledger's validators. It has no goroutine or timer between calls, and is safe for
// concurrent use.
type Client struct {
	config Config
	view   atomic.Pointer[view]
	// turn has a value during a canvass, so that callers share it. It guards patientAt, when every node last had
	// its chance to answer one.
	turn      chan struct{}
	patientAt time.Time

	// mu is held to replace the view, and guards stored, the anchor that was last read or written.
	mu     sync.Mutex
	stored Anchor
}

// A view is all that a client knows. It never changes.
type view struct {
	anchor Anchor
	// unusable is set if the stored anchor could not be read, or two successions lead on from it.
	unusable error
	// leased is when the set was in office.
	leased time.Time
	set    Set
	// keys has the key that each name is expected under, if the reader has said.
	keys map[string]identity.PublicKey
}

// isLeased goes by both clocks, since one can be set back and the other stops while a machine sleeps.
func (v view) isLeased() bool {
	return time.Since(v.leased) < Lease && time.Since(v.leased.Round(0)).Abs() < Lease
}

// New reads the stored anchor. Err says if that is of no use.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Client{config: config, turn: make(chan struct{}, 1)}
	v := view{set: Named(config.Names...)}
	if !c.isNamed() {
		v.anchor, v.unusable = config.Origin.Anchor()
		v, c.stored = v.seat(), v.anchor
	}
	c.view.Store(&v)
	return c
}

func (c *Client) isNamed() bool { return len(c.config.Origin.Roots) == 0 }

// Set returns the latest that the client knows, which may have left office. Alone, it is good only for hints.
func (c *Client) Set() Set { return c.view.Load().set }

// Err returns an error if the anchor has expired or is of no use, and the operator has stored no other since.
func (c *Client) Err() error {
	if v := c.view.Load(); v.unusable == nil && !v.anchor.Expired() {
		return nil
	}
	v := c.reload()
	if v.anchor.Expired() {
		return c.config.Origin.expiry(v.anchor)
	}
	return v.unusable
}

// Trusts reports whether a root's attestation proves a new block by itself. A named set leaves that to the caller.
func (c *Client) Trusts(root route.TrustRoot) bool {
	v := c.view.Load()
	return c.isNamed() || v.anchor.Root.Equal(root) && c.Err() == nil
}

// reload takes the stored anchor, if the operator or another process has seen that in office more lately.
func (c *Client) reload() view {
	return c.update(func(v view) view {
		stored, err := c.config.Origin.Anchor()
		if err == nil && stored.Seen.After(v.anchor.Seen) && time.Since(stored.Seen) >= 0 {
			v.anchor, v.unusable, c.stored = stored, nil, stored
		}
		return v
	})
}

// update replaces the view. A lease does not pass to another set.
func (c *Client) update(change func(view) view) view {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.view.Load()
	if c.isNamed() {
		return *old
	}
	v := change(*old).seat()
	if !v.anchor.Root.Equal(old.anchor.Root) && v.leased.Equal(old.leased) {
		v.leased = time.Time{}
	}
	c.view.Store(&v)
	return v
}

// see dates a view's anchor, and stores it if that is due. It needs the lock.
func (c *Client) see(v view) view {
	v.anchor.Seen, v.anchor.listed = time.Now(), false
	// The stored date is by the wall clock, and is put right when that is.
	stale := c.stored.listed || v.anchor.Seen.Round(0).Sub(c.stored.Seen).Abs() > storeEvery
	if kept := v.anchor; stale || !kept.Root.Equal(c.stored.Root) {
		kept.Falls = c.stored.fallsAt(kept.Seen.Round(0))
		c.stored = kept
		if err := c.config.Origin.store(kept); err != nil {
			c.config.Logger.Error("cannot record the validators, so a restart begins with older ones", "error", err)
		}
	}
	return v
}

// Attested is told of a block of some time whose attestation by a root the caller has checked. A recent one renews the
// lease, so a reader that follows a busy ledger asks nothing more.
func (c *Client) Attested(root route.TrustRoot, at time.Time) {
	age := time.Since(at)
	if age.Abs() >= Lease || !c.Trusts(root) {
		return
	}
	c.update(func(v view) view {
		if then := time.Now().Add(-max(age, 0)); root.Equal(v.anchor.Root) && then.After(v.leased) {
			v.leased = then
			return c.see(v)
		}
		return v
	})
}

// Level is for a node, whose consensus has shown it that a root is in office.
func (c *Client) Level(root route.TrustRoot) error {
	if err := c.Err(); err != nil && !errors.Is(err, ErrForked) {
		return err
	}
	c.update(func(v view) view {
		if v.unusable = nil; !root.Equal(v.anchor.Root) {
			v.anchor.Root, v.anchor.Since = root, 0
		}
		return c.see(v)
	})
	return nil
}

// Expect gives the key that a node has from now on. A seat that was proved under its name by another key is void.
func (c *Client) Expect(node Node) {
	c.update(func(v view) view {
		if former, known := v.keys[node.Name]; known && former != node.Key {
			v.set.seats = maps.Clone(v.set.seats)
			delete(v.set.seats, node.Name)
		}
		v.keys = maps.Collect(maps.All(v.keys))
		v.keys[node.Name] = node.Key
		return v
	})
}

// Doubt ends the lease. It is for a caller that has seen a sign of a rotation.
func (c *Client) Doubt() {
	c.update(func(v view) view {
		v.leased = time.Time{}
		return v
	})
}

// Meet asks a node for its keys, unless it is known to hold a seat. A canvass ends at a quorum, and misses the rest.
func (c *Client) Meet(ctx context.Context, node Node, ask Ask) {
	if c.isNamed() || c.Set().Holds(node.Name) {
		return
	}
	if word, err := c.Hear(ctx, node, ask); err == nil {
		c.update(func(v view) view { return v.seat(word) })
	}
}

// Judge returns the set in office, given what the nodes have said since some time. Only one caller at a time may hear
// and judge.
func (c *Client) Judge(asked time.Time, words []*Word) (Set, error) {
	if err := c.Err(); err != nil {
		return Set{}, err
	} else if c.isNamed() {
		return c.Set(), nil
	}
	var err error
	v := c.update(func(v view) view {
		var upheld int
		before := v
		if v, upheld, err = c.weigh(v, words); err == nil && upheld < v.set.Quorum() {
			err = fmt.Errorf("%d of its %d validators must show that they are in office, and %d do", v.set.Quorum(),
				v.set.size, upheld)
			// Validators that an order has seated name the former set until they have its block. That set may never
			// have a quorum again, so nothing would lead on from it.
			if c.config.Origin.leadsBack(before.anchor, v.anchor) {
				v = before.seat(words...)
			}
		}
		if errors.Is(err, ErrForked) {
			v.unusable, v.leased = err, time.Time{}
		}
		if err != nil {
			return v
		}
		v.leased = asked
		return c.see(v)
	})
	if err != nil {
		return Set{}, err
	}
	return v.set, nil
}
