package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Each program that the script can find only prints its command line. check-package runs the real ones, as root.
func TestThePackageDoesNothingAsRootInsideItsUsersHome(t *testing.T) {
	programs := t.TempDir()
	for name := range strings.FieldsSeq("adduser addgroup install chown chmod mkdir setpriv systemctl") {
		if err := os.Symlink("/bin/echo", filepath.Join(programs, name)); err != nil {
			t.Fatal(err)
		}
	}
	script := exec.CommandContext(t.Context(), "/bin/sh", "debian/postinst", "configure")
	script.Env = []string{"PATH=" + programs}
	commands, err := script.CombinedOutput()
	if err != nil || !strings.Contains(string(commands), "/var/lib/ferry/keys/processes") {
		t.Fatalf("the script ended with %v after:\n%s", err, commands)
	}
	for command := range strings.Lines(string(commands)) {
		if strings.Contains(command, "/var/lib/ferry/") && !strings.HasPrefix(command, "--reuid ferry --regid ferry ") {
			t.Errorf("root follows the user's links in: %s", command)
		}
	}
}
