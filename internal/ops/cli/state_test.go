package cli_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// listing gives each file under a directory with the time of its last change.
func listing(o *testnet.Operator, dir string) (files []string) {
	o.Must(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			files = append(files, path+" "+info.ModTime().String())
		}
		return err
	}))
	return files
}

func TestANodeWithAStateDirectoryLeavesItsKeysAlone(t *testing.T) {
	for engine, flags := range map[string][]string{"sim": nil, "comet": {"--engine", "comet", "--validators", "1"}} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, flags...)
			o.Expect("call port/echo customs/echo --key before", 0, "executed")
			o.Stop("port.node0")
			keys, state := o.Layout.ProcessKeys("port.node0"), filepath.Join(t.TempDir(), "state")
			o.Must(os.Symlink(state, filepath.Join(keys, "state")))
			o.Expect("ledger port.node0", 1, "state directory of port.node0 cannot be read", "mount or bring")
			o.Must(os.Mkdir(state, 0o700))

			_, refusal, _ := o.Try("ledger", "port.node0")
			remedy := regexp.MustCompile("mv [^`]+watermark[^`]+").FindString(refusal)
			if remedy == "" {
				t.Fatalf("the watermark beside the keys was not named: %s", refusal)
			}
			o.Must(exec.CommandContext(t.Context(), "sh", "-c", remedy).Run())
			before := listing(o, keys)
			o.Start()
			o.Eventually("call port/echo customs/echo --key after", "index 2", "executed")
			o.Stop("port.node0")
			if after := listing(o, keys); !slices.Equal(before, after) {
				t.Errorf("the keys were %q, and are now %q", before, after)
			}

			// The watermark still guards the keys from where it now is.
			o.Expect("ledger port.node0 --data "+t.TempDir(), 1, "block")
		})
	}
}
