package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// maxFileBytes is far above the size of a file with 65,535 nodes.
const maxFileBytes = 64 << 20

// Load reads and validates the file at path. Relative paths in it are resolved
// against the file's directory.
func Load(path string) (*Config, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	text, err := readText(absolutePath)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	c, err := Parse(text, filepath.Dir(absolutePath))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// readText returns the file as UTF-8 without a byte order mark, and with line feeds as its line ends.
func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoded := transform.NewReader(file, unicode.BOMOverride(transform.Nop))
	text, err := io.ReadAll(io.LimitReader(decoded, maxFileBytes+1))
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %v", path, ByteSize(maxFileBytes))
	}
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))), err
}

// Parse decodes and validates text. Relative paths are resolved against baseDirectory.
func Parse(text []byte, baseDirectory string) (*Config, error) {
	// The version is checked first, because a newer format is likely to have unknown fields.
	var header struct {
		FormatVersion   int `toml:"format_version"`
		AllowStaleReads any `toml:"allow_stale_reads"`
	}
	if err := toml.Unmarshal(text, &header); err != nil {
		return nil, describeDecodeError(err, text)
	}
	if err := checkFormatVersion(header.FormatVersion); err != nil {
		return nil, err
	}
	if header.AllowStaleReads != nil {
		return nil, errors.New("allow_stale_reads: this setting has been removed, because it let a replaced primary return stale values; " +
			"delete the line before upgrading. To keep reads going without the standby, add a witness after `plimsoll upgrade finalize`")
	}

	c := &Config{ShardCount: DefaultShardCount, LagLimit: Duration{timing.DefaultLagLimit}, RereplicationDelay: Duration{DefaultRereplicationDelay}}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c); err != nil {
		return nil, describeDecodeError(err, text)
	}
	c.applyDefaults(baseDirectory)
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// describeDecodeError adds the line number and the field or source line to a decoder error.
func describeDecodeError(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, field := range unknown.Errors {
			line, _ := field.Position()
			errs = append(errs, fmt.Errorf("line %d: unknown field %q", line, strings.Join(field.Key(), ".")))
		}
		return errors.Join(errs...)
	}
	lines, line := bytes.SplitAfter(text, []byte("\n")), 0
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ = invalid.Position()
	} else {
		// The decoder gives no position for an unquoted value, but stops at it. So the shortest prefix with the same error ends there.
		line = sort.Search(len(lines)+1, func(lineCount int) bool {
			prefixErr := toml.Unmarshal(bytes.Join(lines[:lineCount], nil), new(Config))
			return prefixErr != nil && prefixErr.Error() == err.Error()
		})
	}
	if line < 1 || line > len(lines) {
		return err
	}
	return fmt.Errorf("line %d, %.80q: %w", line, bytes.TrimSpace(lines[line-1]), err)
}

func (c *Config) applyDefaults(baseDirectory string) {
	resolvePath := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(baseDirectory, path)
	}
	c.Security.TLSDirectory = resolvePath(c.Security.TLSDirectory)
	for index := range c.Sites {
		site := &c.Sites[index]
		site.Role = Role(strings.ToLower(string(site.Role)))
		if site.Role == Primary {
			site.ReplicaCount = cmp.Or(site.ReplicaCount, DefaultPrimaryReplicaCount)
		} else {
			site.ReplicaCount = cmp.Or(site.ReplicaCount, DefaultStandbyReplicaCount)
		}
	}
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.PeerListenAddress = cmp.Or(node.PeerListenAddress, node.PeerAddress)
		node.ClientListenAddress = cmp.Or(node.ClientListenAddress, node.ClientAddress)
		node.HTTPListenAddress = cmp.Or(node.HTTPListenAddress, node.HTTPAddress)
		node.DataDirectory = resolvePath(node.DataDirectory)
	}
	if c.Witness != nil {
		c.Witness.applyDefaults(resolvePath)
	}
}
