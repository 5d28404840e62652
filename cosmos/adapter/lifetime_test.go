package adapter

import (
	"testing"
	"time"
)

// offer gives a transaction again whenever it has expired, and returns the height at which one lives to wait its turn.
func offer(l *lifetimes, place string, height, queueBlocks int64) int64 {
	for {
		next := l.begin(place, height)
		if l.note(place, next); next.last >= height+queueBlocks {
			return height + queueBlocks
		}
		height = next.last + 1
	}
}

func TestALifetimeGrowsToOutlastABusyChainsQueue(t *testing.T) {
	const queue = 50
	l := newLifetimes(time.Second)
	height := offer(l, "first", 1, queue)
	if height > 4*queue {
		t.Errorf("the first transaction ran in block %d", height)
	}
	if next := offer(l, "second", height, queue); next != height+queue {
		t.Errorf("the second waited %d blocks", next-height)
	}
	if calm := l.begin("third", height+20*queue); calm.last-calm.made != leastLifeBlocks {
		t.Errorf("long afterwards a transaction has the life %v", calm)
	}
}

func TestTransactionsThatExpireTogetherDoubleTheLifetimeOnce(t *testing.T) {
	l := newLifetimes(time.Second)
	for _, height := range []int64{1, 2 + leastLifeBlocks} {
		for _, place := range []string{"a", "b", "c"} {
			l.note(place, l.begin(place, height))
		}
	}
	if next := l.begin("d", 10); next.last-next.made != 2*leastLifeBlocks {
		t.Errorf("a transaction has the life %v", next)
	}
}
