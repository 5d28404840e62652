package offer

import "time"

// ReadWait is how long the gateway must let a read take.
const ReadWait = 3 * time.Second

const (
	firstStride = 256
	leastStride = 16
	// A read that is quicker than quickRead may be strideGrowth times as large, and still end within ReadWait.
	quickRead    = ReadWait / 8
	strideGrowth = 4
	slowRead     = ReadWait / 2
)

// A stride is how many pairs and calls one read asks for. What each costs differs a thousandfold between a node with
// its own state and an adapter to a distant one, so it is learnt from the reads.
type stride uint64

// learn takes the time that a read of so many took, and reports whether the next may be larger.
func (s *stride) learn(items uint64, took time.Duration) (grown bool) {
	switch {
	case took > slowRead:
		*s = max(stride(items)/2, leastStride)
	case took < quickRead && stride(items)*strideGrowth > *s:
		*s = stride(items) * strideGrowth
		return true
	}
	return false
}
