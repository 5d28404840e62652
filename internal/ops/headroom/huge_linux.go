package headroom

import (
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
func useHugePages() {
	var object strings.Builder // Unlike make, its Grow does not clear the memory.
	object.Grow(hugeBytes)
	object.WriteByte(0)
	// A kernel with no huge pages refuses, which costs only CPU.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(object.String()), hugeBytes), unix.MADV_HUGEPAGE)
	object.Reset()
	debug.FreeOSMemory()
}
