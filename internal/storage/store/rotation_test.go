package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/wire/route"
)

// The keys that could sign it again may have been deleted.
func TestARotationsAttestationOutlivesALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "data", Options{FS: disk})
	defer s.Close()
	fill(t, s, 3)
	s.Begin().Seal()
	rotation := recordAt(4, "unsigned")
	rotation.Statements = [][]byte{route.Claim{Topic: route.RotationTopic, Height: 4}.Statement()}
	must(t, s.Commit(rotation))
	rotation.Attestation = []byte("signed")
	must(t, s.Attest(rotation))

	after := mustOpen(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	defer after.Close()
	if owed := after.Unattested(); len(owed) > 0 || after.Attested() != 4 {
		t.Errorf("%d blocks are attested, and %d must be signed again", after.Attested(), len(owed))
	}
}

// No later block's note need have them.
func TestTheAttestationsThatAStartMakesAgainOutliveALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "data", Options{FS: disk})
	s.Begin().Seal()
	must(t, s.Commit(recordAt(1, "unsigned")))
	must(t, s.Close())
	s = mustOpen(t, "data", Options{FS: disk})
	defer s.Close()
	must(t, s.Attest(recordAt(1, "signed")))

	after := mustOpen(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	defer after.Close()
	if after.Attested() != 1 {
		t.Error("the block must be signed again")
	}
}
