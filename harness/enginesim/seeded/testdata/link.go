package seeded

import (
	"net"
	"runtime"
)

func init() {
	run = func(seed uint64, dial Dial, main func()) {
		net.SeededDial = dial
		runtime.SeededBegin(seed)
		done := false
		go func() {
			main()
			done = true
		}()
		for !done {
			runtime.SeededStep()
		}
	}
	current, hold, skew = runtime.SeededProcess, runtime.SeededHold, runtime.SeededSkew
}
