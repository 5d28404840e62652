package history

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/codec"
)

// writeOld archives a span as the releases before rules 5 did under their shared secret, and returns its pin.
// harness/released has what they really wrote.
func writeOld(t *testing.T, dir string, slot int, blocks []*ledgerv1.Block, span uint64) (pin []byte) {
	const line = "ferry archive 1\n"
	key, err := hkdf.Key(sha256.New, []byte(secret), nil, line+"\x07harbour\x04port", 32)
	must(t, err)
	seal := func(label string, content []byte) []byte {
		block, _ := aes.NewCipher(key)
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		return aead.Seal([]byte(line), nil, content, []byte(label))
	}
	var content, note []byte
	var summary catalog.Summary
	blocks = blocks[catalog.FirstOf(span) : catalog.LastOf(span)+1]
	for _, block := range blocks {
		encoded, _ := proto.Marshal(block)
		content = codec.AppendBytes(content, encoded)
		summary.Add(block.GetTimeUnixMs(), catalog.TopicsOf(block))
	}
	if !slices.Contains(blocks, nil) {
		note = summary.AppendTo(nil)
	}
	place := fmt.Sprintf("port/00000000/%012d", catalog.FirstOf(span))
	part := seal(place, content)
	digest := sha256.Sum256(part)
	pin = codec.AppendBytes(codec.AppendUints(nil, catalog.FirstOf(span)), note)
	pin = append(codec.AppendUints(pin, catalog.SpanBlocks), digest[:]...)
	manifest := strings.Replace(fmt.Sprintf("%s.%d.manifest", place, slot), ".0.", ".", 1)
	must(t, errors.Join(os.MkdirAll(dir+"/port/00000000", 0o700),
		os.WriteFile(fmt.Sprintf("%s/%s-%x.blocks", dir, place, digest[:16]), part, 0o600),
		os.WriteFile(dir+"/"+manifest, seal(manifest, pin), 0o600)))
	return pin
}

// archiveOld leaves the first two spans in the archive, pinned by the first nodes.
func (g *group) archiveOld(blocks []*ledgerv1.Block, pinning int) {
	for span := range uint64(2) {
		pin := writeOld(g.t, g.place, 0, blocks, span)
		for rank := range pinning {
			notes, err := openNotes(g.config(rank), slog.New(slog.DiscardHandler))
			must(g.t, err)
			must(g.t, errors.Join(notes.set(key(pinKind, nil, span), pin), notes.close()))
		}
	}
}

// fullDisk has let go of the first two spans, and has no room to take them back.
func (g *group) fullDisk() *disk {
	d := g.disk().freed()
	d.full.Store(true)
	return d
}

func (n *node) awaitRead(t *testing.T, height uint64) {
	t.Helper()
	until(t, fmt.Sprint("it reads block ", height), func() bool {
		_, err := n.Block(t.Context(), height)
		return err == nil
	})
}

func TestAnOldArchiveIsReadHandedOnEnteredAndWrittenAnew(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	holed := slices.Clone(g.blocks)
	holed[70] = nil
	g.archiveOld(holed, 2)
	empty := g.disk().without(forgettable)
	empty.full.Store(true)
	nodes := g.startAll(g.fullDisk(), g.fullDisk(), empty)
	nodes[2].awaitCovered(t)
	if pin, err := nodes[2].ownPin(1); pin == nil {
		t.Fatalf("a new node answers before it has the pins: %v", err)
	}
	for _, n := range nodes {
		n.checkReads(t, 70)
		n.awaitIndex(t)
	}
	nodes[0].awaitTrouble(t, ledgerv1.Trouble_TROUBLE_WAITING_ARCHIVE, "until rules 5")
	if written := objects(g.place, 2, "*"); len(written) > 0 {
		t.Errorf("under rules 4 it wrote %q", written)
	}

	g.raiseRules(nodes, 0, 1, 2, 3)
	until(t, "every span has its new form", func() bool {
		manifests, _ := filepath.Glob(g.place + "/*/*/*.*.*.manifest")
		return len(manifests) == 4
	})
	for _, n := range nodes {
		n.stop()
	}
	remove(t, slices.Concat(objects(g.place, 0, "-*"), objects(g.place, 1, "-*")))
	g.start(3, g.fullDisk()).checkReads(t, 70)
}

func TestAnOldSpanIsNotEnteredWhileItsObjectMayBeRestored(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.archiveOld(g.blocks, 1)
	part := objects(g.place, 0, "-*")[0]
	must(t, os.Rename(part, g.place+"/backup"))
	nodes := g.startAll(g.fullDisk())
	nodes[0].awaitTrouble(t, lostBlock, filepath.Base(part))
	g.raiseRules(nodes, 1, 2, 3)
	must(t, os.Rename(g.place+"/backup", part))
	g.raiseRules(nodes, 0)
	nodes[0].awaitTended(t)
	remove(t, []string{part})
	g.start(0, nodes[0].disk).checkReads(t)
}

func TestP3WithNoGoodPinOnlyTheOldCopyThatLeadsToTheNodesOwnBlocksIsRead(t *testing.T) {
	t.Parallel()
	for name, pinning := range map[string]int{"all pins are lost": 0, "the pinned copies are lost": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 4, t.TempDir())
			g.archiveOld(g.blocks, pinning)
			// This forgery has the true statements, which are all that the next block commits to.
			forged := otherHistory(g.blocks, chainBlocks)
			for _, block := range forged[1:] {
				block.Logs = []byte("forged")
			}
			for span := range uint64(2) {
				remove(t, objects(g.place, span, "-*"))
				writeOld(t, g.place, 1, otherHistory(g.blocks, 1), span)
				writeOld(t, g.place, 2, forged, span)
				writeOld(t, g.place, 3, g.blocks, span)
			}
			n := g.start(0, g.fullDisk())
			n.awaitRead(t, 1)
			n.checkReads(t)
		})
	}
}

func TestALoneNodeWithNoPinsReadsAnOldSpanOnlyIfItWroteNoOther(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.archiveOld(g.blocks, 0)
	other, _ := drawChain(chainBlocks + 1)
	writeOld(t, g.place, 1, other, 1)
	n := g.start(0, g.fullDisk())
	n.awaitRead(t, 1)
	if block, err := n.Block(t.Context(), 70); !errors.Is(err, errUnproved) {
		t.Fatalf("one of two histories is read as %v: %v", block, err)
	}
	remove(t, objects(g.place, 1, ".1.manifest"))
	n.checkReads(t)
}

func TestNotesThatOutliveTheirHistoryGetNoFalseSpanEntered(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, "")
	chain(g.blocks)
	g.start(0, &disk{blocks: otherHistory(g.blocks, 70)}).awaitTended(t)
	g.running[0].Load().stop()
	n := startUntold(t, g.config(0), g.disk())
	g.raiseRules([]*node{n}, 0, 1, 2, 3)
	for _, block := range g.blocks[1 : catalog.LastOf(3)+1] {
		if leaf, err := n.Leaf(t.Context(), block.Height); leaf != catalog.Leaf(block) {
			t.Fatalf("the catalog has another block %d: %v", block.Height, err)
		}
	}
}

func TestAPageThatDoesNotDecodeIsMadeAgain(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, "")
	g.list(catalog.SpanBlocks + 1)
	n := startUntold(t, g.config(0), g.disk())
	for span := range uint64(2) {
		must(t, n.notes.set(key(pageKind, nil, span), []byte("junk")))
	}
	n.Published(g.blocks[chainBlocks])
	n.awaitTended(t)
}

func TestUnderRules4ALoneCopyIsProvedByItsNeighbours(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, "")
	g.startAll(&disk{blocks: otherHistory(g.blocks, 1)}, g.disk())
	n := startUntold(t, g.config(3), g.disk().damage(63, 66))
	for height := uint64(66); height >= 63; height-- {
		must(t, n.Mend(t.Context(), height))
	}
	if !n.disk.isWhole() {
		t.Errorf("the disk is not mended: %v", n.Troubles())
	}
}

func TestWhatANodeComparesItsOwnBlockWithIsNotItsOwn(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	g.archiveOld(g.blocks, 2)
	nodes := g.startAll(g.fullDisk(), g.fullDisk(), &disk{blocks: otherHistory(g.blocks, 1), state: &g.state})
	stray, want := nodes[2], g.blocks[9]
	stray.awaitTended(t)
	block, errBlock := stray.Vouched(t.Context(), 9)
	timeMs, errTime := stray.VouchedTime(t.Context(), 9)
	if !proto.Equal(block, want) || timeMs != want.TimeUnixMs {
		t.Errorf("the siblings vouch for %v at %d: %v", block, timeMs, errors.Join(errBlock, errTime))
	}
	if _, err := stray.Leaf(t.Context(), 9); err == nil {
		t.Error("its own opinion passes for the catalog")
	}
	g.raiseRules(nodes, 0, 1, 2, 3)
	if leaf, err := stray.Leaf(t.Context(), 9); leaf != catalog.Leaf(want) {
		t.Errorf("the catalog gives another leaf: %v", err)
	}
}
