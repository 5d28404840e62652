package tomlfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"tidewater.example/ferry/internal/network/textfile"
)

// Text is a valid TOML file whose lists of tables can be changed in place. An edit only ever inserts,
// so comments, order, spacing and line ends stay as their author wrote them. Lists are named like
// "ledgers[2].gateways", and may be written inline or as [[tables]].
type Text struct {
	data    []byte
	newline string
	hadBOM  bool
}

// NewText takes a file that Decode accepts.
func NewText(file []byte) (*Text, error) {
	data, err := textfile.Decode(file)
	t := &Text{data: data, newline: "\n", hadBOM: !bytes.Equal(data, file)}
	if bytes.Contains(data, []byte("\r\n")) {
		t.newline = "\r\n"
	}
	return t, err
}

// Bytes returns the file in UTF-8, with a byte order mark if it had one.
func (t *Text) Bytes() []byte {
	if t.hadBOM {
		return append([]byte("\ufeff"), t.data...)
	}
	return t.data
}

// Append adds a table to the end of a list, which it starts if need be.
func (t *Text) Append(list string, entry any) error {
	pieces := t.pieces()
	dot := strings.LastIndex(list, ".")
	holder, key := list[:max(dot, 0)], list[dot+1:]
	whole, written := last(pieces, func(p piece) bool { return p.path == list })
	if end, tables := last(pieces, func(p piece) bool { return strings.HasPrefix(p.path, list+"[") && p.top }); tables {
		text, err := toml.Marshal(map[string]any{key: []any{entry}})
		headers := regexp.MustCompile(`(?m)^(\[\[?)` + regexp.QuoteMeta(key))
		t.insert(t.lineEnd(end.end), "\n\n"+
			strings.TrimSpace(headers.ReplaceAllString(string(text), "${1}"+indexes.ReplaceAllString(list, ""))))
		return err
	}
	text, err := toml.Marshal(struct {
		V any `toml:"v,inline"`
	}{entry})
	if err != nil {
		return err
	}
	inline := strings.TrimSpace(strings.TrimPrefix(string(text), "v ="))
	if written {
		t.appendInline(pieces, whole, inline)
		return nil
	}
	switch sibling, found := last(pieces, func(p piece) bool {
		return p.holder == holder && p.kind == unstable.KeyValue
	}); {
	case !found:
		return fmt.Errorf("there is no table to hold %s", list)
	case sibling.top:
		t.insert(t.lineEnd(sibling.end), fmt.Sprintf("\n%s = [\n  %s,\n]", key, inline))
	default:
		t.insert(sibling.end, fmt.Sprintf(", %s = [%s]", key, inline))
	}
	return nil
}

var indexes = regexp.MustCompile(`\[\d+\]`)

func (t *Text) appendInline(pieces []piece, list piece, entry string) {
	bracket := list.end - 1
	if start := t.lineStart(bracket); len(bytes.TrimSpace(t.data[start:bracket])) == 0 {
		t.insert(start, "  "+entry+",\n")
	} else {
		t.insert(bracket, "\n  "+entry+",\n")
	}
	if before, found := last(pieces, func(p piece) bool { return p.holder == list.path }); found &&
		t.data[t.skip(before.end)] != ',' {
		t.insert(before.end, ",")
	}
}

// Remove turns a list's entry, named like "relays[3]", into a comment.
func (t *Text) Remove(entry string) {
	for _, p := range slices.Backward(t.pieces()) {
		switch {
		case p.path == entry && p.kind == unstable.InlineTable:
			// The comma may be lines away, and must go with its entry.
			if comma := t.skip(p.end); t.data[comma] == ',' {
				p.end = comma + 1
			}
			if rest := bytes.TrimSpace(t.data[p.end:t.lineEnd(p.end)]); len(rest) > 0 && rest[0] != '#' {
				t.insert(p.end, "\n")
			}
			t.commentOut(p)
		case p.top && (p.path == entry || strings.HasPrefix(p.path, entry+".")):
			t.commentOut(p)
		}
	}
}

func (t *Text) commentOut(p piece) {
	for at := p.end - 1; at >= p.start; at-- {
		if at == p.start || t.data[at-1] == '\n' {
			t.insert(at, "# ")
		}
	}
}

func (t *Text) insert(at int, text string) {
	t.data = slices.Concat(t.data[:at], []byte(strings.ReplaceAll(text, "\n", t.newline)), t.data[at:])
}

func (t *Text) lineStart(at int) int { return bytes.LastIndexByte(t.data[:at], '\n') + 1 }

func (t *Text) lineEnd(at int) int {
	if n := bytes.IndexAny(t.data[at:], "\r\n"); n >= 0 {
		return at + n
	}
	return len(t.data)
}

// skip passes spaces, line ends and comments. Inside brackets, something else always follows.
func (t *Text) skip(at int) int {
	for ; strings.IndexByte(" \t\r\n#", t.data[at]) >= 0; at++ {
		if t.data[at] == '#' {
			at = t.lineEnd(at)
		}
	}
	return at
}

// piece is the place of a table's header, a key with its value, or an inline table in a list.
type piece struct {
	path, holder string
	kind         unstable.Kind
	start, end   int
	// top is set for a piece that is inside no other.
	top bool
}

// pieces lists them in the order of their starts.
func (t *Text) pieces() (pieces []piece) {
	x := indexer{index: &index{lines: map[string]int{}}, data: t.data, entries: map[string]int{}}
	var pair func(holder string, node *unstable.Node, top bool) (end int)
	pair = func(holder string, node *unstable.Node, top bool) int {
		path, end := x.key(holder, node), int(node.Raw.Offset+node.Raw.Length)
		pieces = append(pieces, piece{path, holder, node.Kind, int(node.Raw.Offset), end, top})
		for i, entries := 0, node.Value().Children(); entries.Next(); i++ {
			entry := entries.Node()
			if entry.Kind != unstable.InlineTable {
				continue
			}
			at, start := len(pieces), int(entry.Raw.Offset)
			pieces = append(pieces, piece{fmt.Sprintf("%s[%d]", path, i), path, entry.Kind, start, 0, false})
			brace := start + 1
			for fields := entry.Children(); fields.Next(); {
				brace = pair(pieces[at].path, fields.Node(), false)
			}
			brace = t.skip(brace)
			if t.data[brace] == ',' {
				brace = t.skip(brace + 1)
			}
			pieces[at].end = brace + 1
		}
		return end
	}
	var parser unstable.Parser
	parser.Reset(t.data)
	for table := ""; parser.NextExpression(); {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			pair(table, node, true)
		} else {
			table = x.key("", node)
			pieces = append(pieces, piece{table, "", node.Kind, t.lineStart(x.offset), t.lineEnd(x.offset), true})
		}
	}
	return pieces
}

func last(pieces []piece, matches func(piece) bool) (piece, bool) {
	for _, p := range slices.Backward(pieces) {
		if matches(p) {
			return p, true
		}
	}
	return piece{}, false
}
