//go:build !unix

package listen

import "math"

// Descriptors returns no useful bound: this system has none for a process.
func Descriptors() int { return math.MaxInt32 }
