package login_test

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/logintest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/rpc"
)

func wantRefused(n *testnet.Net, c *client.Client) {
	n.Helper()
	_, err := c.Info(n.Ctx)
	if refusal, is := errors.AsType[*client.Refusal](err); !is || refusal.Cause != ferryv1.Cause_CAUSE_BAD_TOKEN {
		n.Errorf("a login that no renewal mends has ended with %v", err)
	}
}

func lasting(n *testnet.Net, issuer *logintest.Issuer, life time.Duration) func(context.Context) (string, error) {
	issuer.LifeMS.Store(life.Milliseconds())
	source, err := client.OIDC{
		Issuer: issuer.URL, ClientID: "payroll",
		Secret: func(context.Context) (string, error) { return logintest.Secret, nil },
	}.TokenSource(n.Ctx)
	n.Must(err)
	return source
}

// slowLedger takes 4 s to make a block final.
func slowLedger(t *testing.T) (*testnet.Net, *logintest.Issuer) {
	issuer, plan := logintest.NewIssuer(t).Trust(), testnet.Ledger("port", [2]string{"desk", "worker"})
	plan.FinalityMS = 4000
	n := testnet.StartWith(t, func(p netfile.Process) []string {
		if p.Role != netfile.RoleGateway {
			return nil
		}
		return []string{"--oidc-issuer", issuer.URL, "--oidc-audience", logintest.Audience}
	}, plan, testnet.Ledger("bank"))
	n.OK("admin", "token", "create", "port", "pay", "--services", "echo,desk",
		"--oidc-issuer", issuer.URL, "--oidc-subject", "payroll")
	return n, issuer
}

func TestAWriteEndsWithItsLoginN4(t *testing.T) {
	t.Parallel()
	n, issuer := slowLedger(t)
	call := &ferryv1.Call{From: "echo", To: "bank/echo", Key: "k"}
	for name, write := range map[string]func(*client.Link) error{
		"a call": func(link *client.Link) error {
			_, err := link.Call(n.Ctx, &ferryv1.CallRequest{Call: call})
			return err
		},
		"a withdrawal": func(link *client.Link) error {
			_, err := link.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: "other"})
			return err
		},
		"a stream": func(link *client.Link) error {
			stream, err := link.CallStream(n.Ctx)
			n.Must(err)
			defer stream.Close()
			// A failure to send is told by Receive.
			_ = stream.Send(&ferryv1.CallStreamRequest{Calls: []*ferryv1.Call{{From: "echo", To: call.To, Key: "s"}}})
			for {
				if res, err := stream.Receive(); err != nil || len(res.Answers) > 0 {
					return err
				}
			}
		},
	} {
		token, err := lasting(n, issuer, 2*time.Second)(n.Ctx)
		n.Must(err)
		err = write(n.Link("port", token))
		// One that was taken may still take effect, which only UNANSWERED says.
		f := cause.Of(err)
		ended := f.GetCause() == ferryv1.Cause_CAUSE_BAD_TOKEN || f.GetCause() == ferryv1.Cause_CAUSE_UNANSWERED
		if !ended || f.GetRetry() != ferryv1.Retry_RETRY_SAME_KEY {
			t.Errorf("%s outlasted its login, and ended with %v", name, err)
		}
	}
}

func TestARequestIsAnsweredThoughItsLoginEndsBeforeItsBlockIsFinalA22(t *testing.T) {
	t.Parallel()
	n, issuer := slowLedger(t)
	c := open(n, "port", client.Config{TokenSource: lasting(n, issuer, 2*time.Second)})
	_, err := c.Info(n.Ctx)
	n.Must(err)
	_, err = c.Withdraw(n.Ctx, "echo", "k")
	n.Must(err)
	_, err = c.Send(n.Ctx, client.Call{From: "echo", To: "bank/echo"})
	n.Must(err)
}

func TestASharedWorkerJoinsThoughItsLoginEndsBeforeItsBlockIsFinalA22(t *testing.T) {
	t.Parallel()
	n, issuer := slowLedger(t)
	login := lasting(n, issuer, 2*time.Second)
	req := &ferryv1.OffersRequest{Service: "desk", Concurrency: 1, Shared: true}
	join := func() error {
		token, err := login(n.Ctx)
		n.Must(err)
		stream, err := n.Link("port", token).Offers(n.Ctx, req)
		n.Must(err)
		defer stream.Close()
		for {
			if res, err := stream.Receive(); err != nil || res.Round != 0 {
				return err
			}
		}
	}
	wrong := join()
	for began := time.Now(); wrong != nil && time.Since(began) < 10*time.Second; wrong = join() {
		time.Sleep(100 * time.Millisecond)
	}
	if wrong != nil && cause.Of(wrong).GetCause() != ferryv1.Cause_CAUSE_BAD_TOKEN {
		t.Fatal(wrong)
	}
	openbug.Shows(t, "A shared worker whose login lasts less than its ledger's finality serves no call", wrong)
}

func TestAClientAsksItsIssuerAgainOnceItsTokenIsRefusedN4(t *testing.T) {
	n, issuer := withIssuer(t)
	source := lasting(n, issuer, time.Hour)
	old, err := source(n.Ctx)
	n.Must(err)
	c := open(n, "port", client.Config{TokenSource: source, Gateways: n.Gateways("port")[:1]})
	callUntil(n, c, "bank/echo", func() bool { return true })
	issuer.Rotate()
	n.Until("the old key is withdrawn", func() bool { return info(n, issuer.Token("payroll")) == nil })
	wantBadToken(t, info(n, old), "")
	_, err = c.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo"})
	n.Must(err)

	n.OK("admin", "token", "remove", "port", "pay")
	n.Until("the login is removed", func() bool { return info(n, issuer.Token("payroll")) != nil })
	wantRefused(n, c)
}

func TestAClientShowsItsNewCertificateOnceTheOldOneIsRefusedN4(t *testing.T) {
	n, authority := withAuthority(t)
	var name atomic.Value
	name.Store("pay.example.com")
	c := open(n, "port", client.Config{
		Gateways: n.Gateways("port")[:1],
		Certificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &authority.Issue(named(name.Load().(string))).Certificate, nil
		},
	})
	callUntil(n, c, "bank/echo", func() bool { return true })
	rename := func(from, to string) {
		old := authority.Issue(named(from))
		n.OK("admin", "token", "create", "port", "pay", "--services", "echo", "--certificate-name", "DNS:"+to)
		n.Until("the old name is shut out", func() bool { _, err := infoAs(n, old, ""); return err != nil })
	}
	name.Store("next.example.com")
	rename("pay.example.com", "next.example.com")
	_, err := c.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo"})
	n.Must(err)

	rename("next.example.com", "other.example.com")
	wantRefused(n, c)
}

const briefLife = 10 * time.Second

// streamOfABriefToken is openStream with the token brief, on a connection that outlasts a pause of its gateway.
func streamOfABriefToken(n *testnet.Net) (end func() error) {
	n.OK("admin", "token", "create", "port", "brief", "--services", "echo", "--expires", briefLife.String())
	token, err := identity.LoadToken(n.Layout.Token("port", "brief"))
	n.Must(err)
	gateway := n.Gateways("port")[0]
	conn, err := rpc.NewClient(
		rpc.ClientConfig{Address: gateway.Address, Server: identity.PublicKey(gateway.Key), Ping: time.Minute})
	n.Must(err)
	n.Cleanup(conn.Close)
	ctx, call := connect.NewClientContext(n.Ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	stream, err := ferryv1connect.NewGatewayServiceClient(conn.Client).Outcomes(ctx, new(ferryv1.OutcomesRequest))
	n.Must(err)
	_, err = stream.Receive()
	n.Must(err)
	return func() error {
		defer stream.Close()
		for err == nil {
			_, err = stream.Receive()
		}
		return err
	}
}

func TestAGatewayThatWakesCallsNoTokenExpiredThatWasExtendedA21(t *testing.T) {
	t.Parallel()
	n := start(t)
	end := streamOfABriefToken(n)
	// The command rounds an expiry up.
	expiry, gateway := time.Now().Add(briefLife+2*time.Second), n.Process("port.gateway0")
	n.Pause(gateway)
	n.OK("admin", "token", "create", "port", "brief", "--services", "echo", "--expires", "24h")
	n.Until("the first expiry has passed", func() bool { return time.Now().After(expiry) })
	n.Must(gateway.Signal(syscall.SIGCONT))
	// The gateway may hear of the extension before it looks at its clock. Only its stop then ends the stream.
	token, err := identity.LoadToken(n.Layout.Token("port", "brief"))
	n.Must(err)
	n.Until("the gateway has caught up", func() bool { return info(n, token) == nil })
	n.Must(gateway.Signal(syscall.SIGTERM))
	if err := end(); connect.CodeOf(err) == connect.CodeUnauthenticated {
		t.Errorf("the stream of a good token has ended with %v", err)
	}
}

func TestAStreamEndsForGoodWithItsTokenA21(t *testing.T) {
	t.Parallel()
	wantBadToken(t, streamOfABriefToken(start(t))(), "the token has expired")
}

func TestATokenFileThatCannotBeReadAgainIsNamedN4(t *testing.T) {
	n, issuer := withIssuer(t)
	file := write(t, "token", issuer.Token("payroll"))
	source, err := client.TokenFile(file)
	n.Must(err)
	c := open(n, "port", client.Config{TokenSource: source})
	n.Must(os.Chmod(write(t, file, "unread"), 0o644))
	_, err = c.Info(n.Ctx)
	n.Must(err)

	n.OK("admin", "token", "remove", "port", "pay")
	n.Until("the file is named", func() bool {
		ctx, cancel := context.WithTimeout(n.Ctx, time.Second)
		defer cancel()
		_, err := c.Info(ctx)
		return err != nil && strings.Contains(err.Error(), file)
	})
}
