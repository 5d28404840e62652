package keyring_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/host/keyring"
)

func TestR19AKeyThatAPeerWillNotTakeIsReplacedEverMoreRarely(t *testing.T) {
	ring, now := open(t, keyring.Config{}), time.Now()
	for _, want := range []int{10, 20, 40} {
		ring.SetTip(ring.Propose(), false)
		// One that opens shows that the peer has the key after all.
		for range 100 {
			now = now.Add(time.Second)
			ring.Misaddressed("peer", now)
			ring.Opened("peer")
		}
		seconds := 0
		for ; !ring.Misaddressed("peer", now) && seconds < 100; seconds++ {
			now = now.Add(time.Second)
		}
		if seconds != want || !ring.Wanted() {
			t.Fatalf("the key was kept for %d s, want %d", seconds, want)
		}
	}
}
