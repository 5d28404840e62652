package content

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxParts bounds the messages and items of lists in a binary request, at any depth. A call, a ballot or a JSON value
// may be two.
const maxParts = 2 * MaxItems

// A Gate stands between a request's messages and their codec.
type Gate struct {
	// Enter, if set, is told a message's size and how many things it will be made of. Its error refuses the message.
	Enter func(bytes, items int) error
	// sized is the message that is being sent, if Size has measured it.
	sized proto.Message
}

// Size measures a message that is about to be sent, for the codec too. It must not change until done is called.
func (g *Gate) Size(message proto.Message) (bytes int, done func()) {
	g.sized = message
	return proto.Size(message), func() { g.sized = nil }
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

// A shape has what countParts needs of a message's fields, by their numbers. To ask the descriptor for each field of a
// request took half as long as decoding it.
type shape struct{ fields []fieldShape }

type fieldShape struct {
	// parts is 1 for a message or an item of a list, and inner is set for a message or an entry of a map.
	parts int
	inner *shape
}

// shapes has a *shape for each descriptor of a request.
var shapes sync.Map

func shapeOf(message protoreflect.MessageDescriptor) *shape {
	known, has := shapes.Load(message)
	if !has {
		known, _ = shapes.LoadOrStore(message, newShape(message, map[protoreflect.FullName]*shape{}))
	}
	return known.(*shape)
}

func newShape(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	s := begun[message.FullName()]
	if s != nil {
		return s
	}
	s = new(shape)
	begun[message.FullName()] = s
	for i, fields := 0, message.Fields(); i < fields.Len(); i++ {
		field, own := fields.Get(i), fieldShape{}
		if !field.IsMap() && (field.Message() != nil || field.IsList()) {
			own.parts = 1
		}
		if field.Message() != nil {
			own.inner = newShape(field.Message(), begun)
		}
		s.fields = append(s.fields, make([]fieldShape, max(0, int(field.Number())+1-len(s.fields)))...)
		s.fields[field.Number()] = own
	}
	return s
}

// countParts stops at bytes that are malformed or nested too deeply, which the decoder then refuses.
func countParts(encoded []byte, message *shape, depth int) (parts int, err error) {
	for len(encoded) > 0 && depth >= 0 {
		number, kind, length := protowire.ConsumeTag(encoded)
		if length < 0 {
			break
		}
		var value []byte
		if encoded = encoded[length:]; kind == protowire.BytesType {
			value, length = protowire.ConsumeBytes(encoded)
		} else {
			length = protowire.ConsumeFieldValue(number, kind, encoded)
		}
		if length < 0 {
			break
		}
		if encoded = encoded[length:]; kind != protowire.BytesType || int(number) >= len(message.fields) {
			continue
		}
		field, inner := message.fields[number], 0
		if field.inner != nil {
			inner, err = countParts(value, field.inner, depth-1)
		}
		if parts += field.parts + inner; err != nil || parts > maxParts {
			return 0, fmt.Errorf("the message has over %d items", MaxItems)
		}
	}
	return parts, nil
}
