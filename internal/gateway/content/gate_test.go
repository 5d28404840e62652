package content

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestABinaryRequestIsCountedAtEveryDepthBeforeItIsDecoded(t *testing.T) {
	for values, taken := range map[int]bool{10: true, MaxItems: true, 3 * MaxItems: false} {
		list := &structpb.ListValue{Values: slices.Repeat([]*structpb.Value{{}}, values)}
		encoded, err := proto.Marshal(&ferryv1.CallRequest{Call: &ferryv1.Call{Json: structpb.NewListValue(list)}})
		if err != nil {
			t.Fatal(err)
		}
		ctx, told, request := WithGate(t.Context()), 0, new(ferryv1.CallRequest)
		GateOf(ctx).Enter = func(_, items int) error { told = items; return nil }
		err = newBinaryCodec().UnmarshalRead(ctx, bytes.NewBuffer(encoded), request)
		if (err == nil) != taken || (request.Call != nil) != taken || taken && told != values+3 {
			t.Errorf("%d values counted as %d items, and gave %v", values, told, err)
		}
	}
}
