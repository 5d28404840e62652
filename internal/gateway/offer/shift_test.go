package offer

import (
	"testing"

	"tidewater.example/ferry/internal/wire/txn"
)

func TestAStreamThatLosesAHeldBatonStandsByW2(t *testing.T) {
	const maxQuietBlocks = 2
	waited := func(since, height uint64) bool { return height >= since+maxQuietBlocks }
	var s shift
	s.follow(txn.Baton{}, 1, 2, waited)
	s.used = true
	s.follow(txn.Baton{Holder: s.Shift, Version: 1}, 2, 4, waited)
	taken := txn.Baton{Holder: txn.Baton{Version: 1}.Begin(6), Version: 2}
	for range 2 {
		if s.follow(taken, 3, 8, waited) {
			t.Fatal("it makes offers in the block in which another copy took its baton")
		}
	}
	if !s.follow(taken, 3+maxQuietBlocks, 8, waited) {
		t.Error("it makes no offers though the other copy has fallen silent")
	}
}
