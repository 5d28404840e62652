package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/sim"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/ops/headroom"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/threads"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
)

// An engine runs one node of a ledger.
type engine func(context.Context, *process, history.Config) error

// engines lists Ferry's own and then the binary's, by their names in the network file.
func (p *process) engines() (map[string]engine, error) {
	all := map[string]engine{sim.Name: runSim, comet.Name: runComet}
	for _, attached := range p.Engines {
		if all[attached.Name] != nil {
			return nil, fmt.Errorf("this binary has two engines named %q", attached.Name)
		}
		all[attached.Name] = func(ctx context.Context, p *process, past history.Config) error {
			return runAdapter(ctx, p, past, attached)
		}
	}
	return all, nil
}

func runLedger(ctx context.Context, p *process) error {
	engines, err := p.engines()
	if err != nil {
		return err
	}
	run := engines[p.Ledger.Engine]
	if run == nil {
		return hint.Next(fmt.Errorf("this binary has no engine %q, which ledger %s needs", p.Ledger.Engine,
			p.Ledger.Name),
			"run the node with the binary that registers that engine; see docs/internals/engines.md")
	}
	if err := errors.Join(checkState(p), checkBeginning(p)); err != nil {
		return err
	}
	if err := syncFiles(vfs.Default, p.Layout.NodeData(p.Name), p.Layout.NodeState(p.Name)); err != nil {
		return afterLedger(err)
	}
	ctx = p.followRehearsal(ctx)
	if err := keepName(p); err != nil {
		return err
	}
	if err := p.learnArchive(ctx); err != nil {
		return err
	}
	past, err := historyOf(p)
	if err != nil {
		return err
	}
	past.Listed = p.listedIn
	headroom.Limit()
	defer threads.FitLight()()
	node := func(ctx context.Context) error {
		var pulsing sync.WaitGroup
		defer pulsing.Wait()
		return afterLedger(untilDismissed(ctx, p, func(ctx context.Context) error {
			pulsing.Go(func() { keepPulse(ctx, p) })
			return run(ctx, p, past)
		}))
	}
	return abandonIfStuck(ctx, p, func() error { return leaveWhileStalled(ctx, p, node) })
}

// afterLedger adds the next step to the error that ended a node.
func afterLedger(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return hint.Next(err, "make room on that disk, without deleting any of the ledger's files, and start it again")
	}
	if errors.Is(err, store.ErrRemoved) {
		return hint.Next(err, "stop whatever removes its files, put them back, and start it again; a node "+
			"whose ledger goes on without it may instead have what is left moved aside")
	}
	if isRelisted(err) {
		return hint.Next(err, "start it again once the new validators run, and it follows them or says why it cannot")
	}
	if errors.Is(err, hindsight.ErrDismissed) {
		return hint.Next(err, "stop all of this ledger's nodes for good; only to run them all the same, stop and "+
			"start them all, and then use `ferry proceed` as they say")
	}
	if errors.Is(err, light.ErrExpired) {
		return hint.Next(err, "renew that trust as docs/review/trust.md shows, and start it again")
	}
	if errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) {
		return hint.Next(err, "let this user write to the data directory and to the node's key directory; "+
			"to keep the keys read-only, give that a link named state, as docs/operate/deployment.md shows")
	}
	return hint.Next(err,
		"check --data and --keys, and that this binary has the ledger's contracts; docs/on-call/runbook.md goes "+
			"through each cause")
}

// keyringOf describes where a node of a replicated ledger finds the ledger's decryption key.
func keyringOf(p *process) keyring.Config {
	return keyring.Config{Dir: p.Layout.DecryptionKeys(p.Name), Siblings: siblingsOf(p), Key: p.PrivateKey}
}
