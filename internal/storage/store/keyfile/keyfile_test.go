package keyfile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func keyOf(i int) Key {
	hash := sha256.Sum256(fmt.Append(nil, i))
	return Key(hash[:])
}

func compare(a, b Key) int { return bytes.Compare(a[:], b[:]) }

// contents has values of every length, and deletions.
func contents(first, last int, fill byte) map[Key][]byte {
	all := map[Key][]byte{}
	for i := first; i < last; i++ {
		all[keyOf(i)] = append([]byte(nil), bytes.Repeat([]byte{fill}, i%(MaxValueBytes+1))...)
	}
	return all
}

func write(t testing.TB, all map[Key][]byte) (path string) {
	path = filepath.Join(t.TempDir(), "keys")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	w := NewWriter(file, 7)
	for _, key := range slices.SortedFunc(maps.Keys(all), compare) {
		w.Add(&key, all[key])
	}
	must(t, errors.Join(w.Finish(), file.Close()))
	return path
}

func open(path string) (*File, error) {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return nil, err
	}
	return Open(file, 7)
}

func mustOpen(t testing.TB, path string) *File {
	f, err := open(path)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFindsEveryKeyAndNoOther(t *testing.T) {
	for _, size := range []int{0, 1, 2, 31, 90, 20_000} {
		all := contents(0, size, 'a')
		// The ends of the key space, and keys that differ only in their last byte.
		for i := range min(size, 200) {
			all[Key{15: byte(i)}], all[Key(bytes.Repeat([]byte{0xff}, KeyBytes))] = []byte{byte(i)}, []byte("last")
		}
		f := mustOpen(t, write(t, all))
		for key, want := range all {
			if value, found, err := f.Get(&key); err != nil || !found || !bytes.Equal(value, want) ||
				(value == nil) != (want == nil) {
				t.Fatalf("of %d, %x is %q, %v, %v", size, key, value, found, err)
			}
		}
		passed := 0
		for i := range 50_000 {
			key := keyOf(size + i)
			if _, found, err := f.Get(&key); found || err != nil {
				t.Fatalf("of %d, absent %x: %v, %v", size, key, found, err)
			}
			if maybe, _ := f.mayHold(&key); maybe {
				passed++
			}
		}
		if size == 20_000 && passed > 150 {
			t.Errorf("the filter passed %d of 50,000 absent keys", passed)
		}
	}
}

func TestScanPrefersTheLastFile(t *testing.T) {
	want := map[Key][]byte{}
	var files []*File
	for i := range 4 {
		part := contents(300*i, 300*i+700, byte(i))
		maps.Copy(want, part)
		files = append(files, mustOpen(t, write(t, part)))
	}
	keys := slices.SortedFunc(maps.Keys(want), compare)
	for _, at := range []int{0, 1, 700, len(keys) - 1} {
		var err error
		var got []Key
		for key, value := range Scan(files, keys[at], &err) {
			if got = append(got, *key); !bytes.Equal(value, want[*key]) {
				t.Fatalf("%x is %q, want %q", key, value, want[*key])
			}
		}
		if err != nil || !slices.Equal(got, keys[at:]) {
			t.Fatalf("from %d: %d keys, %v", at, len(got), err)
		}
	}
}

func TestDamageNeverGivesAWrongAnswer(t *testing.T) {
	all := contents(0, 200, 'a')
	path := write(t, all)
	whole, err := os.ReadFile(path)
	must(t, err)
	pagesEnd := len(whole) / pageBytes * pageBytes
	for at := range whole {
		if at < pagesEnd && at%pageBytes > pageHeaderBytes && at%101 > 0 {
			continue
		}
		damaged := bytes.Clone(whole)
		damaged[at] ^= 1 << (at % 8)
		must(t, os.WriteFile(path, damaged, 0o600))
		f, err := open(path)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		must(t, err)
		for key, want := range all {
			if value, found, err := f.Get(&key); !errors.Is(err, ErrDamaged) && (!found || !bytes.Equal(value, want)) {
				t.Fatalf("with byte %d damaged, %x is %q, %v, %v", at, key, value, found, err)
			}
		}
		must(t, f.Close())
	}
}
