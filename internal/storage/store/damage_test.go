package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

// contents returns every file under a directory, by its path.
func contents(t *testing.T, disk vfs.FS, dir string) map[string][]byte {
	t.Helper()
	found := map[string][]byte{}
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		info, err := disk.Stat(path)
		must(t, err)
		if info.IsDir() {
			maps.Copy(found, contents(t, disk, path))
			continue
		}
		found[path], err = files.Read(disk, path)
		must(t, err)
	}
	return found
}

// flipped returns a copy of a disk on which one bit of a file is wrong.
func flipped(t *testing.T, sound vfs.FS, path string, bit int) vfs.FS {
	t.Helper()
	disk := vfs.NewMem()
	_, err := vfs.Clone(sound, disk, "data", "data")
	must(t, err)
	flipOn(t, disk, path, bit)
	return disk
}

func flipOn(t *testing.T, disk vfs.FS, path string, bit int) {
	t.Helper()
	data, err := files.Read(disk, path)
	must(t, err)
	data[bit/8] ^= 1 << (bit % 8)
	must(t, files.Resync(disk, path, data, 0))
}

// closedAt returns a disk with a closed store, which has forgotten the blocks up to a height.
func closedAt(t *testing.T, options Options, height, forgotten uint64) vfs.FS {
	t.Helper()
	disk := vfs.NewMem()
	s := mustOpen(t, "data", options.on(disk))
	fill(t, s, height)
	must(t, s.Forget(forgotten))
	must(t, s.Close())
	return disk
}

// C25: a wrong bit in a file that says where everything else is either makes no difference, or is refused harmlessly.
func TestOneWrongBitIsHarmlessOrRefusedWithNothingChanged(t *testing.T) {
	for name, c := range map[string]struct {
		options           Options
		height, forgotten uint64
		file              string
		step              int
	}{
		"the salt before any checkpoint": {Options{}, 5, 0, formatName, 1},
		"the salt after some":            {writingOnce, 60, 0, formatName, 1},
		"a list of one run":              {Options{GenerationBytes: tiny, runBytes: 1500}, 60, 59, runsName, 1},
		"a list of several":              {writingOnce, 60, 20, runsName, 1},
		"Pebble's manifest":              {writingOnce, 60, 0, "state/MANIFEST-000001", 29},
	} {
		t.Run(name, func(t *testing.T) {
			sound, path := closedAt(t, c.options, c.height, c.forgotten), "data/"+c.file
			size, refusals := len(contents(t, sound, "data")[path]), 0
			for bit := 0; bit < 8*size; bit += c.step {
				disk := flipped(t, sound, path, bit)
				before := contents(t, disk, "data")
				s, err := Open("data", c.options.on(disk))
				if err == nil {
					checkScriptedAfter(t, s, c.height, c.forgotten)
					must(t, s.Close())
					continue
				}
				refusals++
				if !errors.Is(err, ErrCorrupt) && !strings.Contains(err.Error(), "run the release that wrote it") {
					t.Fatalf("bit %d: %v", bit, err)
				}
				if !maps.EqualFunc(before, contents(t, disk, "data"), bytes.Equal) {
					t.Fatalf("bit %d: the files changed, and then: %v", bit, err)
				}
			}
			if refusals == 0 {
				t.Fatalf("none of the %d bits of %s was missed", 8*size, path)
			}
		})
	}
}

// C24: the store takes a damaged last block for a torn one, and the engine, which signed it, then refuses to go on.
func TestABlockThatLookedTornComesBackOnceMended(t *testing.T) {
	for _, height := range []uint64{1, 3} {
		disk := closedAt(t, Options{}, height-1, 0)
		s := mustOpen(t, "data", Options{FS: disk})
		draft := s.Begin()
		script(draft, height)
		draft.Seal()
		must(t, s.Commit(recordAt(height, "unsigned")))
		must(t, s.Close())

		path, bit := "data/"+logName(height), 8*(frameHeaderBytes+9)
		flipOn(t, disk, path, bit)
		s = mustOpen(t, "data", Options{FS: disk})
		if s.Height() != height-1 {
			t.Fatalf("the damaged block %d left the store at %d", height, s.Height())
		}
		must(t, s.Close())
		if len(contents(t, disk, "data")[path]) == 0 {
			t.Fatalf("block %d was erased", height)
		}
		flipOn(t, disk, path, bit)
		s = mustOpen(t, "data", Options{FS: disk})
		checkScripted(t, s, height)
		must(t, s.Close())
	}
}

// C25: that holds too for the last block of a file, and for the last that the log has let go.
func TestADamagedOldBlockFailsOnlyItsOwnRead(t *testing.T) {
	const height = 60
	sound := closedAt(t, writingOnce, height, 0)
	s := mustOpen(t, "data", writingOnce.on(sound))
	type spot struct {
		path string
		at   int64
	}
	spots := map[uint64][]spot{}
	for _, r := range s.history.all() {
		for h := r.first; h <= min(r.height.Load(), s.log.trimmed()); h++ {
			start, err := r.endOf(h - 1)
			must(t, err)
			spots[h] = []spot{
				{r.name, start + 3}, {r.name, start + 15}, {r.name, start + frameHeaderBytes + 2},
				{runFileName(offsetsName, r.first), 8*int64(h-r.first) + 6},
			}
		}
	}
	must(t, s.Close())
	if len(spots) < 30 {
		t.Fatalf("only %d blocks are old", len(spots))
	}

	for damaged, spots := range spots {
		for _, spot := range spots {
			disk := flipped(t, sound, "data/"+spot.path, 8*int(spot.at))
			s, err := Open("data", writingOnce.on(disk))
			if err != nil {
				t.Fatalf("block %d, damaged at %v: %v", damaged, spot, err)
			}
			fill(t, s, height+2)
			for h := uint64(1); h <= s.Height(); h++ {
				// An offset is one block's end and the next one's start.
				affected := h == damaged || h == damaged+1 && strings.HasPrefix(spot.path, offsetsName)
				record, err := s.Block(h)
				if string(record.GetLogs()) != fmt.Sprint("logs of ", h) && (!affected || !errors.Is(err, ErrCorrupt)) {
					t.Fatalf("block %d, damaged at %v: block %d is %v, %v", damaged, spot, h, record, err)
				}
			}
			must(t, s.Close())
		}
	}
}

// C26: no block is confirmed on top of a file that a restart would miss.
func TestNoBlockIsCommittedOnceANeededFileIsDeleted(t *testing.T) {
	for _, pattern := range []string{
		"state/*.sst", "state/MANIFEST-*", "state/marker.manifest.*", "keys/*", "history*", "offsets*", "log-*",
		runsName, formatName,
	} {
		dir := t.TempDir()
		s := mustOpen(t, dir, writingOnce)
		fill(t, s, 40)
		must(t, s.log.start(41))
		s.tables.keys.merges.Wait()
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		if pattern == "log-*" {
			paths = paths[:len(paths)-1]
		}
		for _, path := range paths {
			must(t, os.Remove(path))
		}
		if err := s.CheckPresent(); !errors.Is(err, ErrRemoved) {
			t.Errorf("without %d files named %s: %v", len(paths), pattern, err)
		}
		_ = s.Close() // it may miss them too
	}
}

func TestAMissingTableIsCorruption(t *testing.T) {
	dir, _, _ := filled(t)
	paths, _ := filepath.Glob(filepath.Join(dir, tablesName, "*.sst"))
	for _, path := range paths {
		must(t, os.Remove(path))
	}
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}
