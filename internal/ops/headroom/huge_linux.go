package headroom

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeBytes holds a usual ledger's heap. It is address space, and takes memory only as the heap grows into it.
const hugeBytes = 512 << 20

// useHugePages asks for 2 MiB pages, which many kernels give only on request. Go has no setting for that, and
// maps its heap piece by piece as it grows, which would undo the request. But it never unmaps, and allocates
// from the lowest address. So the heap is grown once, by an object that is advised and then freed untouched.
// The heap so far lies below that object, and is what the process will go on using most, so it is advised too.
func useHugePages() {
	var before runtime.MemStats
	runtime.ReadMemStats(&before)
	var object strings.Builder // Unlike make, its Grow does not clear the memory.
	object.Grow(hugeBytes)
	object.WriteByte(0)
	below := uintptr(before.HeapSys + before.StackSys)
	start := (uintptr(unsafe.Pointer(unsafe.StringData(object.String()))) - below) &^ uintptr(os.Getpagesize()-1)
	// The kernel skips what is not mapped. One with no huge pages refuses, which costs only CPU.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, below+hugeBytes, unix.MADV_HUGEPAGE)
	object.Reset()
	debug.FreeOSMemory()
}
