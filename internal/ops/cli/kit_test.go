package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAKitHasWhatCannotBeMadeAgainAndNothingThatAges(t *testing.T) {
	t.Parallel()
	o, kits, state := testnet.New(t), t.TempDir(), t.TempDir()
	o.OK("member", "init", "port", "--engine", "comet", "--validators", "2", "--relays", "1", "--archive", t.TempDir())
	o.OK("member", "assemble", filepath.Join(o.Layout.Dir, "port.member.toml"))
	o.Must(os.Symlink(state, filepath.Join(o.Layout.ProcessKeys("port.node0"), "state")))
	const moved = "the place to which the archive has moved"
	for _, path := range []string{
		filepath.Join(state, "archive.json"), o.Layout.Watermark("port.node0"), o.Layout.Watermark("port.node1"),
		filepath.Join(o.Layout.DecryptionKeys("port.node1"), "1.key"), o.Layout.SeenFile("port.gateway0"),
		o.Layout.AnchorFile("port"),
	} {
		o.Must(os.MkdirAll(filepath.Dir(path), 0o700))
		o.Must(os.WriteFile(path, []byte(moved), 0o600))
	}
	tar := func(args ...string) string {
		said, err := exec.CommandContext(t.Context(), "tar", args...).Output()
		o.Must(err)
		return string(said)
	}
	has := func(kit string, want ...string) {
		t.Helper()
		got := slices.DeleteFunc(strings.Fields(tar("-tf", kit)),
			func(path string) bool { return strings.HasSuffix(path, "/") })
		want = append(want, "network.records/port.anchor", "network.toml")
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Errorf("the kit has\n%s\nand should have\n%s", got, want)
		}
	}
	node := func(i int) []string {
		l := o.Network().Ledger("port")
		dir := "keys/processes/" + l.Nodes[i].Name
		return []string{
			dir + "/archive.json", dir + "/identity.key", dir + "/validators/" + l.Validators[i].String() + ".key",
		}
	}

	one, whole := filepath.Join(kits, "one.tar"), filepath.Join(kits, "whole.tar")
	o.Expect("kit "+one+" port.node0", 0, "Other kits must have the keys of port.node1, port.gateway0, port.relay-0.")
	has(one, node(0)...)
	if got := tar("-xOf", one, node(0)[0]); got != moved {
		t.Errorf("the kit has the archive from before its move: %s", got)
	}
	o.Expect("kit "+whole, 0)
	has(whole, slices.Concat(node(0), node(1), []string{
		"certs/port.gateway0.pem", "keys/ledgers/port/admin.key", "keys/ledgers/port/tokens/app.token",
		"keys/members/port/record.key", "keys/processes/port.gateway0/identity.key",
		"keys/processes/port.relay-0/identity.key",
	})...)
	if info, err := os.Stat(whole); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the kit is not private: %v, %v", info, err)
	}

	other := filepath.Join(kits, "other.tar")
	o.Expect("kit "+one, 1, "may have the only copy of a key")
	has(one, node(0)...)
	unmounted := filepath.Join(kits, "unmounted")
	if o.Expect("kit "+filepath.Join(unmounted, "a.tar"), 1, "mount"); netfile.Has(unmounted) {
		t.Error("the kit has gone to this machine's own disk")
	}
	o.Expect("kit "+other+" port.node9", 1, `no process "port.node9"`)
	o.Expect("kit "+other+" --keys "+t.TempDir(), 1, "holds no key")
	o.Must(os.WriteFile(o.Layout.ProcessKey("port.node1"), []byte("damaged"), 0o600))
	o.Expect("kit "+other, 1, "the key of port.node1")
}

func TestAKitSaysWhichOfItsKeysAreInAnHSM(t *testing.T) {
	t.Parallel()
	o, kits := testnet.New(t), t.TempDir()
	o.OK("init", "--engine", "comet")
	if said := o.OK("kit", filepath.Join(kits, "files.tar")); strings.Contains(said, "public half") {
		t.Errorf("no key is in an HSM, but:\n%s", said)
	}
	l := o.Network().Ledger("port")
	validator := filepath.Join("keys/processes/port.node1/validators", l.Validators[1].String()+".key")
	o.Must(os.WriteFile(filepath.Join(o.Layout.Dir, validator), signer.Validator.File(l.Validators[1]), 0o600))
	o.Must(os.WriteFile(o.Layout.AdminKey("port"), signer.Admin.File(identity.Public(identity.NewKey())), 0o600))
	o.Expect("kit "+filepath.Join(kits, "outside.tar"), 0,
		"only the public half of these keys, so back up their HSM too: keys/ledgers/port/admin.key "+validator+" Keep")
}

func TestAKitHasTheKeyOfAProcessThatThisMachinesRecordsLack(t *testing.T) {
	t.Parallel()
	o, kit := testnet.New(t), filepath.Join(t.TempDir(), "kit.tar")
	o.OK("init")
	o.Must(os.RemoveAll(o.Layout.Keys))
	o.Must(identity.WriteSecret(o.Layout.ProcessKey("port.relay-7"), []byte("its only copy")))
	o.Expect("kit "+kit, 0, "the keys of port.relay-7")
	const path = "keys/processes/port.relay-7/identity.key"
	got, err := exec.CommandContext(t.Context(), "tar", "-xOf", kit, path).Output()
	if err != nil || string(got) != "its only copy" {
		t.Errorf("the kit has %q: %v", got, err)
	}
}
