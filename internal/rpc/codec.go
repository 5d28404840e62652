package rpc

import (
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// maxFields bounds a message on a link to a ledger, beside its size. Two bytes can encode an item of a
// list that takes a hundred once decoded, and neither relays nor ledgers trust each other. Only the top
// level is counted, since that is where those messages have their lists of structures.
const maxFields = 1 << 16

func decodeBounded(encoded []byte, message proto.Message) error {
	for rest, fields := encoded, 1; len(rest) > 0; fields++ {
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			break // Unmarshal says why
		}
		if rest = rest[length:]; fields > maxFields {
			return fmt.Errorf("it has over %d items", maxFields)
		}
	}
	return proto.Unmarshal(encoded, message)
}

// boundedCodec is the one codec that a ledger accepts over HTTP.
type boundedCodec struct{ *connectproto.BinaryCodec }

func (boundedCodec) UnmarshalRead(_ context.Context, from io.Reader, message any) error {
	encoded, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	return decodeBounded(encoded, message.(proto.Message))
}
