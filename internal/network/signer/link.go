package signer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/signature"
)

// A signer takes a Message as JSON, by HTTP on a Unix socket, and answers with one.
const (
	NewPath     = "/v1/new"
	SignPath    = "/v1/sign"
	DestroyPath = "/v1/destroy"
	// MaxMessageBytes holds the largest thing that is signed whole, which is a member's record.
	MaxMessageBytes = 4 << 20
	// Patience is how long a signer has for one request.
	Patience = 10 * time.Second
)

// Message is a request or an answer.
type Message struct {
	Key identity.PublicKey `json:"key"`
	// Validator says that the key is a validator's, which one signer alone may use.
	Validator bool             `json:"validator,omitempty"`
	Place     *signature.Place `json:"place,omitempty"`
	// Borrowed says that a rehearsal asks. The signer then neither takes the key nor notes what it signs.
	Borrowed bool `json:"borrowed,omitempty"`
	// Bytes are what is to be signed, or the signature.
	Bytes []byte `json:"bytes,omitempty"`
	Error string `json:"error,omitempty"`
}

var (
	// ErrUnknown is for a key that the signer's token lacks.
	ErrUnknown = errors.New("the token has no such key")
	// ErrHeld is for a validator's key that has signed through another signer.
	ErrHeld = errors.New("another ferry-signer holds the key")
)

// Refusals are the errors that have a status of their own.
var Refusals = map[int]error{
	http.StatusNotFound: ErrUnknown, http.StatusLocked: ErrHeld, http.StatusConflict: signature.ErrContradicts,
}

// refusal has the signer's own words.
type refusal struct {
	kind error
	text string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.kind }

type link struct {
	kind   Kind
	socket string
	client *http.Client
}

// links lets all of a process's keys share their connections.
var links sync.Map

func linkTo(kind Kind, socket string) *link {
	made := &link{kind, socket, &http.Client{Timeout: Patience, Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socket)
		},
		MaxIdleConnsPerHost: 8,
	}}}
	found, _ := links.LoadOrStore(made.String(), made)
	return found.(*link)
}

func (l *link) String() string { return fmt.Sprintf("the signer at $%s, %s,", l.kind, l.socket) }

func (l *link) ask(ctx context.Context, path string, question Message) (answer Message, _ error) {
	body, _ := json.Marshal(question) // Every field marshals.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://signer"+path, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	if path != NewPath {
		request.Header["Idempotency-Key"] = nil // It is sent again if the signer has restarted since the last.
	}
	response, err := l.client.Do(request)
	if err != nil {
		return answer, fmt.Errorf("%s does not answer: %w", l, errors.Unwrap(err))
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, MaxMessageBytes)); err == nil {
		err = json.Unmarshal(body, &answer)
	}
	if err != nil {
		return answer, fmt.Errorf("%s does not answer as ferry-signer does: %w", l, err)
	} else if response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s says: %w", l, refusal{Refusals[response.StatusCode], answer.Error})
	}
	return answer, nil
}
