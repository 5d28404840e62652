package front

import (
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tidewater.example/ferry/internal/gateway/cause"
)

const plainJSON = "application/json"

var errorWriter = connecthttp.NewErrorWriter()

// withHelp stands before the RPC library. It serves streams as lines to plain HTTP clients, and explains
// what is wrong with a request that the library would refuse without a word.
func withHelp(services *connect.Server, next http.Handler) http.Handler {
	kinds := map[string]connect.StreamType{}
	for spec := range services.Specs() {
		kinds[spec.Procedure] = spec.StreamType
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		kind, known := kinds[r.URL.Path]
		contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
		compression := cmp.Or(r.Header.Get("Content-Encoding"), r.Header.Get("Connect-Content-Encoding"),
			r.Header.Get("Grpc-Encoding"), "identity")
		if kind&connect.StreamTypeServer != 0 {
			// Otherwise nginx holds responses back until its buffer is full.
			w.Header().Set("X-Accel-Buffering", "no")
		}
		switch {
		case !known:
			next.ServeHTTP(w, r)
		case r.Method != http.MethodPost:
			w.Header().Set("Allow", http.MethodPost)
			refuse(w, http.StatusMethodNotAllowed, "send the request with POST")
		case compression != "identity":
			w.Header().Set("Grpc-Accept-Encoding", "identity")
			_ = errorWriter.Write(w, r, cause.ErrorWithCode(connect.CodeUnimplemented,
				cause.Invalid("the request is compressed with %.40q; send it uncompressed", compression)))
		case kind == connect.StreamTypeServer && contentType == plainJSON:
			serveLines(services, w, r)
		case kind == connect.StreamTypeBidi && (r.ProtoMajor < 2 || contentType == plainJSON):
			refuse(w, http.StatusUnsupportedMediaType,
				"this method needs a gRPC or Connect client and HTTP/2; others can use CallBatch")
		case !accepts(kind, contentType):
			refuse(w, http.StatusUnsupportedMediaType,
				fmt.Sprintf("the Content-Type is %.80q; send %s, or use a gRPC or Connect client",
					contentType, plainJSON))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// accepts reports whether a content type is one of those of gRPC, gRPC-Web or Connect for a kind of method.
func accepts(kind connect.StreamType, contentType string) bool {
	protocol, codec, named := strings.Cut(contentType, "+")
	knownCodec := codec == "proto" || codec == "json"
	switch protocol {
	case "application/grpc", "application/grpc-web":
		return !named || knownCodec
	case "application/connect":
		return kind != connect.StreamTypeUnary && knownCodec
	default:
		return kind == connect.StreamTypeUnary && (contentType == plainJSON || contentType == "application/proto")
	}
}

// refuse answers with the API's usual error as JSON, under a status of HTTP's own.
func refuse(w http.ResponseWriter, status int, message string) {
	WriteError(w, status, cause.InvalidError("%s", message))
}

// WriteError answers with an error as JSON, under a status that is Connect's own if it is zero.
func WriteError(w http.ResponseWriter, status int, err error) {
	if status != 0 {
		w.Header().Set("Content-Type", plainJSON)
		w.WriteHeader(status)
		w = begunResponse{w}
	}
	_ = errorWriter.Write(w, &http.Request{Header: http.Header{}}, err)
}

// writeErrorJSON adds an error to a response that has begun.
func writeErrorJSON(w http.ResponseWriter, err error) {
	WriteError(begunResponse{w}, 0, err)
}

// begunResponse is a response whose status has gone.
type begunResponse struct{ http.ResponseWriter }

func (begunResponse) WriteHeader(int) {}
