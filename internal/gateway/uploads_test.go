package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
)

func TestUnfinishedUploadsAreBoundedInAllR8(t *testing.T) {
	n, _ := start(t)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trustGateway(n), ForceAttemptHTTP2: true}}
	url := "https://" + n.Gateways("port")[0].Address + ferryv1connect.GatewayServiceInfoProcedure

	const uploadBytes = 7 << 20
	padding := bytes.Repeat([]byte{' '}, uploadBytes)
	// upload sends all but the end of a request, which it returns. The answer goes to answers.
	upload := func(token string, answers chan<- string) *io.PipeWriter {
		rest, end := io.Pipe()
		request, err := http.NewRequestWithContext(n.Ctx, http.MethodPost, url,
			io.MultiReader(strings.NewReader("{}"), bytes.NewReader(padding), rest))
		n.Must(err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
		go func() {
			response, err := web.Do(request)
			if err != nil {
				answers <- err.Error()
				return
			}
			defer end.Close()
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			answers <- string(body)
		}()
		return end
	}

	// The first token has room for 18 uploads. The second would have as much, if the bound were for each token.
	answers := make(chan string, 64)
	var unfinished []*io.PipeWriter
	for _, flood := range []struct {
		token   string
		uploads int
	}{{"first", 19}, {"second", 18}} {
		setToken(n, flood.token, "echo")
		own := make(chan string, flood.uploads)
		for range flood.uploads {
			unfinished = append(unfinished, upload(flood.token, own))
		}
		if answer := <-own; !strings.Contains(answer, "resource_exhausted") ||
			!strings.Contains(answer, "on their way in") {
			t.Fatalf("an upload of the %s token was answered with %s", flood.token, answer)
		}
	}
	_, err := n.Link("port", n.Token("port")).Call(n.Ctx, &ferryv1.CallRequest{Call: echo("quiet")})
	n.Must(err)

	for _, end := range unfinished {
		n.Must(end.Close())
	}
	n.Until("the room is given back", func() bool {
		n.Must(upload("first", answers).Close())
		return strings.Contains(<-answers, `"ledger"`)
	})
}
