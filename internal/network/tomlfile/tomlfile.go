// Package tomlfile decodes a TOML file strictly and remembers where each field was written, so that
// every complaint about it, from the decoder or from a later check, names a line and a field.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"tidewater.example/ferry/internal/network/textfile"
)

// File is where a decoded file's fields are. Fields are written like "faults[2].kind", counting from 0.
type File struct {
	name string
	data []byte
	// mayHave says of some keys whether they occur in the text at all.
	mayHave map[string]bool
	// The index is made when it is first needed, since that takes longer than decoding. A sound file seldom needs it.
	index func() *index
}

type index struct {
	fields []field
	lines  map[string]int
}

type field struct {
	path         string
	line, column int
}

// Decode fills target from data, and fails on a field that target does not have. The name is for messages.
func Decode(name string, data []byte, target any) (*File, error) {
	data, err := textfile.Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	file := &File{name: name, data: data, mayHave: map[string]bool{}}
	file.index = sync.OnceValue(func() *index { return indexOf(data) })
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for i := range unknown.Errors {
			line, column := unknown.Errors[i].Position()
			all = append(all, fmt.Errorf("%s:%d: %sunknown field", name, line, file.at(line, column)))
		}
		return nil, errors.Join(all...)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		return nil, fmt.Errorf("%s:%d: %s%s", name, line, file.at(line, column), problem(bad, data))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	var tree map[string]any
	if err := toml.Unmarshal(data, &tree); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return file, file.checkSpelling("", tree, reflect.TypeOf(target))
}

var (
	mismatch = regexp.MustCompile(`^cannot decode TOML (.+?) into (?:struct field .+ of type )?\*?(.+)$`)
	oneByte  = regexp.MustCompile(`U\+00[89A-F][0-9A-F]( '.')?`)
)

// problem rewords the decoder's message, which names Go's fields, and only the first byte of a character.
func problem(bad *toml.DecodeError, data []byte) string {
	message := reword(strings.TrimPrefix(bad.Error(), "toml: "))
	line, column := bad.Position()
	if lines := bytes.Split(data, []byte("\n")); line <= len(lines) && column <= len(lines[line-1]) {
		character, _ := utf8.DecodeRune(lines[line-1][column-1:])
		message = oneByte.ReplaceAllLiteralString(message, fmt.Sprintf("%U %q", character, character))
	}
	return message
}

// reword puts a mismatch of types in the file's terms.
func reword(message string) string {
	parts := mismatch.FindStringSubmatch(message)
	if parts == nil {
		return message
	}
	for _, want := range [][2]string{
		{"int", "a whole number"}, {"uint", "a whole number"}, {"float", "a number"}, {"string", "text in quotes"},
		{"bool", "true or false"}, {"[]", "a list"},
	} {
		if strings.HasPrefix(parts[2], want[0]) {
			return fmt.Sprintf("want %s, not a TOML %s", want[1], parts[1])
		}
	}
	return "cannot be a TOML " + parts[1]
}

// Errorf complains about a field. For one that is absent it gives the line of what should hold it.
func (f *File) Errorf(path, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	for holder := path; holder != ""; holder = holder[:max(strings.LastIndexAny(holder, ".["), 0)] {
		if line, ok := f.index().lines[holder]; ok {
			return fmt.Errorf("%s:%d: %s: %s", f.name, line, path, message)
		}
	}
	return fmt.Errorf("%s: %s: %s", f.name, path, message)
}

// Has reports whether the file sets a field.
func (f *File) Has(path string) bool {
	key, _, _ := strings.Cut(path[strings.LastIndex(path, ".")+1:], "[")
	mayHave, known := f.mayHave[key]
	if !known {
		mayHave = bytes.Contains(f.data, []byte(key)) || bytes.Contains(f.data, []byte(`\`)) // An escape can spell it.
		f.mayHave[key] = mayHave
	}
	return mayHave && f.index().lines[path] > 0
}

// Keys lists the fields that the file sets directly in a table.
func (f *File) Keys(table string) []string {
	var keys []string
	for _, field := range f.index().fields {
		if key, ok := strings.CutPrefix(field.path, table+"."); ok && !strings.ContainsAny(key, ".[") {
			keys = append(keys, key)
		}
	}
	return keys
}

// at returns the last field that starts at or before a place on its line, ready to precede a message.
func (f *File) at(line, column int) string {
	for _, field := range slices.Backward(f.index().fields) {
		if field.line == line && field.column <= column {
			return field.path + ": "
		}
	}
	return ""
}

// indexer walks a file in order. It counts lines as it goes, so large files cost one pass.
type indexer struct {
	*index
	data                    []byte
	offset, line, lineStart int
	// entries counts the tables seen so far of each array of tables.
	entries map[string]int
}

// indexOf records every field up to the first syntax error, which the decoder reports.
func indexOf(data []byte) *index {
	x := indexer{index: &index{lines: map[string]int{}}, data: data, line: 1, entries: map[string]int{}}
	var parser unstable.Parser
	parser.Reset(data)
	table := ""
	for parser.NextExpression() {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			x.value(x.key(table, node), node.Value())
		} else {
			table = x.key("", node)
		}
	}
	return x.index
}

// key records a possibly dotted key and returns its path.
func (x *indexer) key(path string, node *unstable.Node) string {
	for parts := node.Key(); parts.Next(); {
		part := parts.Node()
		path = strings.TrimPrefix(path+"."+string(part.Data), ".")
		x.record(path, part)
		if node.Kind == unstable.ArrayTable && parts.IsLast() {
			x.entries[path]++
		}
		if count := x.entries[path]; count > 0 {
			path = fmt.Sprintf("%s[%d]", path, count-1)
			x.record(path, part)
		}
	}
	return path
}

func (x *indexer) value(path string, node *unstable.Node) {
	i := 0
	for children := node.Children(); children.Next(); i++ {
		child := children.Node()
		if node.Kind == unstable.InlineTable {
			x.value(x.key(path, child), child.Value())
			continue
		}
		entry := fmt.Sprintf("%s[%d]", path, i)
		x.record(entry, child)
		x.value(entry, child)
	}
}

func (x *indexer) record(path string, node *unstable.Node) {
	for ; x.offset < int(node.Raw.Offset); x.offset++ {
		if x.data[x.offset] == '\n' {
			x.line, x.lineStart = x.line+1, x.offset+1
		}
	}
	x.fields = append(x.fields, field{path, x.line, x.offset - x.lineStart + 1})
	if x.lines[path] == 0 {
		x.lines[path] = x.line
	}
}
