package acceptance

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// jobRowCount makes each half of the input larger than what an import buffers.
const jobRowCount = 20_000

func generateJobInput() (input []byte) {
	for index := range jobRowCount {
		input = fmt.Appendf(input, `{"key":"row/%06d","value":"%01000d"}`+"\n", index, index)
	}
	return input
}

func startJobTarget(t *testing.T, shardCount int) operator {
	return operator{t, localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: shardCount, LagLimit: time.Minute})}
}

// startJob runs a command in the background. wait returns its output, stderr included.
func (o operator) startJob(input io.Reader, arguments ...string) (process *os.Process, wait func() (string, error)) {
	var output strings.Builder
	command := exec.CommandContext(o.t.Context(), localclustertest.BuildBinary(o.t), append(arguments, "--dir", o.cluster.Directory())...)
	command.Stdin, command.Stdout, command.Stderr = input, &output, &output
	o.requireNoError(command.Start())
	return command.Process, func() (string, error) {
		err := command.Wait()
		return output.String(), err
	}
}

func (o operator) requireJobResult(wait func() (string, error), isSuccess bool, expectedText string) {
	o.t.Helper()
	if output, err := wait(); (err == nil) != isSuccess || !strings.Contains(output, expectedText) {
		o.t.Fatalf("the command returned %v and printed %q, expected success %t and %q", err, output, isSuccess, expectedText)
	}
}

func (o operator) runJob(input []byte, isSuccess bool, expectedText string, arguments ...string) {
	o.t.Helper()
	_, wait := o.startJob(bytes.NewReader(input), arguments...)
	o.requireJobResult(wait, isSuccess, expectedText)
}

// startHalfImport returns once the standby has the first rows. The import then waits for more input on pipe.
func (o operator) startHalfImport(input []byte) (process *os.Process, pipe io.WriteCloser, wait func() (string, error)) {
	reader, writer, err := os.Pipe()
	o.requireNoError(err)
	process, wait = o.startJob(reader, "import", "-")
	o.requireNoError(reader.Close())
	_, err = writer.Write(input[:len(input)/2])
	o.requireNoError(err)
	o.repeatCommand(nil, "get", "--standby", "row/002000")
	return process, writer, wait
}

func (o operator) forceFailover() {
	o.requireNoError(o.cluster.Kill(o.cluster.NodeIDsOf(localcluster.East)...))
	o.requireNoError(o.runCommand(nil, "promote", "--force", "--site", localcluster.West))
}

// requireFinishedJob requires exactly the rows of input, and no state of a job.
func (o operator) requireFinishedJob(input []byte) {
	o.t.Helper()
	if exported := localclustertest.MustRunCommand(o.t, "export", "--dir", o.cluster.Directory()); exported != string(input) {
		o.t.Fatalf("the export has %d rows and differs from the input, which has %d", strings.Count(exported, "\n"), jobRowCount)
	}
	for row, err := range localclustertest.OpenClient(o.t, o.cluster).Scan(o.t.Context(), client.PrefixRange([]byte("\xff\xffjob/"))) {
		o.t.Fatalf("the job has left the key %q (error %v)", row.Key, err)
	}
}

func TestImportFailsAfterFailoverAndResumes(t *testing.T) {
	t.Parallel()
	o, input := startJobTarget(t, 2), generateJobInput()
	_, pipe, wait := o.startHalfImport(input)
	o.changeLink("--cut")
	_, err := pipe.Write(input[len(input)/2:])
	o.requireNoError(err)
	o.repeatCommand(nil, "get", "row/012000")
	o.forceFailover()
	o.requireNoError(pipe.Close())
	o.requireJobResult(wait, false, "run it again")
	o.runJob(input, false, "pass --without-standby", "import", "-")
	o.runJob(input, true, "resumed", "import", "--without-standby", "-")
	o.requireFinishedJob(input)
}

func TestImportWritesNoRowBeforeStandbyHasItsJob(t *testing.T) {
	t.Parallel()
	o := startJobTarget(t, 2)
	o.repeatCommand(nil, "verify")
	o.changeLink("--cut")
	_, wait := o.startJob(bytes.NewReader(generateJobInput()), "import", "-")
	db := localclustertest.OpenClient(t, o.cluster)
	require.Eventually(t, func() bool {
		for _, err := range db.Scan(t.Context(), client.PrefixRange([]byte("\xff\xffjob/"))) {
			return err == nil
		}
		return false
	}, time.Minute, 50*time.Millisecond)
	require.Never(t, func() bool {
		row, _ := db.Get(t.Context(), []byte("row/000000"))
		return row.Found
	}, time.Second, 50*time.Millisecond)
	o.forceFailover()
	o.requireJobResult(wait, false, "has written no row")
}

func TestImportDoesNotResumeOnChangedInput(t *testing.T) {
	t.Parallel()
	o, input := startJobTarget(t, 2), generateJobInput()
	process, pipe, wait := o.startHalfImport(input)
	o.requireNoError(errors.Join(process.Kill(), pipe.Close()))
	o.requireJobResult(wait, false, "")
	o.runJob(nil, true, "import-", "job", "list")
	changed := bytes.Replace(input, []byte(`002000","value":"0`), []byte(`002000","value":"1`), 1)
	o.runJob(changed, false, "the rows differ", "import", "-")
	o.runJob(changed, true, "imported 20000 rows", "import", "-")
	o.requireFinishedJob(changed)
}

func TestRestoreFailsAfterFailoverAndResumes(t *testing.T) {
	t.Parallel()
	source, input, directory := startJobTarget(t, 10), generateJobInput(), filepath.Join(t.TempDir(), "backup")
	source.runJob(input, true, "imported", "import", "-")
	source.runJob(nil, true, "backed up", "backup", directory)
	// A restore cannot finish while the link is cut.
	startRestore := func(shardCount int) (operator, *os.Process, func() (string, error)) {
		o := startJobTarget(t, shardCount)
		o.repeatCommand(nil, "verify")
		o.changeLink("--cut")
		process, wait := o.startJob(nil, "restore", directory)
		o.repeatCommand(nil, "get", "row/000000")
		return o, process, wait
	}

	o, _, wait := startRestore(10)
	o.forceFailover()
	o.requireJobResult(wait, false, "run it again")
	o.runJob(nil, true, "restored 20000 rows", "restore", "--without-standby", directory)
	o.requireFinishedJob(input)

	o, process, wait := startRestore(3)
	o.requireNoError(process.Kill())
	o.requireJobResult(wait, false, "")
	o.runJob(nil, false, "unfinished restore", "backup", t.TempDir())
	for row, err := range localclustertest.OpenClient(t, o.cluster).Scan(t.Context(), client.Range{End: []byte("row/")}) {
		t.Fatalf("the restore keeps the key %q among the users' keys (error %v)", row.Key, err)
	}
	o.changeLink("--heal")
	o.runJob(nil, true, "resumed", "restore", directory)
	o.requireFinishedJob(input)
}

func TestResumedImportKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	o, input := startJobTarget(t, 2), generateJobInput()
	process, pipe, wait := o.startHalfImport(input)
	// The pipe stays open and silent, so only the signal ends the command.
	o.requireNoError(process.Signal(syscall.SIGTERM))
	deadline := time.AfterFunc(time.Minute, func() { _ = process.Kill() })
	o.requireJobResult(wait, false, "the import is incomplete")
	deadline.Stop()
	o.requireNoError(pipe.Close())
	o.runJob(nil, true, "", "delete", "row/000001")
	o.runJob(nil, true, "", "put", "row/002000", "other")
	o.runJob(nil, true, "", "put", "row/019999", "other")
	o.runJob(input, true, "kept 1 rows", "import", "-")
	rows := bytes.SplitAfter(input, []byte("\n"))
	rows[1], rows[2000], rows[19999] = nil, []byte(`{"key":"row/002000","value":"other"}`+"\n"), []byte(`{"key":"row/019999","value":"other"}`+"\n")
	o.requireFinishedJob(bytes.Join(rows, nil))
	o.runJob(input, true, "imported 20000 rows", "import", "-")
	o.requireFinishedJob(input)
}
