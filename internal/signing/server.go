// Package signing is ferry-signer: it serves the keys of a token on a Unix socket, and keeps each validator's from
// signing twice. See journal/signers.md.
package signing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
)

// Token keeps keys. It is given one request at a time, and gives signer.ErrUnknown for a key that it lacks.
type Token interface {
	Generate(label string) (identity.PublicKey, error)
	Sign(key identity.PublicKey, message []byte) ([]byte, error)
	Destroy(key identity.PublicKey) error
	// Label and SetLabel are for a key's private object, or else its public one. Every signer sees the same labels.
	Label(key identity.PublicKey, private bool) (string, error)
	SetLabel(key identity.PublicKey, private bool, label string) error
}

// hungAfter is when a request to the token ends the process, since nothing else can end a call into its module.
var hungAfter = 3 * signer.Patience

// ErrHung ends Serve and Patiently.
var ErrHung = errors.New("the token's module has hung")

// Patiently runs work that calls into a token's module. It leaves that running if ctx ends or the module hangs, and the
// process must then end.
func Patiently(ctx context.Context, work func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- work() }()
	select {
	case err := <-ended:
		return err
	case <-time.After(hungAfter):
		return ErrHung
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type server struct {
	token Token
	marks *Marks
	log   *slog.Logger
	end   context.CancelCauseFunc
	// turn has a value while a request is served, and guards won.
	turn chan struct{}
	won  map[identity.PublicKey]bool
}

// Listen opens a socket for its owner and group. It takes the place of one that nothing listens on.
func Listen(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSocket != 0 {
		if conn, err := net.Dial("unix", path); err == nil {
			return nil, errors.Join(fmt.Errorf("another program listens on %s", path), conn.Close())
		}
		_ = os.Remove(path) // Listen reports it.
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Serve answers until ctx ends or the token hangs.
func Serve(ctx context.Context, listener net.Listener, token Token, marks *Marks, log *slog.Logger) error {
	running, end := context.WithCancelCause(ctx)
	defer end(nil)
	s := &server{token, marks, log, end, make(chan struct{}, 1), map[identity.PublicKey]bool{}}
	routes := http.NewServeMux()
	routes.Handle("POST "+signer.NewPath, s.handler(s.generate))
	routes.Handle("POST "+signer.SignPath, s.handler(s.sign))
	routes.Handle("POST "+signer.DestroyPath, s.handler(s.destroy))
	web := &http.Server{Handler: routes, ReadHeaderTimeout: signer.Patience}
	go func() { end(web.Serve(listener)) }()
	<-running.Done()
	if err := web.Close(); ctx.Err() != nil {
		return err
	}
	return context.Cause(running)
}

func (s *server) handler(serve func(signer.Message) (signer.Message, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request, answer signer.Message
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, signer.MaxMessageBytes)).Decode(&request)
		if err == nil {
			err = s.inTurn(r.Context(), func() (err error) { answer, err = serve(request); return err })
		}
		if err != nil {
			answer = signer.Message{Error: err.Error()}
			w.WriteHeader(statusOf(err))
			if r.Context().Err() == nil {
				s.log.Warn("refused a request", "request", r.URL.Path, "key", request.Key, "error", err)
			}
		}
		_ = json.NewEncoder(w).Encode(answer) // A client that has left hears nothing either way.
	}
}

func statusOf(err error) int {
	for status, refusal := range signer.Refusals {
		if errors.Is(err, refusal) {
			return status
		}
	}
	return http.StatusServiceUnavailable
}

// inTurn drops a request whose client has left, so a slow token does no work that nobody waits for.
func (s *server) inTurn(ctx context.Context, serve func() error) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	defer time.AfterFunc(hungAfter, func() { s.end(ErrHung) }).Stop()
	return serve()
}

func (s *server) generate(request signer.Message) (answer signer.Message, err error) {
	label := "ferry admin"
	if request.Validator {
		label = "ferry validator"
	}
	if answer.Key, err = s.token.Generate(label); err == nil {
		s.log.Info("made a key", "key", answer.Key, "label", label)
	}
	return answer, err
}

func (s *server) sign(request signer.Message) (answer signer.Message, err error) {
	if !request.Borrowed {
		if err := s.guard(request); err != nil {
			return answer, err
		}
	}
	answer.Bytes, err = s.token.Sign(request.Key, request.Bytes)
	return answer, err
}

// guard keeps a validator's key to one signer, and to one message in each place.
func (s *server) guard(request signer.Message) error {
	if err := s.hold(request.Key, request.Validator || request.Place != nil); err != nil || request.Place == nil {
		return err
	}
	return s.marks.Note(request.Key, *request.Place, request.Bytes)
}

func (s *server) destroy(request signer.Message) (answer signer.Message, err error) {
	if err := s.hold(request.Key, false); err != nil {
		return answer, err
	}
	if err = s.token.Destroy(request.Key); err == nil {
		s.log.Info("destroyed a key", "key", request.Key)
	}
	return answer, err
}
