package archive

import (
	"errors"
	"io"
	"syscall"
)

// The library repeats a request only until it has the answer's headers. So this package repeats one whose body is cut.

// mostCuts is how often one object or listing may be cut before that counts as a failure.
const mostCuts = 5

// ErrUnanswered is in the error of a read that says nothing of what a bucket has.
var ErrUnanswered = errors.New("the bucket has not answered")

type unansweredError struct{ error }

func (e unansweredError) Unwrap() []error { return []error{e.error, ErrUnanswered} }

func unanswered(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return unansweredError{err}
}

func isCut(err error) bool {
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// A download asks for its object again if the connection is cut, and goes on where it was.
type download struct {
	io.ReadCloser
	// again fails unless it gives the same content.
	again func() (io.ReadCloser, error)
	given int64
	cuts  int
}

func (d *download) Read(buffer []byte) (int, error) {
	n, err := d.ReadCloser.Read(buffer)
	for d.given += int64(n); isCut(err) && d.cuts < mostCuts; d.cuts++ {
		next, failure := d.again()
		if failure != nil {
			break
		}
		_ = d.Close() // It has failed already.
		d.ReadCloser = next
		if _, err = io.CopyN(io.Discard, next, d.given); errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}
	return n, unanswered(err)
}
