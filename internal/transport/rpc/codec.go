package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A Decoder decodes one message, and keeps nothing of encoded.
type Decoder func(encoded []byte, message proto.Message) error

// UnmarshalRead is the reading half of a connect.Codec. It decodes from Connect's own buffer, which the
// library's codecs would first copy.
func (decode Decoder) UnmarshalRead(_ context.Context, from io.Reader, message any) error {
	buffer, ok := from.(*bytes.Buffer)
	if !ok {
		buffer = new(bytes.Buffer)
		if _, err := buffer.ReadFrom(from); err != nil {
			return err
		}
	}
	return decode(buffer.Next(buffer.Len()), message.(proto.Message))
}

// Bounded returns a decoder of binary protobuf that counts a message's fields first. Two bytes can encode
// an item of a list that takes a hundred once decoded. Only the top level is counted, since that is where
// Ferry's messages have their lists of structures.
func Bounded(maxFields int, decode Decoder) Decoder {
	return func(encoded []byte, message proto.Message) error {
		for rest, fields := encoded, 1; len(rest) > 0; fields++ {
			_, _, length := protowire.ConsumeField(rest)
			if length < 0 {
				return protowire.ParseError(length)
			}
			rest = rest[length:]
			if fields > maxFields {
				return fmt.Errorf("the message has over %d items", maxFields)
			}
		}
		return decode(encoded, message)
	}
}

// MaxLedgerFields bounds a message on a link to a ledger, since neither end trusts the other.
const MaxLedgerFields = 1 << 16

// DecodeLedgerMessage decodes within that bound.
var DecodeLedgerMessage = Bounded(MaxLedgerFields, decodeSparingly)

// BinaryCodec is Connect's codec for binary protobuf, with another decoder.
type BinaryCodec struct {
	connectproto.BinaryCodec
	Decode Decoder
}

// UnmarshalRead implements connect.Codec.
func (c *BinaryCodec) UnmarshalRead(ctx context.Context, from io.Reader, message any) error {
	return c.Decode.UnmarshalRead(ctx, from, message)
}
