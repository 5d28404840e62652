//go:build linux

package signing_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/hsmtest"
)

func TestASignerNeverSpendsATokensLastTry(t *testing.T) {
	t.Parallel()
	hsm := hsmtest.New(t, "keys")
	module, wrong := filepath.Join(hsm.Dir, "module.so"), filepath.Join(hsm.Dir, "wrong")
	if said, err := exec.Command("gcc", "-shared", "-fPIC", "-DMODULE="+strconv.Quote(hsmtest.Module), "-o", module,
		"testdata/final_try.c").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	} else if err := os.WriteFile(wrong, []byte("135790"), 0o600); err != nil {
		t.Fatal(err)
	}
	said, err := hsm.Signer("a", "keys").Command("keys", "--module", module, "--pin-file", wrong).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "would lock it") {
		t.Errorf("%v: %s", err, said)
	}
}
