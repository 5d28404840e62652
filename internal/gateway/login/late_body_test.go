package login_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestARequestWhoseBodyOutlastsItsLoginIsToldSo(t *testing.T) {
	n, issuer := withIssuer(t)
	issuer.LifeMS.Store(3000)
	token := issuer.Token("payroll")
	body, sending := io.Pipe()
	go func() {
		_, _ = io.WriteString(sending, `{"calls": [{"from": "echo", `)
		for err := error(nil); n.Ctx.Err() == nil && (err == nil || !strings.Contains(err.Error(), "has expired")); {
			time.Sleep(50 * time.Millisecond)
			err = info(n, token)
		}
		_, _ = io.WriteString(sending, `"to": "bank/echo", "key": "late"}]}`)
		_ = sending.Close()
	}()
	request, err := http.NewRequestWithContext(n.Ctx, http.MethodPost,
		"https://"+n.Gateways("port")[0].Address+"/ferry.v1.GatewayService/CallBatch", body)
	n.Must(err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	n.Must(err)
	defer response.Body.Close()
	if said, _ := io.ReadAll(response.Body); !strings.Contains(string(said), "has expired") {
		t.Errorf("%s: %s", response.Status, said)
	}
}
