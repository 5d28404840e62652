package archive

import (
	"context"
	"errors"
	"io"
	"time"
)

// silenceLimit ends a read that brings nothing, retries included.
const silenceLimit = 30 * time.Second

var errSilent = errors.New("the archive does not answer")

// watchedObject may take as long as it needs, while bytes keep coming.
type watchedObject struct {
	io.ReadCloser
	silence *time.Timer
	cancel  context.CancelCauseFunc
}

func openWatched(ctx context.Context, from bucket, o object) (io.ReadCloser, int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(silenceLimit, func() { cancel(errSilent) })
	content, size, err := from.open(ctx, o)
	if err != nil {
		silence.Stop()
		cancel(nil)
		return nil, 0, err
	}
	return watchedObject{content, silence, cancel}, size, nil
}

func (o watchedObject) Read(buffer []byte) (int, error) {
	o.silence.Reset(silenceLimit)
	return o.ReadCloser.Read(buffer)
}

func (o watchedObject) Close() error {
	o.silence.Stop()
	defer o.cancel(nil)
	return o.ReadCloser.Close()
}
