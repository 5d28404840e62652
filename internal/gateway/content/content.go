// Package content decodes apps' requests within bounds, and turns payloads and results between bytes, text and JSON.
package content

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
)

const (
	// MaxItems bounds the calls of a message, or the values of a JSON one, before it is decoded:
	// an empty item takes two bytes to send and a hundred times that to hold.
	MaxItems = 1 << 18
	// maxJSONDepth stays within what the protobuf libraries of other languages will nest.
	maxJSONDepth = 30

	// ResponseBytes is where a stream's response is cut. With one more item, gRPC clients still accept it.
	ResponseBytes = 1 << 20
	// ItemBytes is about what an event or answer takes in a response, apart from its content.
	ItemBytes = 128
)

// Body returns content that came in one of its three forms. Equal JSON values give equal bytes, so a
// resend is recognised however the app orders its keys.
func Body(raw []byte, text string, value *structpb.Value) ([]byte, *ferryv1.Failure) {
	switch {
	case text == "" && value == nil:
		return raw, nil
	case len(raw) > 0 || text != "" && value != nil:
		return nil, cause.Invalid("content may be given as bytes, as text or as json, but in only one form")
	case value == nil:
		return []byte(text), nil
	}
	if !finite(value) {
		return nil, cause.Invalid("json: NaN and the infinities are not JSON numbers")
	}
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value.AsInterface()); err != nil {
		return nil, cause.Invalid("json: %v", err)
	}
	// A request's own bound on depth leaves room for the deepest envelope.
	if _, err := checkJSON(body.Bytes(), maxJSONDepth); err != nil {
		return nil, cause.Invalid("json: %v", err)
	}
	return bytes.TrimSuffix(body.Bytes(), []byte("\n")), nil
}

// StoredJSON returns the payload that a gateway makes of a call's `json` field, and whether it would take that JSON.
func StoredJSON(sent []byte) ([]byte, bool) {
	_, _, value := Render(sent, ferryv1.Encoding_ENCODING_JSON)
	stored, failure := Body(nil, "", value)
	return stored, value != nil && failure == nil
}

// finite reports whether a value has only numbers that JSON can write. Others would become strings.
func finite(value *structpb.Value) bool {
	for _, field := range value.GetStructValue().GetFields() {
		if !finite(field) {
			return false
		}
	}
	for _, item := range value.GetListValue().GetValues() {
		if !finite(item) {
			return false
		}
	}
	return !math.IsNaN(value.GetNumberValue()) && !math.IsInf(value.GetNumberValue(), 0)
}

// EncodingOf is the form in which content came, which is the form for its answer.
func EncodingOf(text string, value *structpb.Value) ferryv1.Encoding {
	switch {
	case value != nil:
		return ferryv1.Encoding_ENCODING_JSON
	case text != "":
		return ferryv1.Encoding_ENCODING_TEXT
	default:
		return ferryv1.Encoding_ENCODING_UNSPECIFIED
	}
}

// Render puts content in the form asked for, or in the nearest that loses nothing.
func Render(body []byte, encoding ferryv1.Encoding) (raw []byte, text string, value *structpb.Value) {
	if encoding == ferryv1.Encoding_ENCODING_UNSPECIFIED || !utf8.Valid(body) {
		return body, "", nil
	}
	if encoding == ferryv1.Encoding_ENCODING_JSON {
		value = new(structpb.Value)
		if _, err := checkJSON(body, maxJSONDepth); err == nil && protojson.Unmarshal(body, value) == nil {
			return nil, "", value
		}
	}
	return nil, string(body), nil
}

// checkJSON refuses JSON that a protobuf Value would change or that is too costly to decode. It leaves
// the syntax to the decoder.
func checkJSON(data []byte, maxDepth int) (items int, _ error) {
	depth := 0
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			i = endOfString(data, i)
		case c == '{' || c == '[':
			depth, items = depth+1, items+1
			if depth > maxDepth {
				return 0, errors.New("the JSON is nested too deeply; send such a payload as text")
			}
		case c == '}' || c == ']':
			depth--
		case c == ',':
			items++
		case c >= '0' && c <= '9':
			start := i
			for i+1 < len(data) && strings.IndexByte("0123456789.eE+-", data[i+1]) >= 0 {
				i++
			}
			if number := data[start : i+1]; !fitsDouble(number) {
				return 0, fmt.Errorf("the number %.40s would not be stored as written; send it as a string, or the "+
					"payload as text", number)
			}
		}
	}
	if items > MaxItems {
		return 0, fmt.Errorf("the JSON has over %d values", MaxItems)
	}
	return items, nil
}

// endOfString returns the place of the quote that closes the one at start, or else the end of data.
func endOfString(data []byte, start int) int {
	for end := start; ; {
		next := bytes.IndexByte(data[end+1:], '"')
		if next < 0 {
			return len(data)
		}
		end += 1 + next
		escapes := 0
		for data[end-1-escapes] == '\\' {
			escapes++
		}
		if escapes%2 == 0 {
			return end
		}
	}
}

// fitsDouble reports whether an unsigned number keeps its digits on the way through a float64, and
// whether an integer is still written as one.
func fitsDouble(number []byte) bool {
	// A float64 of more than longestInteger digits is written with an exponent, which readers take for a fraction.
	const alwaysExactDigits, longestInteger = 15, 21
	if len(number) > longestInteger && !bytes.ContainsAny(number, ".eE") {
		return false
	}
	if len(number) <= alwaysExactDigits && !bytes.ContainsAny(number, "eE") {
		return true
	}
	digits := func(text string) string {
		mantissa, _, _ := strings.Cut(strings.ToLower(text), "e")
		return strings.Trim(strings.Replace(mantissa, ".", "", 1), "0")
	}
	value, err := strconv.ParseFloat(string(number), 64)
	return err == nil && digits(string(number)) == digits(strconv.FormatFloat(value, 'e', -1, 64))
}
