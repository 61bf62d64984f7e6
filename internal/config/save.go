package config

import (
	"bytes"
	_ "embed" // For the file template.
	"encoding/json"
	"path/filepath"
	"strings"
	"text/template"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// A template is used in place of the TOML encoder so that the file keeps its comments.
//
//go:embed plimsoll.toml.tmpl
var fileTemplate string

// Format returns c as a commented file. Paths inside baseDirectory are written
// relative to it, so that the directory can be moved.
func (c *Config) Format(baseDirectory string) ([]byte, error) {
	functions := template.FuncMap{
		"lower": strings.ToLower,
		// Every JSON string is a TOML basic string.
		"quote": func(text string) (string, error) {
			quoted, err := json.Marshal(text)
			return string(quoted), err
		},
		"relative": func(path string) string {
			if relative, err := filepath.Rel(baseDirectory, path); err == nil && filepath.IsLocal(relative) {
				return relative
			}
			return path
		},
	}
	parsed, err := template.New(FileName).Funcs(functions).Parse(fileTemplate)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err = parsed.Execute(&text, c)
	return text.Bytes(), err
}

// Save validates c, replaces the file at path atomically, and returns what Load would read from it.
func (c *Config) Save(path string) (*Config, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	text, err := c.Format(directory)
	if err != nil {
		return nil, err
	}
	saved, err := Parse(text, directory)
	if err != nil {
		return nil, err
	}
	return saved, fsutil.ReplaceFile(path, text, 0o644)
}
