package login_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/logintest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// openStream returns a function that waits for the end of a stream on which nothing passes.
func openStream(n *testnet.Net, config client.Config) (end func() error) {
	link, err := config.Dial(n.Gateways("port")[0])
	n.Must(err)
	n.Cleanup(link.Close)
	ctx, cancel := context.WithTimeout(n.Ctx, time.Minute)
	n.Cleanup(cancel)
	stream, err := link.CallStream(ctx)
	n.Must(err)
	_, err = stream.Receive()
	n.Must(err)
	return func() error {
		defer stream.Close()
		for {
			if _, err := stream.Receive(); err != nil {
				return err
			}
		}
	}
}

func wantWithdrawn(t *testing.T, err error) {
	t.Helper()
	wantFailure(t, err, ferryv1.Cause_CAUSE_BAD_TOKEN, ferryv1.Retry_RETRY_SAME_KEY, "no longer trusts")
}

func TestAStreamEndsWithItsAuthority(t *testing.T) {
	for name, withdraw := range map[string]func(t *testing.T, file string) error{
		"replaced": func(t *testing.T, file string) error { return os.Rename(logintest.NewAuthority(t).File, file) },
		"emptied":  func(_ *testing.T, file string) error { return os.WriteFile(file, []byte("# none\n"), 0o600) },
		"deleted":  func(_ *testing.T, file string) error { return os.Remove(file) },
	} {
		t.Run(name, func(t *testing.T) {
			n, authority := withAuthority(t)
			pay := authority.Issue(named("pay.example.com"))
			end := openStream(n, client.Config{
				Certificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
					return &pay.Certificate, nil
				},
			})
			n.Must(withdraw(t, authority.File))
			wantWithdrawn(t, end())
			_, err := infoAs(n, pay, "")
			wantBadToken(t, err, "unknown authority")
		})
	}
}

func TestAStreamEndsWithItsIssuersKey(t *testing.T) {
	n, issuer := withIssuer(t)
	end := openStream(n, client.Config{Token: issuer.Token("payroll")})
	issuer.Rotate()
	n.Must(info(n, issuer.Token("payroll"))) // A new key has the gateway fetch them all.
	wantWithdrawn(t, end())
}

func TestTheNamesOfClaimsAreReadAsTheyAreWritten(t *testing.T) {
	n, issuer := withIssuer(t)
	hour := time.Now().Add(time.Hour).Unix()
	with := func(claims string) error {
		return info(n, issuer.Sign(fmt.Sprintf(`{"iss":%q,%s}`, issuer.URL, claims)))
	}
	good := fmt.Sprintf(`"aud":"ferry","exp":%d`, hour)
	n.Must(with(good + `,"sub":"payroll","Sub":"intern"`))
	wantBadToken(t, with(good+`,"sub":"intern","Sub":"payroll"`), "intern")
	wantBadToken(t, with(fmt.Sprintf(`"sub":"payroll","exp":%d,"aud":"wiki","AUD":"ferry"`, hour)), "audience")
	wantBadToken(t, with(fmt.Sprintf(`"sub":"payroll","aud":"ferry","Exp":%d`, hour)), "no expiry")
	wantBadToken(t, with(fmt.Sprintf(`%s,"sub":"payroll","nbf":%d`, good, hour)), "not valid yet")
}
