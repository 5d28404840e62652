package store

import (
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/kv"
)

// usage is the process's CPU time and the bytes that it has sent to the disk.
func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

func bytesIn(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// BenchmarkRandomKeys looks up and then sets one new random key an operation, as a call under an app's own
// key does. It logs the cost of each tenth of the run, background work included: give it -benchtime 200000000x.
func BenchmarkRandomKeys(b *testing.B) {
	const perBlock = 20_000
	for name, tag := range map[string]byte{"permanent": kv.PermanentTag, "pebble": 'k'} {
		b.Run(name, func(b *testing.B) {
			dir := b.TempDir()
			s := mustOpen(b, dir, Options{})
			defer s.Close()
			keys, value := make([]byte, perBlock*kv.PermanentKeyBytes), make([]byte, 17)
			each := slices.Chunk(keys, kv.PermanentKeyBytes)
			cpu, written := usage()
			tenth := max(1, b.N/perBlock/10)
			for block := 1; block <= b.N/perBlock; block++ {
				for key := range each {
					key[0] = tag
					binary.BigEndian.PutUint64(key[1:], rand.Uint64())
					binary.BigEndian.PutUint64(key[9:], rand.Uint64())
				}
				d := s.Begin()
				d.Prefetch(each)
				for key := range each {
					if d.Get(key) != nil {
						b.Fatal("a new key was found")
					}
					d.Set(key, value)
				}
				d.Seal()
				record := &ledgerv1.Block{Height: uint64(block)}
				must(b, s.Commit(record))
				must(b, s.Attest(record))
				if block%tenth == 0 {
					nowCPU, nowWritten := usage()
					ops := int64(tenth * perBlock)
					b.Logf("%d keys: %v and %d bytes written each, %d bytes kept, %d files of keys", block*perBlock,
						(nowCPU-cpu)/time.Duration(ops), (nowWritten-written)/ops, bytesIn(dir)/int64(block*perBlock),
						s.keyFiles())
					cpu, written = nowCPU, nowWritten
				}
			}
		})
	}
}

func (s *Store) keyFiles() int {
	files := s.tables.keys.pin()
	defer files.release()
	return len(files)
}

// BenchmarkEmptyBlock is what an idle ledger's store does for each block.
func BenchmarkEmptyBlock(b *testing.B) {
	s := mustOpen(b, b.TempDir(), Options{})
	defer s.Close()
	b.ReportAllocs()
	cpu, written := usage()
	for height := range uint64(b.N) {
		d := s.Begin()
		d.Digest()
		d.Seal()
		record := &ledgerv1.Block{Height: height + 1, Statements: [][]byte{make([]byte, 110)}}
		must(b, s.Commit(record))
		record.Attestation = make([]byte, 240)
		must(b, s.Attest(record))
	}
	nowCPU, nowWritten := usage()
	b.ReportMetric(float64(nowCPU-cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(nowWritten-written)/float64(b.N), "written-B/op")
}
