package documents

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/front"
)

// WithPlainHTTP serves /documents to clients such as curl. Each request becomes one of DocumentService, and so meets
// the same checks and limits.
func WithPlainHTTP(services *connect.Server, next http.Handler) http.Handler {
	routes := http.NewServeMux()
	for pattern, serve := range map[string]func(plain) error{
		"PUT /documents": plain.upload, "POST /documents": plain.upload, "GET /documents": plain.resume,
		"GET /documents/{id}": plain.download, "DELETE /documents/{id}": plain.erase,
	} {
		routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if _, err := url.ParseQuery(r.URL.RawQuery); err != nil { // The parameter would be dropped unseen.
				refuse(w, r, cause.InvalidError("the query is not URL-encoded: %.100v", err))
			} else if err := serve(plain{services, w, r}); err != nil {
				refuse(w, r, err)
			}
		})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path+"/", "/documents/") {
			routes.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// lingerFor is how long a client of HTTP/1 may go on sending a body that is refused.
const lingerFor = 2 * time.Second

// refuse gives such a client time to read why. A connection that closes with bytes unread is reset, and that discards
// the answer.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	control := http.NewResponseController(w)
	lingers := r.ProtoMajor == 1 && r.ContentLength != 0 && control.EnableFullDuplex() == nil
	front.WriteError(w, statuses[cause.Of(err).GetCause()], err)
	if lingers && control.Flush() == nil && control.SetReadDeadline(time.Now().Add(lingerFor)) == nil {
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

// statuses has those that differ from Connect's.
var statuses = map[ferryv1.Cause]int{
	ferryv1.Cause_CAUSE_ERASED: http.StatusGone, ferryv1.Cause_CAUSE_IN_USE: http.StatusConflict,
	ferryv1.Cause_CAUSE_NOT_SETTLED:  http.StatusServiceUnavailable,
	ferryv1.Cause_CAUSE_BACKPRESSURE: http.StatusInsufficientStorage,
}

// plain is one request.
type plain struct {
	services *connect.Server
	w        http.ResponseWriter
	r        *http.Request
}

func (p plain) query(name string) string { return p.r.URL.Query().Get(name) }

// funcStream implements connect.ServerStream.
type funcStream struct {
	first proto.Message
	// rest, if set, gives the requests after the first.
	rest func(any) error
	send func(any) error
}

func (s *funcStream) Receive(message any) error {
	switch {
	case s.first != nil:
		proto.Merge(message.(proto.Message), s.first)
		s.first = nil
		return nil
	case s.rest != nil:
		return s.rest(message)
	}
	return io.EOF
}

func (*funcStream) SendHeaders() error { return nil }

func (s *funcStream) Send(message any) error { return s.send(message) }

func (p plain) call(ctx context.Context, procedure string, stream *funcStream) error {
	info := &connect.CallInfo{}
	info.RequestHeader().Set("Authorization", p.r.Header.Get("Authorization"))
	return p.services.Call(ctx, procedure, info, stream)
}

func (p plain) answer(message any) error {
	encoded, err := protojson.Marshal(message.(proto.Message))
	if err == nil {
		p.w.Header().Set("Content-Type", "application/json")
		_, _ = p.w.Write(append(encoded, '\n')) // A client that has left hears nothing either way.
	}
	return err
}

// mediaType leaves out the one that curl sends for want of any.
func (p plain) mediaType() string {
	if given := p.r.Header.Get("Content-Type"); given != "application/x-www-form-urlencoded" {
		return given
	}
	return ""
}

func (p plain) upload() error {
	offset, errOffset := strconv.ParseUint(cmp.Or(p.query("offset"), "0"), 10, 62)
	sum, errSum := hex.DecodeString(p.query("sha256"))
	if errOffset != nil || errSum != nil {
		return cause.InvalidError("offset is a number of bytes, and sha256 has 64 hexadecimal digits")
	} else if p.r.Header.Get("Content-Range") != "" {
		return cause.InvalidError("an upload takes no Content-Range: resume one with `upload` and `offset`")
	} else if coding := strings.Join(p.r.Header.Values("Content-Encoding"), ","); coding != "" &&
		!strings.EqualFold(coding, "identity") {
		return cause.InvalidError("an upload takes no Content-Encoding: send the document's own bytes")
	}
	first := &ferryv1.UploadRequest{
		Service: p.query("service"), Name: p.query("name"), MediaType: p.mediaType(), Upload: p.query("upload"),
		Offset: offset, Sha256: sum,
	}
	if p.r.ContentLength > 0 {
		first.Size = offset + uint64(p.r.ContentLength)
	}
	buffer := make([]byte, 256<<10)
	return p.call(p.r.Context(), ferryv1connect.DocumentServiceUploadProcedure, &funcStream{
		first: first, send: p.answer,
		rest: func(message any) error {
			n, err := p.r.Body.Read(buffer)
			if message.(*ferryv1.UploadRequest).Data = buffer[:n]; n > 0 && errors.Is(err, io.EOF) {
				return nil
			} else if errors.Is(err, io.ErrUnexpectedEOF) {
				return cause.InvalidError("the upload was cut, and the document is not stored")
			}
			return err
		},
	})
}

func (p plain) resume() error {
	return p.call(p.r.Context(), ferryv1connect.DocumentServiceResumeProcedure, &funcStream{
		first: &ferryv1.ResumeRequest{
			Service: p.query("service"), Name: p.query("name"), MediaType: p.mediaType(), Upload: p.query("upload"),
		},
		send: p.answer,
	})
}

func (p plain) erase() error {
	return p.call(p.r.Context(), ferryv1connect.DocumentServiceEraseProcedure, &funcStream{
		first: &ferryv1.EraseRequest{Service: p.query("service"), Id: p.r.PathValue("id")}, send: p.answer,
	})
}

func (p plain) download() error {
	content := &download{plain: p}
	if err := p.call(p.r.Context(), ferryv1connect.DocumentServiceDescribeProcedure, &funcStream{
		first: &ferryv1.DescribeRequest{Service: p.query("service"), Id: p.r.PathValue("id")},
		send: func(message any) error {
			content.Document = message.(*ferryv1.DescribeResponse).Document
			return nil
		},
	}); err != nil {
		return err
	}
	// A peer chose the name and the type, so no browser may show the content as a page of the gateway's.
	header := p.w.Header()
	mediaType, parameters, _ := mime.ParseMediaType(content.MediaType)
	header.Set("Content-Type", cmp.Or(mime.FormatMediaType(mediaType, parameters), "application/octet-stream"))
	header.Set("Content-Disposition",
		mime.FormatMediaType("attachment", map[string]string{"filename": cmp.Or(content.Name, content.Id)}))
	header.Set("Content-Security-Policy", "sandbox")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("ETag", strconv.Quote(content.Id))
	defer content.stop()
	// That library reads several ranges on a goroutine which may outlast the request, and a server may ignore Range.
	if ranges := p.r.Header.Get("Range"); strings.Contains(ranges, ",") {
		p.r.Header.Del("Range")
	}
	held := &heldStatus{ResponseWriter: p.w, status: http.StatusOK}
	if http.ServeContent(held, p.r, "", time.Time{}, content); content.failure != nil && !held.sent {
		for _, name := range []string{"Content-Length", "Content-Range", "Content-Disposition", "ETag"} {
			header.Del(name)
		}
		return content.failure
	}
	held.send()
	return nil
}

// heldStatus keeps a status back until the body's first byte, so that a download that cannot begin can say why.
type heldStatus struct {
	http.ResponseWriter
	status int
	sent   bool
}

func (h *heldStatus) WriteHeader(status int) { h.status = status }

func (h *heldStatus) Write(body []byte) (int, error) {
	h.send()
	return h.ResponseWriter.Write(body)
}

func (h *heldStatus) send() {
	if !h.sent {
		h.sent = true
		h.ResponseWriter.WriteHeader(h.status)
	}
}

// download is a document for http.ServeContent. Its bytes are asked for at the first read after a seek.
type download struct {
	plain
	*ferryv1.Document
	offset int64
	pipe   *io.PipeReader
	cancel context.CancelFunc
	done   chan struct{}
	// failure is why a read has failed.
	failure error
}

func (d *download) stop() {
	if d.pipe != nil {
		d.cancel()
		_ = d.pipe.Close()
		<-d.done
		d.pipe = nil
	}
}

func (d *download) Seek(offset int64, whence int) (int64, error) {
	d.stop()
	d.offset = offset + map[int]int64{io.SeekCurrent: d.offset, io.SeekEnd: int64(d.Size)}[whence]
	return d.offset, nil
}

func (d *download) Read(into []byte) (int, error) {
	if d.pipe == nil {
		ctx, cancel := context.WithCancel(d.r.Context())
		pipe, feed := io.Pipe()
		d.pipe, d.cancel, d.done = pipe, cancel, make(chan struct{})
		stream := &funcStream{
			first: &ferryv1.DownloadRequest{Service: d.query("service"), Id: d.Id, Offset: uint64(d.offset)},
			send: func(message any) (err error) {
				if data := message.(*ferryv1.DownloadResponse).Data; len(data) > 0 {
					_, err = feed.Write(data)
				}
				return err
			},
		}
		go func() {
			defer close(d.done)
			feed.CloseWithError(d.call(ctx, ferryv1connect.DocumentServiceDownloadProcedure, stream))
		}()
	}
	n, err := d.pipe.Read(into)
	if d.offset += int64(n); !errors.Is(err, io.EOF) {
		d.failure = err
	}
	return n, err
}
