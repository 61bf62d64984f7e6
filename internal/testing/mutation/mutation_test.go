package mutation

import (
	"cmp"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

var (
	seedCount    = flag.Int("seeds", 0, "run TestMutantsAreCaught, with at most this many simulator seeds per mutant")
	mutatedFiles = flag.String("files", "", "build and run only the mutants of these comma-separated `paths`, which are relative to the module")
)

// isFileSelected reports whether -files includes path.
func isFileSelected(path string) bool {
	return *mutatedFiles == "" || slices.ContainsFunc(strings.Split(*mutatedFiles, ","), func(file string) bool { return strings.HasSuffix(path, "/"+file) })
}

// failedSeedPattern matches the simulator's report of a seed and the check that it failed.
var failedSeedPattern = regexp.MustCompile(`seed (\d+): [^:]*`)

// TestMutantsMatchAndCompile builds each package once, with all of its mutants.
func TestMutantsMatchAndCompile(t *testing.T) {
	code, tests := loadModule(t)
	packages := map[string]sourceFiles{}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			tests.findTestDirectory(t, m.test)
			path := code.findOnlyMatch(t, m.original)
			if !isFileSelected(path) {
				return
			}
			directory := filepath.Dir(path)
			if packages[directory] == nil {
				packages[directory] = sourceFiles{}
			}
			packages[directory][path] = m.applyTo(cmp.Or(packages[directory][path], code[path]))
		})
	}
	for directory, files := range packages {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			slowtest.Require(t)
			runGo(t, "build", "-overlay", writeOverlay(t, files), directory)
		})
	}
}

// testBinary is the compiled tests of the package in directory.
type testBinary struct{ path, directory string }

func buildTestBinary(t *testing.T, directory string, replaced sourceFiles) testBinary {
	binary := testBinary{filepath.Join(t.TempDir(), "mutant.test"), directory}
	runGo(t, "test", "-c", "-vet", "off", "-ldflags", "-s -w", "-overlay", writeOverlay(t, replaced), "-o", binary.path, directory)
	return binary
}

func (b testBinary) runTest(t *testing.T, test string, flags ...string) (string, error) {
	command := exec.CommandContext(t.Context(), b.path, append(flags, "-test.run", "^"+strings.ReplaceAll(test, "/", "$/^")+"$")...)
	command.Dir = b.directory
	// With a random seed, a property test may miss a mutant. With a fail file, later runs would replay this one's input.
	command.Env = append(command.Environ(), "RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	output, err := command.CombinedOutput()
	return string(output), err
}

// TestMutantsAreCaught counts only a failed check, on a seed that passes without the mutant.
func TestMutantsAreCaught(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds N")
	}
	code, tests := loadModule(t)
	simulatorDirectory := tests.findTestDirectory(t, "TestSeeds")
	if !slices.ContainsFunc(mutants, func(m mutant) bool { return isFileSelected(code.findOnlyMatch(t, m.original)) }) {
		t.Skip("no file of -files has a mutant")
	}
	simulator := buildTestBinary(t, simulatorDirectory, nil)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			path, directory := code.findOnlyMatch(t, m.original), tests.findTestDirectory(t, m.test)
			if !isFileSelected(path) {
				t.Skip("-files does not list", path)
			}
			mutated := buildTestBinary(t, directory, sourceFiles{path: m.applyTo(code[path])})
			// With -test.cpu 1 a sweep runs its seeds in order, so it ends at the same seed on every machine.
			original, flags := simulator, []string{"-test.cpu", "1", "-test.failfast", "-max-failures", "1", "-seeds", fmt.Sprint(*seedCount)}
			if directory != simulatorDirectory {
				original, flags = buildTestBinary(t, directory, nil), nil
			}
			output, err := mutated.runTest(t, m.test, flags...)
			if !strings.Contains(output, "--- FAIL: "+m.test) {
				t.Fatalf("%s %v did not catch the mutant (error %v):\n%s", m.test, flags, err, output)
			}
			match := failedSeedPattern.FindStringSubmatch(output)
			if match != nil {
				t.Log(m.name+":", match[0])
				flags = []string{"-first-seed", match[1], "-seeds", "1"}
			}
			// A single seed may also fail for lack of the events that a whole sweep must have.
			if output, err := original.runTest(t, m.test, flags...); err != nil && (match == nil || failedSeedPattern.MatchString(output)) {
				t.Fatalf("%s %v fails without the mutant too: %v\n%s", m.test, flags, err, output)
			}
		})
	}
}
