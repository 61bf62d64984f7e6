package knownissue

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	*testing.T
	hasFailed bool
}

func (r *failureRecorder) Fatalf(string, ...any) { r.hasFailed = true }

func TestOnlyDeclaredFailurePasses(t *testing.T) {
	for failure, isExpectedToFail := range map[error]bool{nil: true, errors.New("a commit is lost"): true, errors.New("starved for 5s"): false} {
		recorder := &failureRecorder{T: t}
		RequireFailure(recorder, "^starved", failure)
		require.Equal(t, isExpectedToFail, recorder.hasFailed, "failure: %v", failure)
	}
}

func TestKnownIssuesNameEveryExpectedFailure(t *testing.T) {
	repository := os.DirFS("../../..")
	callPattern := regexp.MustCompile(`knownissue\.RequireFailure\(`)
	var expectedNames, listedNames []string
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(repository, path)
		for _, function := range strings.Split(string(source), "\nfunc ") {
			if name, _, _ := strings.Cut(function, "("); callPattern.MatchString(function) {
				expectedNames = append(expectedNames, name)
			}
		}
		return err
	}))
	page, err := fs.ReadFile(repository, "docs/reference/known-issues.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllSubmatch(page, -1) {
		listedNames = append(listedNames, string(match[1]))
	}
	require.ElementsMatch(t, expectedNames, listedNames, "known-issues.md must name exactly the tests that call RequireFailure")
}
