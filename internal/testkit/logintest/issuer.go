package logintest

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
)

const (
	// Secret is every client's.
	Secret = "open-sesame"
	// Audience is that of a token for which no scope was asked. Any scopes take its place.
	Audience = "ferry"
)

// Issuer is ZITADEL's certified OpenID provider, on a store that has a client of every name.
type Issuer struct {
	URL string
	// Authority has signed its certificate.
	Authority *Certificate
	// LifeMS is that of new tokens.
	LifeMS atomic.Int64
	// Down has it answer every request with an error.
	Down atomic.Bool
	// Fetches counts the requests for its keys, and Tokens those that it has given.
	Fetches, Tokens atomic.Int64

	t      testing.TB
	client *http.Client
	key    atomic.Pointer[signingKey]
}

// NewIssuer serves until the test ends.
func NewIssuer(t testing.TB) *Issuer {
	i := &Issuer{Authority: NewAuthority(t), t: t}
	i.LifeMS.Store(time.Hour.Milliseconds())
	i.Rotate()
	server := httptest.NewUnstartedServer(nil)
	i.URL = "https://" + server.Listener.Addr().String()
	provider, err := op.NewProvider(&op.Config{}, store{Issuer: i}, op.StaticIssuer(i.URL))
	must(t, err)
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if i.Down.Load() {
			http.Error(w, "down", http.StatusServiceUnavailable)
		} else {
			provider.ServeHTTP(w, r)
		}
	})
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{i.Authority.Server().Certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)
	i.client = server.Client()
	return i
}

// Trust adds the issuer's authority to the file that $SSL_CERT_FILE names.
func (i *Issuer) Trust() *Issuer {
	file, err := os.OpenFile(os.Getenv("SSL_CERT_FILE"), os.O_APPEND|os.O_WRONLY, 0)
	must(i.t, err)
	_, err = file.Write(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.Authority.Leaf.Raw}))
	must(i.t, errors.Join(err, file.Close()))
	return i
}

// Rotate replaces the key, and withdraws the old one.
func (i *Issuer) Rotate() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(i.t, err)
	i.key.Store(&signingKey{rand.Text(), key})
}

// Token asks for one as a client, whose name is then its subject.
func (i *Issuer) Token(client string, audience ...string) string {
	config := clientcredentials.Config{
		ClientID: client, ClientSecret: Secret, TokenURL: i.URL + "/oauth/token", Scopes: audience,
	}
	token, err := config.Token(context.WithValue(i.t.Context(), oauth2.HTTPClient, i.client))
	must(i.t, err)
	return token.AccessToken
}

// Sign makes a token of any claims, in JSON.
func (i *Issuer) Sign(claims string) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: i.key.Load().key}, nil)
	must(i.t, err)
	signed, err := signer.Sign([]byte(claims))
	must(i.t, err)
	token, err := signed.CompactSerialize()
	must(i.t, err)
	return token
}

// store has what the client credentials grant needs.
type store struct {
	op.Storage
	*Issuer
}

func (store) ClientCredentials(_ context.Context, id, secret string) (op.Client, error) {
	if secret != Secret {
		return nil, errors.New("wrong secret")
	}
	return machine{id: id}, nil
}

func (store) ClientCredentialsTokenRequest(_ context.Context, id string, scopes []string) (op.TokenRequest, error) {
	if len(scopes) == 0 {
		scopes = []string{Audience}
	}
	return &oidc.JWTTokenRequest{Subject: id, Audience: scopes}, nil
}

func (s store) CreateAccessToken(context.Context, op.TokenRequest) (string, time.Time, error) {
	s.Tokens.Add(1)
	return rand.Text(), time.Now().Add(time.Duration(s.LifeMS.Load()) * time.Millisecond), nil
}

func (store) GetPrivateClaimsFromScopes(context.Context, string, string, []string) (map[string]any, error) {
	return nil, nil
}

func (s store) SigningKey(context.Context) (op.SigningKey, error) { return s.key.Load(), nil }

func (store) SignatureAlgorithms(context.Context) ([]jose.SignatureAlgorithm, error) {
	return []jose.SignatureAlgorithm{jose.RS256}, nil
}

func (s store) KeySet(context.Context) ([]op.Key, error) {
	s.Fetches.Add(1)
	return []op.Key{publicKey{s.key.Load()}}, nil
}

type signingKey struct {
	id  string
	key *rsa.PrivateKey
}

func (*signingKey) SignatureAlgorithm() jose.SignatureAlgorithm { return jose.RS256 }
func (k *signingKey) Key() any                                  { return k.key }
func (k *signingKey) ID() string                                { return k.id }

type publicKey struct{ *signingKey }

func (publicKey) Algorithm() jose.SignatureAlgorithm { return jose.RS256 }
func (publicKey) Use() string                        { return "sig" }
func (k publicKey) Key() any                         { return k.key.Public() }

type machine struct {
	op.Client
	id string
}

func (m machine) GetID() string { return m.id }
func (machine) GrantTypes() []oidc.GrantType {
	return []oidc.GrantType{oidc.GrantTypeClientCredentials}
}
func (machine) AccessTokenType() op.AccessTokenType { return op.AccessTokenTypeJWT }
func (machine) ClockSkew() time.Duration            { return 0 }

func (machine) RestrictAdditionalAccessTokenScopes() func([]string) []string {
	return func(scopes []string) []string { return scopes }
}
