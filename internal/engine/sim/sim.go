// Package sim is a ledger in one process: it cuts blocks on a schedule, lets them wait out a
// finality delay, and signs them with validator keys that it holds itself.
//
// A block has three moments. At its planned time it is cut from the mempool and executed; a reorg
// or a crash can still lose it. Shortly before its finality is due it becomes irreversible: it is
// synced, then the watermark is synced, then it is signed (R11). When its finality is due, and never
// before, it is published. Cutting and finalizing run in separate goroutines, so neither waits for
// the other.
package sim

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/sim/schedule"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Name is this engine's name in network and scenario files.
const Name = "sim"

// Config describes one ledger.
type Config struct {
	Network, Ledger string
	// Genesis is read only while the data directory is new.
	Genesis   registry.Genesis
	Contracts map[string]contract.Contract
	// Verifiers checks the attestations of peers, of every engine.
	Verifiers *route.Verifiers

	Schedule schedule.Schedule
	// Finality is the time from a block's cut until it is published.
	Finality               time.Duration
	BlockSteps, BlockBytes int
	// EmptyBlocks makes a block in every slot, even with no transaction and no work due.
	EmptyBlocks bool
	// Assist lets the ledger use its schedule as no real one could: it tells clients its planned times,
	// works on a block before its slot, and syncs it before it is final.
	Assist bool

	DataDir string
	// Watermark is the path of the file that records what the validators have signed. It belongs
	// with their keys, outside DataDir.
	Watermark string
	// Trace, if set, is the path of the watermark's trace, on a file system in memory.
	Trace string
	// DecryptionKeys is the directory for the secret that opens deliveries. If it is empty, each start makes a new key.
	DecryptionKeys string
	// Validators returns every validator key that this process holds. It is called at the start, and
	// when the admin asks for a rotation.
	Validators func() ([]ed25519.PrivateKey, error)
	// Retire, if set, deletes those that have lost their seats.
	Retire host.Retire

	// Key is the server's TLS key. Run closes Listener.
	Key      ed25519.PrivateKey
	History  history.Config
	Listener net.Listener

	Sightings sighting.Config
	// Sources are asked for later blocks at the start. One from before GenesisTime is another ledger's.
	Sources     hindsight.Sources
	GenesisTime time.Time

	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Ready, if set, is called once the ledger has recovered and is about to serve.
	Ready func()
	// Waiting, if set, is told why the ledger cannot yet know that its data is the latest, and then "".
	Waiting func(reason string)
	// Stuck is as in host.Config.
	Stuck host.Stuck

	// Disk holds the data and the watermark, and is the machine's own unless set.
	Disk vfs.FS
}

func (c *Config) validate() error {
	switch {
	case c.Schedule.Interval < time.Millisecond:
		return errors.New("the block interval must be at least 1 ms")
	case c.Schedule.Jitter < 0 || c.Finality < 0:
		return errors.New("jitter and finality cannot be negative")
	case c.BlockSteps < 2 || c.BlockBytes < 1:
		return errors.New("a block needs room for two steps and some bytes")
	case c.DataDir == "" || c.Watermark == "":
		return errors.New("it needs a data directory and a watermark file")
	}
	return nil
}

// Run recovers the ledger and serves it until ctx ends or its disk fails. Unfinalized blocks end with it.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Disk = cmp.Or(config.Disk, vfs.Default)
	if config.Metrics == nil {
		config.Metrics = prometheus.NewRegistry()
	}
	if err := config.validate(); err != nil {
		return fmt.Errorf("ledger %s: %w", config.Ledger, err)
	}
	c := newChain(config)
	err := catchFailure(c.open)
	if err == nil {
		err = c.run(ctx)
	}
	if err != nil && !c.started {
		err = fmt.Errorf("ledger %s cannot start: %w", config.Ledger, err)
	} else if err != nil {
		err = fmt.Errorf("ledger %s stopped, and will resume from its last finalized block: %w", config.Ledger, err)
	}
	return errors.Join(err, c.close())
}

func (c *chain) run(ctx context.Context) error {
	services := connect.NewServer()
	c.host.Register(services)
	simv1connect.RegisterControlServiceHandler(services, newControl(c))

	// It serves from the first, since a peer that starts at the same time asks it what it has seen.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.host.Serve(ctx, c.Listener, services, c.Key) })
	cleared := make(chan struct{})
	group.Go(func() error { return c.lookBack(ctx, cleared) })
	group.Go(func() error {
		select {
		case <-cleared:
		case <-ctx.Done():
			return nil
		}
		if err := catchFailure(c.start); err != nil {
			return err
		}
		if c.Ready != nil {
			c.Ready()
		}
		group.Go(func() error { return catchFailure(func() error { return c.finalizeBlocks(ctx) }) })
		return catchFailure(func() error { return c.cutBlocks(ctx) })
	})
	group.Go(func() error {
		select {
		case <-ctx.Done():
		case <-c.store.Failed():
		case err := <-c.refused:
			return err
		}
		return c.store.Err()
	})
	return group.Wait()
}

// catchFailure turns the panic of an unreadable store into an error.
func catchFailure(work func() error) (err error) {
	defer kv.Catch(&err)
	return work()
}
