package pgtest

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAKilledServerLeavesNoSharedMemory(t *testing.T) {
	s := New(t)
	id, made := s.segment()
	var segment unix.SysvShmDesc
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); !made || err != nil {
		t.Fatalf("the running server's segment is not found: %v", err)
	}
	s.Kill()
	// A removed segment stays, with no key, until the last dying process lets go of it.
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); err == nil && segment.Perm.Key != unix.IPC_PRIVATE {
		t.Errorf("the segment %d is left", id)
	}
	s.Start()
}
