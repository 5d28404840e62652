package seeded

import (
	_ "embed" // for the files that the edits add
	"path/filepath"

	"tidewater.example/ferry/harness/overlay"
)

var (
	//go:embed testdata/runtime.go
	runtimeSource string
	//go:embed testdata/link.go
	linkSource string
)

// Edits are those that a build needs, given the directories of Go and of this module. Each closes one way by which
// chance or the real machine reaches a program.
func Edits(goRoot, module string) []overlay.Edit {
	replace := func(file, old, with string) overlay.Edit {
		return overlay.Edit{File: filepath.Join(goRoot, "src", file), Old: old, New: with}
	}
	after := func(file, old, more string) overlay.Edit { return replace(file, old, old+"\n"+more+"\n") }
	thread := filepath.Join(module, "internal", "host", "handlers", "thread_linux.go")
	return []overlay.Edit{
		{File: filepath.Join(module, "harness", "enginesim", "seeded", "link.go"), New: linkSource},
		replace("runtime/seeded.go", "", runtimeSource),

		// Who runs next. The monitor thread neither preempts, nor lets another goroutine run during a system call.
		after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if seededTake(gp) { return }"),
		after("runtime/proc.go", "func globrunqput(gp *g) {", "if seededTake(gp) { return }"),
		after("runtime/proc.go", "func findRunnable() (gp *g, inheritTime, tryWakeP bool) {",
			"if next := seededNext(); next != nil { return next, false, false }"),
		after("runtime/proc.go", "func retake(now int64) uint32 {", "return 0"),
		after("runtime/chan.go", "chansend(c, elem, true, sys.GetCallerPC())", "seededDally()"),
		after("runtime/select.go", "pc0 *uintptr, nsends, nrecvs int, block bool) (int, bool) {",
			"if block { seededDally() }"),

		// The order of maps. The hash has no random key, and depends on neither the processor nor an address.
		replace("runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"),
		after("runtime/alg.go", "func alginit() {",
			"for i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }; return"),
		replace("runtime/hash64.go", "a := r8(p)\n", "a := uintptr(seededName(uint64(r8(p))))\n"),

		// A select starts the timers of its channels in the order of their addresses.
		after("runtime/chan.go", "bubble   *synctestBubble", "serial uintptr"),
		after("runtime/chan.go", "c.dataqsiz = uint(size)", "seeded.channels++; c.serial = seeded.channels"),
		after("runtime/select.go", "func (c *hchan) sortkey() uintptr {", "return c.serial"),

		// Other chance. A new thread would take numbers from the one that makes the maps of packages' variables, and
		// protobuf varies its order of fields by a hash of the executable.
		replace("runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = 0"),
		after("os/executable.go", "func Executable() (string, error) {", `return "", ErrNotExist`),
		after("runtime/rand.go", "func rand() uint64 {", "if getg().bubble != nil { return seededRandom() }"),
		replace("runtime/select.go", "cheaprandn(", "randn("),
		replace("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededRandom())"),
		after("crypto/internal/sysrand/rand.go", "func Read(b []byte) {",
			"for i := range b { b[i] = byte(seededRandom()) }; return"),
		after("crypto/internal/sysrand/rand.go", "var firstUse atomic.Bool",
			"//go:linkname seededRandom runtime.rand\nfunc seededRandom() uint64"),

		// Time. A mutex reads the clock to decide whether a waiter starves.
		after("runtime/time.go", "func time_runtimeNow() (sec int64, nsec int32, mono int64) {",
			"if getg().bubble != nil { return seededNow() }"),
		after("runtime/sema.go", "func internal_sync_nanotime() int64 {", "return time_runtimeNano()"),

		// A handler takes simulated time by sleeping, whatever its real thread does meanwhile.
		{File: thread, Old: "cpuTime() time.Duration {", New: "cpuTime() time.Duration { return 0;"},
		{File: thread, Old: "return int64(usage.Nivcsw)", New: "return 0"},
		{File: thread, Old: "heldUp() bool {", New: "heldUp() bool { return false;"},

		// Processes.
		after("runtime/runtime2.go", "bubble  *synctestBubble", "process int32"),
		after("runtime/proc.go", "newg.bubble = callergp.bubble", "newg.process = callergp.process"),
		after("runtime/time.go", "type timer struct {", "process int32"),
		replace("runtime/time.go", "t.modify(when, period, f, arg, 0)",
			"t.process = getg().process; t.modify(when, period, f, arg, 0)"),
		after("runtime/time.go", "bubble.changegstatus(gp, _Gdead, _Grunning)", "gp.process = t.process"),

		// With no collector all memory is new, and small pages would cost a fifth of a run.
		replace("runtime/mem_linux.go", "if debug.disablethp != 0 {",
			"sysHugePageOS(v, n); if debug.disablethp != 0 {"),

		// The network.
		after("net/dial.go",
			"func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {",
			"return SeededDial(ctx, d, address)"),
		replace("net/seeded.go", "",
			"package net\nimport \"context\"\nvar SeededDial func(context.Context, *Dialer, string) (Conn, error)\n"),
	}
}
