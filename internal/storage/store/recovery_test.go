package store

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
	"tidewater.example/ferry/internal/wire/kv"
)

// R11: the power is cut before every write in turn, through first use, checkpoints and a recovery.
func TestPowerCutAtEveryWrite(t *testing.T) { cutPowerAtEveryWrite(t, Options{GenerationBytes: tiny}) }

func TestPowerCutAtEveryWriteOfRecordsWrittenOnce(t *testing.T) { cutPowerAtEveryWrite(t, writingOnce) }

func cutPowerAtEveryWrite(t *testing.T, options Options) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	type cut struct {
		disk      *vfs.MemFS
		committed uint64
	}
	var cuts []cut
	var committed atomic.Uint64
	disk := vfs.NewCrashableMem()
	watched := disktest.Before(disk, func(path string) error {
		height, draws := committed.Load(), 1
		if strings.Contains(path, "marker") { // which of Pebble's new files survive matters here
			draws = 20
		}
		for range draws {
			cuts = append(cuts, cut{disktest.PowerCut(disk, random), height})
		}
		return nil
	})
	for _, height := range []uint64{35, 60} {
		s := mustOpen(t, "ledger/data", options.on(watched))
		for s.Height() < height {
			must(t, commitScripted(s))
			committed.Store(s.Height())
		}
		must(t, s.Close())
	}
	for i, cut := range cuts {
		s, err := Open("ledger/data", options.on(cut.disk))
		if err != nil {
			t.Fatalf("cut %d, after block %d: %v\n%s", i, cut.committed, err, cut.disk)
		}
		checkScripted(t, s, cut.committed)
		fill(t, s, s.Height()+2)
		must(t, s.Close())
		s = mustOpen(t, "ledger/data", Options{FS: cut.disk})
		checkScripted(t, s, cut.committed+2)
		must(t, s.Close())
	}
}

func TestFullDiskStopsTheStoreAndLosesNothing(t *testing.T) {
	fillDiskAtEveryWrite(t, Options{GenerationBytes: tiny})
	fillDiskAtEveryWrite(t, writingOnce)
}

func fillDiskAtEveryWrite(t *testing.T, options Options) {
	for room := range 250 {
		disk := vfs.NewMem()
		var committed uint64
		s, err := Open("data", options.on(disktest.FullAfter(disk, room)))
		if err == nil {
			for err == nil {
				committed, err = s.Height(), commitScripted(s)
			}
			<-s.Failed()
			if again := commitScripted(s); !errors.Is(again, syscall.ENOSPC) {
				t.Fatalf("room for %d: the next block got %v", room, again)
			}
			_ = s.Close() // it may meet the full disk too
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("room for %d: %v", room, err)
		}
		s = mustOpen(t, "data", options.on(disk))
		checkScripted(t, s, committed)
		fill(t, s, s.Height()+1)
		must(t, s.Close())
	}
}

const childDirectory = "FERRY_TEST_STORE"

// child runs the same test in another process, which finds a directory in its environment.
func child(t *testing.T, dir string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), childDirectory+"="+dir)
	return cmd
}

func TestKilledProcessLosesNothing(t *testing.T) {
	if dir := os.Getenv(childDirectory); dir != "" {
		s := mustOpen(t, dir, Options{GenerationBytes: tiny})
		for {
			must(t, commitScripted(s))
			fmt.Println(s.Height())
		}
	}
	dir := t.TempDir()
	for round := range 12 {
		child := child(t, dir)
		output, err := child.StdoutPipe()
		must(t, err)
		must(t, child.Start())
		var committed uint64
		for lines, seen := bufio.NewScanner(output), 0; lines.Scan(); seen++ {
			if _, err := fmt.Sscan(lines.Text(), &committed); err != nil {
				t.Fatalf("the child said %q", lines.Text())
			}
			if seen == 3*round {
				must(t, child.Process.Kill())
			}
		}
		if err := child.Wait(); err == nil || committed == 0 {
			t.Fatalf("the child ended with %v at block %d", err, committed)
		}
		s := mustOpen(t, dir, Options{})
		checkScripted(t, s, committed)
		must(t, s.Close())
	}
}

// Pebble cannot go on without its manifest, so this is the one failed write that ends the process.
func TestFullDiskAtTheManifestExitsAndLosesNothing(t *testing.T) {
	if dir := os.Getenv(childDirectory); dir != "" {
		var full atomic.Bool
		disk := disktest.Before(vfs.Default, func(path string) error {
			if full.Load() && strings.Contains(path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		})
		s := mustOpen(t, dir, Options{FS: disk, GenerationBytes: tiny, Logger: slog.Default()})
		for full.Store(true); ; fmt.Println(s.Height()) {
			must(t, commitScripted(s))
		}
	}
	dir := t.TempDir()
	heights, err := child(t, dir).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 ||
		!strings.Contains(string(exit.Stderr), syscall.ENOSPC.Error()) {
		t.Fatalf("the child ended with %v after %s", err, heights)
	}
	s := mustOpen(t, dir, Options{})
	defer s.Close()
	checkScripted(t, s, uint64(strings.Count(string(heights), "\n")))
}

// filled returns a closed directory of real files whose last log holds three blocks or more.
func filled(t *testing.T) (dir, lastLog string, height uint64) {
	t.Helper()
	dir = t.TempDir()
	s := mustOpen(t, dir, Options{GenerationBytes: tiny})
	for fill(t, s, 30); s.epoch.memory.own() < 3; {
		fill(t, s, s.Height()+1)
	}
	must(t, s.Close())
	return dir, logName(s.epoch.memory.start() + 1), s.Height()
}

func edit(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	contents, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(contents), 0o600))
}

func flip(at int) func([]byte) []byte {
	return func(contents []byte) []byte {
		contents[(at+len(contents))%len(contents)] ^= 0x10
		return contents
	}
}

func TestTornTailIsCut(t *testing.T) {
	const body = 5000
	for name, tear := range map[string]func(frame []byte) []byte{
		"half a header": func(frame []byte) []byte { return frame[:10] },
		"half a body":   func(frame []byte) []byte { return frame[:body/2] },
		"zeros":         func(frame []byte) []byte { return make([]byte, len(frame)) },
		"a lost header": func(frame []byte) []byte { clear(frame[:512]); return frame },
		"a lost sector": func(frame []byte) []byte { clear(frame[512:1024]); return frame },
		"a forged frame": func(frame []byte) []byte {
			clear(frame[:512])
			salt(0).putHeader(frame[512:], 99, 0)
			return frame
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, lastLog, height := filled(t)
			_, salt, err := directory{vfs.Default, dir}.format()
			must(t, err)
			frame := []byte(strings.Repeat("x", frameHeaderBytes+body))
			salt.putHeader(frame, height+1, 0, frame[frameHeaderBytes:])
			edit(t, filepath.Join(dir, lastLog), func(log []byte) []byte { return append(log, tear(frame)...) })
			for more := range uint64(2) {
				s := mustOpen(t, dir, Options{})
				checkScripted(t, s, height+more)
				fill(t, s, s.Height()+1)
				must(t, s.Close())
			}
		})
	}
}

func TestCorruptionIsRefused(t *testing.T) {
	const lastLog = "the last log"
	for name, damage := range map[string]struct {
		file   string
		change func([]byte) []byte // nil removes the file
	}{
		"a header in the log":     {lastLog, flip(9)},
		"a body in the log":       {lastLog, flip(frameHeaderBytes + 30)},
		"the last attested block": {lastLog, flip(-1)},
		"a shortened log":         {lastLog, func(log []byte) []byte { return log[:len(log)/2] }},
		"no log":                  {lastLog, nil},
		"no state":                {tablesName, nil},
		"no keys":                 {keysName, nil},
		"no history":              {historyName, nil},
		"no offsets":              {offsetsName, nil},
		"no format":               {formatName, nil},
		"a blank format":          {formatName, func([]byte) []byte { return nil }},
		"another salt": {formatName, func([]byte) []byte {
			return fmt.Appendf(nil, formatText, formatVersion, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, log, _ := filled(t)
			path := filepath.Join(dir, strings.Replace(damage.file, lastLog, log, 1))
			if damage.change == nil {
				must(t, os.RemoveAll(path))
			} else {
				edit(t, path, damage.change)
			}
			for range 2 {
				if _, err := Open(dir, Options{}); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("got %v", err)
				}
			}
		})
	}
}

func TestDamagedOldRecordIsAnErrorWhenRead(t *testing.T) {
	for file, at := range map[string]int{historyName: frameHeaderBytes + 3, offsetsName: 2} {
		dir, _, _ := filled(t)
		edit(t, filepath.Join(dir, file), flip(at))
		s := mustOpen(t, dir, Options{})
		if _, err := s.Block(1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", file, err)
		}
		must(t, s.Close())
	}
}

func TestDamagedTableIsNeverReadAsState(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir, Options{GenerationBytes: tiny})
	d := s.Begin()
	for i := range 1000 {
		d.Set(fmt.Appendf(nil, "padding/%04d", i), make([]byte, 100))
	}
	d.Seal()
	must(t, s.Commit(recordAt(1, "")))
	var paths []string
	for len(paths) == 0 {
		fill(t, s, s.Height()+1)
		paths, _ = filepath.Glob(filepath.Join(dir, tablesName, "*.sst"))
	}
	must(t, s.Close())
	edit(t, paths[0], flip(50_000))

	s = mustOpen(t, dir, Options{})
	defer s.Close()
	final := s.Final()
	defer final.Release()
	defer func() {
		if failure, _ := recover().(kv.Failure); !errors.Is(failure.Err, ErrCorrupt) || s.Err() == nil {
			t.Errorf("reading ended with %v, and the store with %v", failure.Err, s.Err())
		}
	}()
	for i := range 1000 {
		final.Get(fmt.Appendf(nil, "padding/%04d", i))
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	dir, _, _ := filled(t)
	edit(t, filepath.Join(dir, formatName), func([]byte) []byte { return []byte("ferry store 5\n") })
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "format 5") {
		t.Fatalf("got %v", err)
	}
}

func TestOneProcessAtATime(t *testing.T) {
	dir := t.TempDir()
	defer mustOpen(t, dir, Options{}).Close()
	if _, err := Open(dir, Options{}); err == nil {
		t.Fatal("opened twice")
	}
}
