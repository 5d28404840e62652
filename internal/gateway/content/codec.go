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
	return rpc.Decoder(func(encoded []byte, message proto.Message) error {
		return UnmarshalJSON(ctx, encoded, message)
	}).UnmarshalRead(ctx, from, message)
}

// UnmarshalJSON decodes one request.
func UnmarshalJSON(ctx context.Context, encoded []byte, message proto.Message) error {
	items, err := checkJSON(encoded, envelopeDepth+maxJSONDepth)
	if err == nil {
		err = pass(ctx, len(encoded), items)
	}
	if err != nil {
		return err
	}
	return protojson.Unmarshal(encoded, message)
}

// binaryDepth allows for the three levels of messages that a JSON object takes.
const binaryDepth = envelopeDepth + 3*maxJSONDepth

type binaryCodec struct{ *rpc.BinaryCodec }

// forSized encodes a message that has just been measured.
var forSized = connectproto.BinaryCodec{MarshalOptions: proto.MarshalOptions{UseCachedSize: true}}

func (c binaryCodec) MarshalWrite(ctx context.Context, to io.Writer, message any) error {
	if message == GateOf(ctx).sized {
		return forSized.MarshalWrite(ctx, to, message)
	}
	return c.BinaryCodec.MarshalWrite(ctx, to, message)
}

func (c binaryCodec) UnmarshalRead(ctx context.Context, from io.Reader, message any) error {
	return rpc.Decoder(func(encoded []byte, message proto.Message) error {
		parts, err := countParts(encoded, shapeOf(message.ProtoReflect().Descriptor()), binaryDepth)
		if err == nil {
			err = pass(ctx, len(encoded), parts)
		}
		if err != nil {
			return err
		}
		return c.Decode(encoded, message)
	}).UnmarshalRead(ctx, from, message)
}

func newBinaryCodec() binaryCodec {
	options := proto.UnmarshalOptions{RecursionLimit: binaryDepth, DiscardUnknown: true}
	decode := func(encoded []byte, message proto.Message) error {
		if lent, is := message.(*lentRequest); is {
			return lent.decode(encoded, options)
		}
		return options.Unmarshal(encoded, message)
	}
	return binaryCodec{&rpc.BinaryCodec{Decode: rpc.Bounded(MaxItems, decode)}}
}
