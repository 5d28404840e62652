package decide

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// The linter bars the imports and the clock. This is the rest of what would keep a script from replaying.
func TestNoGoroutineChannelOrLoopOverAMap(t *testing.T) {
	paths, _ := filepath.Glob("*.go") // the pattern is valid
	positions, files := token.NewFileSet(), []*ast.File{}
	for _, path := range paths {
		file, err := parser.ParseFile(positions, path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(path, "_test.go") {
			files = append(files, file)
		}
	}
	// Every map is declared here, so the imports may stay unresolved.
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	_, _ = (&types.Config{Error: func(error) {}}).Check("decide", positions, files, info)
	for _, file := range files {
		for node := range ast.Preorder(file) {
			barred := false
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				barred = true
			case *ast.RangeStmt:
				_, barred = info.TypeOf(node.X).(*types.Map)
			}
			if barred {
				t.Errorf("%v: this has no fixed order", positions.Position(node.Pos()))
			}
		}
	}
}
