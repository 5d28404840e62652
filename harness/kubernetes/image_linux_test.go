package kubernetes_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// A container engine gives a new volume the owner of the directory that it covers, so this holds with volumes too.
func TestTheImagesUserMayWriteToItsDirectoriesAndToNothingElse(t *testing.T) {
	need.Tool(t, os.Geteuid() == 0, "run as root, which may change a process's root")
	o := testnet.New(t)
	need.Program(o, "umoci")
	deploy, err := filepath.Abs("../../deploy")
	o.Must(err)
	const user = 65532
	unpacked := (&cluster{o, o.TempDir()}).unpackImage(deploy)
	for _, c := range []struct {
		line  string
		works bool
	}{
		{"init", true}, {"kit /tmp/kit.tar", true}, {"kit /srv/ferry/kit.tar", true},
		{"kit /usr/bin/kit.tar", false}, {"kit /etc/ssl/certs/kit.tar", false}, {"kit /var/lib/kit.tar", false},
	} {
		cmd := exec.CommandContext(t.Context(), "/usr/bin/ferry", strings.Fields(c.line)...)
		cmd.Dir, cmd.Env = "/", []string{"FERRY_DIR=/var/lib/ferry"}
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Chroot: unpacked.root, Credential: &syscall.Credential{Uid: user, Gid: user},
		}
		said, err := cmd.CombinedOutput()
		if c.works && err != nil || !c.works && !strings.Contains(string(said), "permission denied") {
			t.Errorf("ferry %s: %v\n%s", c.line, err, said)
		}
	}
}
