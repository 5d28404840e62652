package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// A store answers 409 to a conditional write that overlaps another request for its name, and decides nothing.
	mostConflicts = 10
	conflictPause = 20 * time.Millisecond
	// crcHeader has the checksum of a conditional write, at a twentieth of the cost of MD5. It is the older of the two
	// features, and Fences shows that a store takes both.
	crcHeader = "X-Amz-Checksum-Crc32c"
)

func (b *s3) read(ctx context.Context, name string) ([]byte, Version, error) {
	opened, info, err := b.fetch(ctx, object{name: name})
	if err != nil {
		return nil, Absent, err
	}
	defer opened.Close()
	if info.ETag == "" {
		return nil, Absent, errNotTheStore
	}
	content, err := io.ReadAll(io.LimitReader(opened, mostSwappedBytes+1))
	return content, Version(info.ETag), err
}

func (b *s3) swap(ctx context.Context, name string, from Version, content []byte) error {
	sum := minio.ChecksumCRC32C.ChecksumBytes(content).Encoded()
	options := minio.PutObjectOptions{UserMetadata: map[string]string{crcHeader: sum}}
	if from == Absent {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(from))
		// Some releases of MinIO let any version match a name that is free.
		if _, _, err := b.read(ctx, name); errors.Is(err, ErrMissing) {
			return ErrChanged
		} else if err != nil {
			return err
		}
	}
	for conflicts := 1; ; conflicts++ {
		_, err := b.upload(ctx, name, content, options)
		answer := minio.ToErrorResponse(err)
		if answer.StatusCode == http.StatusPreconditionFailed || answer.Code == minio.NoSuchKey && from != Absent {
			return ErrChanged
		} else if answer.StatusCode != http.StatusConflict || conflicts == mostConflicts {
			return err
		}
		select {
		case <-time.After(time.Duration(conflicts) * conflictPause):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
