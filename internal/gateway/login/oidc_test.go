package login_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/logintest"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/rpc"
)

// withIssuer starts a network in which the subject payroll has a token on each ledger.
func withIssuer(t *testing.T) (*testnet.Net, *logintest.Issuer) {
	t.Parallel()
	issuer := logintest.NewIssuer(t).Trust()
	n := start(t, "--oidc-issuer", issuer.URL, "--oidc-audience", logintest.Audience)
	for _, ledger := range []string{"port", "bank"} {
		n.OK("admin", "token", "create", ledger, "pay", "--services", "echo,clerk",
			"--oidc-issuer", issuer.URL, "--oidc-subject", "payroll")
	}
	return n, issuer
}

func TestOnlyTheIssuersTokenForTheAudienceAndSubjectIsTaken(t *testing.T) {
	n, issuer := withIssuer(t)
	good := issuer.Token("payroll")
	n.Expect("call port/echo bank/echo --key k --token-file "+write(t, "token", good+"\r\n"), 0, "executed")
	n.Expect("trace k --from port/echo", 0, "pay")
	n.Expect("admin show port", 0, "oidc "+issuer.URL+" payroll")

	parts, others := strings.Split(good, "."), strings.Split(issuer.Token("intern"), ".")
	header := func(json string) string { return base64.RawURLEncoding.EncodeToString([]byte(json)) }
	for token, text := range map[string]string{
		issuer.Token("intern"):                           "intern",
		issuer.Token("payroll", "wiki"):                  "audience",
		logintest.NewIssuer(t).Trust().Token("payroll"):  "is no --oidc-issuer",
		parts[0] + "." + parts[1] + "." + others[2]:      "signature",
		header(`{"alg":"none"}`) + "." + parts[1] + ".":  "not registered",
		header(`{"alg":"HS256"}`) + "." + parts[1] + ".": "not registered",
	} {
		wantBadToken(t, info(n, token), text)
	}

	n.OK("admin", "token", "create", "port", "pay", "--services", "clerk")
	n.Expect("call port/echo bank/echo --token-file "+write(t, "token", good), 1, "does not cover")
	n.OK("admin", "token", "remove", "port", "pay")
	n.Until("the token is refused", func() bool { return info(n, good) != nil })
	wantBadToken(t, info(n, good), "has the login")
}

func TestAStreamEndsWithItsOIDCTokenAndAFixedTokenIsNotRetried(t *testing.T) {
	n, issuer := withIssuer(t)
	var token string
	var err error
	for life, opened := int64(2000), false; !opened; life *= 2 { // A busy machine needs longer to open it.
		issuer.LifeMS.Store(life)
		token = issuer.Token("payroll")
		// Nothing passes on this stream, so only the time can end it.
		stream, failed := n.Link("port", token).CallStream(n.Ctx)
		n.Must(failed)
		_, err = stream.Receive()
		if opened = err == nil; opened {
			_, err = stream.Receive()
		}
		_ = stream.Close()
	}
	for _, err := range []error{err, info(n, token)} {
		wantFailure(t, err, ferryv1.Cause_CAUSE_BAD_TOKEN, ferryv1.Retry_RETRY_SAME_KEY, "has expired")
	}
	_, err = open(n, "port", client.Config{Token: token}).Info(n.Ctx)
	if refusal, _ := errors.AsType[*client.Refusal](err); refusal == nil {
		t.Errorf("a client that cannot renew its token got %v", err)
	}
}

func TestAGatewayFollowsTheIssuersKeysAndOutlastsItsOutage(t *testing.T) {
	n, issuer := withIssuer(t)
	old, unused := issuer.Token("payroll"), issuer.Token("payroll")
	n.Must(info(n, old))
	issuer.Rotate()
	renewed := issuer.Token("payroll")

	issuer.Down.Store(true)
	n.Must(info(n, unused))
	unavailable := func() {
		wantFailure(t, info(n, renewed), ferryv1.Cause_CAUSE_UNAVAILABLE, ferryv1.Retry_RETRY_SAME_KEY, "issuer's keys")
	}
	unavailable()
	issuer.Down.Store(false)
	n.Must(info(n, renewed))
	wantBadToken(t, info(n, old), "signature")

	began, fetches := time.Now(), issuer.Fetches.Load()
	var forgers sync.WaitGroup
	for range 50 {
		forgers.Go(func() { wantBadToken(t, info(n, old), "signature") })
	}
	forgers.Wait()
	// Each of the four gateways also asks once a minute.
	if fetches = issuer.Fetches.Load() - fetches; fetches > int64(time.Since(began).Seconds())+5 {
		t.Errorf("bad tokens caused %d fetches in %v", fetches, time.Since(began))
	}

	issuer.Down.Store(true)
	n.Revive("port.gateway0")
	n.Until("secrets serve", func() bool { return info(n, n.Token("port")) == nil })
	unavailable()
	issuer.Down.Store(false)
	n.Must(info(n, renewed))
}

func TestCallsAndAWorkerOutlastTheirTokensAndTheIssuer(t *testing.T) {
	n, issuer := withIssuer(t)
	issuer.LifeMS.Store(3000)
	renewing := func(ledger string) *client.Client {
		source, err := client.OIDC{
			Issuer: issuer.URL, ClientID: "payroll",
			Secret: func(context.Context) (string, error) { return logintest.Secret, nil },
		}.TokenSource(n.Ctx)
		n.Must(err)
		return open(n, ledger, client.Config{TokenSource: source})
	}
	var committed [4]uint64
	worker := client.Worker{
		Service: "clerk",
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			return make([]client.Vote, len(run.Offers)), nil
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			for _, d := range decisions {
				if committed[d.Pair.Lane]++; d.Index != committed[d.Pair.Lane] {
					return errors.New("a decision is out of its turn")
				}
			}
			return nil
		},
	}
	ctx, stop := context.WithCancel(n.Ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	bank, port := renewing("bank"), renewing("port")
	tasks.Go(func() {
		if err := bank.Work(ctx, worker); ctx.Err() == nil {
			t.Errorf("the worker ended: %v", err)
		}
	})
	var back atomic.Int64
	tasks.Go(func() {
		for issuer.Tokens.Load() < 8 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		issuer.Down.Store(true)
		time.Sleep(4 * time.Second) // Every token expires.
		issuer.Rotate()
		issuer.Down.Store(false)
		back.Store(issuer.Tokens.Load())
	})
	callUntil(n, port, "bank/clerk", func() bool { return back.Load() > 0 && issuer.Tokens.Load() > back.Load()+6 })
}

func TestAConnectorRenewsItsTokenAtTheIssuer(t *testing.T) {
	n, issuer := withIssuer(t)
	issuer.LifeMS.Store(3000)
	var posts atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) }))
	defer service.Close()
	args := []string{
		"connect", "webhook", "port/echo", "--dir", n.Layout.Dir, "--from-block", "1", "--url", service.URL,
		"--secret-file", write(t, "hook", "whsec_"+strings.Repeat("abcd", 11)),
		"--oidc-issuer", issuer.URL, "--oidc-client", "payroll", "--oidc-secret-file",
	}
	n.Expect(strings.Join(args, " ")+" "+write(t, "secret", "guess"), 1, "invalid_client", "--oidc-secret-file")
	args = append(args, write(t, "secret", logintest.Secret+"\n"))
	n.Expect(strings.Join(args, " ")+" --oidc-scope wiki", 1, "audience")
	hook, err := n.Group.Start(launch.Spec{Name: "hook", Log: filepath.Join(t.TempDir(), "log"), Args: args})
	n.Must(err)
	n.Must(hook.WaitReady(n.Ctx))
	for until, calls := time.Now().Add(7*time.Second), int64(1); time.Now().Before(until); calls++ {
		n.Expect("call port/echo bank/echo", 0, "executed")
		n.Until("the outcome is posted", func() bool { return posts.Load() >= calls })
	}
}

func TestAWrongSettingIsNamedBeforeAGatewayStarts(t *testing.T) {
	t.Parallel()
	o, issuer, stranger := testnet.New(t), logintest.NewIssuer(t).Trust(), logintest.NewIssuer(t)
	o.OK(append([]string{"init"}, testnet.Quick...)...)
	testnet.KeepPorts(t, o.Network())
	const gateway, audience = "gateway port.gateway0 ", " --oidc-audience ferry"
	for line, want := range map[string]string{
		gateway + "--oidc-issuer " + issuer.URL:                             "--oidc-audience",
		gateway + "--oidc-issuer http://127.0.0.1:1" + audience:             "an issuer is an https URL",
		gateway + "--oidc-issuer " + issuer.URL + "/" + audience:            "it calls itself",
		gateway + "--oidc-issuer " + stranger.URL + audience:                "SSL_CERT_FILE",
		gateway + "--client-authority " + write(t, "pem", "nothing"):        "--client-authority",
		"call port/echo customs/echo --authority /none":                     "--authority",
		"call port/echo customs/echo --client-key a --client-certificate b": "--client-certificate",
	} {
		o.Expect(line, 1, want)
	}
	o.Expect("call port/echo customs/echo --gateway localhost", 2, "--gateway")
	o.Expect("admin token create port a --services echo --certificate-name pay.example.com", 2, "DNS:")
	o.Expect("admin token create port a --services echo --oidc-issuer idp --oidc-subject a", 2, "--oidc-issuer")
}

func TestThePostgresConnectorWaitsForItsTokenFileToBeRenewed(t *testing.T) {
	n, issuer := withIssuer(t)
	server := pgtest.New(t)
	issuer.LifeMS.Store(2000)
	file := write(t, "token", issuer.Token("payroll"))
	connector, err := n.Group.Start(launch.Spec{Name: "pg", Log: filepath.Join(t.TempDir(), "log"), Args: []string{
		"connect", "postgres", "port/echo", "--dir", n.Layout.Dir, "--from-block", "1", "--database", server.Database(),
		"--token-file", file,
	}})
	n.Must(err)
	n.Must(connector.WaitReady(n.Ctx))
	db, err := pgx.Connect(n.Ctx, server.Database())
	n.Must(err)
	defer db.Close(n.Ctx)
	for calls := 1; calls <= 3; calls++ {
		n.Until("a call is queued", func() bool {
			if calls == 1 { // The connector needs its ledger before it takes any.
				write(t, file, issuer.Token("payroll"))
			}
			_, err := db.Exec(n.Ctx, "INSERT INTO ferry.calls (destination) VALUES ('bank/echo')")
			return err == nil
		})
		var token string
		n.Until("it is executed", func() bool {
			var executed int
			token = issuer.Token("payroll")
			write(t, file, token)
			n.Must(db.QueryRow(n.Ctx, "SELECT count(*) FROM ferry.calls WHERE outcome = 'executed'").Scan(&executed))
			return executed == calls
		})
		n.Until("the token has expired", func() bool { return info(n, token) != nil })
	}
}

func TestARouterWithNoRouteToTheIssuerKeepsNoGatewayDown(t *testing.T) {
	t.Parallel()
	absent := logintest.NewIssuer(t).Trust().URL + "/realm"
	n := start(t, "--oidc-issuer", absent, "--oidc-audience", logintest.Audience)
	n.Expect("call port/echo bank/echo --key k", 0, "executed")
	secret := func(context.Context) (string, error) { return logintest.Secret, nil }
	source, err := client.OIDC{Issuer: absent, ClientID: "payroll", Secret: secret}.TokenSource(n.Ctx)
	n.Must(err)
	if _, err := source(n.Ctx); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("an app is told %v", err)
	}
}

func TestATokenUpToTheLimitIsTakenAndALargerOneIsNamed(t *testing.T) {
	n, issuer := withIssuer(t)
	withGroups := func(bytes int) string {
		return issuer.Sign(fmt.Sprintf(`{"iss":%q,"sub":"payroll","aud":%q,"exp":%d,"groups":%q}`,
			issuer.URL, logintest.Audience, time.Now().Add(time.Hour).Unix(), strings.Repeat("g", bytes)))
	}
	most := (rpc.MaxTokenBytes-len(withGroups(0)))*3/4 - 2
	n.Expect("call port/echo bank/echo --key k --token-file "+write(t, "token", withGroups(most)), 0, "executed")
	n.Expect("call port/echo bank/echo --token-file "+write(t, "token", withGroups(most+10)), 1, "too large")
}
