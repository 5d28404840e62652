package history

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// A chain of chainBlocks has four whole spans, of which a node may let go of two.
	chainBlocks, forgettable = 4*catalog.SpanBlocks + 10, 2 * catalog.SpanBlocks

	secret, attested = "a secret of more than 26 characters", "attested"
)

func TestMain(m *testing.M) {
	buckettest.UseCredentials()
	m.Run()
}

// topic is catalog.Topic, as the tests see it.
type topic struct {
	incoming, rolledBack bool
	service, peer        string
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// drawChain returns blocks by height, and the topics of each. Service s0 is busy and s3 is rare.
func drawChain(heights int) (blocks []*ledgerv1.Block, topics [][]topic) {
	random := rand.New(rand.NewPCG(1, uint64(heights)))
	blocks, topics = make([]*ledgerv1.Block, heights+1), make([][]topic, heights+1)
	for height := 1; height <= heights; height++ {
		block := &ledgerv1.Block{
			Height: uint64(height), TimeUnixMs: blocks[height-1].GetTimeUnixMs() + random.Int64N(3),
			Statements: [][]byte{{byte(height)}}, Attestation: []byte(attested),
		}
		for service, oneIn := range []int{1, 3, 30, 300} {
			for range 2 {
				if random.IntN(oneIn) != 0 {
					continue
				}
				t := topic{
					random.IntN(2) == 0, random.IntN(5) == 0, fmt.Sprint("s", service), fmt.Sprint("p", random.IntN(3)),
				}
				reason := map[bool]contract.Reason{true: contract.Refused}[t.rolledBack]
				if topics[height] = append(topics[height], t); t.incoming {
					verdict := event.Verdict{
						Place: event.Place{Peer: t.peer, Pair: route.Pair{From: "far", To: t.service}}, Reason: reason,
					}
					block.Verdicts = verdict.AppendTo(block.Verdicts)
				} else {
					outcome := event.Outcome{
						Place: event.Place{Peer: t.peer, Pair: route.Pair{From: t.service, To: "far"}}, Reason: reason,
					}
					block.Outcomes = outcome.AppendTo(block.Outcomes)
				}
			}
		}
		blocks[height] = block
	}
	return blocks, topics
}

// follows is catchup.Follows for the blocks that chain has tied.
func follows(previous, block *ledgerv1.Block) error {
	if len(block.GetStatements()) == 2 && !bytes.Equal(block.Statements[1], reportOf(previous, block)) {
		return errors.New("not what was stated")
	}
	return nil
}

func reportOf(previous, block *ledgerv1.Block) []byte {
	report := event.Report(route.Commit(previous.GetStatements()).Root(), block)
	return report[:]
}

// chain has each block commit to its events and to the block before, as a replicated ledger's do.
func chain(blocks []*ledgerv1.Block) {
	for height, block := range blocks[1:] {
		block.Statements = append(block.Statements[:1], reportOf(blocks[height], block))
	}
}

// otherHistory returns chained blocks that are alike only before a height.
func otherHistory(blocks []*ledgerv1.Block, from int) []*ledgerv1.Block {
	other := make([]*ledgerv1.Block, len(blocks))
	for height := 1; height < len(blocks); height++ {
		if other[height] = proto.CloneOf(blocks[height]); height >= from {
			other[height].TimeUnixMs++
		}
	}
	chain(other)
	return other
}

// node is a history with its disk.
type node struct {
	*History
	disk *disk
	stop func()
}

// start opens a history that has been told of the disk's last block.
func start(t testing.TB, config Config, d *disk) *node {
	t.Helper()
	n := startUntold(t, config, d)
	if last := d.blocks[len(d.blocks)-1]; last != nil {
		n.Published(last)
	}
	return n
}

func startUntold(t testing.TB, config Config, d *disk) *node {
	t.Helper()
	h, err := Open(config, d, slog.New(slog.DiscardHandler), nil)
	must(t, err)
	n := &node{h, d, sync.OnceFunc(h.Close)}
	t.Cleanup(func() { n.stop() })
	return n
}

func (n *node) awaitIndex(t testing.TB) {
	t.Helper()
	until(t, "all is indexed", func() bool { return n.indexedHeight() == n.latest.Load().GetHeight() })
}

// awaitTended returns once the node has tended every span, and found none short.
func (n *node) awaitTended(t testing.TB) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("its progress is %+v, and its troubles are %v", n.progress.get(), n.Troubles())
		}
	}()
	until(t, "every span is tended", func() bool {
		return !n.isComplete(n.progress.get().Tended) && len(maps.Collect(n.due.all())) == 0
	})
}

func (n *node) awaitForgotten(t testing.TB) {
	t.Helper()
	until(t, "the old blocks have left the node", func() bool { return n.disk.First() > forgettable })
	n.awaitTended(t)
}

// trouble returns the detail of one kind, or nothing.
func (n *node) trouble(kind ledgerv1.Trouble) string {
	for _, report := range n.Troubles() {
		if report.Kind == kind {
			return report.Detail
		}
	}
	return ""
}

func (n *node) awaitTrouble(t testing.TB, kind ledgerv1.Trouble, text string) {
	t.Helper()
	until(t, fmt.Sprintf("%v tells of %q", kind, text), func() bool { return strings.Contains(n.trouble(kind), text) })
}

// checkReads wants every block of the node's history, but for the lost ones.
func (n *node) checkReads(t testing.TB, lost ...uint64) {
	t.Helper()
	for _, want := range n.disk.blocks[1:] {
		got, err := n.Block(t.Context(), want.Height)
		if slices.Contains(lost, want.Height) {
			if !errors.Is(err, ErrLost) && !errors.Is(err, ErrDamaged) {
				t.Fatalf("block %d is lost, and gave %v", want.Height, err)
			}
		} else if err != nil || !proto.Equal(got, want) {
			t.Fatalf("block %d is read as %v: %v", want.Height, got, err)
		}
	}
}

func openArchive(t testing.TB, dir string) *archive.Archive {
	return openArchiveAs(t, dir, loneKey, loneKey)
}

var loneKey = identity.NewKey()

func openArchiveAs(t testing.TB, place string, own ed25519.PrivateKey, all ...ed25519.PrivateKey) *archive.Archive {
	config := archive.Config{Dir: place, Network: "harbour", Ledger: "port", Secret: secret, Key: own}
	if strings.Contains(place, "://") {
		config.Bucket, _ = url.Parse(place)
	}
	for _, key := range all {
		config.Nodes = append(config.Nodes, identity.Public(key))
	}
	a, err := archive.Open(config)
	must(t, err)
	return a
}

// objects lists the files of a span in an archive that match a pattern.
func objects(dir string, span uint64, pattern string) []string {
	paths, _ := filepath.Glob(fmt.Sprintf("%s/port/*/%012d%s", dir, catalog.FirstOf(span), pattern))
	return paths
}

func remove(t testing.TB, paths []string) {
	t.Helper()
	if len(paths) == 0 {
		t.Fatal("there is no such object")
	}
	for _, path := range paths {
		must(t, os.Remove(path))
	}
}
