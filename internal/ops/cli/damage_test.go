package cli_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// scratch flips a bit of a block in the first file of a stopped node's history.
func scratch(o *testnet.Operator, node string, height uint64) {
	o.Helper()
	path := filepath.Join(o.Layout.NodeData(node), "history")
	offsets := readFile(o, filepath.Join(o.Layout.NodeData(node), "offsets"))
	frames := []byte(readFile(o, path))
	frames[binary.BigEndian.Uint64([]byte(offsets[8*(height-1):]))-1] ^= 1
	o.Must(os.WriteFile(path, frames, 0o600))
}

func TestR19PeersLearnANewKeyThoughAnOldRotationIsDamaged(t *testing.T) {
	o := testnet.Running(t)
	var rotated struct{ Changes []struct{ Height uint64 } }
	o.Decode(o.OK("admin", "rotate", "port", "--json"), &rotated)
	// A start would mend the block from the log, so the calls go on until that file is gone.
	files, err := filepath.Glob(filepath.Join(o.Layout.NodeData("port.node0"), "log-*"))
	o.Must(err)
	payload := filepath.Join(t.TempDir(), "payload")
	o.Must(os.WriteFile(payload, make([]byte, 256<<10), 0o600))
	for ; err == nil && !t.Failed(); _, err = os.Stat(files[len(files)-1]) {
		var calling sync.WaitGroup
		for range 8 {
			calling.Go(func() {
				if _, stderr, code := o.Try("call", "port/echo", "customs/echo", "--payload-file", payload); code != 0 {
					t.Error(stderr)
				}
			})
		}
		calling.Wait()
	}
	o.Stop("port.node0")
	scratch(o, "port.node0", rotated.Changes[0].Height)
	o.Start("port.node0")
	o.Eventually("admin reencrypt port", "final at height")
	o.Expect("call port/echo customs/echo hello", 0, "executed")
	logs(o, "port.node0", "cannot fetch a block that the node needs")
}
