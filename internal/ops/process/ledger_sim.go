package process

import (
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/ferry/internal/engine/sim"
	"tidewater.example/ferry/internal/engine/sim/schedule"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/history"
)

func runSim(ctx context.Context, p *process, past history.Config) error {
	l := p.Ledger
	return sim.Run(ctx, sim.Config{
		Network: p.Network.Name, Ledger: l.Name, Genesis: p.Network.Genesis(l),
		Contracts: p.Contracts, Verifiers: p.Verifiers,
		Schedule: schedule.Schedule{Seed: uint64(l.Seed), Interval: l.Interval(), Jitter: l.Jitter()},
		Finality: l.Finality(), BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes(), EmptyBlocks: l.MakesEmptyBlocks(),
		Assist:         l.Assists(),
		History:        past,
		Sightings:      sightingsOf(p),
		Sources:        sourcesOf(p, past, nil),
		Trace:          traceOf(p),
		GenesisTime:    time.UnixMilli(l.GenesisUnixMS),
		DataDir:        p.Layout.NodeData(p.Name),
		Disk:           p.Disk,
		DecryptionKeys: p.Layout.DecryptionKeys(p.Name),
		Watermark:      p.Layout.Watermark(p.Name),
		Validators:     func() ([]ed25519.PrivateKey, error) { return loadKeys(p.Layout.ValidatorKeys(l.Name)) },
		Retire:         p.deleteRetired,
		Key:            p.PrivateKey, Listener: p.Listener,
		Logger: p.Logger, Metrics: p.Metrics, Ready: func() { p.serving(true) }, Stuck: p.Stuck,
		Waiting: func(reason string) {
			p.Waiting(reason)
			// The launcher must not wait for a peer, which may be on another machine. /readyz does.
			if reason != "" {
				p.Launched()
			}
		},
	})
}

// loadKeys reads every key file in a directory.
func loadKeys(dir string) ([]ed25519.PrivateKey, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var keys []ed25519.PrivateKey
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".key") {
			key, err := identity.LoadKey(filepath.Join(dir, entry.Name()))
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
	}
	return keys, nil
}
