// Package manual checks the references to and between the repository's Markdown files.
package manual

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var (
	repository = os.DirFS("../../..")
	// ignoredDirectories hold no source files.
	ignoredDirectories = []string{".git", "_artifacts", "bin", "dist", "node_modules", "plimsoll-data"}
	// anchorPunctuationPattern matches what GitHub removes from a heading to form its anchor.
	anchorPunctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	pagePathPattern          = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md\b`)
)

// page holds the link destinations and the heading anchors of a Markdown file.
type page struct {
	links, anchors []string
}

func listFiles(t *testing.T, root fs.FS, extensions ...string) []string {
	t.Helper()
	var names []string
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(ignoredDirectories, entry.Name()):
			return fs.SkipDir
		case slices.Contains(extensions, path.Ext(name)):
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d files with extensions %v, error %v", len(names), extensions, err)
	}
	return names
}

func readFile(t *testing.T, root fs.FS, name string) []byte {
	t.Helper()
	content, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func parsePage(source []byte) page {
	var parsed page
	parser := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser()
	parsed.addNode(parser.Parse(text.NewReader(source)), source)
	return parsed
}

// addNode records the links and anchors in node's subtree, and returns its plain text.
func (p *page) addNode(node ast.Node, source []byte) string {
	var plainText strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		plainText.WriteString(p.addNode(child, source))
	}
	switch node := node.(type) {
	case *ast.Text:
		plainText.Write(node.Value(source))
	case *ast.Link:
		p.links = append(p.links, string(node.Destination))
	case *ast.Image:
		p.links = append(p.links, string(node.Destination))
	case *ast.Heading:
		p.addAnchor(plainText.String())
	}
	return plainText.String()
}

func (p *page) addAnchor(heading string) {
	slug := strings.ReplaceAll(anchorPunctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := slug
	for suffix := 1; slices.Contains(p.anchors, anchor); suffix++ {
		anchor = fmt.Sprintf("%s-%d", slug, suffix)
	}
	p.anchors = append(p.anchors, anchor)
}

// findBrokenLinks returns "FILE: LINK" for each relative link whose file or anchor is not in root.
func findBrokenLinks(t *testing.T, root fs.FS) []string {
	t.Helper()
	names, pages := listFiles(t, root, ".md"), map[string]page{}
	for _, name := range names {
		pages[name] = parsePage(readFile(t, root, name))
	}
	var brokenLinks []string
	for _, name := range names {
		for _, link := range pages[name].links {
			if !isValidLink(root, pages, name, link) {
				brokenLinks = append(brokenLinks, name+": "+link)
			}
		}
	}
	return brokenLinks
}

func isValidLink(root fs.FS, pages map[string]page, pageName, link string) bool {
	destination, err := url.Parse(link)
	if err != nil {
		return false
	}
	if destination.IsAbs() {
		return true
	}
	target := pageName
	if destination.Path != "" {
		target = path.Join(path.Dir(pageName), destination.Path)
	}
	if destination.Fragment != "" {
		return slices.Contains(pages[target].anchors, destination.Fragment)
	}
	_, err = fs.Stat(root, target)
	return err == nil
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, repository) {
		t.Errorf("%s names a missing file or anchor", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	root := fstest.MapFS{
		"guide/a.md": {Data: []byte("# P1: `node add`\n## Steps\n## Steps\n```sh\n# comment\n[code](ignored.md)\n```\n[valid](../b.md) [broken](b.md)")},
		"b.md": {Data: []byte("[valid](guide/a.md#p1-node-add) [valid](guide/a.md#steps-1) [valid](guide) [absolute](https://example.com/a)\n" +
			"[broken](guide/a.md#comment) [broken](#steps) ![broken](c.png) [broken](../b.md)\n\n| A |\n|---|\n| [broken](c.md) |")},
	}
	expected := []string{"b.md: guide/a.md#comment", "b.md: #steps", "b.md: c.png", "b.md: ../b.md", "b.md: c.md", "guide/a.md: b.md"}
	if actual := findBrokenLinks(t, root); !slices.Equal(actual, expected) {
		t.Errorf("broken links are %q, expected %q", actual, expected)
	}
}

func TestPagesCitedInSourceFilesExist(t *testing.T) {
	for _, name := range listFiles(t, repository, ".go", ".proto", ".service", ".sh", ".toml", ".yml") {
		for _, citedPath := range pagePathPattern.FindAllString(string(readFile(t, repository, name)), -1) {
			if _, err := fs.Stat(repository, citedPath); err != nil {
				t.Errorf("%s cites %s: %v", name, citedPath, err)
			}
		}
	}
}
