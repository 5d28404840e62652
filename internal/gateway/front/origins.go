package front

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// checkOrigins refuses what no browser would send as its origin, and so would allow nobody.
func checkOrigins(origins []string) error {
	for _, origin := range origins {
		u, err := url.Parse(origin)
		if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || strings.Contains(u.Host, "*") ||
			origin != strings.ToLower(u.Scheme+"://"+u.Host) {
			return fmt.Errorf("%q is not an origin; write one in lower case and with no path, like "+
				"https://app.example.com", origin)
		}
	}
	return nil
}

// withOrigins lets the pages of the given origins call the gateway from a browser (CORS). It refuses any other
// page's request, since some need no preflight, and a browser shows its certificate whoever asks.
func withOrigins(origins []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		origin, header := r.Header.Get("Origin"), w.Header()
		allowed := slices.Contains(origins, origin)
		if allowed {
			header.Set("Vary", "Origin")
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", "Grpc-Status, Grpc-Message, Grpc-Status-Details-Bin")
		}
		switch {
		case origin == "", allowed && r.Method != http.MethodOptions:
			next.ServeHTTP(w, r)
		case allowed:
			header.Set("Access-Control-Allow-Methods", "POST, GET, PUT, DELETE")
			header.Set("Access-Control-Allow-Headers",
				"Authorization, Content-Type, Connect-Protocol-Version, Connect-Timeout-Ms, Grpc-Timeout, "+
					"X-Grpc-Web, X-User-Agent")
			header.Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
		default:
			refuse(w, http.StatusForbidden,
				fmt.Sprintf("the gateway was not started with --allow-origin %.200q", origin))
		}
	})
}
