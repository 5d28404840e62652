package documents

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
)

// An upload's name makes its salt, so a short one could be guessed after an erasure.
const leastUploadName, mostUploadName = 22, 128

// upload is one stream of a document's bytes.
type upload struct {
	*Keeper
	head
	// home is its first folder, and key the folder that names that for its secret alone.
	home, key string
	// whole is nil unless the app has given a hash.
	whole hash.Hash
	// earlier is the document that the upload's name has given already, if any.
	earlier *document.Manifest
}

func (k *Keeper) newUpload(ctx context.Context, service, name, mediaType, token string) (*upload, error) {
	service, err := k.serviceOf(ctx, service)
	if err != nil {
		return nil, err
	}
	label := document.Label{Nonce: sha256.Sum256([]byte(token)), Name: name, MediaType: mediaType}
	if err := label.Validate(); err != nil {
		return nil, invalid("%v", err)
	}
	if len(token) < leastUploadName || len(token) > mostUploadName {
		return nil, invalid("an upload is named by %d to %d random characters", leastUploadName, mostUploadName)
	}
	u := &upload{Keeper: k, head: head{Manifest: &document.Manifest{Label: label}}, home: homeOf(&label)}
	u.service, u.key = service, "~uploads/"+partsOf(service, folderAfter("upload", []byte(token)))
	return u, nil
}

// homes returns the first folders of the uploads that have had the secret. It has several only if they raced.
func (u *upload) homes(ctx context.Context) (homes []string, _ error) {
	objects, err := u.shelf.list(ctx, u.key)
	for _, object := range objects {
		homes = append(homes, path.Base(object.Name))
	}
	return homes, err
}

var errOtherLabel = invalid("that upload has stored other content, or began with another name or type: repeat those, " +
	"or draw a new name for each file")

// reserve keeps a secret to one name and type, since those are part of the salt.
func (u *upload) reserve(ctx context.Context) error {
	switch homes, err := u.homes(ctx); {
	case err != nil || slices.Contains(homes, u.home):
		return err
	case len(homes) > 0:
		return errOtherLabel
	}
	return u.shelf.put(ctx, u.key+u.home, nil)
}

// stored returns the whole parts with which the folder begins. It stops at a position that has had two contents.
func (u *upload) stored(ctx context.Context) (hashes []document.Hash, _ error) {
	parts, err := u.shelf.parts(ctx, u.service, u.folder)
	at := map[int][]document.Hash{}
	for part, object := range parts {
		if object.Size == document.PartBytes {
			at[part.position] = append(at[part.position], part.hash)
		}
	}
	for len(at[len(hashes)]) == 1 {
		hashes = append(hashes, at[len(hashes)][0])
	}
	return hashes, err
}

// Resume implements the API.
func (k *Keeper) Resume(ctx context.Context, req *ferryv1.ResumeRequest) (*ferryv1.ResumeResponse, error) {
	u, err := k.newUpload(ctx, req.Service, req.Name, req.MediaType, req.Upload)
	if err != nil {
		return nil, k.explain(err)
	}
	homes, err := u.homes(ctx)
	if len(homes) > 0 && !slices.Contains(homes, u.home) {
		u.home = homes[0]
	}
	if err == nil {
		u.folder, _, err = u.shelf.present(ctx, u.service, u.home)
	}
	if err != nil {
		return nil, k.explain(err)
	}
	hashes, err := u.stored(ctx)
	return &ferryv1.ResumeResponse{Offset: uint64(len(hashes)) * document.PartBytes}, k.explain(err)
}

// Upload implements the API.
func (k *Keeper) Upload(
	ctx context.Context, stream ferryv1connect.DocumentServiceUploadServerStream,
) (*ferryv1.UploadResponse, error) {
	first, err := stream.Receive()
	if errors.Is(err, io.EOF) {
		return nil, cause.InvalidError("the upload has no request")
	} else if err != nil {
		return nil, err
	}
	u, err := k.newUpload(ctx, first.Service, first.Name, first.MediaType, cmp.Or(first.Upload, rand.Text()))
	if err != nil {
		return nil, k.explain(err)
	}
	content := &uploadReader{rest: first.Data, receive: stream.Receive}
	err = k.inTurn(u.service, func() error { return u.run(ctx, first, content) })
	switch {
	case err == nil:
		return &ferryv1.UploadResponse{Document: u.describe()}, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case content.cut != nil:
		return nil, content.cut
	}
	return nil, k.explain(err)
}

// uploadReader is the bytes of a stream.
type uploadReader struct {
	rest    []byte
	receive func() (*ferryv1.UploadRequest, error)
	// cut is why the stream broke.
	cut error
}

// fill fills a buffer, unless the stream has come to its proper end.
func (r *uploadReader) fill(buffer []byte) ([]byte, error) {
	for n := 0; ; {
		copied := copy(buffer[n:], r.rest)
		if n, r.rest = n+copied, r.rest[copied:]; n == len(buffer) {
			return buffer, nil
		}
		req, err := r.receive()
		if errors.Is(err, io.EOF) {
			return buffer[:n], nil
		} else if err != nil {
			r.cut = err
			return nil, err
		}
		r.rest = req.Data
	}
}

func tooLarge() error {
	failure := cause.Invalid("a document has at most %d bytes (1 GiB): split this one", limit.DocumentBytes)
	failure.TooLarge = true
	return failed(failure)
}

func (u *upload) run(ctx context.Context, first *ferryv1.UploadRequest, content *uploadReader) error {
	switch {
	case first.Size > limit.DocumentBytes:
		return tooLarge()
	case len(first.Sha256) == sha256.Size:
		u.whole = sha256.New()
	case len(first.Sha256) > 0:
		return invalid("a SHA-256 has 32 bytes")
	}
	if err := u.enrol(ctx, u.service); err != nil {
		return err
	}
	if first.Upload != "" {
		if err := u.reserve(ctx); err != nil {
			return err
		}
	}
	if err := u.recall(ctx); err != nil {
		return err
	}
	if err := u.shelf.mark(ctx, u.service, u.folder, openMark); err != nil {
		return err
	}
	err := u.take(ctx, first, content)
	if err != nil {
		u.leave(context.WithoutCancel(ctx), first.Upload != "", err)
	}
	return err
}

// leave follows an upload that has failed. If it fails too, the sweep takes what is left.
func (u *upload) leave(ctx context.Context, named bool, why error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	switch {
	case !named && u.id == (document.ID{}): // Nobody can resume it.
		_ = u.shelf.destroy(ctx, partsOf(u.service, u.folder))
	case isFull(why):
		_, _ = u.shelf.abandonUpload(ctx, u.service, u.folder)
	default:
		// The gateway may have been paused while the upload was finished and erased elsewhere, or swept.
		if u.shelf.mark(ctx, u.service, u.folder, openMark) == nil {
			_, _ = u.date(ctx, u.service, u.folder)
		}
		r, _ := u.shelf.records(ctx, u.service, u.folder)
		for _, id := range r.claims {
			_ = u.shelf.checkNotErased(ctx, copyName{u.service, id})
		}
	}
}

func (u *upload) take(ctx context.Context, first *ferryv1.UploadRequest, content *uploadReader) error {
	if err := u.resume(ctx, first.Offset); err != nil {
		return err
	}
	if err := u.receive(ctx, content); err != nil {
		return err
	}
	switch {
	case u.Size == 0:
		return invalid("the document is empty")
	case first.Size > 0 && u.Size != first.Size:
		return invalid("the document has %d bytes, and not the %d that were announced; it is not stored", u.Size,
			first.Size)
	case u.whole != nil && !bytes.Equal(u.whole.Sum(nil), first.Sha256):
		return invalid("the document's SHA-256 is %x, and not %x; it is not stored", u.whole.Sum(nil), first.Sha256)
	}
	if err := u.gateway.Granted(ctx); err != nil {
		content.cut = err
		return err
	}
	return u.finish(ctx)
}

// recall keeps an upload that is repeated from storing anything but the document that it gave, unless that is erased.
func (u *upload) recall(ctx context.Context) (err error) {
	var claims []document.ID
	if u.folder, claims, err = u.shelf.present(ctx, u.service, u.home); err != nil || len(claims) != 1 {
		return err
	}
	name := copyName{u.service, claims[0]}
	if err := u.shelf.checkNotErased(ctx, name); err != nil {
		return err
	}
	h, err := u.shelf.readHead(ctx, name)
	if u.earlier = h.Manifest; isLost(err) {
		return nil
	}
	return err
}

func (u *upload) resume(ctx context.Context, offset uint64) error {
	if offset == 0 {
		return nil
	}
	hashes, err := u.stored(ctx)
	if err != nil {
		return err
	}
	if have := uint64(len(hashes)) * document.PartBytes; offset%document.PartBytes != 0 || offset > have {
		return invalid("the upload cannot go on from byte %d, but can from %d", offset, have)
	}
	if u.Parts, u.Size = hashes[:offset/document.PartBytes], offset; u.whole == nil {
		return nil
	}
	return u.shelf.readParts(ctx, &u.head, 0, len(u.Parts), partsAtOnce, asItIs, func(part []byte) error {
		_, err := u.whole.Write(part)
		return err
	})
}

func asItIs(_ int, part []byte) []byte { return part }

// receive ends with its request, as when that loses its token. It stores the parts that had come whole by then, so
// that the upload can be resumed.
func (u *upload) receive(ctx context.Context, content *uploadReader) error {
	interrupted := make(chan struct{})
	spared := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		u.gateway.Interrupt(ctx)
	})
	defer func() {
		if !spared() {
			<-interrupted // It must not outlast the handler.
		}
	}()
	// No write is called off, so that none lands after what has been done about the upload's failure.
	lasting := context.WithoutCancel(ctx)
	storing, going := errgroup.WithContext(lasting)
	storing.SetLimit(partsAtOnce)
	salt := u.Salt()
	var hashes []*document.Hash
	var err error
	for ended := false; !ended && going.Err() == nil; {
		buffer := borrow()
		var part []byte
		if part, err = content.fill(buffer[:document.PartBytes]); u.Size+uint64(len(part)) > limit.DocumentBytes {
			err = tooLarge()
		}
		err = cmp.Or(err, ctx.Err())
		if ended = len(part) < document.PartBytes; err != nil || len(part) == 0 {
			spare.Put(buffer)
			break
		}
		if u.Size += uint64(len(part)); u.whole != nil {
			u.whole.Write(part)
		}
		position, sum := len(u.Parts)+len(hashes), new(document.Hash)
		hashes = append(hashes, sum)
		storing.Go(func() error {
			*sum = salt.OfPart(part)
			if u.earlier != nil && (position >= len(u.earlier.Parts) || u.earlier.Parts[position] != *sum) {
				return errOtherContent
			}
			if err := u.shelf.putPart(lasting, partName(u.service, u.folder, position, *sum), part); err != nil {
				return err // The store's client may still be reading the buffer.
			}
			u.moved.WithLabelValues("uploaded").Add(float64(len(part)))
			spare.Put(buffer)
			return nil
		})
	}
	if err := cmp.Or(storing.Wait(), err); err != nil {
		return err
	}
	for _, sum := range hashes {
		u.Parts = append(u.Parts, *sum)
	}
	return nil
}

func (u *upload) finish(ctx context.Context) error {
	if u.id = u.ID(); u.earlier != nil && u.earlier.ID() != u.id {
		return errOtherContent
	}
	var noting errgroup.Group
	noting.Go(func() error { return u.shelf.index(ctx, u.copyName, u.folder) })
	noting.Go(func() error { return u.shelf.mark(ctx, u.service, u.folder, u.id.String()) })
	if err := noting.Wait(); err != nil {
		return err
	}
	if err := u.shelf.seal(ctx, &u.head); err != nil {
		return err
	}
	var m marks
	noting.Go(func() (err error) {
		m, err = u.date(ctx, u.service, u.folder)
		return err
	})
	stored, err := u.shelf.parts(ctx, u.service, u.folder)
	if err := cmp.Or(noting.Wait(), err); err != nil {
		return err
	}
	if missing, _ := u.survey(stored, time.Time{}); m.swept || len(missing) > 0 {
		return invalid("the upload was left for too long, and has been swept: begin again under another name")
	}
	return u.shelf.writeHead(ctx, &u.head)
}

func (h *head) describe() *ferryv1.Document {
	salt := h.Salt()
	return &ferryv1.Document{
		Id: h.id.String(), Size: h.Size, Name: h.Name, MediaType: h.MediaType, Salt: slices.Clone(salt[:]),
	}
}

func invalid(format string, args ...any) error {
	return failed(cause.Invalid("%s", fmt.Sprintf(format, args...)))
}
