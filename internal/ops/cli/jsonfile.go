package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/textfile"
)

// readJSON reads a file that people pass around, and may have edited. It refuses what a person could read otherwise: a
// repeated field, or a name that is unknown or in another case.
func readJSON(path string, into any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = textfile.Decode(content)
	}
	if err != nil {
		return err
	}
	if err = strict.Unmarshal(content, into, strict.RejectUnknownMembers(true)); err == nil {
		return nil
	}
	var offset int64
	if syntax, is := errors.AsType[*jsontext.SyntacticError](err); is {
		offset = syntax.ByteOffset
	} else if meaning, is := errors.AsType[*strict.SemanticError](err); is {
		offset = meaning.ByteOffset
	}
	line := 1 + bytes.Count(content[:min(int(offset), len(content))], []byte("\n"))
	return fmt.Errorf("%s:%d: %w", path, line, err)
}

func writeJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return netfile.Save(path, append(encoded, '\n'), 0o600)
}
