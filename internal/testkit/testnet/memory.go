package testnet

import (
	"errors"
	"log"
	"os"
	"path/filepath"
	"runtime"

	"tidewater.example/ferry/internal/network/identity"
)

const memoryVariable = "FERRY_MEMORY"

// withOwnMemory gives a package's nodes a machine's memory of their own. Each start lists that directory, so starts
// would grow slow with all the traces that earlier runs had left.
func withOwnMemory(run func() int) int {
	root := ""
	if runtime.GOOS == "linux" {
		root = "/dev/shm"
	}
	dir, err := os.MkdirTemp(root, "ferry-test")
	// Some nodes run as another user.
	if err = errors.Join(err, os.Chmod(dir, os.ModeSticky|0o777), os.Setenv(memoryVariable, dir)); err != nil {
		log.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	return run()
}

// Traces lists what the machine remembers of the node with a key.
func Traces(key identity.PublicKey) []string {
	traces, _ := filepath.Glob(filepath.Join(os.Getenv(memoryVariable), "ferry-*", key.String()+"-*"))
	return traces
}
