package wake

// deepBytes is a little under what a goroutine uses that answers a request, runs a block, stores one or sends it to a
// bucket.
const deepBytes = 12 << 10

// touched is never set. The frame needs its room all the same, and is not cleared.
var touched bool

// Deepen is the first call of a short goroutine that will need a deep stack. The runtime would double it three times on
// the way down, and each time adjust every frame. Here it grows once, while it has none.
//
//go:noinline
func Deepen() {
	if touched {
		var room [deepBytes]byte
		keep(room[:])
	}
}

//go:noinline
func keep([]byte) {}
