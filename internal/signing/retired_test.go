//go:build linux

package signing_test

import (
	"crypto"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/testkit/hsmtest"
)

// awaitKeys waits until the listing of the validators' token shows something.
func (m *member) awaitKeys(what string, shows func(keys string) bool) {
	m.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if keys := m.maker.Run("keys"); shows(keys) {
			return
		} else if time.Now().After(deadline) {
			m.Fatalf("it never came that %s:\n%s", what, keys)
		}
	}
}

func TestARetiredKeyIsReportedAsDeletedOnlyOnceItsTokenLacksIt(t *testing.T) {
	m := found(t, 4)
	former := m.Network().Ledger("port").Validators[3]
	m.awaitKeys("its signer holds the key", func(keys string) bool { return strings.Count(keys, "held by") == 4 })
	m.Stop(m.nodes[3])
	var result struct {
		Details struct {
			Left []identity.PublicKey `json:"retired_keys_left"`
		}
	}
	m.Decode(m.OK("admin", "rotate", "port", "--json"), &result)
	if !slices.Contains(result.Details.Left, former) {
		t.Errorf("the keys that are left are %v, and lack %v", result.Details.Left, former)
	}
	m.Start(m.nodes[3])
	m.awaitKeys("its node has destroyed it", func(keys string) bool { return !strings.Contains(keys, former.String()) })
}

func TestAKeyThatAnEarlierRunLeftInAFileDoesNotTakeTheSignersPlace(t *testing.T) {
	m := found(t, 1)
	for path, command := range map[string]string{
		m.Layout.AdminKey("port"): "admin rekey port", m.Layout.RecordKey("port"): "member publish port --new-key",
	} {
		m.Must(identity.WriteSecret(path+identity.PendingSuffix, identity.EncodeKey(identity.NewKey())))
		m.Expect(command, 0)
		if file, err := os.ReadFile(path); err != nil || strings.Contains(string(file), "PRIVATE KEY") {
			t.Errorf("after %s, the key is in its file (%v)", command, err)
		}
	}
}

func TestASignerFindsItsKeysAgainAfterItsTokensOutage(t *testing.T) {
	hsm := hsmtest.New(t, "keys")
	t.Setenv(string(signer.Admin), hsm.Signer("a", "keys").Start().Socket)
	path := filepath.Join(t.TempDir(), "admin.key")
	_, errCreate := signer.Admin.Create(path)
	key, errLoad := signer.Load(path)
	tokens, errGlob := filepath.Glob(hsm.Dir + "/tokens/*")
	if err := errors.Join(errCreate, errLoad, errGlob, os.Rename(tokens[0], hsm.Dir+"/away")); err != nil {
		t.Fatal(err)
	}
	if _, err := key.Sign(nil, []byte("away"), crypto.Hash(0)); err == nil || errors.Is(err, signer.ErrUnknown) {
		t.Errorf("while the token is away, signing gives %v", err)
	}
	errBack := os.Rename(hsm.Dir+"/away", tokens[0])
	if _, err := key.Sign(nil, []byte("back"), crypto.Hash(0)); err != nil || errBack != nil {
		t.Errorf("once it is back (%v), signing gives %v", errBack, err)
	}
}
