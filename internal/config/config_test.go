package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const minimalFile = `format_version = 1
deployment_id = "test"

[[sites]]
name = "east"
role = "primary"
replica_count = 1

[[sites]]
name = "west"
role = "standby"

[[nodes]]
id = 1
site = "east"
peer_address = "127.0.0.1:7402"
client_address = "127.0.0.1:7400"
http_address = "127.0.0.1:7401"
data_directory = "data/1"

[[nodes]]
id = 2
site = "west"
peer_address = "127.0.0.1:7412"
client_address = "127.0.0.1:7410"
http_address = "127.0.0.1:7411"
data_directory = "/data/2"
`

// editFile replaces the first occurrence of old in minimalFile.
func editFile(t *testing.T, old, replacement string) string {
	t.Helper()
	if !strings.Contains(minimalFile, old) {
		t.Fatalf("the file does not contain %q", old)
	}
	return strings.Replace(minimalFile, old, replacement, 1)
}

func mustParse(t *testing.T, text, baseDirectory string) *Config {
	t.Helper()
	c, err := Parse([]byte(text), baseDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestParseAppliesDefaultsAndResolvesPaths(t *testing.T) {
	c := mustParse(t, minimalFile, "/etc/plimsoll")
	if c.ShardCount != 64 || c.LagLimit.Duration != 10*time.Second || c.Sites[1].ReplicaCount != 1 || c.LogLevel != slog.LevelInfo {
		t.Errorf("unexpected defaults: %+v", c)
	}
	if c.Debug != (Debug{}) || c.Security != (Security{}) {
		t.Errorf("switches are on by default: %+v, %+v", c.Debug, c.Security)
	}
	if first, second := c.Nodes[0].DataDirectory, c.Nodes[1].DataDirectory; first != "/etc/plimsoll/data/1" || second != "/data/2" {
		t.Errorf("data directories are %s and %s", first, second)
	}
	if address := c.Nodes[0].PeerListenAddress; address != "127.0.0.1:7402" {
		t.Errorf("peer listen address is %q", address)
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	const header = `deployment_id = "test"`
	const firstData = `data_directory = "data/1"`
	for _, test := range []struct{ old, replacement, expected string }{
		{"format_version = 1", "format_version = 2\nfuture_field = true", "format_version: 2 is newer"},
		{"format_version = 1", "", "format_version: missing"},
		{header, "", `deployment_id: "" is not a name`},
		{header, header + "\nshards = 3", `line 3: unknown field "shards"`},
		{header, header + "\nshard_count = 0", "shard_count: 0 is outside 1 to 1024"},
		{header, header + "\nshard_count = 1025", "shard_count: 1025 is outside 1 to 1024"},
		{header, header + "\nshard_count = \"many\"", "shard_count"},
		{header, header + "\nlag_limit = 10", "lag_limit"},
		{header, header + "\nlag_limit = \"10ms\"", "lag_limit: 10ms is below"},
		{header, header + "\nlog_level = \"loud\"", "log_level"},
		{header, header + "\nbudgets.memory = \"1,5GiB\"", "budgets.memory"},
		{header, header + "\nbudgets.memory = 512", "budgets.memory: 512B is below"},
		{header, header + "\nbudgets.worker_count = -1", "budgets.worker_count: -1 is outside"},
		{`role = "standby"`, `role = "primary"`, `sites[1].role: role "primary" is already used by sites[0].role`},
		{`role = "primary"`, `role = "main"`, `sites: no site has role "primary"`},
		{`name = "west"`, `name = "east"`, "sites[1].name"},
		{"replica_count = 1", "", "sites[0].replica_count: 3 exceeds the 1 nodes"},
		{firstData, firstData + "\njoins_later = true", "sites[0].replica_count: 1 exceeds the 0 nodes"},
		{"id = 2", "id = 1", "nodes[1].id: ID 1 is already used by nodes[0].id"},
		{"id = 2", "id = 65536", "nodes[1].id: 65536 is outside 1 to 65535"},
		{"id = 2", "id = 2\nhost = 1", `unknown field "nodes.host"`},
		{`site = "west"`, `site = "north"`, `nodes[1].site: site "north" is not in the configuration`},
		{"127.0.0.1:7401", "127.0.0.1:7400", "nodes[0].http_address: address 127.0.0.1:7400"},
		{"127.0.0.1:7401", "127.0.0.1", "nodes[0].http_address: \"127.0.0.1\" is not of the form host:port"},
		{"127.0.0.1:7401", "127.0.0.1:0", "nodes[0].http_address"},
		{"127.0.0.1:7401", "http://localhost:7401", "nodes[0].http_address"},
		{"127.0.0.1:7402", "0.0.0.0:7402", "nodes[0].peer_address: \"0.0.0.0:7402\" cannot be dialed"},
		{"127.0.0.1:7402", "192.0.2.1:7402", "nodes[0].peer_address: 192.0.2.1:7402 is beyond loopback and TLS is off"},
		{firstData, firstData + "\nclient_listen_address = \":7400\"", "nodes[0].client_listen_address: :7400 is beyond loopback"},
		{firstData, "", "nodes[0].data_directory: missing"},
	} {
		_, err := Parse([]byte(editFile(t, test.old, test.replacement)), "/")
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: got error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestListeningBeyondLoopbackNeedsTLSOrConsent(t *testing.T) {
	for _, setting := range []string{"allow_insecure = true", `tls_directory = "tls"`} {
		mustParse(t, editFile(t, "127.0.0.1:7402", "192.0.2.1:7402")+"[security]\n"+setting, "/")
	}
}

func TestSaveKeepsEveryField(t *testing.T) {
	directory := t.TempDir()
	c := mustParse(t, minimalFile, directory)
	c.ShardCount, c.LagLimit, c.LogLevel = 7, Duration{1500 * time.Millisecond}, slog.LevelWarn
	c.Security = Security{TLSDirectory: filepath.Join(directory, `t"l\s`), AllowInsecure: true}
	c.Debug = Debug{Profiling: true, FaultControls: true}
	c.Budgets = Budgets{Memory: GiB + 1, LogRetention: 3 * MiB, MinFreeDisk: 5 * KiB, WorkerCount: 2}
	c.Nodes = append(c.Nodes, Node{
		ID: 3, Site: "west", PeerAddress: "c:1", ClientAddress: "c:2", HTTPAddress: "[::1]:3", CrossSitePeerAddress: "proxy:4",
		PeerListenAddress: ":5", ClientListenAddress: ":6", HTTPListenAddress: ":7", DataDirectory: "/data/3", JoinsLater: true,
		Budgets: Budgets{Memory: 2 * GiB, LogRetention: 4 * MiB, MinFreeDisk: 1, WorkerCount: 3},
	})
	path := filepath.Join(directory, FileName)
	if _, err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil || !reflect.DeepEqual(loaded, c) {
		t.Errorf("loaded %+v, %v; expected %+v", loaded, err, c)
	}
}

func TestLoadAcceptsFilesSavedOnWindows(t *testing.T) {
	directory := t.TempDir()
	text := strings.ReplaceAll(minimalFile, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{"utf-8-bom": "\ufeff" + text, "utf-16": utf16, "carriage-returns": strings.ReplaceAll(minimalFile, "\n", "\r")} {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if c, err := Load(path); err != nil || !reflect.DeepEqual(c, mustParse(t, minimalFile, directory)) {
			t.Errorf("%s: loaded %+v, %v", name, c, err)
		}
	}
}

func TestNodeBudgetsOverrideTheDeployments(t *testing.T) {
	c := mustParse(t, minimalFile+"budgets.memory = \"2 GiB\"\n[budgets]\nmemory = \"1gib\"\nworker_count = 4", "/")
	if budgets := c.BudgetsOf(c.Nodes[0]); budgets != (Budgets{Memory: GiB, WorkerCount: 4}) {
		t.Errorf("node 1 has budgets %+v", budgets)
	}
	if budgets := c.BudgetsOf(c.Nodes[1]); budgets != (Budgets{Memory: 2 * GiB, WorkerCount: 4}) {
		t.Errorf("node 2 has budgets %+v", budgets)
	}
}

func TestExampleIsWhatInitWrites(t *testing.T) {
	path, err := filepath.Abs("../../deploy/plimsoll.toml")
	if err != nil {
		t.Fatal(err)
	}
	example, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	formatted, err := mustParse(t, string(example), filepath.Dir(path)).Format(filepath.Dir(path))
	if err != nil || string(formatted) != string(example) {
		t.Errorf("%s differs from the template (error %v), which gives:\n%s", path, err, formatted)
	}
}
