package registry

import (
	"cmp"
	"crypto/sha512"
	"errors"
	"fmt"
	"strings"
	"unicode"
)

// LoginRules is the first version of the rules under which a token may have a Login, or be limited to reading.
const LoginRules = 7

const (
	loginDomain   = "ferry/login/v1"
	maxLoginBytes = 1024
)

// A Login is how an app shows that a token is its own: "oidc ISSUER SUBJECT", "certificate NAME" or "secret HASH".
type Login string

// OIDCLogin is the login of whoever an issuer gives tokens with this subject.
func OIDCLogin(issuer, subject string) Login { return Login("oidc " + issuer + " " + subject) }

// CertificateLogin is the login of whoever has a certificate with this name, such as DNS:pay.example.com.
func CertificateLogin(name string) Login { return Login("certificate " + name) }

// SecretLogin is the login of whoever has the secret with this SHA-256. It is for tokens that may only read.
func SecretLogin(hash Key) Login { return Login("secret " + hash.String()) }

// Hash is that of a token with this login. It is no SHA-256, so no text that an app sends has it. A gateway that knows
// nothing of logins therefore knows no such token, and cannot take it for more than it is. See journal/logins.md.
func (l Login) Hash() Key { return sha512.Sum512_256([]byte(loginDomain + l)) }

// Secret returns the SHA-256 of the token's secret, if it has one.
func (t *Token) Secret() (hash Key, has bool) {
	if t.Login == "" {
		return t.Hash, true
	}
	text, has := strings.CutPrefix(string(t.Login), "secret ")
	return hash, has && hash.UnmarshalText([]byte(text)) == nil
}

// Credential is the SHA-256 of the token's secret, or else the hash of its login.
func (t *Token) Credential() Key {
	if hash, has := t.Secret(); has {
		return hash
	}
	return t.Hash
}

func (t *Token) validateLogin() error {
	kind, rest, _ := strings.Cut(string(t.Login), " ")
	_, isSecret := t.Secret()
	switch {
	case t.Login == "" && t.ReadOnly:
		return errors.New("a token that may only read needs a login")
	case t.Login == "":
		return nil
	case len(t.Login) > maxLoginBytes || strings.ContainsFunc(rest, unicode.IsControl):
		return fmt.Errorf("a login is one line of up to %d bytes", maxLoginBytes)
	case rest == "" || kind != "oidc" && kind != "certificate" && !isSecret:
		return fmt.Errorf("the login %.80q is of no known kind", t.Login)
	case t.Hash != t.Login.Hash():
		return errors.New("its hash is not that of its login")
	}
	return nil
}

// validateLogins keeps a credential from being two tokens with different limits. Plain secrets may still be shared.
func validateLogins(old, tokens []Token) error {
	if Shared(old, tokens) {
		return nil
	}
	first := make(map[Key]*Token, len(tokens))
	for i := range tokens {
		t := &tokens[i]
		other := cmp.Or(first[t.Credential()], t)
		if other != t && (t.Login != "" || other.Login != "") {
			return fmt.Errorf("tokens %s and %s have the same login", other.Name, t.Name)
		}
		first[t.Credential()] = other
	}
	return nil
}
