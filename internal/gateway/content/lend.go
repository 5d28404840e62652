package content

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
)

// WithLentCalls makes the calls of a CallStream's request, and their payloads, valid only until its next Receive.
// Most calls of a flood are refused, and new memory for them cost more than reading them. See journal/short-of-cpu.md.
func WithLentCalls(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if spec.Procedure == ferryv1connect.GatewayServiceCallStreamProcedure {
			stream = &lendingStream{ServerStream: stream}
		}
		return next(ctx, spec, stream)
	}
}

type lendingStream struct {
	connect.ServerStream
	last lentRequest
}

func (s *lendingStream) Receive(message any) error {
	if s.last.loan != nil {
		loans.Put(s.last.loan)
	}
	s.last = lentRequest{CallStreamRequest: message.(*ferryv1.CallStreamRequest)}
	return s.ServerStream.Receive(&s.last)
}

// A lentRequest has a loan once it is decoded from binary, so a stream that waits holds none.
type lentRequest struct {
	*ferryv1.CallStreamRequest
	loan *loan
}

// A loan is the memory of one request's calls.
type loan struct {
	calls    []*ferryv1.Call
	payloads []byte
}

var (
	loans        = sync.Pool{New: func() any { return new(loan) }}
	callsField   = numberOf(new(ferryv1.CallStreamRequest), "calls")
	payloadField = numberOf(new(ferryv1.Call), "payload")
)

func numberOf(message proto.Message, field string) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByTextName(field).Number()
}

func (r *lentRequest) decode(encoded []byte, options proto.UnmarshalOptions) error {
	l := loans.Get().(*loan)
	r.loan, l.payloads = l, slices.Grow(l.payloads[:0], len(encoded))
	ofCall, count := options, 0
	ofCall.RecursionLimit--
	err := decodeBut(encoded, r.CallStreamRequest, options, callsField, func(encoded []byte) error {
		if count == len(l.calls) {
			l.calls = append(l.calls, new(ferryv1.Call))
		}
		call := l.calls[count]
		count++
		call.Reset()
		return decodeBut(encoded, call, ofCall, payloadField, func(payload []byte) error {
			l.payloads = append(l.payloads, payload...)
			call.Payload = slices.Clip(l.payloads[len(l.payloads)-len(payload):])
			return nil
		})
	})
	r.Calls = l.calls[:count:count]
	return err
}

// decodeBut decodes into an empty message, but gives the bytes of each field with one number to take.
func decodeBut(
	encoded []byte, message proto.Message, options proto.UnmarshalOptions, but protowire.Number,
	take func([]byte) error,
) error {
	options.Merge, options.AllowPartial = true, true
	for others := 0; others < len(encoded); {
		number, kind, tagBytes := protowire.ConsumeTag(encoded[others:])
		if tagBytes < 0 {
			return protowire.ParseError(tagBytes)
		}
		rest := encoded[others+tagBytes:]
		length := protowire.ConsumeFieldValue(number, kind, rest)
		switch {
		case length < 0:
			return protowire.ParseError(length)
		case number != but || kind != protowire.BytesType:
			others += tagBytes + length
			continue
		case others > 0:
			if err := options.Unmarshal(encoded[:others], message); err != nil {
				return err
			}
		}
		value, _ := protowire.ConsumeBytes(rest)
		if err := take(value); err != nil {
			return err
		}
		encoded, others = rest[length:], 0
	}
	if len(encoded) == 0 {
		return nil
	}
	return options.Unmarshal(encoded, message)
}
