package tier

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

func TestTheListMatchesTheSource(t *testing.T) {
	splits, err := Splits()
	if err != nil {
		t.Fatal(err)
	}
	tests, err := Declared(root)
	if err != nil {
		t.Fatal(err)
	}
	for folder, split := range splits {
		if len(split.Quick) > 0 && len(split.Long) > 0 {
			t.Errorf("%s names the tests of both tiers", folder)
		}
		names, _ := split.named()
		for _, name := range names {
			if !slices.Contains(tests, Test{folder, name, true}) {
				t.Errorf("tiers.toml names %s, which %s does not have", name, folder)
			}
		}
	}
	for _, test := range slices.CompactFunc(tests, func(a, b Test) bool { return a.Folder == b.Folder }) {
		hook, err := os.ReadFile(filepath.Join(root, test.Folder, "tier_test.go"))
		call := fmt.Sprintf("tier.Select(%q)", test.Folder)
		if _, listed := splits[test.Folder]; listed != (err == nil) || listed != strings.Contains(string(hook), call) {
			t.Errorf("%s needs an entry in tiers.toml and a tier_test.go with %s, or neither", test.Folder, call)
		}
	}
}

func TestEachTestRunsInExactlyItsTier(t *testing.T) {
	for _, c := range []struct {
		split Split
		quick []string
	}{
		{Split{}, nil},
		{Split{Quick: []string{"TestA", "TestB"}}, []string{"TestA", "TestB"}},
		{Split{Long: []string{"TestA", "TestB"}}, []string{"TestAB", "TestNew"}},
	} {
		for _, test := range []string{"TestA", "TestB", "TestAB", "TestNew"} {
			want := slices.Contains(c.quick, test)
			for _, quick := range []bool{true, false} {
				name, pattern := c.split.filter(quick)
				runs := regexp.MustCompile(pattern).MatchString(test) == (name == "test.run")
				if runs != (quick == want) || c.split.IsQuick(test) != want {
					t.Errorf("%+v puts %s in the wrong tier, with -%s %s", c.split, test, name, pattern)
				}
			}
		}
	}
}
