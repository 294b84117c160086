package layout

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	localLink   = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^()\s]+))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)|<a id="([^"]*)"`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// hasAnchor reports whether a Markdown page has the anchor, as GitHub derives them from headings.
func hasAnchor(page []byte, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(string(page), ""), -1), func(title []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]+title[2]), ""), " ", "-") == anchor
	})
}

// brokenLinks lists a page's links to files or headings that do not exist. The journal may name code that has since gone.
func brokenLinks(root fs.FS, name string) (broken []string, err error) {
	page, err := fs.ReadFile(root, name)
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(string(page), ""), "")
	for _, link := range localLink.FindAllStringSubmatch(prose, -1) {
		target, anchor := path.Join(path.Dir(name), link[1]), link[2]
		if link[1] == "" {
			target = name
		}
		_, missing := fs.Stat(root, target)
		works := missing == nil || strings.HasPrefix(name, "journal/")
		if path.Ext(target) == ".md" {
			linked, err := fs.ReadFile(root, target)
			works = err == nil && (anchor == "" || hasAnchor(linked, anchor))
		}
		if !works {
			broken = append(broken, strings.Trim(link[0], "]()"))
		}
	}
	return broken, err
}

func TestLinksLeadSomewhere(t *testing.T) {
	root := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "*/*.md", "*/*/*.md"} {
		pages, _ := fs.Glob(root, pattern) // the patterns are well formed
		for _, page := range pages {
			if broken, err := brokenLinks(root, page); err != nil || len(broken) > 0 {
				t.Errorf("%s has broken links: %q (%v)", page, broken, err)
			}
		}
	}
}

func TestBrokenLinksAreNoticed(t *testing.T) {
	root := fstest.MapFS{"docs/a.md": {Data: []byte("# It's `here`\n[1](#its-here) [2](a.md#gone) [3](b.md) [4](../c.go) `[5](d.md)`\n")}}
	if broken, _ := brokenLinks(root, "docs/a.md"); !slices.Equal(broken, []string{"a.md#gone", "b.md", "../c.go"}) {
		t.Errorf("got %q", broken)
	}
}
