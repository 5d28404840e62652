package content

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func encodedRequest(calls ...*ferryv1.Call) []byte {
	encoded, _ := proto.Marshal(&ferryv1.CallStreamRequest{Calls: calls, WantPlan: true, WaitFor: []uint32{0}})
	return encoded
}

func decodeLent(encoded []byte) (*lentRequest, error) {
	lent := &lentRequest{CallStreamRequest: new(ferryv1.CallStreamRequest)}
	return lent, newBinaryCodec().Decode(encoded, lent)
}

// Each input finds the memory of an earlier request, of which nothing may show.
func FuzzALentRequestIsDecodedAsAnyOther(f *testing.F) {
	full := &ferryv1.Call{
		From: "a", To: "b/c", Lane: 3, Key: "k", After: "j", TimeoutMs: 5, Payload: []byte("payload"), Text: "text",
		Json: structpb.NewStringValue("json"), Series: "s", Long: true,
	}
	earlier := encodedRequest(full, full, full)
	for _, seed := range []string{
		"", string(earlier), string(earlier) + string(encodedRequest(&ferryv1.Call{})), string(earlier[:20]),
		"\x0a\x06\x3a\x01a\x3a\x01b", "\x0a\x02\x38\x01", "\x08\x01", "\x0a\x03\x0a\x01\xff", "\x0a\x02\x3a\x05",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		used, _ := decodeLent(earlier)
		loans.Put(used.loan)
		var want ferryv1.CallStreamRequest
		wantErr, buffer := newBinaryCodec().Decode(encoded, &want), bytes.Clone(encoded)
		got, err := decodeLent(buffer)
		clear(buffer)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got.CallStreamRequest, &want) {
			t.Errorf("got %v, %v; want %v, %v", got.CallStreamRequest, err, &want, wantErr)
		}
	})
}
