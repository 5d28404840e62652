// Package overlay changes source files for one build, and leaves them as they are on the disk. Tests plant bugs
// with it, so that the product needs no hooks.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Edit replaces the one place where a file has Old. If Old is empty, New is the whole of a new file.
type Edit struct {
	// File is an absolute path.
	File, Old, New string
}

// Write puts the edited files in a directory, and returns the argument for the go command's -overlay.
func Write(dir string, edits []Edit) (string, error) {
	copies := map[string]string{}
	for i, edit := range edits {
		source := edit.File
		if copied, edited := copies[edit.File]; edited {
			source = copied
		}
		text, err := edit.apply(source)
		if err != nil {
			return "", err
		}
		copies[edit.File] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(copies[edit.File], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o600)
}

func (e Edit) apply(source string) (string, error) {
	if e.Old == "" {
		return e.New, nil
	}
	text, err := os.ReadFile(source)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(text), e.Old); count != 1 {
		return "", fmt.Errorf("%s has %q %d times; bring the edit up to date", e.File, e.Old, count)
	}
	return strings.Replace(string(text), e.Old, e.New, 1), nil
}
