package wake

import (
	"hash/crc32"
	"sync/atomic"
	"time"
)

// Waking an idle process costs more than most of its chores do. So whatever it must do by the clock, it does at one
// beat.

// Beat is the time between two beats.
const Beat = 2 * time.Second

// Settle leaves the cores to a block's deliveries and outcomes. All the chores that follow a block wait for as long,
// and so share a wake-up.
const Settle = 25 * time.Millisecond

var phase atomic.Int64

// BeatWith has this process's beats fall with those of all that give the same name, so that what they send each other
// then finds them awake. Other names have other moments.
func BeatWith(name string) { phase.Store(int64(crc32.ChecksumIEEE([]byte(name)))) }

// BeatAfter returns the first beat after a moment, with that moment's monotonic reading.
func BeatAfter(moment time.Time) time.Time {
	return moment.Add(Beat - time.Duration(moment.UnixNano()+phase.Load())%Beat)
}

// NextBeat is the time until the next beat.
func NextBeat() time.Duration {
	now := time.Now()
	return BeatAfter(now).Sub(now)
}
