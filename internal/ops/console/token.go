package console

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"syscall"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

// loadToken keeps the token with the keys, so that the address stays good across restarts on a fixed port.
// Where they are read-only, it lasts for one run.
func loadToken(layout netfile.Layout) (string, error) {
	path, token := filepath.Join(layout.Keys, "console.token"), identity.NewToken()
	err := identity.WriteSecret(path, []byte(token+"\n"))
	switch {
	case errors.Is(err, fs.ErrExist):
		token, err = identity.LoadToken(path)
		if err == nil && token == "" {
			err = fmt.Errorf("%s is empty", path)
		}
		return token, hint.Next(err, "delete that file, and the console makes another")
	case errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission):
		return token, nil
	}
	return token, err
}

func withToken(token string, next http.HandlerFunc) http.HandlerFunc {
	want := identity.HashToken("Bearer " + token)
	return func(w http.ResponseWriter, r *http.Request) {
		if got := identity.HashToken(r.Header.Get("Authorization")); subtle.ConstantTimeCompare(got[:], want[:]) != 1 {
			http.Error(w, "Open the console with the address that `ferry up` or `ferry console` printed: it "+
				"holds the token.", http.StatusUnauthorized)
			return
		}
		next(w, r)
	}
}
