//go:build linux

package signing_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestASignalEndsASignerThatHangsInItsLogin(t *testing.T) {
	t.Parallel()
	hsm := hsmtest.New(t, "keys")
	for _, command := range []string{"serve", "keys"} {
		pipe := filepath.Join(hsm.Dir, command+".pin")
		cmd := hsm.Signer(command, "keys").Command(command, "--pin-file", pipe)
		var said strings.Builder
		cmd.Stderr = &said
		if err := errors.Join(syscall.Mkfifo(pipe, 0o600), cmd.Start()); err != nil {
			t.Fatal(err)
		}
		silent, err := os.OpenFile(pipe, os.O_WRONLY, 0) // It opens once the signer reads.
		if err == nil {
			err = cmd.Process.Signal(syscall.SIGTERM)
		}
		hung := time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() })
		_ = cmd.Wait()
		if err = errors.Join(err, silent.Close()); !hung.Stop() || err != nil {
			t.Errorf("%s has outlasted the signal: %v, %s", command, err, &said)
		}
	}
}
