//go:build linux && cgo

package hsm

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/miekg/pkcs11"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/testkit/hsmtest"
)

func TestKeysThatShareAnIDAreToldApart(t *testing.T) {
	dir := hsmtest.New(t, "keys").Dir
	t.Setenv("SOFTHSM2_CONF", dir+"/conf")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	token, err := Open(Config{Module: hsmtest.Module, Label: "keys", PINFile: dir + "/pin"})
	must(err)
	var keys [3]identity.PublicKey
	var private pkcs11.ObjectHandle
	for i := range keys {
		var public pkcs11.ObjectHandle
		public, private, err = token.module.GenerateKeyPair(token.session,
			[]*pkcs11.Mechanism{pkcs11.NewMechanism(edwardsPair, nil)},
			[]*pkcs11.Attribute{attribute(pkcs11.CKA_TOKEN, true), attribute(pkcs11.CKA_EC_PARAMS, curve)},
			[]*pkcs11.Attribute{attribute(pkcs11.CKA_TOKEN, true), attribute(pkcs11.CKA_SIGN, true)})
		must(err)
		keys[i], err = token.publicOf(public)
		must(err)
	}
	must(token.module.DestroyObject(token.session, private))
	signs := func(key identity.PublicKey) {
		t.Helper()
		signature, err := token.Sign(key, []byte("a"))
		if err != nil || !ed25519.Verify(key[:], []byte("a"), signature) {
			t.Errorf("%s does not sign: %v", key, err)
		}
	}
	signs(keys[0])
	signs(keys[1])
	must(token.Destroy(keys[1]))
	// One private object is left, beside its own public one and another's.
	if err := token.Destroy(keys[2]); !errors.Is(err, signer.ErrUnknown) {
		t.Errorf("a key with no private half is destroyed with %v", err)
	}
	signs(keys[0])
}
