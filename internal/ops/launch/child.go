package launch

import (
	"fmt"
	"io"
	"os"
)

const (
	childVariable = "FERRY_LAUNCHED"
	readyPrefix   = "ready "
)

// IsChild reports whether this process was started by a Group. A test binary that launches itself
// checks it in TestMain, and runs the command line in place of its tests.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// WatchParent calls gone if this process's Group goes away. The watch lasts as long as the process.
func WatchParent(gone func()) {
	if IsChild() {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			gone()
		}()
	}
}

// ReportReady tells this process's Group, if it has one, that it serves.
func ReportReady(telemetryAddress string) {
	if IsChild() {
		fmt.Println(readyPrefix + telemetryAddress)
	}
}
