package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sourceFiles maps absolute paths to contents.
type sourceFiles map[string]string

func runGo(t *testing.T, arguments ...string) string {
	t.Helper()
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go %s: %v\n%s%s", strings.Join(arguments, " "), err, output, &diagnostics)
	}
	return string(output)
}

// loadModule returns the module's non-test and test files.
func loadModule(t *testing.T) (code, tests sourceFiles) {
	code, tests = sourceFiles{}, sourceFiles{}
	for directory := range strings.Lines(runGo(t, "list", "-find", "-f", "{{.Dir}}", "work")) {
		paths, err := filepath.Glob(filepath.Join(strings.TrimSpace(directory), "*.go"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			if strings.HasSuffix(path, "_test.go") {
				tests[path] = string(content)
			} else {
				code[path] = string(content)
			}
		}
	}
	return code, tests
}

func compilePattern(text string) *regexp.Regexp {
	return regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(text)), `\s+`))
}

// findOnlyMatch returns the path of the file that contains text.
func (files sourceFiles) findOnlyMatch(t *testing.T, text string) string {
	t.Helper()
	pattern := compilePattern(text)
	var paths []string
	for path, content := range files {
		for range pattern.FindAllStringIndex(content, -1) {
			paths = append(paths, path)
		}
	}
	if len(paths) != 1 {
		t.Fatalf("`%s` occurs %d times %v, expected once; update its entry in mutants_test.go", text, len(paths), paths)
	}
	return paths[0]
}

func (files sourceFiles) findTestDirectory(t *testing.T, test string) string {
	t.Helper()
	function, _, _ := strings.Cut(test, "/")
	return filepath.Dir(files.findOnlyMatch(t, "func "+function+"("))
}

func (m mutant) applyTo(content string) string {
	return compilePattern(m.original).ReplaceAllLiteralString(content, m.replacement)
}

// writeOverlay returns a value for the -overlay flag that substitutes files.
func writeOverlay(t *testing.T, files sourceFiles) string {
	directory := t.TempDir()
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, content := range files {
		overlay.Replace[path] = filepath.Join(directory, fmt.Sprint(len(overlay.Replace), "-", filepath.Base(path)))
		require.NoError(t, os.WriteFile(overlay.Replace[path], []byte(content), 0o600))
	}
	encoded, err := json.Marshal(overlay)
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, encoded, 0o600))
	return overlayPath
}
