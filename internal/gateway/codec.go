package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// envelopeDepth is the most nesting that a request puts round a JSON payload.
const envelopeDepth = 5

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readMessage passes a whole message to decode, which must not keep it.
func readMessage(src io.Reader, message any, decode func([]byte, proto.Message) error) error {
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(src); err != nil {
		return err
	}
	return decode(buffer.Bytes(), message.(proto.Message))
}

// jsonCodec refuses unknown fields: a mistyped "after" or "json" must not save a different call.
type jsonCodec struct{ *connectproto.JSONCodec }

func newJSONCodec() jsonCodec { return jsonCodec{connectproto.NewJSONCodec()} }

func (jsonCodec) UnmarshalRead(_ context.Context, src io.Reader, message any) error {
	return readMessage(src, message, func(data []byte, message proto.Message) error {
		if err := checkJSON(data, envelopeDepth+maxJSONDepth); err != nil {
			return err
		}
		return protojson.Unmarshal(data, message)
	})
}

// binaryCodec counts a message's fields before it decodes them.
type binaryCodec struct{ *connectproto.BinaryCodec }

func newBinaryCodec() binaryCodec { return binaryCodec{connectproto.NewBinaryCodec()} }

func (binaryCodec) UnmarshalRead(_ context.Context, src io.Reader, message any) error {
	return readMessage(src, message, func(data []byte, message proto.Message) error {
		for rest, items := data, 0; len(rest) > 0; items++ {
			_, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				return protowire.ParseError(size)
			}
			if rest = rest[size:]; items == maxRequestItems {
				return fmt.Errorf("the message has over %d items", maxRequestItems)
			}
		}
		// A JSON object takes three levels of messages.
		return proto.UnmarshalOptions{RecursionLimit: envelopeDepth + 3*maxJSONDepth}.Unmarshal(data, message)
	})
}
