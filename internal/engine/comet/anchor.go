package comet

import (
	"time"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/route"
)

// anchoring tells the node's light client what its consensus knows. It belongs to the driver.
type anchoring struct {
	trust *light.Client
	// level has the root with which the node was last found level, until keepAnchor takes it.
	level  chan route.TrustRoot
	told   route.TrustRoot
	toldAt time.Time
}

// tellEvery is well within the time after which a client stores its anchor again.
const tellEvery = 10 * time.Minute

// openAnchor fails if the node has been away for so long that its siblings' keys prove nothing.
func (n *node) openAnchor() error {
	cfg, origin := n.cfg, n.cfg.Origin
	if len(origin.Roots) == 0 {
		origin = light.Origin{Network: cfg.Network, Ledger: cfg.Ledger, Roots: []route.TrustRoot{cfg.Genesis.Root}}
	}
	n.anchoring = anchoring{
		trust: light.New(light.Config{Origin: origin, Verifiers: cfg.Verifiers, Logger: cfg.Logger}),
		level: make(chan route.TrustRoot, 1),
	}
	n.ownProofs.Store(new(n.keys.prove(cfg.Key)))
	return n.anchoring.trust.Err()
}

// showSeats runs after each of the driver's events.
func (n *node) showSeats() {
	if proofs := n.keys.prove(n.cfg.Key); len(proofs) != len(*n.ownProofs.Load()) {
		n.ownProofs.Store(new(proofs))
	}
	a, root := &n.anchoring, n.chain.epoch.Root
	if n.ballot == nil || !n.core.IsLevel() || a.told.Equal(root) && time.Since(a.toldAt) < tellEvery {
		return
	}
	select {
	case a.level <- root:
		a.told, a.toldAt = root, time.Now()
	default:
	}
}

// keepAnchor keeps the anchor's writes off the driver.
func (n *node) keepAnchor() error {
	for {
		select {
		case <-n.ctx.Done():
			return nil
		case root := <-n.anchoring.level:
			if err := n.anchoring.trust.Level(root); err != nil {
				return err
			}
		}
	}
}

func (n *node) proofs() [][]byte { return *n.ownProofs.Load() }
