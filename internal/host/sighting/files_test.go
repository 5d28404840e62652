package sighting

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/route"
)

func contents(t *testing.T, path string) []byte {
	t.Helper()
	stored, err := os.ReadFile(path)
	must(t, err)
	return stored
}

// tears returns what a loss of power may leave of a file that has grown: a shorter one, or one that ends in zeros.
func tears(before, after []byte) (torn [][]byte) {
	for _, end := range []int{len(before) + 1, (len(before) + len(after)) / 2, len(after) - 1} {
		torn = append(torn, after[:end], slices.Concat(after[:end], make([]byte, len(after)-end)))
	}
	return torn
}

func TestAListGrowsByVersionsAndOutlastsATornOne(t *testing.T) {
	node := identity.PublicKey{1}
	book := Open(Config{
		File:      filepath.Join(t.TempDir(), "book"),
		LedgersOf: func(identity.PublicKey) []string { return []string{"port"} },
	}, discard)
	path := filepath.Join(book.listsOf("port"), node.String())
	expect := func(height uint64) {
		t.Helper()
		if got := ReadList(path).GetHandovers(); len(got) != 1 || got[0].GetHeight() != height {
			t.Fatalf("got %v, want block %d", got, height)
		}
	}
	keep := func(height uint64) []byte {
		t.Helper()
		handover := &sightingv1.Handover{Height: height, Attestation: bytes.Repeat([]byte{7}, mostVersionBytes/5)}
		must(t, book.keep("port", node, listOf(nil, handover)))
		expect(height)
		return contents(t, path)
	}
	keep(1)
	before, after := keep(2), keep(3)
	if !bytes.HasPrefix(after, before) {
		t.Fatal("the file was written afresh")
	}
	for _, torn := range tears(before, after) {
		must(t, os.WriteFile(path, torn, 0o600))
		expect(2)
		keep(4)
	}
	for height := uint64(5); height < 12; height++ {
		if size := len(keep(height)); size > mostVersionBytes {
			t.Fatalf("the file has grown to %d bytes", size)
		}
	}
}

func TestTheBookGrowsByItsChangesAndOutlastsATornOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{File: filepath.Join(t.TempDir(), "book")}
		book := Open(config, discard)
		note := func(peer string, segment uint64) {
			seal := route.Seal{Source: peer, Head: route.Cursor{Segment: segment}}
			book.Note(route.TrustRoot{}, &route.Heading{Seal: seal})
		}
		written := func() []byte {
			time.Sleep(writeGap)
			synctest.Wait()
			return contents(t, config.File)
		}
		for peer := range 100 {
			note(fmt.Sprint("peer", peer), 1)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		go book.Run(ctx)
		before := written()
		note("peer7", 2)
		after := written()
		grew := bytes.HasPrefix(after, before) && len(after) < len(before)+100
		if !grew || Open(config, discard).lastSegment("peer7") != 2 {
			t.Fatalf("one change made %s of %s", after, before)
		}
		for _, torn := range tears(before, after) {
			must(t, os.WriteFile(config.File, torn, 0o600))
			if got := Open(config, discard).lastSegment("peer7"); got != 1 {
				t.Fatalf("a torn book has segment %d", got)
			}
		}
	})
}

func TestABlockBringsForwardOnlyAWriteThatIsNearlyDue(t *testing.T) {
	const ms = time.Millisecond
	writes := map[time.Duration]time.Duration{200 * ms: writeGap, 750 * ms: 775 * ms, 990 * ms: writeGap}
	for block, want := range writes {
		synctest.Test(t, func(t *testing.T) {
			book, began := Open(Config{}, discard), time.Now()
			time.AfterFunc(block, func() { book.Published(numbered(1), nil) })
			if book.awaitTurn(t.Context(), began.Add(writeGap)); time.Since(began) != want {
				t.Errorf("with a block after %v, the write came after %v, want %v", block, time.Since(began), want)
			}
		})
	}
}
