package comet

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

func TestOnlyALazyVoteOfRound0LeavesWithoutItsSync(t *testing.T) {
	c := newCouncil(4)
	self := c.turns[0]
	for _, test := range []struct {
		lazy  bool
		round int32
		want  error
	}{{true, 0, nil}, {true, 1, syscall.ENOSPC}, {false, 0, syscall.ENOSPC}, {false, 1, syscall.ENOSPC}} {
		path, failing := filepath.Join(t.TempDir(), "last-signed"), false
		last := must(openLastSigned(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing && op.Kind == errorfs.OpFileSyncData && op.Path == path {
				return syscall.ENOSPC
			}
			return nil
		})), path))
		t.Cleanup(func() { _ = last.file.Close() })
		last.lazy.Store(test.lazy)
		failing = true
		vote := c.vote(self, step{10, test.round, cmtproto.PrevoteType}, someBlock("one"))
		signed, err := (&signer{last, c.epoch, c.keys[self]}).signVote(vote.ToProto())
		if !errors.Is(err, test.want) || (signed == nil) != (err != nil) {
			t.Errorf("%+v gave %v and %v", test, signed, err)
		}
	}
}
