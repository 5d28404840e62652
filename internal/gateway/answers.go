package gateway

import (
	"context"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// bareAnswerBytes bounds what an answer takes of a batch's response if its failure has no message, and
	// messageOverheadBytes what a message adds beside its text.
	bareAnswerBytes      = 32
	messageOverheadBytes = 5
)

func answersOf(replies []submit.Reply) []*ferryv1.Answer {
	slab, answers := make([]ferryv1.Answer, len(replies)), make([]*ferryv1.Answer, len(replies))
	for i := range replies {
		r, a := &replies[i], &slab[i]
		a.Position, a.Fate, a.Index, a.Height, a.Duplicate, a.Failure = r.Position, r.Fate(), r.Index, r.Height,
			r.Code == event.Known, r.Failure
		answers[i] = a
	}
	return answers
}

// batchResponse fits up to maxBatchCalls answers into maxAnswerBytes. Once the room is used up, failures keep all but
// their message.
func batchResponse(replies []submit.Reply) *ferryv1.CallBatchResponse {
	answers, room := answersOf(replies), maxAnswerBytes-len(replies)*bareAnswerBytes
	for _, a := range answers {
		if f := a.Failure; f != nil {
			if room -= len(f.Message) + messageOverheadBytes; room < 0 {
				a.Failure = &ferryv1.Failure{Cause: f.Cause, Retry: f.Retry, RetryAfterMs: f.RetryAfterMs}
			}
		}
	}
	return &ferryv1.CallBatchResponse{Answers: answers}
}

// withAnswerLimit puts a Failure in place of a read's answer that is over maxAnswerBytes, which a gRPC client would
// report as RESOURCE_EXHAUSTED, the code of an overload. A request that changes anything never has so large an answer.
func withAnswerLimit(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if unaryReads[spec.Procedure] {
			stream = limitedStream{stream}
		}
		return next(ctx, spec, stream)
	}
}

type limitedStream struct{ connect.ServerStream }

func (s limitedStream) Send(answer any) error {
	if size := proto.Size(answer.(proto.Message)); size > maxAnswerBytes {
		return cause.InvalidError("the answer has %d bytes, which is over the limit of %d", size, maxAnswerBytes)
	}
	return s.ServerStream.Send(answer)
}
