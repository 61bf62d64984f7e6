package wire

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTextWithOverrideStatesItsCondition(t *testing.T) {
	conditionNames := []string{"OverrideCondition", "OverrideAdvice", "OverrideUsage"}
	declarationCount := 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			var namesFlag, statesCondition bool
			for node := range ast.Preorder(declaration) {
				switch node := node.(type) {
				case *ast.BasicLit:
					namesFlag = namesFlag || strings.Contains(node.Value, "allow-unreported-loss")
				case *ast.Ident:
					statesCondition = statesCondition || slices.Contains(conditionNames, node.Name)
				}
			}
			if namesFlag {
				declarationCount++
				require.True(t, statesCondition, "%s names --allow-unreported-loss without OverrideCondition", entry.Name())
			}
		}
		return nil
	}))
	require.Positive(t, declarationCount)
}
