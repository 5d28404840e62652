package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

// witnesses is the one list of those who may hold a later block than some data of a node's ledger. A start, a restore
// and a settlement all ask it.
type witnesses struct {
	*process
	past     history.Config
	siblings *ledger.List
	// generation is the latest that the asker knows. The archive's copies from before it may have been disowned.
	generation generation.Generation
	// gone says that the asker takes the ledger for gone, so that a member which has settled with it does not object.
	gone bool
	// lapsed says that the asker is a node which has not run on this machine just now.
	lapsed bool
	// keepers are the members with which the ledger leaves its attestations while they answer.
	keepers []*netfile.Ledger
}

// sourcesOf lists the witnesses for a node that starts.
func sourcesOf(p *process, past history.Config, siblings *ledger.List) hindsight.Sources {
	return witnesses{
		process: p, past: past, siblings: siblings, generation: storedGeneration(p), lapsed: !ranRecently(p),
	}.list
}

// storedGeneration is the one in which a node runs. The engine refuses one that it cannot read.
func storedGeneration(p *process) generation.Generation {
	ofState, _ := generation.Read(vfs.Default, p.Layout.NodeState(p.Name))
	ofData, _ := generation.Read(vfs.Default, p.Layout.NodeData(p.Name))
	return generation.Latest(ofState, ofData)
}

func (w witnesses) list() (sources []hindsight.Source) {
	if w.isAbsent(anyWitness) {
		sources = append(sources, hindsight.Proceeding())
	}
	if w.past.Archive != nil && !w.isRehearsal() {
		sources = append(sources, hindsight.Source{
			Name: "the archive", Of: w.unlessAbsent(hindsight.Archive, archiveName(w.Ledger), 1), Ask: w.askArchive,
		})
	}
	if !w.forCommand() {
		sources = append(sources, hindsight.Source{Name: ownDisk, Ask: w.askOwnDisk})
	}
	for _, node := range w.siblings.Get() {
		if !w.isRehearsal() || !w.forCommand() { // No node of a rehearsal runs yet.
			sources = append(sources, w.sibling(node))
		}
	}
	network := w.Latest.withHeard()
	held := sync.OnceValue(func() []uint64 { return directory.Held(network) })
	w.keepers = w.keepersOf(network)
	w.keepers = w.keepers[:min(len(w.keepers), sighting.Keepers)]
	// Each ledger begins with the next member, or all that start together would queue at the same one.
	own := slices.IndexFunc(network.Ledgers, func(l netfile.Ledger) bool { return l.Name == w.Ledger.Name })
	for i := range network.Ledgers {
		if other := &network.Ledgers[(own+1+i)%len(network.Ledgers)]; other.Name != w.Ledger.Name {
			sources = append(sources, w.nodesOf(other, "", network, held)...)
		}
	}
	for _, newcomer := range w.Latest.heard.Newcomers.List(w.isAbsent) {
		if network.Ledger(newcomer.Ledger.Name) == nil {
			sources = append(sources, w.nodesOf(newcomer.Ledger, newcomer.ID, network, held)...)
		}
	}
	return sources
}

// unlessAbsent returns a witness, or zero for one that is still asked but is not waited for.
func (w witnesses) unlessAbsent(role hindsight.Role, name string, quorum int) hindsight.Witness {
	if w.isAbsent(name) {
		return hindsight.Witness{}
	}
	spared := role == hindsight.Member && w.Latest.sameLife.Load()
	return hindsight.Witness{Role: role, Name: name, Quorum: quorum, Needed: w.lapsed, Spared: spared}
}

// forCommand reports whether the asker is no running node, and so has no siblings that search with it.
func (w witnesses) forCommand() bool { return w.Listener == nil }

// nodesOf lists those of another ledger. One that has retired is not waited for. A ledger that the network lacks has a
// newcomer's ID, and is not believed about further members.
func (w witnesses) nodesOf(
	other *netfile.Ledger, id string, network *netfile.Network, held func() []uint64,
) (sources []hindsight.Source) {
	var of hindsight.Witness
	if !other.Retired {
		of = w.unlessAbsent(hindsight.Member, other.Name, quorumOf(other))
		of.Keeper = of.Name != "" && slices.Contains(w.keepers, other)
	}
	for at, node := range ledger.NodesOf(other) {
		ask := func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
			q := sighting.Question{Ledger: w.Ledger.Name, Height: tip.Height, Head: tip.Heads[other.Name], Gone: w.gone}
			if q.Record, q.Earlier = w.ownRecord(), tip.Earlier; tip.CheckTaken != nil && id == "" {
				q.CheckTaken = func(taken route.Cursor) error { return tip.CheckTaken(ctx, other.Name, taken) }
			}
			if tip.IsCold() && id == "" {
				q.Held, q.Members = held(), func(untrusted [][]byte) error {
					w.Latest.heard.Take(network, untrusted)
					return w.Latest.heard.Newcomers.Take(network, other, node.Name, untrusted)
				}
			}
			untrusted, err := sighting.Ask(ctx, node, w.PrivateKey, q)
			return untrusted, cmp.Or(w.heed(tip, other.Name, w.withProof(ctx, tip, other.Name, untrusted)), err)
		}
		source := hindsight.Source{Name: "node " + node.Name, Of: of, Ask: ask, Overruled: w.isOverruled(other.Name)}
		source.Reserve = !w.forCommand() && !w.shares(w.place().Ledger, other, at)
		if id != "" {
			source.Name += " of record " + id
			if of.Name != "" {
				source.Of.ID = id
			}
		}
		sources = append(sources, source)
	}
	return sources
}

// quorumOf is how many of a ledger's nodes answer for it. Adapters all read one chain.
func quorumOf(l *netfile.Ledger) int {
	if adapters := l.Nodes[0].ConsensusAddress == ""; adapters {
		return directory.NodeSet(l).Enough()
	}
	return directory.NodeSet(l).Quorum()
}

// sibling asks for a node's own blocks, and for the handovers, since those blocks may be by later validators. A command
// also heeds a block that the node cannot prove, since its attestation may have been shown before it was stored.
func (w witnesses) sibling(node ledger.Node) hindsight.Source {
	source := hindsight.Source{Name: "node " + node.Name}
	if w.forCommand() {
		source.Of = w.unlessAbsent(hindsight.Sibling, node.Name, 1)
	}
	source.Ask = func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
		peer := catchup.Peer{Name: node.Name, Address: node.Address, Key: node.Key}
		blocks, claimed, err := catchup.Attestations(ctx, peer, w.PrivateKey, tip.Height+1)
		if w.forCommand() && claimed > max(tip.Height, w.generation.Height) {
			err = fmt.Errorf("%w: it has block %d", sighting.ErrOldData, claimed)
		}
		handovers, errHandovers := sighting.Ask(ctx, node, w.PrivateKey,
			sighting.Question{Ledger: w.Ledger.Name, Height: tip.Height})
		return append(blocks, handovers...), cmp.Or(err, errHandovers)
	}
	return source
}

// askArchive reads on past what is lost or forged, up to the first later block that the tip's validators signed.
func (w witnesses) askArchive(ctx context.Context, tip hindsight.Tip) (untrusted [][]byte, failure error) {
	for block, err := range w.past.Archived(ctx, tip.Height) {
		failure = cmp.Or(failure, err)
		untrusted = append(untrusted, block.GetAttestation())
		if tip.Check(w.Verifiers, "", block.GetAttestation()) != nil {
			return untrusted, nil
		}
	}
	if !w.Ledger.Traits().Consensus {
		return untrusted, failure
	}
	// A node waits anyway for the blocks that its watermark names.
	switch later, err := w.laterCopy(ctx, max(tip.Height, tip.Marked, w.generation.Height)); {
	case later > 0:
		return untrusted, fmt.Errorf("%w: it has a copy of block %d", sighting.ErrOldData, later)
	// A node that waits puts its own spans into an empty archive, so those cannot stand for off-site copies.
	case errors.Is(err, offsite.ErrEmpty) &&
		(tip.Height <= w.mostUnarchived() || (w.forCommand() || !w.past.OffSite) && hasSpans(ctx, w.past)):
		return untrusted, failure
	default:
		// An archive that has nothing of an older ledger may be the bare mount point of the true one.
		return untrusted, cmp.Or(failure, err)
	}
}

// mostUnarchived is how many blocks a ledger may have of which its archive rightly has nothing.
func (w witnesses) mostUnarchived() uint64 {
	if w.past.OffSite {
		return generation.MostUnattested
	}
	return catalog.SpanBlocks
}

// laterCopy returns a block after a height of which the archive has a copy, or zero. No span has it yet.
func (w witnesses) laterCopy(ctx context.Context, height uint64) (uint64, error) {
	cfg := storedConfig(w.process)
	cfg.History = w.past
	roots, err := knownRoots(w.process)
	if err != nil {
		return 0, err
	}
	site := cfg.Site()
	site.Gapless = w.past.OffSite
	return offsite.Hedged(ctx, site, func(ctx context.Context, site offsite.Site) (uint64, error) {
		return w.laterCopyIn(ctx, site, roots, height)
	})
}

func (w witnesses) laterCopyIn(
	ctx context.Context, site offsite.Site, roots []route.TrustRoot, height uint64,
) (uint64, error) {
	reader, err := offsite.Read(ctx, site, w.Verifiers, roots)
	if err != nil {
		return 0, err
	}
	later, err := reader.Later(height, w.generation)
	if later == 0 && err == nil && w.forCommand() {
		err = reader.CheckUnclaimed(height+1, w.generation)
	} else if later == 0 && err == nil && w.past.OffSite {
		err = reader.CheckBegun(height <= catalog.SpanBlocks)
	}
	return later, err
}
