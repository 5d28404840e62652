package tier

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

var testName = regexp.MustCompile(`^(Test|Fuzz)($|[^a-z])`)

// Test is a test or a fuzz target, as the source has it.
type Test struct {
	Folder, Name string
	// Built is false if build constraints keep its file out of a plain `go test` on Linux.
	Built bool
}

// Declared reads every test in the module at root.
func Declared(root string) (tests []Test, err error) {
	linux := build.Default
	linux.GOOS = "linux"
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		full := filepath.Join(root, name)
		if entry.IsDir() && isForeign(full) {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), full, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		built, err := linux.MatchFile(filepath.Split(full))
		for _, declaration := range file.Decls {
			f, ok := declaration.(*ast.FuncDecl)
			if ok && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
				tests = append(tests, Test{path.Dir(name), f.Name.Name, built})
			}
		}
		return err
	})
	return tests, err
}

// isForeign reports whether a directory holds no packages of this module.
func isForeign(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "go.mod"))
	name := filepath.Base(dir)
	return err == nil || name == "testdata" || name == "node_modules" || name[0] == '.'
}
