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
	"io/fs"
	"slices"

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
	salt := label.Salt()
	u := &upload{Keeper: k, head: head{Manifest: &document.Manifest{Label: label}}}
	u.service, u.folder = service, document.ID(sha256.Sum256(append([]byte("folder"), salt[:]...))).String()
	return u, nil
}

// stored returns the whole parts with which the folder begins. It stops at a position that has had two contents.
func (u *upload) stored(ctx context.Context) (hashes []document.Hash, _ error) {
	parts, err := u.shelf.parts(ctx, u.service, u.folder)
	at := map[int][]document.Hash{}
	for part, size := range parts {
		if size == document.PartBytes {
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
	if err != nil && first.Upload == "" && u.id == (document.ID{}) {
		// Nobody can resume it. If this fails, the sweep takes what is left.
		_ = k.Store.Destroy(context.WithoutCancel(ctx), partsOf(u.service, u.folder))
	}
	if content.cut != nil {
		return nil, content.cut
	} else if err != nil {
		return nil, k.explain(err)
	}
	k.sizes.Add(u.copyName, u.Size)
	return &ferryv1.UploadResponse{Document: u.describe()}, nil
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
	if err := u.recall(ctx); err != nil {
		return err
	}
	if err := u.shelf.mark(ctx, u.service, u.folder, openMark); err != nil {
		return err
	}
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
	return u.finish(ctx)
}

// A folder has one document, since it is destroyed whole.
var errOtherContent = invalid("that upload has stored other content: draw a new name for each file")

// recall keeps an upload that is repeated from storing anything but the document that it gave, unless that is erased.
func (u *upload) recall(ctx context.Context) error {
	ids, err := u.shelf.claims(ctx, u.service, u.folder)
	if err != nil || len(ids) != 1 {
		return err
	}
	name := copyName{u.service, ids[0]}
	if err := u.shelf.checkNotErased(ctx, name); err != nil {
		return err
	}
	h, err := u.shelf.readHead(ctx, name)
	if u.earlier = h.Manifest; errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		return nil
	}
	return err
}

// claim writes before it looks, so at most one of two contents that race gets the folder.
func (u *upload) claim(ctx context.Context) error {
	if u.earlier != nil {
		if u.earlier.ID() != u.id {
			return errOtherContent
		}
		return nil
	}
	if err := u.shelf.put(ctx, claimsOf(u.service, u.folder)+u.id.String(), nil); err != nil {
		return err
	}
	ids, err := u.shelf.claims(ctx, u.service, u.folder)
	if err != nil || len(ids) == 1 {
		return err
	}
	if won, err := u.shelf.has(ctx, u.folderName()+"head"); won || err != nil {
		return err
	}
	return errOtherContent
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
	return u.shelf.readParts(ctx, &u.head, 0, len(u.Parts), asItIs, func(part []byte) error {
		_, err := u.whole.Write(part)
		return err
	})
}

func asItIs(_ int, part []byte) []byte { return part }

// receive stores the parts that have come whole even if the stream is cut, so that it can be resumed.
func (u *upload) receive(ctx context.Context, content *uploadReader) error {
	storing, going := errgroup.WithContext(context.WithoutCancel(ctx))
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
			if err := u.shelf.put(going, partName(u.service, u.folder, position, *sum), part); err != nil {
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

// finish writes its mark before it looks for a sweeper's, and a sweeper does the reverse. So one of them sees the
// other.
func (u *upload) finish(ctx context.Context) error {
	u.id = u.ID()
	if err := u.claim(ctx); err != nil {
		return err
	}
	if err := u.shelf.mark(ctx, u.service, u.folder, u.id.String()); err != nil {
		return err
	}
	swept, err := u.shelf.has(ctx, marksOf(u.service, u.folder)+sweptMark)
	if err != nil {
		return err
	}
	missing, err := u.shelf.missing(ctx, &u.head)
	if err != nil {
		return err
	}
	if swept || len(missing) > 0 {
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
