package wake

// deepBytes is a little under what a goroutine uses that runs a block, stores one or sends it to a bucket.
const deepBytes = 12 << 10

// Deepen is the first call of a short goroutine that will need a deep stack. The runtime would double it three times on
// the way down, and each time adjust every frame. Here it grows once, while it has none.
//
//go:noinline
func Deepen() {
	var room [deepBytes]byte
	keep(room[:])
}

//go:noinline
func keep([]byte) {}
