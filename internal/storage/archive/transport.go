package archive

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"tidewater.example/ferry/internal/transport/dial"
	"tidewater.example/ferry/internal/transport/socket"
)

const (
	// mostErrorBytes is far above the size of a store's error.
	mostErrorBytes = 64 << 10
	// An upload of up to smallUploadBytes leaves in one write with its headers.
	smallUploadBytes, mostHeaderBytes = 28 << 10, 4 << 10
)

// stallLimit ends a transfer that has stopped. One that is only slow may take as long as it needs. Tests shorten it.
var stallLimit = 20 * time.Second

// transport carries requests to a store, past whatever stands in front of it.
type transport struct{ http.RoundTripper }

// NewTransport returns one for the client of any bucket.
func NewTransport(secure bool) (http.RoundTripper, error) {
	plain, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	plain.WriteBufferSize = smallUploadBytes + mostHeaderBytes
	if os.Getenv(dial.ProxyVariable) != "" {
		plain.Proxy = nil // The library heeds HTTPS_PROXY, whose proxy would be dialled through the other.
	}
	dialer, limit := dial.Dialer{Timeout: stallLimit}, stallLimit
	plain.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{socket.Quieten(conn), limit}, nil
	}
	return transport{dial.Renewing(plain)}, nil
}

var errNotTheStore = errors.New("something that stands before the bucket has answered in its place")

// RoundTrip lets only the store say that it has or lacks an object. A router answers 404 while it has no backend, and
// a page of its own with 200 during maintenance. The library would take those for a missing object, and for an upload
// or an empty listing.
func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > 0 && request.ContentLength <= smallUploadBytes {
		// Package http sends the headers ahead of any body that it does not know to be in memory.
		body := make([]byte, request.ContentLength)
		_, err := io.ReadFull(request.Body, body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
		request = new(*request)
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices && !isStores(request, response) {
		return nil, errors.Join(errNotTheStore, response.Body.Close())
	} else if err == nil && response.StatusCode < http.StatusMultipleChoices && isListing(request) {
		return checkListing(response)
	} else if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, mostErrorBytes))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	if !bytes.Contains(body, []byte("<Code>")) {
		response.StatusCode = http.StatusBadGateway
	}
	return response, nil
}

// isStores reports whether a success can be the store's own. It answers an upload with an ETag and nothing else.
func isStores(request *http.Request, response *http.Response) bool {
	header := response.Header
	hasChecksum := request.Header.Get("Content-Md5") != "" || request.Header.Get(crcHeader) != ""
	if isUpload := hasChecksum && request.URL.RawQuery == ""; isUpload {
		_, err := io.ReadFull(response.Body, make([]byte, 1))
		return header.Get("ETag") != "" && errors.Is(err, io.EOF)
	}
	// Any node can store a page, and the store then gives it with the ID of the request.
	return !strings.HasPrefix(header.Get("Content-Type"), "text/html") || header.Get("X-Amz-Request-Id") != ""
}

func isListing(request *http.Request) bool {
	query := request.URL.Query()
	return request.Method == http.MethodGet && (query.Has("list-type") || query.Has("versions"))
}

// checkListing makes a failure of any page that is not a listing's, so that the library asks again. A store that fails
// once it has sent the status 200 puts its error in the body, and the library would read any XML as a last page with no
// objects. It does refuse a page that breaks off.
func checkListing(response *http.Response) (*http.Response, error) {
	var seen bytes.Buffer
	body := response.Body
	var root xml.StartElement
	for page := xml.NewDecoder(io.TeeReader(io.LimitReader(body, mostErrorBytes), &seen)); root.Name.Local == ""; {
		token, err := page.RawToken()
		if err != nil {
			return nil, errors.Join(fmt.Errorf("the answer is no listing: %w", err), body.Close())
		}
		root, _ = token.(xml.StartElement)
	}
	if name := root.Name.Local; !strings.HasPrefix(name, "List") || !strings.HasSuffix(name, "Result") {
		response.StatusCode = http.StatusInternalServerError
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&seen, body), body}
	return response, nil
}

// watchedConn fails once nothing has moved either way for a time.
type watchedConn struct {
	net.Conn
	limit time.Duration
}

func (c watchedConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // It fails only on a closed connection, as the read then does.
	return c.Conn.Read(buffer)
}

func (c watchedConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit))
	return c.Conn.Write(buffer)
}
