package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestALargeRecordIsWrittenOnce(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir, Options{})
	defer func() { must(t, s.Close()) }()
	for _, logsBytes := range []int{100, 100_000, 100} {
		d := s.Begin()
		height := d.Height()
		script(d, height)
		d.Seal()
		record, finished := recordAt(height, "unsigned"), recordAt(height, "signed")
		record.Logs = make([]byte, logsBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(record.Logs)
		finished.Logs = record.GetLogs()
		must(t, s.CommitAttested(record, finished))
		if s.log.size > 2000 {
			t.Errorf("block %d took %d bytes of the log", height, s.log.size)
		}

		must(t, s.Close())
		s = mustOpen(t, dir, Options{})
		kept, err := s.Block(height)
		must(t, err)
		logged, err := s.Logged(height)
		must(t, err)
		if !proto.Equal(kept, finished) || string(logged.GetLogs()) != string(record.GetLogs()) {
			t.Errorf("block %d came back changed", height)
		}
	}
	final := s.Final()
	defer final.Release()
	must(t, differs(final, scriptedState(3)))
}

func TestDamageToEitherHalfOfABlockIsRefused(t *testing.T) {
	for _, file := range []string{historyName, logName(1)} {
		for name, damage := range map[string]func([]byte) []byte{
			"flipped": flip(-1), "shortened": func(contents []byte) []byte { return contents[:len(contents)-1] },
		} {
			dir := t.TempDir()
			s := mustOpen(t, dir, Options{onceBytes: 1})
			fill(t, s, 5)
			must(t, s.Close())
			edit(t, filepath.Join(dir, file), damage)
			for range 2 {
				if _, err := Open(dir, Options{}); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%s %s: got %v", name, file, err)
				}
			}
		}
	}
}
