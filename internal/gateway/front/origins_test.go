package front

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnOriginThatNoBrowserSendsIsRefused(t *testing.T) {
	for origin, ok := range map[string]bool{
		"https://app.example.com": true, "http://localhost:5173": true,
		"*": false, "https://*.example.com": false, "app.example.com": false, "https://app.example.com/": false,
		"https://App.example.com": false, "": false,
	} {
		if err := checkOrigins([]string{origin}); (err == nil) != ok {
			t.Errorf("%q: %v", origin, err)
		}
	}
}

func TestARequestThatNeedsNoPreflightIsServedOnlyForAnAllowedPage(t *testing.T) {
	for origin, want := range map[string]bool{
		"": true, "https://app.example.com": true, "https://other.example.com": false, "null": false,
	} {
		served, request := false, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/documents", nil)
		request.Header.Set("Origin", origin)
		api := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true })
		withOrigins([]string{"https://app.example.com"}, api).ServeHTTP(httptest.NewRecorder(), request)
		if served != want {
			t.Errorf("for the origin %q, served is %v", origin, served)
		}
	}
}
