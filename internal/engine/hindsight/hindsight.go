// Package hindsight finds proof that a ledger has gone on past a node's data.
//
// Disks that were all lost or put back agree with each other, and so do their watermarks. Only an attestation of a
// later block shows it, and it is the same proof whoever brings it: another node, the archive or a peer ledger.
//
// Invariants:
//   - Only the validators who follow the node's last block can make a proof, so no source is trusted.
//   - A proof lapses when those validators hand over. Retired keys may sign any height.
//   - A source that is silent delays a start by askWithin, and no more.
//
// See journal/later-blocks.md.
package hindsight

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// askWithin covers a handshake with a distant node, or two requests to a bucket.
	askWithin = 3 * time.Second
	// The wait before a silent source is asked again doubles from firstRetry to lastRetry. It may be behind a firewall.
	firstRetry = time.Second
	lastRetry  = 256 * time.Second
)

// Tip is where a node's data ends.
type Tip struct {
	Height uint64
	// GenesisMs rules out the blocks of an earlier ledger that had the same keys. The tip's own time would also
	// rule out true blocks, once a second history has begun.
	GenesisMs int64
	// Root attests the next block.
	Root route.TrustRoot
}

// Proof is an attestation of a block that a node lacked.
type Proof struct {
	Height      uint64
	Attestation []byte
	Root        route.TrustRoot
	// Source names whoever showed it.
	Source string
}

// Check returns nil unless the attestation is of a block after the tip.
func (t Tip) Check(verifiers *route.Verifiers, source string, untrusted []byte) *Proof {
	attested, err := verifiers.Attested(t.Root, untrusted)
	if err != nil || attested.Height <= t.Height || attested.TimeMs < t.GenesisMs {
		return nil
	}
	return &Proof{Height: attested.Height, Attestation: untrusted, Root: t.Root, Source: source}
}

// Explain says what the proof means for data that ends at a height.
func (p *Proof) Explain(height uint64) string {
	data := fmt.Sprint("ends at block ", height)
	if height == 0 {
		data = "is empty"
	}
	return fmt.Sprintf("%s holds an attestation of block %d, and this data %s", p.Source, p.Height, data)
}

// Source is somewhere outside a node that may have seen later blocks.
type Source struct {
	Name string
	// Ask returns attestations of the ledger's blocks, and that of the next height if it can choose.
	Ask func(ctx context.Context, next uint64) (untrusted [][]byte, err error)
}

// Search asks all the sources at once. It returns the highest proof, or nil, and the failures of those
// that did not answer, by name.
func (t Tip) Search(
	ctx context.Context, verifiers *route.Verifiers, sources []Source,
) (highest *Proof, silent map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	silent = map[string]error{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, source := range sources {
		asking.Go(func() {
			attestations, err := source.Ask(ctx, t.Height+1)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent[source.Name] = err
			}
			for _, attestation := range attestations {
				proof := t.Check(verifiers, source.Name, attestation)
				if proof != nil && (highest == nil || proof.Height > highest.Height) {
					highest = proof
				}
			}
		})
	}
	asking.Wait()
	return highest, silent
}

// Pursue searches again among the sources that were silent, until each has answered or some minutes have passed.
// The node may have gone past the tip by then, so found must compare each proof with where it is now.
func (t Tip) Pursue(
	ctx context.Context, verifiers *route.Verifiers, sources []Source, silent map[string]error, found func(*Proof),
) {
	for wait := firstRetry; len(silent) > 0 && wait <= lastRetry; wait *= 2 {
		if !wake.Sleep(ctx, wait) {
			return
		}
		sources = slices.DeleteFunc(slices.Clone(sources), func(s Source) bool { return silent[s.Name] == nil })
		var proof *Proof
		if proof, silent = t.Search(ctx, verifiers, sources); proof != nil {
			found(proof)
		}
	}
}
