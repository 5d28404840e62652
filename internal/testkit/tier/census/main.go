// Census reads the long tier's run from `go test -json`, in the module's root. It prints what plain `go test` would,
// and fails if a test failed, or if the source has a test that is not quick and did not run either.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"tidewater.example/ferry/internal/testkit/tier"
)

const module = "tidewater.example/ferry/"

func main() {
	ran, runErr := follow(os.Stdin, os.Stdout)
	tests, sourceErr := tier.Declared(".")
	splits, listErr := tier.Splits()
	if err := errors.Join(runErr, sourceErr, listErr, account(tests, splits, ran)); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("Each of the %d tests is in a tier, and %d are long.\n", len(tests), len(ran))
}

// name is a top-level test, or with no test its package.
type name struct{ folder, test string }

// follow prints each package's result and the output of tests that did not pass. It returns the tests that began.
func follow(events io.Reader, out io.Writer) (ran map[name]bool, failed error) {
	ran = map[name]bool{}
	output := map[name][]string{}
	for decoder := json.NewDecoder(events); ; {
		var event struct{ Action, Package, Test, Output string }
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return ran, err
		}
		test, _, isSubtest := strings.Cut(event.Test, "/")
		of := name{strings.TrimPrefix(event.Package, module), test}
		switch event.Action {
		case "build-output":
			fmt.Fprint(out, event.Output)
		case "start", "output":
			output[of] = append(output[of], event.Output)
		case "run":
			ran[of] = true
		case "pass", "skip", "fail":
			if test == "" {
				flush(output, of, out)
			}
			if event.Action == "fail" {
				failed = errors.New("the long tier failed")
			} else if !isSubtest {
				delete(output, of)
			}
		}
	}
	if len(output) > 0 {
		return ran, errors.New("the long tier was cut short")
	}
	return ran, failed
}

// flush prints what is left of a package: its tests that failed or never ended, and then its own lines.
func flush(output map[name][]string, pkg name, out io.Writer) {
	own := output[pkg]
	delete(output, pkg)
	for of, lines := range output {
		if of.folder == pkg.folder {
			fmt.Fprint(out, strings.Join(lines, ""))
			delete(output, of)
		}
	}
	fmt.Fprint(out, strings.TrimPrefix(strings.Join(own, ""), "PASS\n"))
}

func account(tests []tier.Test, splits map[string]tier.Split, ran map[name]bool) (missing error) {
	for _, test := range tests {
		split, listed := splits[test.Folder]
		if quick := test.Built && (!listed || split.IsQuick(test.Name)); !quick && !ran[name{test.Folder, test.Name}] {
			missing = errors.Join(missing, fmt.Errorf("%s of %s ran in neither tier", test.Name, test.Folder))
		}
	}
	return missing
}
