package content

import (
	"context"
	"io"

	"connectrpc.com/connect/v2/connecthttp"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/internal/transport/rpc"
)

// envelopeDepth is the most nesting that a request puts round a JSON payload.
const envelopeDepth = 5

// Codecs returns those of the API.
func Codecs() connecthttp.Option { return connecthttp.WithCodecs(newBinaryCodec(), newJSONCodec()) }

// jsonCodec refuses unknown fields: a mistyped "after" or "json" must not save a different call.
type jsonCodec struct{ *connectproto.JSONCodec }

func newJSONCodec() jsonCodec { return jsonCodec{connectproto.NewJSONCodec()} }

func (jsonCodec) UnmarshalRead(ctx context.Context, from io.Reader, message any) error {
	return rpc.Decoder(UnmarshalJSON).UnmarshalRead(ctx, from, message)
}

// UnmarshalJSON decodes one request.
func UnmarshalJSON(encoded []byte, message proto.Message) error {
	if err := checkJSON(encoded, envelopeDepth+maxJSONDepth); err != nil {
		return err
	}
	return protojson.Unmarshal(encoded, message)
}

func newBinaryCodec() *rpc.BinaryCodec {
	// A JSON object takes three levels of messages.
	options := proto.UnmarshalOptions{RecursionLimit: envelopeDepth + 3*maxJSONDepth, DiscardUnknown: true}
	return &rpc.BinaryCodec{Decode: rpc.Bounded(MaxItems, func(encoded []byte, message proto.Message) error {
		if lent, is := message.(*lentRequest); is {
			return lent.decode(encoded, options)
		}
		return options.Unmarshal(encoded, message)
	})}
}
