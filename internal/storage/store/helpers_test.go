package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/kv"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// tiny makes a store checkpoint about every ten blocks.
const tiny = 16 << 10

// writingOnce leaves most records out of the log, and often begins a new file of history.
var writingOnce = Options{GenerationBytes: tiny, onceBytes: 1, runBytes: 500}

func (o Options) on(disk vfs.FS) Options {
	o.FS = disk
	return o
}

const scriptKeys = 200

// scriptKey gives permanent keys too, and others that sort before and after them.
func scriptKey(i int) []byte {
	switch i % 4 {
	case 0:
		hash := sha256.Sum256(fmt.Append(nil, i))
		return append([]byte{kv.PermanentTag}, hash[:kv.PermanentKeyBytes-1]...)
	case 1:
		return fmt.Appendf(nil, "D%d", i)
	}
	return fmt.Appendf(nil, "a-long-shared-prefix/%d", i)
}

// script writes the block at a height. It depends on the height alone, so a test can rebuild any state.
func script(state kv.Store, height uint64) {
	random := rand.New(rand.NewPCG(height, 0))
	for range 12 {
		key := scriptKey(random.IntN(scriptKeys))
		if old := state.Get(key); random.IntN(4) == 0 {
			state.Delete(key)
		} else {
			state.Set(key, fmt.Appendf(nil, "%d after %.40s", height, old))
		}
	}
}

func scriptedState(height uint64) kv.Memory {
	state := kv.Memory{}
	for h := range height {
		script(state, h+1)
	}
	return state
}

func recordAt(height uint64, attestation string) *ledgerv1.Block {
	return &ledgerv1.Block{
		Height: height, Logs: fmt.Appendf(nil, "logs of %d", height), Attestation: []byte(attestation),
	}
}

func mustOpen(t testing.TB, path string, options Options) *Store {
	t.Helper()
	s, err := Open(path, options)
	must(t, err)
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// commitScripted commits the next block, and attests all that it can.
func commitScripted(s *Store) error {
	d := s.Begin()
	height := d.Height()
	script(d, height)
	d.Seal()
	// A store with a low threshold mixes both ways of logging a block.
	if s.options.onceBytes == 1 && height%3 != 0 && s.Attested() == height-1 {
		return s.CommitAttested(recordAt(height, "unsigned"), recordAt(height, "signed"))
	}
	if err := s.Commit(recordAt(height, "unsigned")); err != nil {
		return err
	}
	for s.Attested() < height {
		if err := s.Attest(recordAt(s.Attested()+1, "signed")); err != nil {
			return err
		}
	}
	return nil
}

// fill commits scripted blocks up to a height, and lets each checkpoint finish.
func fill(t testing.TB, s *Store, height uint64) {
	t.Helper()
	for s.Height() < height {
		must(t, commitScripted(s))
		<-s.checkpointing
	}
}

func differs(got kv.Reader, want kv.Memory) error {
	for i := range scriptKeys {
		if key := scriptKey(i); !bytes.Equal(got.Get(key), want.Get(key)) ||
			(got.Get(key) == nil) != (want.Get(key) == nil) {
			return fmt.Errorf("%s is %q, want %q", key, got.Get(key), want.Get(key))
		}
	}
	return nil
}

// checkScripted checks a store that was just opened: its state and every record.
func checkScripted(t testing.TB, s *Store, leastHeight uint64) {
	t.Helper()
	checkScriptedAfter(t, s, leastHeight, 0)
}

func checkScriptedAfter(t testing.TB, s *Store, leastHeight, forgotten uint64) {
	t.Helper()
	if s.Height() < leastHeight {
		t.Fatalf("block %d was committed, and the store is at %d", leastHeight, s.Height())
	}
	final := s.Final()
	defer final.Release()
	must(t, differs(final, scriptedState(s.Height())))
	for _, record := range s.Unattested() {
		if string(record.GetAttestation()) != "unsigned" {
			t.Fatalf("block %d came back with %q", record.GetHeight(), record.GetAttestation())
		}
		record.Attestation = []byte("signed")
		must(t, s.Attest(record))
	}
	for h := forgotten + 1; h <= s.Height(); h++ {
		record, err := s.Block(h)
		must(t, err)
		if want := recordAt(h, "signed"); !bytes.Equal(record.GetLogs(), want.GetLogs()) ||
			string(record.GetAttestation()) != "signed" {
			t.Fatalf("block %d is %v", h, record)
		}
	}
}
