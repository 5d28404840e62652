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
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const (
	// blameWithin bounds the wait for the other nodes' effects.
	blameWithin = 10 * time.Second
	// blamedFile is beside the watermark.
	blamedFile = "blamed"
)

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

// driveToEnd says which service is to blame if a quorum has executed a block differently from this node.
func (n *node) driveToEnd() error {
	err := n.drive()
	if !errors.Is(err, errOutvoted) || len(n.chain.unattested) == 0 {
		return err
	}
	n.watchdog.handlerStuck.Store(true)
	n.setServing(false)
	return fmt.Errorf("%w; %s", err, n.blame(n.chain.unattested[0].header, n.core.Seats()))
}

// dispute returns why the node makes no more blocks, while too many validators contradict it and no quorum agrees.
//
// Only the operator can then choose among the results, unless a validator that is away makes a quorum after all. So the
// node goes on asking for the attestation, and giving its effects to the others.
// See journal/bugs/map-order-passes-tests.md.
func (n *node) dispute() string {
	if len(n.chain.unattested) == 0 {
		return ""
	}
	block := n.chain.unattested[0]
	if err := block.checkDispute(); errors.Is(err, errDisputed) && block.reason == "" {
		block.reason = fmt.Sprintf("it is comparing its result of block %d with the other validators'", block.height())
		seats := n.core.Seats()
		n.workers.Go(func() {
			reason := fmt.Sprintf("%v; %s", err, n.blame(block.header, seats))
			n.post(n.ctx, func() error {
				block.reason = reason
				n.cfg.Logger.Error("this node makes no more blocks", "reason", reason)
				return nil
			})
		})
	}
	return block.reason
}

// blame may be called on any goroutine. No node's effects outlast its process, so what they show is kept in a file,
// under the commitment of this node's result.
func (n *node) blame(own quorum.Header, seats decide.Seats) string {
	disk := n.cfg.Disk
	path, heading := disk.PathJoin(n.cfg.stateDir(), blamedFile), fmt.Sprintf("%x\n", own.Commitment[:])
	kept, _ := files.Read(disk, path) // Without it, the nodes are asked.
	if sentence, found := strings.CutPrefix(string(kept), heading); found {
		return sentence
	}
	var seated []string
	for _, peer := range seats.Peers {
		seated = append(seated, n.peerAt(peer).name)
	}
	ctx, cancel := context.WithTimeout(n.ctx, blameWithin)
	defer cancel()
	services, err := n.catchup.Differing(ctx, own.Height, seated, seats.Validators)
	if err != nil {
		return "the nodes could not compare what their handlers did"
	} else if len(services) == 0 {
		return "every handler did the same on them"
	}
	sentence := "the results differ in the handlers of service " + strings.Join(services, " and of service ")
	if err := files.Replace(disk, path, []byte(heading+sentence)); err != nil {
		n.cfg.Logger.Warn("cannot record which service is to blame", "error", err)
	}
	return sentence
}
