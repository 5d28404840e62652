package comet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// blameWithin bounds the wait for the other nodes' effects.
const blameWithin = 10 * time.Second

// recentEffects has the effects of the last blocks that this process has run. It is safe for concurrent use.
type recentEffects [recentHeights]atomic.Pointer[blockEffects]

type blockEffects struct {
	height uint64
	broker.Effects
}

func (r *recentEffects) add(height uint64, effects broker.Effects) {
	r[height%recentHeights].Store(&blockEffects{height, effects})
}

func (r *recentEffects) at(height uint64) map[string]uint32 {
	if kept := r[height%recentHeights].Load(); kept != nil && kept.height == height {
		return kept.Effects
	}
	return nil
}

// driveToEnd says which service is to blame if the node has executed a block differently from others.
//
// If no quorum agrees, only the operator can choose among the results. The node then signs nothing more, but stays up,
// to give its effects to the other nodes and its reason to whoever asks. See journal/bugs/map-order-passes-tests.md.
func (n *node) driveToEnd() error {
	err := n.drive()
	if !errors.Is(err, errOutvoted) && !errors.Is(err, errDisputed) {
		return err
	}
	n.watchdog.handlerStuck.Store(true)
	n.setServing(false)
	if err = fmt.Errorf("%w; %s", err, n.blame()); errors.Is(err, errOutvoted) {
		return err
	}
	n.explain(decide.Explain{Reason: err.Error()})
	n.cfg.Logger.Error("this node makes no more blocks", "reason", err)
	<-n.ctx.Done()
	return n.disk.flush()
}

func (n *node) blame() string {
	ctx, cancel := context.WithTimeout(n.ctx, blameWithin)
	defer cancel()
	switch services, err := n.catchup.Differing(ctx, uint64(n.chain.attested()+1)); {
	case err != nil:
		return "the nodes could not compare what their handlers did"
	case len(services) == 0:
		return "every handler did the same on them"
	default:
		return "the results differ in the handlers of service " + strings.Join(services, " and of service ")
	}
}
