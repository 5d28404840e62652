package comet

// HurryWatchdog is for a process that runs one test.
func HurryWatchdog() { stuckBeats = 3 }
