// Package tier splits the tests in two. Plain `go test` runs the quick tier, `-tags long` runs the rest, and
// `-tags all` runs both. A command with -run or -skip chooses among all tests.
//
// A package that is not in tiers.toml is wholly quick.
package tier

import (
	_ "embed"
	"flag"
	"log"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/tomlfile"
)

//go:embed tiers.toml
var list []byte

// Split names the tests of one of a package's tiers. Every other test of the package is in the other tier.
type Split struct {
	Quick []string `toml:"quick"`
	Long  []string `toml:"long"`
}

// Splits returns the packages that have long tests, by their folders.
func Splits() (splits map[string]Split, err error) {
	_, err = tomlfile.Decode("tiers.toml", list, &splits)
	return splits, err
}

// named returns the tests that the split names, and their tier.
func (s Split) named() (tests []string, quick bool) {
	if len(s.Long) > 0 {
		return s.Long, false
	}
	return s.Quick, true
}

// IsQuick reports whether plain `go test` runs a test.
func (s Split) IsQuick(test string) bool {
	tests, quick := s.named()
	return slices.Contains(tests, test) == quick
}

// filter returns the flag that leaves only one tier. Both tiers use one pattern, so no test falls between them.
func (s Split) filter(wantQuick bool) (name, pattern string) {
	tests, quick := s.named()
	pattern = "^(" + strings.Join(tests, "|") + ")$"
	if quick == wantQuick {
		return "test.run", pattern
	}
	return "test.skip", pattern
}

// Select limits a test binary to the tier that it was built for. A package calls it from the init in its tier_test.go.
func Select(folder string) {
	if runsQuick == runsLong || slices.ContainsFunc(os.Args[1:], choosesTests) {
		return
	}
	splits, err := Splits()
	if err != nil {
		log.Fatal(err)
	}
	split, listed := splits[folder]
	if !listed {
		log.Fatalf("%s is not in tiers.toml", folder)
	}
	testing.Init()
	if err := flag.Set(split.filter(runsQuick)); err != nil {
		log.Fatal(err)
	}
}

func choosesTests(argument string) bool {
	name, _, _ := strings.Cut(strings.TrimLeft(argument, "-"), "=")
	return name == "test.run" || name == "test.skip" || name == "test.fuzz"
}
