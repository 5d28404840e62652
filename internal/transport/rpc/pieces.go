package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/transport/spare"
)

// decodeSparingly is proto.Unmarshal, but puts a document's piece in a buffer that its receiver may give to spare.Put.
func decodeSparingly(encoded []byte, message proto.Message) error {
	switch m := message.(type) {
	case *carriagev1.FetchResponse:
		return decodeWithPiece(encoded, m, &m.Piece)
	case *carriagev1.SupplyRequest:
		return decodeWithPiece(encoded, m, &m.Piece)
	}
	return proto.Unmarshal(encoded, message)
}

func decodeWithPiece(encoded []byte, message proto.Message, piece *[]byte) error {
	proto.Reset(message)
	pieceNumber := message.ProtoReflect().Descriptor().Fields().ByName("piece").Number()
	var content []byte
	for len(encoded) > 0 {
		number, kind, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		field := encoded[:length]
		if encoded = encoded[length:]; number == pieceNumber && kind == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(field)
			content, _ = protowire.ConsumeBytes(field[tagLength:])
		} else if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(field, message); err != nil {
			return err
		}
	}
	*piece = spare.Get(len(content))
	copy(*piece, content)
	return nil
}
