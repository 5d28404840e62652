package registry

import (
	"crypto/sha256"
	"strings"
	"testing"
)

// An earlier gateway looks a token up by the SHA-256 of its text, and heeds only the fields that it knows.
func TestNoLimitedTokenHasTheHashOfItsSecretOrEntersUnderRules6(t *testing.T) {
	secret := Key(sha256.Sum256([]byte("secret")))
	with := func(login Login) Token { return Token{Name: "a", Hash: login.Hash(), Login: login, ReadOnly: true} }
	empty := &Registry{Admin: Key{1}}
	for _, token := range []Token{with(SecretLogin(secret)), with(OIDCLogin("https://a", "b c"))} {
		change := Change{SetToken: &token}
		if _, err := empty.With(change); err != nil || change.Rules() != 7 || token.Hash == secret {
			t.Errorf("%+v needs rules %d: %v", token, change.Rules(), err)
		}
	}
	for _, token := range []Token{
		{Name: "a", Hash: secret, ReadOnly: true},
		{Name: "a", Hash: secret, ReadOnly: true, Login: SecretLogin(secret)},
		with("secret 00"), with("oidc"), with("password a"), with("certificate a\nb"),
		with(CertificateLogin(strings.Repeat("a", maxLoginBytes))),
	} {
		if _, err := empty.With(Change{SetToken: &token}); err == nil {
			t.Errorf("%.200v is taken", token.Login)
		}
	}
}
