package runtime

// A run borrows the clock and timers of a synctest bubble, and schedules the bubble's goroutines itself.

const (
	seededStartNs = 1_800_000_000e9
	// Time passes with each look at the clock, so that a loop which waits for a moment reaches it, and with each turn
	// that a goroutine takes.
	seededLookNs = 100
	seededTurnNs = 1000
	// seededDallyNs is the longest that one goroutine falls behind the rest of its process.
	seededDallyNs = 5_000_000
)

var seeded struct {
	bubble   *synctestBubble
	random   uint64
	channels uintptr
	// The first count of runnable wait for a turn.
	runnable  [1 << 16]guintptr
	count     int
	processes [1 << 12]struct {
		held    bool
		waiting gList
		skew    int64
	}
}

// SeededBegin makes its caller the root of a run, and all goroutines that it starts part of that run.
func SeededBegin(seed uint64) {
	// A bubble that stays active never wakes its root by itself.
	getg().bubble = &synctestBubble{id: 1, total: 1, running: 1, active: 1, root: getg(), now: seededStartNs}
	seeded.bubble, seeded.random = getg().bubble, seed
}

// SeededStep is for the root. It moves the clock if nothing can run, fires the timers that are due, and returns when
// seededNext has nothing to offer.
func SeededStep() {
	bubble := seeded.bubble
	if seeded.count == 0 {
		if bubble.timers.wakeTime() == 0 {
			throw("every goroutine of the simulation is blocked for good")
		}
		bubble.now = max(bubble.now, bubble.timers.wakeTime())
	}
	systemstack(func() { bubble.timers.check(bubble.now, bubble) })
	Gosched()
}

// seededRandom is SplitMix64.
//
//go:nosplit
func seededRandom() uint64 {
	seeded.random += 0x9e3779b97f4a7c15
	z := seeded.random
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// seededTake takes a goroutine that has become runnable, if it belongs to the run.
func seededTake(gp *g) bool {
	if gp.bubble == nil || gp == gp.bubble.root {
		return false
	}
	if seeded.count == len(seeded.runnable) {
		throw("the simulation has too many runnable goroutines")
	}
	seeded.runnable[seeded.count].set(gp)
	seeded.count++
	return true
}

// seededNext draws the goroutine to run, unless a timer is due or none is runnable.
func seededNext() *g {
	for seeded.bubble != nil && seeded.count > 0 {
		if due := seeded.bubble.timers.wakeTime(); due != 0 && due <= seeded.bubble.now {
			break
		}
		drawn := seededRandom() % uint64(seeded.count)
		gp := seeded.runnable[drawn].ptr()
		seeded.count--
		seeded.runnable[drawn] = seeded.runnable[seeded.count]
		if process := &seeded.processes[gp.process]; process.held {
			process.waiting.push(gp)
			continue
		}
		seeded.bubble.now += seededTurnNs
		return gp
	}
	return nil
}

// seededDally stands in for preemption. It is called only where a goroutine might have blocked anyway.
func seededDally() {
	if getg().bubble == nil {
		return
	}
	switch draw := seededRandom(); {
	case draw%512 == 0:
		timeSleep(int64(draw >> 32 % seededDallyNs))
	case draw%8 == 0:
		Gosched()
	}
}

// seededNames numbers the addresses that have been hashed. Nothing is collected, so none is used again.
var seededNames struct {
	count uint64
	slots [1 << 20]struct{ address, name uint64 }
}

// seededName stands in for a map's key of eight bytes. Addresses differ from run to run, but the order in which they
// are first hashed does not.
func seededName(key uint64) uint64 {
	if !inheap(uintptr(key)) {
		return key
	}
	size := uint64(len(seededNames.slots))
	for at := key * 0x9e3779b97f4a7c15 >> 32 % size; seededNames.count < size/2; at = (at + 1) % size {
		slot := &seededNames.slots[at]
		if slot.address == 0 {
			seededNames.count++
			slot.address, slot.name = key, seededNames.count
		}
		if slot.address == key {
			return slot.name
		}
	}
	throw("the simulation has too many pointers as keys of maps")
	return 0
}

func seededNow() (sec int64, nsec int32, mono int64) {
	seeded.bubble.now += seededLookNs
	wall := seeded.bubble.now + seeded.processes[getg().process].skew
	return wall / 1e9, int32(wall % 1e9), seeded.bubble.now
}

func SeededProcess() *int32 { return &getg().process }

func SeededSkew(process int32, nanoseconds int64) { seeded.processes[process].skew = nanoseconds }

func SeededHold(process int32, held bool) {
	p := &seeded.processes[process]
	p.held = held
	for !held && !p.waiting.empty() {
		seededTake(p.waiting.pop())
	}
}
