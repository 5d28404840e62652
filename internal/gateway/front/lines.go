package front

import (
	"io"
	"net/http"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/internal/gateway/content"
)

// serveLines serves a stream to a client that knows only HTTP. The request is one JSON message, and each
// response is a line of JSON. An error before the first has the usual status, and a later one is the last line.
func serveLines(services *connect.Server, w http.ResponseWriter, r *http.Request) {
	info := &connect.CallInfo{}
	info.RequestHeader().Set("Authorization", r.Header.Get("Authorization"))
	stream := &lineStream{response: w, request: r}
	switch err := services.Call(r.Context(), r.URL.Path, info, stream); {
	case err == nil:
	case !stream.begun:
		_ = errorWriter.Write(w, r, err)
	default:
		_, _ = io.WriteString(w, `{"error":`)
		writeErrorJSON(w, err)
		_, _ = io.WriteString(w, "}\n")
	}
}

// lineStream implements connect.ServerStream.
type lineStream struct {
	response    http.ResponseWriter
	request     *http.Request
	read, begun bool
}

func (s *lineStream) Receive(message any) error {
	if s.read {
		return io.EOF
	}
	s.read = true
	encoded, err := io.ReadAll(io.LimitReader(s.request.Body, MaxRequestBytes+1))
	switch {
	case err != nil:
		return err
	case len(encoded) > MaxRequestBytes:
		return connect.Errorf(connect.CodeResourceExhausted, "the request is over %d bytes", MaxRequestBytes)
	}
	if err := content.UnmarshalJSON(s.request.Context(), encoded, message.(proto.Message)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return nil
}

func (s *lineStream) SendHeaders() error {
	if !s.begun {
		s.begun = true
		s.response.Header().Set("Content-Type", "application/x-ndjson")
		s.response.WriteHeader(http.StatusOK)
	}
	return nil
}

func (s *lineStream) Send(message any) error {
	line, err := protojson.Marshal(message.(proto.Message))
	if err != nil {
		return err
	}
	_ = s.SendHeaders()
	if _, err := s.response.Write(append(line, '\n')); err != nil {
		return err
	}
	return http.NewResponseController(s.response).Flush()
}
