package offsite

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// keeping has the keepers of the two validators that write copies, whose archive has no span.
type keeping struct {
	*history
	keepers []*Keeper
	seats   []Seat
	trouble string
}

func (h *history) keeping() *keeping {
	k := &keeping{history: h}
	for _, key := range h.keys {
		if seat := (Seat{h.root, key}); seat.isFirst() {
			k.seats, k.keepers = append(k.seats, seat), append(k.keepers, NewKeeper(Config{
				Site: *h.Site, Generation: h.generation, Store: h.blocks, Verifiers: attest.NewVerifiers(),
				Trouble: func(reason string) { k.trouble = reason }, Archived: func() uint64 { return 0 },
				Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(prometheus.NewRegistry()),
			}))
		}
	}
	return k
}

// drop makes blocks that find the queue for the archive full.
func (k *keeping) drop(blocks int) {
	for range blocks {
		k.add(fmt.Sprint(k.last.GetHeight()+1), 0)
		for i, keeper := range k.keepers {
			keeper.queuedBytes.Store(mostQueuedBytes)
			keeper.Copy(k.seats[i], Block{Record: k.last})
		}
	}
}

func (k *keeping) attempt() {
	for i, keeper := range k.keepers {
		keeper.failingSince = time.Now().Add(-2 * unprotectedAfter)
		keeper.attempt(k.Context(), attempt{k.seats[i], k.last, k.export(), keeper.Readers()})
	}
}

// wantRecords reads the blocks before the last, as a restore does.
func (h *history) wantRecords() {
	h.Helper()
	reader, err := Read(h.Context(), *h.Site, attest.NewVerifiers(), []route.TrustRoot{h.root})
	h.must(err)
	h.must(reader.chooseLineage())
	for height := uint64(1); height < h.last.Height; height++ {
		own, err := h.blocks.Block(height)
		h.must(err)
		found := false
		for record, err := range reader.Records(height) {
			found = found || err == nil && catalog.Leaf(record) == catalog.Leaf(own) &&
				attests(reader.verifiers, h.root, record.GetAttestation(), record)
		}
		if !found {
			h.Fatalf("the archive has no attested copy of block %d", height)
		}
	}
}

func (k *keeping) wantTrouble(part string) {
	k.Helper()
	if !strings.Contains(k.trouble, part) || part == "" && k.trouble != "" {
		k.Fatalf("the trouble is %q, want %q", k.trouble, part)
	}
	later := Block{Record: &ledgerv1.Block{TimeUnixMs: time.Now().UnixMilli()}}
	schedule := &k.keepers[1].schedule
	if again := schedule.begin(k.root, k.Readers(), k.last, later); part != "" && !again {
		k.Fatal("no other attempt follows")
	}
	schedule.end(0)
}

func TestEveryBlockWhoseCopyWasDroppedGetsItsRecord(t *testing.T) {
	k := newHistory(t).keeping()
	k.add("1", 3)
	k.add("2", 3)
	k.attempt()
	k.add("3", 3) // Its attestation would have come with the next block's copy.
	k.drop(mostRecent + 10)
	k.attempt()
	k.wantTrouble("")
	k.add("after", 3)
	k.add("last", 3)
	k.attempt()
	k.wantRecords()
}

func TestANodeThatIsAddedDuringAnAttemptGetsACheckpointThatItCanGoOnFrom(t *testing.T) {
	k, added := newHistory(t).keeping(), identity.NewKey()
	k.addMany(3)
	begun := attempt{record: k.last, readers: k.Readers()}
	states := []*store.Export{k.export(), k.export()}
	k.addMany(1)
	k.Archive().FollowNodes(func() []identity.PublicKey {
		return []identity.PublicKey{identity.Public(k.node), identity.Public(added)}
	})
	for i, keeper := range k.keepers {
		begun.Seat, begun.state = k.seats[i], states[i]
		keeper.attempt(t.Context(), begun)
	}
	k.addMany(1)
	k.attempt()
	k.addMany(1)
	theirs, err := archive.Open(archive.Config{Dir: k.dir, Network: "test", Ledger: "port", Key: added})
	k.must(err)
	k.Recovery = theirs.Recovery()
	k.wantRebuilt(nil, 5, "6")
}

func TestACheckpointIsNoCureWhileRecordsAreLacking(t *testing.T) {
	h := newHistory(t)
	var records []*ledgerv1.Block
	for height := range 6 {
		h.add(fmt.Sprint(height), 0)
		records = append(records, h.last)
	}
	// This node has copied the state, and none of the history yet.
	h.checkpoint(2)
	young := h.rival()
	manifests, _, err := h.manifests(t.Context())
	h.must(err)
	c, _, err := h.vouchedCheckpoint(t.Context(), 6, manifests[6], attest.NewVerifiers(), []route.TrustRoot{h.root})
	h.must(err)
	h.must(c.importInto(t.Context(), young.blocks))
	young.last = h.last
	k := young.keeping()
	k.add("after", 3)
	k.add("last", 3)
	k.attempt()
	k.wantTrouble("read block 1")

	h.must(k.blocks.Backfill(records[:5]))
	k.attempt()
	k.wantTrouble("")
	k.wantRecords()
}

func TestALaterGenerationSuppliesTheRecordsThatAnEarlierOneDropped(t *testing.T) {
	h := newHistory(t)
	h.keeping().drop(5)
	h.generation = generation.Generation{Number: 1, Height: 5, Commitment: event.CommitmentOf(h.last)}
	h.add("restored", 3)
	h.keeping().attempt()
	h.wantRecords()
}

func TestARecordWithoutItsWritesIsNoCopyOfABlockAfterTheCheckpoint(t *testing.T) {
	k := newHistory(t).keeping()
	k.add("1", 3)
	k.add("2", 3)
	k.attempt()
	k.drop(1)
	k.must(k.putBlock(t.Context(), k.keys[0], Block{Record: k.last}))
	k.add("4", 3)
	k.add("5", 3)
	k.attempt()
	k.wantRebuilt(nil, 5, "5")
}

// The third block stands for a reseating's, and the second for one that was only decided.
func TestAGenerationSuppliesTheAttestationsThatItsLastBlocksLacked(t *testing.T) {
	h := newHistory(t)
	for range 3 {
		h.addMany(1)
		h.last = catchup.Alias(h.last)
		h.last.Attestation = catchup.Note(h.root, nil)
	}
	h.recover()
	h.add("restored", 3)
	k := h.keeping()
	first, err := h.blocks.Changes(h.last.Height, 1, 1)
	h.must(err)
	h.must(k.keepers[0].put(h.Context(), k.seats[0], Block{Record: first[0].Record, Writes: [][]byte{first[0].Writes}}))
	reader := h.read(h.root)
	h.must(reader.chooseLineage())
	for height := uint64(1); height <= 2; height++ {
		var damage error
		b := rebuilding{Reader: reader, root: h.root, proved: new(catchup.Ancestry)}
		if attestation, _ := b.attestation(height, &damage); attestation == nil {
			t.Errorf("the archive has no attestation of block %d: %v", height, damage)
		}
	}
}
