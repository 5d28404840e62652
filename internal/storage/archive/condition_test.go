package archive

import (
	"errors"
	"strconv"
	"sync"
	"testing"

	"crypto/ed25519"
	"net/url"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ports"
)

func startFakeS3(t *testing.T) Config {
	buckettest.UseCredentials()
	bucket, err := buckettest.Start(t.TempDir(), ports.Reserve(t))
	must(t, err)
	t.Cleanup(bucket.Close)
	bucket.MayPrune.Store(true)
	address, err := url.Parse(bucket.URL)
	must(t, err)
	return Config{Bucket: address}
}

// inEveryStore gives a test a way to open one archive again and again, as separate processes would.
func inEveryStore(t *testing.T, test func(t *testing.T, reopen func() Recovery)) {
	for name, start := range map[string]func(*testing.T) Config{
		"directory":  func(t *testing.T) Config { return Config{Dir: t.TempDir()} },
		"MinIO":      func(t *testing.T) Config { config, _ := startS3(t); return config },
		"buckettest": startFakeS3,
	} {
		t.Run(name, func(t *testing.T) {
			config := start(t)
			_, config.Key, _ = ed25519.GenerateKey(nil)
			config.Nodes = []identity.PublicKey{identity.Public(config.Key)}
			test(t, func() Recovery { return open(t, config).Recovery() })
		})
	}
}

func TestOneOfManyCreatesANameAndOnlyItMayRepeatThat(t *testing.T) {
	inEveryStore(t, func(t *testing.T, reopen func() Recovery) {
		for height := range 10 {
			name, results := "seat/"+strconv.Itoa(height), make([]error, 8)
			var writers sync.WaitGroup
			for i := range results {
				r := reopen()
				writers.Go(func() { results[i] = r.Create(t.Context(), name, []byte{byte(i)}) })
			}
			writers.Wait()
			r := reopen()
			kept, err := r.Get(t.Context(), Object{Name: name})
			must(t, err)
			for i, first := range results {
				want := ErrTaken
				if i == int(kept[0]) {
					want = nil
				}
				again := r.Create(t.Context(), name, []byte{byte(i)})
				if !errors.Is(first, want) || !errors.Is(again, want) {
					t.Errorf("%s holds %d, and writer %d got %v and then %v", name, kept[0], i, first, again)
				}
			}
		}
	})
}

func TestSwapsLoseNoUpdate(t *testing.T) {
	inEveryStore(t, func(t *testing.T, reopen func() Recovery) {
		const writers, each = 4, 8
		var group sync.WaitGroup
		for i := range byte(writers) {
			r := reopen()
			group.Go(func() {
				for done := 0; done < each; {
					content, version, err := r.Read(t.Context(), "seat/gate")
					if err == nil || errors.Is(err, ErrMissing) {
						err = r.Swap(t.Context(), "seat/gate", version, append(content, i))
					}
					if err == nil {
						done++
					} else if !errors.Is(err, ErrChanged) {
						t.Error(err)
						return
					}
				}
			})
		}
		group.Wait()
		if content, _, err := reopen().Read(t.Context(), "seat/gate"); err != nil || len(content) != writers*each {
			t.Errorf("%d updates left %v, %v", writers*each, content, err)
		}
		if found, err := reopen().List(t.Context(), "seat/g", false); err != nil || len(found) != 1 {
			t.Errorf("one object is listed as %v, %v", found, err)
		}
	})
}

func TestASwapMayBeRepeatedButRevivesNothing(t *testing.T) {
	inEveryStore(t, func(t *testing.T, reopen func() Recovery) {
		r, ctx := reopen(), t.Context()
		must(t, r.Swap(ctx, "seat/gate", Absent, []byte("first")))
		_, version, err := r.Read(ctx, "seat/gate")
		must(t, err)
		for range 2 {
			must(t, r.Swap(ctx, "seat/gate", version, []byte("second")))
		}
		_, version, err = r.Read(ctx, "seat/gate")
		must(t, errors.Join(err, r.Remove(ctx, "seat/gate")))
		if err := r.Swap(ctx, "seat/gate", version, []byte("third")); !errors.Is(err, ErrChanged) {
			t.Errorf("a swap of what was deleted gave %v", err)
		}
		if _, _, err := r.Read(ctx, "seat/gate"); !errors.Is(err, ErrMissing) {
			t.Errorf("a read of what was deleted gave %v", err)
		}
	})
}
