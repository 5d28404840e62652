package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func digestOf(s *Store, write func(d *Draft)) string {
	d := s.Begin()
	defer d.Abandon()
	write(d)
	sum := d.Digest()
	return hex.EncodeToString(sum[:])
}

func TestDigestDependsOnTheWritesAndTheirOrderAlone(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem()})
	defer s.Close()
	a, b, c := []byte("a"), []byte("b"), []byte("c")
	// (printf 'ferry/writes/v3\0'; printf '\1\1ab\1\0b' | openssl sha256 -binary) | sha256sum
	const want = "328569db00a095084ea3322b2524e0debea3479d4c05f12f68f56286ea680c83"
	for name, write := range map[string]func(d *Draft){
		"plain":       func(d *Draft) { d.Set(a, b); d.Delete(b) },
		"overwritten": func(d *Draft) { d.Set(a, c); d.Set(b, c); d.Delete(b); d.Set(a, b) },
		"prefetched":  func(d *Draft) { d.Prefetch(slices.Values([][]byte{c, b})); d.Set(a, b); d.Delete(b) },
		"after reads": func(d *Draft) { d.Get(c); d.Get(b); d.Set(a, b); d.Delete(b) },
		"asked twice": func(d *Draft) { d.Set(a, c); d.Digest(); d.Set(a, b); d.Delete(b) },
	} {
		if got := digestOf(s, write); got != want {
			t.Errorf("%s: %s", name, got)
		}
	}
	for name, write := range map[string]func(d *Draft){
		"reversed":      func(d *Draft) { d.Delete(b); d.Set(a, b) },
		"another value": func(d *Draft) { d.Set(a, c); d.Delete(b) },
		"no deletion":   func(d *Draft) { d.Set(a, b) },
	} {
		if digestOf(s, write) == want {
			t.Errorf("%s has the same digest", name)
		}
	}
}

// The sizes are spelled out, because changing either would change the rules.
func TestDigestIsOfTheLoggedWritesWhichAPeerCanApply(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem()})
	defer s.Close()
	for _, sizes := range [][]int{{}, {1024, 1023}, {1<<20 - 5}, {5 << 19, 7, 1 << 20, 2000, 9}} {
		var small, large []byte
		d := s.Begin()
		for i, size := range sizes {
			key, value := []byte{byte(9 - i)}, bytes.Repeat([]byte{byte(i)}, size)
			d.Set(key, value)
			if size < 1024 {
				small = appendWrite(small, key, value)
			} else {
				large = appendWrite(large, key, value)
			}
		}
		writes, sums := append(small, large...), []byte("ferry/writes/v3\x00")
		for at := 0; at <= len(writes); at += 1 << 20 {
			sum := sha256.Sum256(writes[at:min(at+1<<20, len(writes))])
			sums = append(sums, sum[:]...)
		}
		want := sha256.Sum256(sums)
		if d.Digest() != want {
			t.Errorf("values of %v bytes have the wrong digest", sizes)
		}
		d.Get([]byte("read after the digest"))
		d.Seal()
		tip := s.Tip()
		if got := tip.Get([]byte("read after the digest")); got != nil {
			t.Errorf("a key that was only read is %q", got)
		}
		tip.Release()
		must(t, s.Commit(recordAt(s.Height()+1, "")))
		changes, err := s.Changes(s.Height(), 1, 1)
		must(t, err)
		applied := digestOf(s, func(d *Draft) { must(t, d.Apply(changes[0].Writes)) })
		if !bytes.Equal(changes[0].Writes, writes) || applied != hex.EncodeToString(want[:]) {
			t.Errorf("values of %v bytes came back from the log changed", sizes)
		}
	}
}
