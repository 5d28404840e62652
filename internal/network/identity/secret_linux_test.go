package identity_test

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A limit on the size of files, in a process of its own, stands for a full disk.
func TestASecretThatCannotBeWrittenLeavesNoFile(t *testing.T) {
	const variable = "FERRY_TEST_SECRET"
	if path := os.Getenv(variable); path != "" {
		signal.Ignore(syscall.SIGXFSZ)
		must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 10, Max: 10}))
		if _, err := identity.CreateKey(path); !errors.Is(err, syscall.EFBIG) {
			t.Fatalf("got %v", err)
		}
		return
	}
	path := filepath.Join(t.TempDir(), "a.key")
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+path)
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if left, err := os.ReadDir(filepath.Dir(path)); len(left) > 0 || err != nil {
		t.Fatalf("the directory has %v, %v", left, err)
	}
}

func TestACopyOfASecretThatACrashLeftIsDeleted(t *testing.T) {
	dir := t.TempDir()
	left, yesterday := filepath.Join(dir, ".unfinished-1"), time.Now().Add(-24*time.Hour)
	must(t, os.WriteFile(left, []byte("secret"), 0o600))
	must(t, os.Chtimes(left, yesterday, yesterday))
	must(t, identity.WriteSecret(filepath.Join(dir, "next"), nil))
	if files, _ := os.ReadDir(dir); len(files) != 1 || files[0].Name() != "next" {
		t.Fatalf("the directory has %v", files)
	}
}

func TestWhatRootWritesBelongsToTheOwnerOfItsPlace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const user = 4321
	dir := t.TempDir()
	must(t, os.Chown(dir, user, user))
	key, adminKey := filepath.Join(dir, "node", "validators", "a.key"), filepath.Join(dir, "admin.key")
	must(t, identity.WriteKey(key, identity.NewKey()))
	must(t, os.WriteFile(adminKey, []byte("root's"), 0o600))
	pending, err := identity.Propose(adminKey, []byte("root's too"))
	must(t, err)
	for path, want := range map[string]uint32{key: user, filepath.Dir(key): user, dir + "/node": user, pending: 0} {
		info, err := os.Stat(path)
		must(t, err)
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != want || owner.Gid != want {
			t.Errorf("%s belongs to %d:%d, want %d", path, owner.Uid, owner.Gid, want)
		}
	}
}

func TestASecretThatItsGroupMayWriteIsReadOnlyInAVolumeOfKubernetes(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	must(t, os.WriteFile(path, []byte("secret"), 0o600))
	must(t, os.Chmod(path, 0o660))
	if _, err := identity.ReadSecret(path); err == nil {
		t.Error("it was read in an ordinary directory")
	}
	must(t, os.Chmod(dir, os.ModeSetgid|0o770))
	_, err := identity.ReadSecret(path)
	must(t, err)
}
