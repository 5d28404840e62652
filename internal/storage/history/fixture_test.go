package history

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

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
			Statements: [][]byte{{byte(height)}},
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

// disk is a node's own blocks. It lacks those up to forgotten.
type disk struct {
	blocks    []*ledgerv1.Block
	mu        sync.Mutex
	forgotten uint64
	covered   atomic.Uint64
	// firstFileEnd, if set, is the last block that can be freed before the second span can.
	firstFileEnd *uint64
}

func (d *disk) Block(height uint64) (*ledgerv1.Block, error) {
	if height <= d.gone() {
		return nil, store.ErrNoBlock
	}
	// Each node has an attestation of its own.
	block := proto.CloneOf(d.blocks[height])
	block.Attestation = fmt.Appendf(nil, "%p", d)
	return block, nil
}

func (d *disk) Cover(height uint64) (uint64, error) {
	d.covered.Store(height)
	if d.firstFileEnd != nil && height <= SpanBlocks {
		return *d.firstFileEnd, nil
	}
	return height, nil
}

func (d *disk) Forget(height uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forgotten = max(d.forgotten, height)
	return nil
}

func (d *disk) gone() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.forgotten
}

// node is a history with its warnings.
type node struct {
	*History
	warnings chan string
	stop     func()
}

func (n *node) Write(line []byte) (int, error) {
	select {
	case n.warnings <- string(line):
	default:
	}
	return len(line), nil
}

// start opens a history that has been told of the disk's last block.
func start(t testing.TB, config Config, d *disk) *node {
	t.Helper()
	return startOn(t, config, d, d.blocks[len(d.blocks)-1])
}

// startOn opens a history, and tells it of a last block unless that is nil.
func startOn(t testing.TB, config Config, d Local, last *ledgerv1.Block) *node {
	t.Helper()
	n := &node{warnings: make(chan string, 8)}
	var err error
	n.History, err = Open(config, d, slog.New(slog.NewTextHandler(n, nil)), nil)
	must(t, err)
	n.stop = sync.OnceFunc(n.Close)
	t.Cleanup(n.stop)
	if last != nil {
		n.Published(last)
	}
	return n
}

func (n *node) awaitIndex(t testing.TB) {
	t.Helper()
	until(t, "all is indexed", func() bool { return n.indexedHeight() == n.latest.Load().GetHeight() })
}

func openArchive(t *testing.T, dir string) *archive.Archive {
	a, err := archive.Open(archive.Config{
		Dir: dir, Network: "harbour", Ledger: "port", Secret: "a secret of more than 26 characters",
	})
	must(t, err)
	return a
}
