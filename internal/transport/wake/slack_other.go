//go:build !linux

package wake

// SlowMonitor changes nothing: only Linux lets a process say how late its sleeps may end.
func SlowMonitor() {}

// SetAlone does nothing either.
func SetAlone(bool) {}
