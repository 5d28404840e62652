//go:build unix

package listen

import (
	"math"
	"syscall"
)

// Descriptors returns how many files the process may have open.
func Descriptors() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, math.MaxInt32))
}
