//go:build !linux

package handlers

import "time"

// thread counts as always on a core, so a run takes as long as it lasts.
type thread struct{}

var processStart = time.Now()

func thisThread() thread { return thread{} }

func (thread) cpuTime() time.Duration { return time.Since(processStart) }

func (thread) heldUp() bool { return false }

func interruptions() int64 { return 0 }
