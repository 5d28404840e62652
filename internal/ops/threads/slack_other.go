//go:build !linux

package threads

// Slacken changes nothing: only Linux lets a process say how late its sleeps may end.
func Slacken() {}
