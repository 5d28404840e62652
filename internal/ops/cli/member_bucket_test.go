package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// aBucket is named to commands that never reach it.
const aBucket = " --archive https://s3.example/b/p"

func TestNoCommandFoundsALedgerOffLoopbackWithoutABucket(t *testing.T) {
	directory := " --archive " + t.TempDir()
	for _, command := range []string{
		"init --hosts a,b,c,d", "member init port --hosts 127.0.0.1,b",
		"member init port --validators 1 --hosts 127.0.0.1 --outer port.example:443",
	} {
		command += " --base-port 7000"
		for _, flags := range []string{"", directory, aBucket + " --off-site=false"} {
			o := testnet.New(t)
			if o.Expect(command+flags, 2, "--archive", "off loopback"); netfile.Has(o.Layout.Keys) {
				t.Errorf("with %q, the refusal left keys", flags)
			}
		}
		testnet.New(t).Expect(command+aBucket, 0, "Wrote")
	}
	testnet.New(t).Expect("member init port --no-bucket --hosts a", 2, "off loopback")
	testnet.New(t).Expect("init --hosts 127.0.0.2,localhost --base-port 7000", 0, "Wrote")
}

func TestANewMembersNodeFindsItsArchiveWithAnEmptyStateDirectory(t *testing.T) {
	o, archive := testnet.New(t), t.TempDir()
	t.Cleanup(o.LogOnFailure)
	o.OK("member", "init", "port", "--engine", "comet", "--validators", "1", "--block-ms", "100", "--relays", "1",
		"--archive", archive)
	o.OK(append([]string{"member", "init", "bank", "--relays", "0"}, testnet.Quick...)...)
	o.OK("member", "assemble", filepath.Join(o.Layout.Dir, "port.member.toml"),
		filepath.Join(o.Layout.Dir, "bank.member.toml"))
	keys := o.Layout.ProcessKeys("port.node0")
	o.Must(os.Symlink(filepath.Join(o.Layout.Dir, "state"), filepath.Join(keys, "state")))
	o.Must(os.Mkdir(filepath.Join(o.Layout.Dir, "state"), 0o700))
	before := listing(o, keys)
	o.Start()
	o.Eventually("call port/echo bank/echo --key first", "executed")
	o.Stop("port.node0")
	if !netfile.Has(filepath.Join(archive, "port.recovery")) {
		t.Error("the node has copied no block to its archive")
	}
	if after := listing(o, keys); !slices.Equal(before, after) {
		t.Errorf("the keys were %q, and are now %q", before, after)
	}
}
