package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/cli"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// dataCommands runs commands in this process against one cluster.
type dataCommands struct {
	t         *testing.T
	directory string
	stdin     string
}

func startDataCommands(t *testing.T) dataCommands {
	t.Helper()
	return dataCommands{t: t, directory: localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1}).Directory()}
}

func (d dataCommands) withStdin(stdin string) dataCommands {
	d.stdin = stdin
	return d
}

func (d dataCommands) execute(arguments []string) (stdout, stderr string, exitCode int) {
	var output, errorOutput strings.Builder
	exitCode = cli.Run(d.t.Context(), append([]string{"--dir", d.directory}, arguments...), strings.NewReader(d.stdin), &output, &errorOutput)
	return output.String(), errorOutput.String(), exitCode
}

func (d dataCommands) run(arguments ...string) string {
	d.t.Helper()
	stdout, stderr, exitCode := d.execute(arguments)
	if exitCode != 0 {
		d.t.Fatalf("%q failed: %s", arguments, stderr)
	}
	return stdout
}

func (d dataCommands) expectOutput(expected string, arguments ...string) {
	d.t.Helper()
	if stdout := d.run(arguments...); stdout != expected {
		d.t.Errorf("%q printed %.300q, expected %.300q", arguments, stdout, expected)
	}
}

func (d dataCommands) expectError(expected string, arguments ...string) {
	d.t.Helper()
	if stdout, stderr, exitCode := d.execute(arguments); exitCode == 0 || stdout != "" || !strings.Contains(stderr, expected) {
		d.t.Errorf("%q exited with %d, stdout %q and stderr %q, expected an error with %q", arguments, exitCode, stdout, stderr, expected)
	}
}

func TestDataCommands(t *testing.T) {
	t.Parallel()
	d := startDataCommands(t)
	var committed struct {
		Timestamp string `json:"commit_timestamp"`
	}
	if err := json.Unmarshal([]byte(d.run("put", "a/1", "one", "-o", "json")), &committed); err != nil {
		t.Fatal(err)
	}
	d.expectOutput("one\n", "get", "a/1")
	d.expectOutput(`{"key":"a/1","value":"one","version":"`+committed.Timestamp+`"}`+"\n", "get", "a/1", "-o", "json")
	d.expectError("condition failed", "put", "a/1", "two", "--if-absent")

	d.withStdin("\x1b[2J\xff").run("put", "a/2", "--file", "-")
	d.expectOutput("\x1b[2J\xff", "get", "--base64", "YS8y", "--raw")
	d.expectOutput("a/1\tone\na/2\t\"\\x1b[2J\\xff\"\n", "scan", "a/")
	d.expectOutput("a/1\tone\n", "scan", "--end", "a/2")
	if page := d.run("scan", "--limit", "1", "-o", "json"); !strings.HasSuffix(page, `],"next_key":"a/2"}`+"\n") {
		t.Errorf("the page %q does not end with the next key", page)
	}
	if page := d.run("scan", "--reverse", "--limit", "1", "-o", "json"); strings.Contains(page, "a/1") || !strings.HasSuffix(page, `],"next_key":"a/2"}`+"\n") {
		t.Errorf("the reverse page is %q, expected only a/2, which also ends the next page", page)
	}
	d.expectOutput("a/1\tone\n", "scan", "a/", "--reverse", "--end", "a/2")
	d.run("delete", "a/2", "absent")
	d.expectError(`key "a/2" not found`, "get", "a/2")
	d.expectError("limit is 4096", "put", strings.Repeat("k", 4097), "value")

	d.expectError("condition failed", "txn", "put b 1", "if-value a/1 other")
	d.expectError("condition failed", "txn", "put b 1", "add account -5 min 0")
	d.expectOutput("b not found\n", "txn", "get b")
	d.withStdin("if-version a/1 " + committed.Timestamp + "\r\nput b \"two words\"\r\nadd account 5\r\n").run("txn")
	d.expectOutput("b\ttwo words\naccount\t5\n", "txn", "if-present b", "if-absent c", "get b", "get account")
	d.withStdin("# carriage returns\rget b\rget account\r").expectOutput("b\ttwo words\naccount\t5\n", "txn")
	output := d.run("txn", "get account", "add account 1", "get b", "get account", "delete-prefix b", "get b", "get a/1")
	if expected := "account\t5\nb\ttwo words\naccount\t6\nb not found\na/1\tone\n"; !strings.HasPrefix(output, expected) {
		t.Errorf("the reads between writes returned %q, expected %q", output, expected)
	}
}

func TestFailureOfStdoutDoesNotHideACommit(t *testing.T) {
	d := startDataCommands(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	for _, arguments := range [][]string{{"put", "key", "value"}, {"txn", "add counter 1"}} {
		var stderr strings.Builder
		if cli.Run(t.Context(), append(arguments, "--dir", d.directory), nil, full, &stderr); !strings.Contains(stderr.String(), "has committed") {
			t.Errorf("%q printed the error %q, expected one that names the commit", arguments, stderr.String())
		}
	}
}

func TestRangeDeletionCommands(t *testing.T) {
	t.Parallel()
	d := startDataCommands(t)
	d.run("txn", "put a1 1", "put a2 1", "put b1 1", "put c1 1", "put d1 1", "put d2 1", "put e1 1", "put f 1")
	for expected, arguments := range map[string][]string{
		"needs both --start and --end": {"delete", "--start", "a"},
		"neither may be empty":         {"delete", "--start", "", "--end", "z", "--atomic"},
		"must be below both --end":     {"delete", "--start", "z", "--end", "a"},
		"must be neither empty":        {"delete", "--prefix", "", "--atomic"},
		"expected either keys":         {"delete", "--prefix", "a", "--end", "z"},
		"without --atomic":             {"delete", "--prefix", "a", "--atomic", "--dry-run"},
		"delete-range is empty":        {"txn", `delete-range a ""`},
		"has no version":               {"txn", "delete-prefix a", "if-version a1 0"},
		"condition failed":             {"txn", "delete-range a z", "if-present f"},
	} {
		d.expectError(expected, arguments...)
	}
	d.run("delete", "--start", "a", "--end", "z", "--dry-run")
	d.run("delete", "--start", "a2", "--end", "b1")
	d.run("delete", "--atomic", "--prefix", "c")
	d.run("txn", "put d3 1", "delete-prefix d", "add d2 5")
	d.run("delete", "--atomic", "--start", "e", "--end", "f")
	d.expectOutput("a1\t1\nb1\t1\nd2\t5\nf\t1\n", "scan")
}

func TestImportExportBackupAndRestore(t *testing.T) {
	t.Parallel()
	source, directory := startDataCommands(t), t.TempDir()
	const rowCount = 20_000
	var stale, rows strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&stale, `{"key":"row/%05d","value":"stale"}`+"\n", index)
		fmt.Fprintf(&rows, `{"key":"row/%05d","value":"%0100d"}`+"\n", index, index)
	}
	rows.WriteString(`{"key_base64":"/w==","value_base64":"gAA="}` + "\n")

	source.withStdin(stale.String()).run("import", "--dry-run", "-")
	source.expectOutput("", "export")
	source.withStdin(stale.String()+"{\n").expectError("line 20001: unexpected EOF", "import", "-")
	source.expectOutput(stale.String(), "export")
	// The last line of a key wins.
	source.withStdin(stale.String()+rows.String()).run("import", "-")
	source.expectOutput(rows.String(), "export")

	path := filepath.Join(directory, "rows.jsonl")
	source.run("export", path, "--prefix", "row/00007")
	if contents, err := os.ReadFile(path); err != nil || strings.Count(string(contents), "\n") != 1 {
		t.Errorf("the export is %q with error %v, expected one row", contents, err)
	}
	source.expectError("exists", "export", path)

	backup := filepath.Join(directory, "backup")
	source.run("backup", backup)
	source.run("restore", "--dry-run", backup)
	source.expectError("not empty", "restore", backup)
	target := startDataCommands(t)
	target.run("restore", backup)
	target.expectOutput(rows.String(), "export")
}
