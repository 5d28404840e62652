package gateway_test

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// post sends a request to port's gateway. The headers are names and values in turn, and override the usual ones.
func post(n *testnet.Net, http2 bool, method, body string, headers ...string) *http.Response {
	url := "https://" + n.Gateways("port")[0].Address + "/ferry.v1.GatewayService/" + method
	request, err := http.NewRequestWithContext(n.Ctx, http.MethodPost, url, strings.NewReader(body))
	n.Must(err)
	headers = append([]string{"Authorization", "Bearer " + n.Token("port"), "Content-Type", "application/json"},
		headers...)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := (&http.Transport{TLSClientConfig: trustGateway(n), ForceAttemptHTTP2: http2}).RoundTrip(request)
	n.Must(err)
	return response
}

type wireError struct {
	Code, Message string
	Details       []struct{ Debug struct{ Cause string } }
}

func TestEveryWrongRequestIsExplained(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	for _, test := range []struct {
		method, body string
		headers      []string
		status       int
		says         string
	}{
		{"Info", "{}", []string{"Content-Type", "application/x-www-form-urlencoded"}, 415, "send application/json"},
		{"Info", "{}", []string{"Content-Type", ""}, 415, "send application/json"},
		{"Info", "{}", []string{"Content-Type", "application/connect+json"}, 415, "send application/json"},
		{"Info", "\x1f\x8b", []string{"Content-Encoding", "gzip"}, 501, "send it uncompressed"},
		{"Outcomes", "\x1f\x8b", []string{"Content-Encoding", "gzip"}, 501, "send it uncompressed"},
		{"CallStream", "{}", nil, 415, "CallBatch"},
		{"Outcomes", `{"curser": {}}`, nil, 400, "curser"},
		{"Outcomes", "{}", []string{"Authorization", "Bearer wrong"}, 401, "not registered"},
	} {
		for _, http2 := range []bool{false, true} {
			response := post(n, http2, test.method, test.body, test.headers...)
			body, err := io.ReadAll(response.Body)
			n.Must(err)
			n.Must(response.Body.Close())
			var got wireError
			if json.Unmarshal(body, &got) != nil || response.StatusCode != test.status ||
				!strings.Contains(got.Message, test.says) ||
				len(got.Details) != 1 || response.Header.Get("Content-Type") != "application/json" ||
				response.Header["Content-Encoding"] != nil {
				t.Errorf("%s with %q: %s, %v, %s", test.method, test.headers, response.Status, response.Header, body)
			}
		}
	}
}

func TestAUnaryRequestWithoutExactlyOneMessageIsInvalid(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	for _, messages := range []int{0, 2} {
		response := post(n, false, "Info", strings.Repeat("\x00\x00\x00\x00\x02{}", messages),
			"Content-Type", "application/grpc-web+json")
		n.Must(response.Body.Close())
		if status := response.Header.Get("Grpc-Status"); status != "3" {
			t.Errorf("%d messages get the status %q: %s", messages, status, response.Header.Get("Grpc-Message"))
		}
	}
}

func TestAStreamIsLinesOfJSONToAPlainClient(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	_, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("tea"), Wait: true})
	n.Must(err)
	var streams []*json.Decoder
	for _, http2 := range []bool{false, true} {
		response := post(n, http2, "Outcomes", `{"encoding": "ENCODING_TEXT"}`)
		defer response.Body.Close()
		lines := bufio.NewReader(response.Body)
		var res struct {
			Outcomes []struct{ Index, Text string }
		}
		for len(res.Outcomes) == 0 {
			line, err := lines.ReadBytes('\n')
			n.Must(err)
			n.Must(json.Unmarshal(line, &res))
		}
		if got := res.Outcomes[0]; got.Index != "1" || got.Text != "tea" {
			t.Errorf("the first outcome is %+v", got)
		}
		streams = append(streams, json.NewDecoder(lines))
	}

	n.Must(n.Process("port.gateway0").Stop())
	for _, stream := range streams {
		var last struct{ Error wireError }
		for last.Error.Code == "" {
			n.Must(stream.Decode(&last))
		}
		if last.Error.Code != "unavailable" || last.Error.Details[0].Debug.Cause != "CAUSE_UNAVAILABLE" {
			t.Errorf("the stream ended with %+v", last)
		}
	}
}
