package comet

import (
	"slices"
	"time"
)

// freshness keeps transactions out of a block whose time is stale. A block's time is when the block
// before it was agreed, so after a halt or an idle spell a call saved in it could be born expired.
//
// It goes by a block's age: how far this node's clock is past the block's time.
type freshness struct {
	interval time.Duration
	// ages are those of the last blocks that this node voted on. The least shows a clock that is ahead.
	ages [8]time.Duration
	// refreshed means that the last block was made only to bring block time up to date.
	refreshed bool
	// objected means that this node has turned down a proposal for the next block.
	objected bool
}

// stale reports whether a block of this age must stay empty. It is never true twice running, so slow
// agreement cannot keep every block empty.
func (f *freshness) stale(age time.Duration) bool { return f.over(age, 1) }

// objects reports whether to vote against transactions in a block of this age. It leaves the proposer
// as much again, and says so once a height, because validators that kept disagreeing could halt the ledger.
func (f *freshness) objects(age time.Duration) bool {
	objects := !f.objected && f.over(age, 2)
	f.objected = f.objected || objects
	return objects
}

func (f *freshness) over(age, times time.Duration) bool {
	ahead := max(slices.Min(f.ages[:])-f.interval, 0)
	return !f.refreshed && age > ahead+times*(2*f.interval+time.Second)
}

// voted records the age of a decided block when this node took it up.
func (f *freshness) voted(age time.Duration) {
	copy(f.ages[1:], f.ages[:])
	f.ages[0] = age
}

func (f *freshness) decided(refresh bool) { f.refreshed, f.objected = refresh, false }
