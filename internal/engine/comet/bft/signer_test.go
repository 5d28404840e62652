package bft

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

func TestOnlyAVoteOfRound0LeavesWithoutItsSync(t *testing.T) {
	c := newCouncil(4)
	self := c.Turns[0]
	for _, test := range []struct {
		round int32
		want  error
	}{{0, nil}, {1, syscall.ENOSPC}} {
		dir, failing := t.TempDir(), false
		last := must(OpenLastSigned(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing && op.Kind == errorfs.OpFileSyncData && op.Path == filepath.Join(dir, "last-signed") {
				return syscall.ENOSPC
			}
			return nil
		})), dir))
		t.Cleanup(func() { _ = last.Close() })
		failing = true
		vote := c.vote(self, step(10, test.round, decide.Prevote), someBlock("one"))
		signed, err := NewSigner(last, c.Epoch, c.keys[self]).signVote(context.Background(), cometVote(vote).ToProto())
		if !errors.Is(err, test.want) || (signed.Signature == nil) != (err != nil) {
			t.Errorf("%+v gave %v and %v", test, signed, err)
		}
	}
}

func TestOnlyADamagedRecordOfVotesIsToBeDeleted(t *testing.T) {
	const advice = "delete that file"
	for _, name := range []string{signedFile, passedFile} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		if err := must(OpenLastSigned(vfs.Default, dir)).Close(); err != nil {
			t.Fatal(err)
		}
		for kind, fault := range map[errorfs.OpKind]error{
			errorfs.OpFileRead: syscall.EIO, errorfs.OpFileWriteAt: syscall.ENOSPC,
		} {
			_, err := OpenLastSigned(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && op.Path == path {
					return fault
				}
				return nil
			})), dir)
			if !errors.Is(err, fault) || strings.Contains(err.Error(), advice) {
				t.Errorf("a sound %s on a disk that says %q gave %v", name, fault, err)
			}
		}
		for _, size := range []int{len(must(os.ReadFile(path))), 1, 0} {
			if err := os.WriteFile(path, make([]byte, size), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := OpenLastSigned(vfs.Default, dir); err == nil || !strings.Contains(err.Error(), advice) {
				t.Errorf("a %s of %d zeros gave %v", name, size, err)
			}
		}
	}
}
