package archive

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
)

func TestP7ANodeThatHasLeftReadsNothingLater(t *testing.T) {
	stays, leaves, joins := identity.NewKey(), identity.NewKey(), identity.NewKey()
	dir := t.TempDir()
	openAs := func(secret string, self, other ed25519.PrivateKey) *Archive {
		nodes := []identity.PublicKey{identity.Public(self), identity.Public(other)}
		return open(t, Config{Dir: dir, Secret: secret, Key: self, Nodes: nodes})
	}
	writer := openAs(secret, stays, joins)
	writer.RetireSecret()
	blocks := write(t, writer)

	newcomer, departed := openAs("", joins, stays), openAs(secret, leaves, stays)
	manifest, err := firstManifest(t, newcomer)
	must(t, err)
	if got, err := newcomer.Block(t.Context(), manifest, 66); string(got.GetOutcomes()) != string(blocks[1].Outcomes) {
		t.Errorf("a present node read %v: %v", got, err)
	}
	if _, err := firstManifest(t, departed); !errors.Is(err, ErrDamaged) {
		t.Errorf("a node that has left opened the manifest: %v", err)
	}
	manifest.key = nil
	if _, err := departed.Block(t.Context(), manifest, 66); !errors.Is(err, ErrDamaged) {
		t.Errorf("the shared secret opened a part: %v", err)
	}

	departed.RetireSecret()
	forged := departed.Begin(65)
	must(t, forged.Add(t.Context(), blocks[0]))
	must(t, forged.Finish(t.Context(), nil))
	must(t, departed.Put(t.Context(), forged.Manifest(), 0))
	_, err = writer.manifest(t.Context(), writer.manifestName(65, 0), 65, 65, writer.pairWithPresent)
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("the manifest of a node that has left gave %v", err)
	}
}

// The release wrote testdata/7ef977a, with the tests' secret.
func TestAReleasedArchiveOpensAndIsHandedOn(t *testing.T) {
	old := open(t, Config{Dir: "testdata/7ef977a", Secret: secret})
	manifest, err := old.manifest(t.Context(), old.manifestName(1, 0), 1, 1, old.pairWithPresent)
	must(t, err)
	handed, err := DecodeManifest(old.WithKey(manifest).Encode(), 1, 1)
	must(t, err)
	newcomer := open(t, Config{Dir: "testdata/7ef977a"})
	if _, err := newcomer.Block(t.Context(), manifest, 1); !errors.Is(err, errNoSecret) {
		t.Errorf("with no key, a read gave %v", err)
	}
	for reader, manifest := range map[*Archive]Manifest{old: manifest, newcomer: handed} {
		block, err := reader.Block(t.Context(), manifest, 1)
		if string(block.GetLogs()) != "released" || string(manifest.Note) != "note" {
			t.Errorf("read %v: %v", block, err)
		}
	}
}
