package tomlfile_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/tomlfile"
)

type crate struct {
	Name string `toml:"name"`
}

type ship struct {
	Name   string  `toml:"name"`
	Crates []crate `toml:"crates,omitempty"`
}

// Every way to write a list takes every edit, and afterwards still has all its old text, in order.
func TestEditsOnlyInsert(t *testing.T) {
	for _, layout := range []string{
		"[[ships]] # one\nname = 's' # two\n# three\n[[ships]]\nname = 't'",
		"[[ships]]\nname = 's'\ncrates = []\n",
		"[[ships]]\nname = 's'\ncrates = [ # none ]\n]\n",
		"[[ships]]\nname = 's'\ncrates = [{name = 'a'}, {name = '} # ,'}] # one\n",
		"[[ships]]\nname = 's'\ncrates = [\n  # one\n  {name = 'a'}, # two\n  {name = 'b'} # three, }\n]\n",
		"[[ships]]\nname = 's'\ncrates = [{name = 'a'} # one\n  , {\n name = 'b', # two\n },]\n",
		"[[ships]]\nname = 's'\n  [[ships.crates]] # one\n  name = '''\na'''\n\n# two\n[[ships.crates]]\n'name' = " +
			"'b'\n[[ships]]\nname = 't'\n",
		"ships = [{name = 's'}, {name = 't'}]",
		"ships = [\n{name = 's', crates = [{name = 'a'}, {name = 'b'}]} # one\n]",
	} {
		for _, original := range []string{layout, "\ufeff" + strings.ReplaceAll(layout, "\n", "\r\n")} {
			var want, got struct {
				Ships []ship `toml:"ships"`
			}
			if _, err := tomlfile.Decode("before", []byte(original), &want); err != nil {
				t.Fatal(err)
			}
			text, err := tomlfile.NewText([]byte(original))
			check := func(err error) {
				t.Helper()
				if got.Ships = nil; err == nil {
					_, err = tomlfile.Decode("after", text.Bytes(), &got)
				}
				after := string(text.Bytes())
				if err != nil || fmt.Sprint(got) != fmt.Sprint(want) || !keeps(after, original) {
					t.Fatalf("%v: got %v, want %v, from\n%s\nas\n%s", err, got, want, original, after)
				}
				if strings.Contains(original, "\r") && strings.Count(after, "\n") != strings.Count(after, "\r\n") {
					t.Fatalf("mixed line ends: %q", after)
				}
			}
			check(err)
			add := func(name string) {
				t.Helper()
				want.Ships[0].Crates = append(want.Ships[0].Crates, crate{name})
				check(text.Append("ships[0].crates", crate{name}))
			}
			remove := func(i int) {
				t.Helper()
				want.Ships[0].Crates = slices.Delete(want.Ships[0].Crates, i, i+1)
				text.Remove(fmt.Sprintf("ships[0].crates[%d]", i))
				check(nil)
			}
			if n := len(want.Ships[0].Crates); n > 0 {
				remove(n - 1)
			}
			add("x")
			add("y")
			for len(want.Ships[0].Crates) > 0 {
				remove(0)
			}
			add("z")
			want.Ships = append(want.Ships, ship{"u", []crate{{"c"}}})
			check(text.Append("ships", ship{"u", []crate{{"c"}}}))
		}
	}
}

func keeps(after, before string) bool {
	for i := range len(after) {
		if before != "" && after[i] == before[0] {
			before = before[1:]
		}
	}
	return before == ""
}
