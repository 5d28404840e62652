package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// checkFind compares random requests, page by page, with a scan of every block.
func checkFind(t *testing.T, n *node, blocks []*ledgerv1.Block, topics [][]topic) {
	t.Helper()
	last := uint64(len(blocks) - 1)
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.Uint64Range(1, last).Draw(t, "from")
		request := &ledgerv1.FindRequest{
			From: from, To: last - rapid.Uint64Range(0, last-from).Draw(t, "short"),
			Incoming: rapid.Bool().Draw(t, "incoming"), RolledBack: rapid.Bool().Draw(t, "rolled back"),
			Services: rapid.SliceOfN(rapid.SampledFrom([]string{"s0", "s1", "s2", "s3", "none"}),
				0, 3).Draw(t, "services"),
			Peer:        rapid.SampledFrom([]string{"", "p0", "p2", "none"}).Draw(t, "peer"),
			SinceUnixMs: rapid.Int64Range(0, blocks[last].TimeUnixMs+1).Draw(t, "since"),
		}
		var want, got []uint64
		for height := from; height <= request.To; height++ {
			if blocks[height].TimeUnixMs >= request.SinceUnixMs &&
				slices.ContainsFunc(topics[height], func(c topic) bool {
					return c.incoming == request.Incoming && (c.rolledBack || !request.RolledBack) &&
						(request.Peer == "" || c.peer == request.Peer) &&
						(len(request.Services) == 0 || slices.Contains(request.Services, c.service))
				}) {
				want = append(want, height)
			}
		}
		for request.From <= request.To {
			response := n.Find(request)
			got, request.From = append(got, response.Heights...), response.Through+1
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestFindNamesExactlyTheBlocksThatAnswer(t *testing.T) {
	blocks, topics := drawChain(40*catalog.SpanBlocks + 30)
	config := Config{IndexDir: filepath.Join(t.TempDir(), "index")}
	for _, harm := range []func(){
		func() {},
		func() {}, // a restart
		func() {
			manifests, _ := filepath.Glob(filepath.Join(config.IndexDir, "MANIFEST-*"))
			for _, path := range manifests {
				must(t, os.Remove(path))
			}
		},
	} {
		harm()
		n := start(t, config, &disk{blocks: blocks})
		n.awaitIndex(t)
		checkFind(t, n, blocks, topics)
		n.stop()
	}
}

func TestBlocksThatAreNotIndexedAreAllNamed(t *testing.T) {
	blocks, _ := drawChain(200)
	n := start(t, Config{}, (&disk{blocks: blocks}).without(10))
	response := n.Find(&ledgerv1.FindRequest{From: 198, To: 200, Services: []string{"none"}, SinceUnixMs: 1 << 40})
	if !slices.Equal(response.Heights, []uint64{198, 199, 200}) {
		t.Errorf("got %v", response)
	}
}

// BenchmarkFind asks for a service with no calls, in histories of two lengths.
func BenchmarkFind(b *testing.B) {
	blocks, _ := drawChain(catalog.SpanBlocks)
	whole := new(catalog.Summary)
	for _, block := range blocks[1:] {
		whole.Add(block.TimeUnixMs, catalog.TopicsOf(block))
	}
	for name, seconds := range map[string]uint64{"hour": 3600, "month": 30 * 86400} {
		spans := seconds / catalog.SpanBlocks
		b.Run(name, func(b *testing.B) {
			n := start(b, Config{IndexDir: b.TempDir()}, &disk{blocks: blocks[:1]})
			n.halt()
			n.latest.Store(&ledgerv1.Block{Height: spans * catalog.SpanBlocks})
			for range spans {
				must(b, n.closeSpan(whole))
			}
			for b.Loop() {
				n.Find(&ledgerv1.FindRequest{From: 1, To: spans * catalog.SpanBlocks, Services: []string{"quiet"}})
			}
		})
	}
}

// One iteration indexes one outcome, among a thousand kinds.
func BenchmarkIndex(b *testing.B) {
	block := new(ledgerv1.Block)
	for i := range 1000 {
		outcome := event.Outcome{Place: event.Place{
			Peer: string(rune('0' + i%59)), Pair: route.Pair{From: string(rune('a' + i%17))},
		}}
		block.Outcomes = outcome.AppendTo(block.Outcomes)
	}
	n := start(b, Config{IndexDir: b.TempDir()}, &disk{blocks: []*ledgerv1.Block{nil}})
	n.halt()
	b.ResetTimer()
	for i := 0; i < b.N; i += 1000 {
		if n.extendSpan(block); len(n.open.TimesMs) == catalog.SpanBlocks {
			must(b, n.closeSpan(n.open))
		}
	}
}

// halt ends the background work, so that a benchmark can do it.
func (n *node) halt() {
	n.History.stop()
	n.workers.Wait()
}
