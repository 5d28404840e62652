package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/minio/minio-go/v7"
)

// ErrUnfit means that a store has shown that it lacks something on which a fence rests.
var ErrUnfit = errors.New("the archive's store cannot fence a ledger")

// Fences returns nil once the store has heeded both conditions of a write, and shown each write to the next read and
// listing. It fails with ErrUnfit if the store did not. Any other failure leaves the question open.
func (a *Archive) Fences(ctx context.Context) error {
	r, name := a.Recovery(), "probe-"+rand.Text()
	err := r.tryConditions(ctx, name)
	_ = r.Remove(ctx, name) // A fence needs no deletion, and pruning reports a store that refuses one.
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	if answer.StatusCode == http.StatusNotImplemented || errors.Is(err, errors.ErrUnsupported) ||
		errors.Is(err, ErrChanged) || IsLoss(err) {
		return fmt.Errorf("%w: %v", ErrUnfit, err) //nolint:errorlint // A probe's missing object is no loss.
	}
	return err
}

func (r Recovery) tryConditions(ctx context.Context, name string) error {
	from := Absent
	for _, condition := range []string{"If-None-Match", "If-Match"} {
		if err := r.Swap(ctx, name, from, []byte(condition)); err != nil {
			return err
		}
		if err := r.Swap(ctx, name, from, []byte("too late")); err == nil {
			return fmt.Errorf("%w: it ignores %s on an upload", ErrUnfit, condition)
		} else if !errors.Is(err, ErrChanged) {
			return err
		}
		content, version, err := r.Read(ctx, name)
		if err != nil {
			return err
		} else if string(content) != condition {
			return fmt.Errorf("%w: a read did not show the last write", ErrUnfit)
		}
		from = version
	}
	listed, err := r.List(ctx, name, false)
	if err == nil && !slices.ContainsFunc(listed, func(o Object) bool { return o.Name == name }) {
		return fmt.Errorf("%w: a listing did not show the last write", ErrUnfit)
	}
	return err
}
