package headroom

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTheHeapGrowsIntoHugePagesThatCostNothingBefore(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	// Freed memory at the heap's end must not have the runtime clear all of the object.
	runtime.KeepAlive(make([]byte, 8<<20))
	runtime.GC()
	earlier := make([]byte, 1<<20)
	before := mostKiBHeld(t)
	useHugePages()
	if more := mostKiBHeld(t) - before; more > 32<<10 {
		t.Errorf("the process held %d KiB more", more)
	}
	for name, object := range map[string][]byte{"an earlier": earlier, "a later": make([]byte, 32<<20)} {
		last := uintptr(unsafe.Pointer(&object[len(object)-1]))
		if flags := flagsOfMapping(t, last); !strings.Contains(flags, " hg") {
			t.Errorf("%s object is in a mapping with %q", name, flags)
		}
	}
}

func mostKiBHeld(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss
}

func flagsOfMapping(t *testing.T, address uintptr) string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	inside := false
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= address && address < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return line
		}
	}
	return ""
}
