package testbed

import (
	"context"
	"io"
	"net/http"
	"regexp"
)

var voted = regexp.MustCompile(`(?m)^ferry_comet_voted_height [1-9]`)

// HasVoted reports whether a CometBFT node's metrics show a vote since its process started.
func (t *Testbed) HasVoted(ctx context.Context, name string) bool {
	address := t.Telemetry(name)
	if address == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, samplePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	return err == nil && voted.Match(metrics)
}
