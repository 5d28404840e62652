package front

import "testing"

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
