//go:build cgo

package hsm

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/miekg/pkcs11"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
)

// These are from PKCS#11 3.0, which the library predates.
const edwardsKey, edwardsPair, edDSA = 0x40, 0x1055, 0x1057

// curve is the object identifier of Ed25519, in DER.
var curve = []byte{0x06, 0x03, 0x2b, 0x65, 0x70}

// pair is a key's two objects, which have one CKA_ID.
type pair struct{ public, private pkcs11.ObjectHandle }

func (p pair) half(private bool) pkcs11.ObjectHandle {
	if private {
		return p.private
	}
	return p.public
}

var attribute = pkcs11.NewAttribute

func (t *Token) read(object pkcs11.ObjectHandle, kind uint) ([]byte, error) {
	values, err := t.module.GetAttributeValue(t.session, object, []*pkcs11.Attribute{attribute(kind, nil)})
	if err != nil {
		return nil, err
	}
	return values[0].Value, nil
}

func (t *Token) find(class uint, more ...*pkcs11.Attribute) (all []pkcs11.ObjectHandle, _ error) {
	template := append(more, attribute(pkcs11.CKA_CLASS, class), attribute(pkcs11.CKA_KEY_TYPE, edwardsKey))
	if err := t.module.FindObjectsInit(t.session, template); err != nil {
		return nil, err
	}
	for {
		found, _, err := t.module.FindObjects(t.session, 64)
		if all = append(all, found...); err != nil || len(found) == 0 {
			return all, errors.Join(err, t.module.FindObjectsFinal(t.session))
		}
	}
}

// publicOf takes the point bare or as a DER string, since modules differ. It gives zero for another curve's.
func (t *Token) publicOf(object pkcs11.ObjectHandle) (key identity.PublicKey, _ error) {
	point, err := t.read(object, pkcs11.CKA_EC_POINT)
	if len(point) > len(key) {
		point = bytes.TrimPrefix(point, []byte{0x04, ed25519.PublicKeySize})
	}
	if len(point) == len(key) {
		key = identity.PublicKey(point)
	}
	return key, err
}

// scan finds a key's pair, or for nil every pair, whoever made it.
func (t *Token) scan(wanted *identity.PublicKey) error {
	publics, err := t.find(pkcs11.CKO_PUBLIC_KEY)
	byID := map[string]map[identity.PublicKey]pkcs11.ObjectHandle{}
	for _, public := range publics {
		key, errKey := t.publicOf(public)
		id, errID := t.read(public, pkcs11.CKA_ID)
		if byID[string(id)] == nil {
			byID[string(id)] = map[identity.PublicKey]pkcs11.ObjectHandle{}
		}
		byID[string(id)][key], err = public, errors.Join(err, errKey, errID)
	}
	if err != nil {
		return err
	}
	for id, publics := range byID {
		if wanted == nil || slices.Contains(slices.Collect(maps.Keys(publics)), *wanted) {
			err = errors.Join(err, t.match([]byte(id), publics))
		}
	}
	return err
}

// probe is signed to tell apart keys with one CKA_ID. It is no message of Ferry's.
var probe = []byte("ferry-signer asks which public key is this key's")

// match pairs the public objects of one CKA_ID with its private ones. Tools leave that empty unless they are given one.
func (t *Token) match(id []byte, publics map[identity.PublicKey]pkcs11.ObjectHandle) error {
	privates, err := t.find(pkcs11.CKO_PRIVATE_KEY, attribute(pkcs11.CKA_ID, id), attribute(pkcs11.CKA_SIGN, true))
	if err != nil {
		return err
	}
	alone := len(id) > 0 && len(publics) == 1 && len(privates) == 1
	for _, private := range privates {
		var signature []byte
		var unsigned error
		if !alone {
			signature, unsigned = t.sign(private, probe)
		}
		if unsigned != nil {
			err = fmt.Errorf("keys share the CKA_ID %q, and one cannot sign to show which it is: %w", id, unsigned)
		}
		for key, public := range publics {
			if !key.IsZero() && (alone || ed25519.Verify(key[:], probe, signature)) {
				t.pairs[key] = pair{public, private}
			}
		}
	}
	return err
}

func (t *Token) sign(private pkcs11.ObjectHandle, message []byte) ([]byte, error) {
	if err := t.module.SignInit(t.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(edDSA, nil)}, private); err != nil {
		return nil, err
	}
	return t.module.Sign(t.session, message)
}

func (t *Token) with(key identity.PublicKey, do func(pair) error) error {
	return t.inSession(func() (unsure error) {
		if _, known := t.pairs[key]; !known {
			unsure = t.scan(&key)
		}
		if found, known := t.pairs[key]; known {
			return do(found)
		} else if unsure != nil {
			return unsure
		}
		return fmt.Errorf("%w: token %s lacks %s", signer.ErrUnknown, t.config.Label, key)
	})
}

// Keys lists the token's Ed25519 keys.
func (t *Token) Keys() (keys []identity.PublicKey, _ error) {
	err := t.inSession(func() error { clear(t.pairs); return t.scan(nil) })
	for key := range t.pairs {
		keys = append(keys, key)
	}
	return keys, err
}

// Generate makes a key that can never leave the token.
func (t *Token) Generate(label string) (key identity.PublicKey, _ error) {
	err := t.inSession(func() error {
		id := []byte(rand.Text()[:16])
		both := func(more ...*pkcs11.Attribute) []*pkcs11.Attribute {
			return append(more,
				attribute(pkcs11.CKA_TOKEN, true), attribute(pkcs11.CKA_ID, id), attribute(pkcs11.CKA_LABEL, label))
		}
		public, _, err := t.module.GenerateKeyPair(t.session,
			[]*pkcs11.Mechanism{pkcs11.NewMechanism(edwardsPair, nil)},
			both(attribute(pkcs11.CKA_EC_PARAMS, curve), attribute(pkcs11.CKA_VERIFY, true)),
			both(attribute(pkcs11.CKA_SIGN, true), attribute(pkcs11.CKA_PRIVATE, true),
				attribute(pkcs11.CKA_SENSITIVE, true), attribute(pkcs11.CKA_EXTRACTABLE, false)))
		if err == nil {
			if key, err = t.publicOf(public); err == nil && key.IsZero() {
				err = errors.New("the token has made a key of another curve than Ed25519")
			}
		}
		return err
	})
	return key, err
}

// Sign implements signing.Token.
func (t *Token) Sign(key identity.PublicKey, message []byte) (signature []byte, err error) {
	err = t.with(key, func(p pair) (err error) {
		signature, err = t.sign(p.private, message)
		return err
	})
	return signature, err
}

// Destroy implements signing.Token.
func (t *Token) Destroy(key identity.PublicKey) error {
	return t.with(key, func(p pair) error {
		if err := t.module.DestroyObject(t.session, p.private); err != nil {
			return err
		}
		delete(t.pairs, key)
		return t.module.DestroyObject(t.session, p.public)
	})
}

// Label implements signing.Token.
func (t *Token) Label(key identity.PublicKey, private bool) (string, error) {
	var label []byte
	err := t.with(key, func(p pair) (err error) {
		label, err = t.read(p.half(private), pkcs11.CKA_LABEL)
		return err
	})
	return string(label), err
}

// SetLabel implements signing.Token.
func (t *Token) SetLabel(key identity.PublicKey, private bool, label string) error {
	return t.with(key, func(p pair) error {
		return t.module.SetAttributeValue(t.session, p.half(private),
			[]*pkcs11.Attribute{attribute(pkcs11.CKA_LABEL, label)})
	})
}
