package spare

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"weak"
)

func TestABufferHasOneOwnerAtATime(t *testing.T) {
	var owners sync.WaitGroup
	for owner := range byte(8) {
		owners.Go(func() {
			for _, length := range []int{
				0, 1, smallBytes, smallBytes + 1, LargeBytes, LargeBytes + 1, 2 * LargeBytes, 2*LargeBytes + 1,
			} {
				Put(make([]byte, length))
				buffer, own := Get(length), bytes.Repeat([]byte{owner}, length)
				copy(buffer, own)
				if runtime.GC(); !bytes.Equal(buffer, own) {
					t.Errorf("a buffer of %d bytes has another length, or another's bytes", length)
				}
				Put(buffer)
			}
		})
	}
	owners.Wait()
}

func TestALargeBufferServesAnyThread(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	seen := map[*byte]bool{}
	for range 100 {
		buffer, done := Get(1<<20+100), make(chan struct{})
		if seen[&buffer[0]] = true; len(seen) > 1 || cap(buffer) >= 2<<20 {
			t.Fatalf("one piece at a time has taken %d buffers of %d bytes", len(seen), cap(buffer))
		}
		go func() {
			Put(buffer)
			close(done)
		}()
		<-done
	}
}

func TestAnIdleBufferIsCollected(t *testing.T) {
	buffer := Get(LargeBytes)
	idle := weak.Make(&buffer[0])
	Put(buffer)
	runtime.GC()
	if runtime.GC(); idle.Value() != nil {
		t.Error("it has outlasted two collections")
	}
}
