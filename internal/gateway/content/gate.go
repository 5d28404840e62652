package content

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxParts bounds the messages and items of lists in a binary request, at any depth. A call, a ballot or a JSON value
// may be two.
const maxParts = 2 * MaxItems

// A Gate stands between the arrival of a request's messages and their decoding.
type Gate struct {
	// Enter, if set, is told a message's size and how many things it will be made of. Its error refuses the message.
	Enter func(bytes, items int) error
}

type gateKey struct{}

// WithGate gives a request a gate, which is open.
func WithGate(ctx context.Context) context.Context {
	return context.WithValue(ctx, gateKey{}, new(Gate))
}

// GateOf returns that of a request. One that has none gets a gate that nothing passes through.
func GateOf(ctx context.Context) *Gate {
	if gate, has := ctx.Value(gateKey{}).(*Gate); has {
		return gate
	}
	return new(Gate)
}

func pass(ctx context.Context, bytes, items int) error {
	if enter := GateOf(ctx).Enter; enter != nil {
		return enter(bytes, items)
	}
	return nil
}

// countParts stops at bytes that are malformed or nested too deeply, which the decoder then refuses.
func countParts(encoded []byte, message protoreflect.MessageDescriptor, depth int) (parts int, err error) {
	for fields := message.Fields(); len(encoded) > 0 && depth >= 0; {
		number, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			break
		}
		length := protowire.ConsumeFieldValue(number, kind, encoded[tagBytes:])
		if length < 0 {
			break
		}
		value := encoded[tagBytes:][:length]
		encoded = encoded[tagBytes+length:]
		if kind != protowire.BytesType {
			continue
		}
		field, inner := fields.ByNumber(number), 0
		if field == nil {
			continue
		} else if field.Message() != nil {
			value, _ = protowire.ConsumeBytes(value)
			inner, err = countParts(value, field.Message(), depth-1)
		}
		if parts += inner; !field.IsMap() && (field.Message() != nil || field.IsList()) {
			parts++
		}
		if err != nil || parts > maxParts {
			return 0, fmt.Errorf("the message has over %d items", MaxItems)
		}
	}
	return parts, nil
}
