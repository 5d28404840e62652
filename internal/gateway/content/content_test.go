package content

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func decodeJSON(t *testing.T, text string) (*ferryv1.Call, error) {
	call := &ferryv1.Call{}
	return call, newJSONCodec().UnmarshalRead(t.Context(), strings.NewReader(text), call)
}

func TestEqualJSONGivesEqualPayloadsR7(t *testing.T) {
	const want = `{"a":[1,2.5,null],"b":"<é>"}`
	for _, text := range []string{want, `{ "b": "<\u00e9>", "a": [1.0, 25e-1, null] }`} {
		call, err := decodeJSON(t, `{"json": `+text+`}`)
		if body, failure := Body(call.Payload, call.Text, call.Json); err != nil || failure != nil ||
			string(body) != want {
			t.Errorf("%s gave %s, %v, %v", text, body, err, failure)
		}
	}
}

func TestJSONThatWouldChangeIsRefused(t *testing.T) {
	for text, ok := range map[string]bool{
		`{"json": 9007199254740992}`:         true,
		`{"json": 0.30000000000000004}`:      true,
		`{"json": -1.5E+300}`:                true,
		`{"json": "\"9007199254740993"}`:     true,
		`{"json": "\\\"9007199254740993"}`:   true,
		`{"json": ["\\", 9007199254740993]}`: false,
		`{"json": "\"}`:                      false,
		`{"json": 9007199254740993}`:         false,
		`{"json": [0.123456789012345678]}`:   false,
		`{"json": 1e-400}`:                   false,
		`{"jsno": 1}`:                        false,
		`{"json": ` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}`: false,
		`{"json": [` + strings.Repeat("0,", MaxItems) + `0]}`:                 false,
	} {
		if _, err := decodeJSON(t, text); (err == nil) != ok {
			t.Errorf("%.60s: %v", text, err)
		}
	}
}

func TestNumbersAreStoredAsWrittenOrRefused(t *testing.T) {
	const refused = ""
	for number, want := range map[string]string{
		"1000000000000000000": "1000000000000000000", "100000000000000000000": "100000000000000000000",
		"1e23": "1e+23", "1e-7": "1e-7", "2.50": "2.5",
		"1000000000000000000000": refused, "100000000000000000000000": refused, "-1234567000000000000000000": refused,
	} {
		got := []byte(refused)
		if call, err := decodeJSON(t, `{"json": `+number+`}`); err == nil {
			got, _ = Body(nil, "", call.Json)
		}
		if string(got) != want {
			t.Errorf("%s is stored as %q, want %q", number, got, want)
		}
	}
	for _, number := range []float64{math.NaN(), math.Inf(-1)} {
		list := structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{structpb.NewNumberValue(number)}})
		if body, failure := Body(nil, "", list); failure == nil {
			t.Errorf("%v is stored as %s", number, body)
		}
	}
}

func TestRenderingLosesNothing(t *testing.T) {
	for body, want := range map[string]string{
		`{"a": 1}`: "json", `null`: "json", `plain`: "text", `{"id": 9007199254740993}`: "text",
		`{"a": 1, "a": 2}`: "text", "\"\xff\"": "bytes",
		`100000000000000000000000`: "text",
	} {
		raw, text, value := Render([]byte(body), ferryv1.Encoding_ENCODING_JSON)
		if got := map[string]bool{
			"bytes": string(raw) == body, "text": text == body, "json": value != nil,
		}; !got[want] {
			t.Errorf("%q is not rendered as %s: %v", body, want, got)
		}
	}
}

func TestJSONIsTakenOnlyAsDeepAsItIsRendered(t *testing.T) {
	for depth, want := range map[int]bool{maxJSONDepth: true, maxJSONDepth + 1: false} {
		call, err := decodeJSON(t, `{"json": `+strings.Repeat("[", depth)+strings.Repeat("]", depth)+`}`)
		if _, failure := Body(nil, "", call.Json); (err == nil && failure == nil) != want {
			t.Errorf("%d deep: %v, %v", depth, err, failure)
		}
	}
}
