package tomlfile

import (
	"slices"
	"strings"
	"testing"
)

type document struct {
	Name  string
	Ports []struct {
		Size  int
		Berth []struct{ Depth float64 }
	}
}

func TestDecodeNamesLineAndField(t *testing.T) {
	for text, want := range map[string]string{
		"name =\u00a0'a'":         "f.toml:1: unexpected character U+00A0",
		"name = 1":                "f.toml:1: name: want text in quotes, not a TOML integer",
		"\xff\xfex\x00=\x001\x00": "f.toml:1: x: unknown field",
		"name = 'a'\nflag = 'b'":  "f.toml:2: flag: unknown field",
		"ports = [\n{ size = 1 },\n{ size = 2, colour = 3 },\n]": "f.toml:3: ports[1].colour: unknown field",
		"[[ports]]\n[[ports]]\n[[ports.berth]]\nwidth = 1":       "f.toml:4: ports[1].berth[0].width: unknown field",
		"\uFEFFname = 'a'\r\nports = [\r\n{ size = 'big' },\r\n]": "f.toml:3: ports[0].size: want a whole number, " +
			"not a TOML string",
		"name = 'a'\nports = [ { size = 1 }\n{ size = 2 } ]\n# no": "f.toml:3: ",
	} {
		if _, err := Decode("f.toml", []byte(text), new(document)); err == nil ||
			!strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestErrorfFallsBackToTheHolder(t *testing.T) {
	file, err := Decode("f.toml",
		[]byte("\nports = [\n{ size = 1 },\n{},\n{ size = 3, berth = [ { depth = 2 } ] },\n]"), new(document))
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{
		"ports[2].berth[0].depth": "f.toml:5: ports[2].berth[0].depth: bad",
		"ports[1].size":           "f.toml:4: ports[1].size: bad",
		"name":                    "f.toml: name: bad",
	} {
		if got := file.Errorf(path, "bad").Error(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if keys := file.Keys("ports[2]"); !slices.Equal(keys, []string{"size", "berth"}) {
		t.Errorf("keys are %q", keys)
	}
}
