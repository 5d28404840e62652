package admin

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"slices"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// DropUnusedFileKey comes before a command replaces the key at path. While a signer is named, it sets aside a key that
// an earlier run made in a file, unless the ledger has that or may yet take it.
func (a *Admin) DropUnusedFileKey(ctx context.Context, path string) error {
	pending := path + identity.PendingSuffix
	key, inFile := keyOutsideSigner(pending)
	if !inFile {
		return nil
	}
	if _, err := a.Latest(ctx); connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil // It may have taken this admin's place.
	} else if err != nil {
		return err
	}
	acts, err := a.acts(ctx)
	if err != nil || slices.ContainsFunc(acts, func(entry act) bool {
		c := entry.change
		names := c.SetAdmin != nil && *c.SetAdmin == key || c.SetKey != nil && c.SetKey.Key == key ||
			c.SetMember != nil && c.SetMember.Key == key
		return names && (entry.Standing == registry.Made || entry.Standing == registry.Waiting)
	}) {
		return err
	}
	return os.Rename(pending, path+".unused") // A change that names it may still be in some mempool.
}

// CheckInSigner follows that command, which may have had to finish with such a key.
func CheckInSigner(path string) error {
	if _, inFile := keyOutsideSigner(path); !inFile {
		return nil
	}
	return hint.Next(errors.New("this has finished an earlier run, whose new key is in a file and not in the signer"),
		"back up %s, and run this again", path)
}

func keyOutsideSigner(path string) (_ registry.Key, is bool) {
	loaded, _ := signer.Load(path) // Whoever uses the file reports what is wrong with it.
	key, inFile := loaded.(ed25519.PrivateKey)
	if !inFile || !signer.Admin.IsSet() {
		return registry.Key{}, false
	}
	return registry.Key(identity.Public(key)), true
}
