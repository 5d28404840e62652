package process

import (
	"os"
	"strconv"
)

// A node that starts afresh by itself has run on its data without a break. It has no more reason to ask the other
// members for later blocks than it had a moment before, and they may be out of reach.

// lifeVariable then has the id of the process, which no other start keeps. No disk holds it, and so no backup.
const lifeVariable = "FERRY_SAME_LIFE"

// serving is Ready for an engine that has heard its witnesses.
func (p *process) serving(on bool) {
	if on && !p.served.Swap(true) {
		pulse(traceOf(p))
	}
	p.Ready(on)
}

// passOnLife returns the environment in which the node starts afresh.
func passOnLife(p *process) []string {
	if !p.served.Load() {
		return os.Environ()
	}
	return append(os.Environ(), lifeVariable+"="+strconv.Itoa(os.Getpid()))
}

// takeUpLife spares such a start its wait for the members. They are still asked, a proof still stops the node, and a
// doubt about them goes on.
func takeUpLife(p *process) {
	same := os.Getenv(lifeVariable) == strconv.Itoa(os.Getpid())
	_ = os.Unsetenv(lifeVariable) // fails only for a bad name
	if same {
		p.Latest.sameLife.Store(true)
		p.served.Store(true)
	}
}
