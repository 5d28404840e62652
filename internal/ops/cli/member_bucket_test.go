package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestANewMemberOnRealHostsNamesABucketOrDeclinesOne(t *testing.T) {
	const command, bucket = "member init port --hosts a,b,c,d --base-port 7000", " --archive https://s3.example/b/p"
	directory := " --archive " + t.TempDir()
	for _, flags := range []string{"", directory, bucket + " --no-bucket"} {
		o := testnet.New(t)
		if o.Expect(command+flags, 2, "--archive", "--no-bucket"); netfile.Has(o.Layout.Keys) {
			t.Errorf("with %q, the refusal left keys", flags)
		}
	}
	for _, flags := range []string{bucket, " --no-bucket", directory + " --no-bucket"} {
		testnet.New(t).Expect(command+flags, 0, "Wrote")
	}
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
