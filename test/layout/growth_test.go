package layout

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const sizesFile = "testdata/sizes.txt"

// A measure is "constants" or "methods", of one package.
type measure struct{ pkg, kind string }

// A package of the product may gain a tuning constant, or a method on its largest type, only with a reason in sizesFile.
func TestNoPackageGrowsWithoutAReason(t *testing.T) {
	recorded, err := os.ReadFile(sizesFile)
	if err != nil {
		t.Fatal(err)
	}
	allowed, err := parseSizes(string(recorded))
	if err != nil {
		t.Fatalf("%s: %v", sizesFile, err)
	}
	listed, err := exec.Command("go", "list", "-deps", "-f", "{{if .Module}}{{if .Module.Main}}{{.Dir}}{{end}}{{end}}", "../../cmd/holdfast", "../../client").Output()
	if err != nil {
		t.Fatal(err)
	}
	root, _ := filepath.Abs("../..") // it fails only with no working directory
	for dir := range strings.Lines(string(listed)) {
		dir = strings.TrimSpace(dir)
		pkg, _ := filepath.Rel(root, dir)
		constants, methods := sizeOf(parseProduct(t, dir))
		for m, size := range map[measure]int{{pkg, "constants"}: constants, {pkg, "methods"}: methods} {
			if size > allowed[m] {
				t.Errorf("%s has grown; undo that, or add to %s: %s %s +%d, and why", pkg, sizesFile, pkg, m.kind, size-allowed[m])
			}
		}
	}
}

// parseSizes adds up the lines of each measure. One that begins with a plus is growth, and needs its reason.
func parseSizes(text string) (map[measure]int, error) {
	allowed, hasBase := map[measure]int{}, map[measure]bool{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		var m measure
		var size int
		if _, err := fmt.Sscan(line, &m.pkg, &m.kind, &size); err != nil {
			return nil, fmt.Errorf("%q: %w", line, err)
		}
		if grows := words[2][0] == '+'; grows && len(words) == 3 || !grows && hasBase[m] {
			return nil, fmt.Errorf("%q gives no reason for its growth", line)
		}
		allowed[m], hasBase[m] = allowed[m]+size, true
	}
	return allowed, nil
}

func parseProduct(t *testing.T, dir string) (files []*ast.File) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.go")) // the pattern is well formed
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	return files
}

// sizeOf counts the constants whose values have a number in them, outside enumerations, and the methods of the largest type.
func sizeOf(files []*ast.File) (constants, methods int) {
	byType := map[string]int{"": 0}
	for _, file := range files {
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				if node.Recv != nil {
					byType[strings.TrimPrefix(types.ExprString(node.Recv.List[0].Type), "*")]++
				}
			case *ast.GenDecl:
				if node.Tok == token.CONST {
					constants += tuningConstants(node)
				}
			}
			return true
		})
	}
	return constants, slices.Max(slices.Collect(maps.Values(byType)))
}

func tuningConstants(block *ast.GenDecl) (count int) {
	for _, spec := range block.Specs {
		for _, value := range spec.(*ast.ValueSpec).Values {
			var numeric, enumerates bool
			ast.Inspect(value, func(node ast.Node) bool {
				switch node := node.(type) {
				case *ast.BasicLit:
					numeric = numeric || node.Kind == token.INT || node.Kind == token.FLOAT
				case *ast.SelectorExpr:
					numeric = numeric || types.ExprString(node.X) == "time"
				case *ast.Ident:
					enumerates = enumerates || node.Name == "iota"
				}
				return true
			})
			if numeric && !enumerates {
				count++
			}
		}
	}
	return count
}

func TestGrowthIsCountedAndNeedsItsReason(t *testing.T) {
	const source = `package p
		const ( first = iota + 1; second; name = "x"; size, wait = 4 << 10, time.Second )
		func (a) f() { const local = 0.5 }
		func (*a) g() {}
		func (b) f() {}`
	file, parseErr := parser.ParseFile(token.NewFileSet(), "", source, 0)
	allowed, err := parseSizes("# note\np methods 2\np methods +3 it serves a new command\n")
	if err := cmp.Or(parseErr, err); err != nil {
		t.Fatal(err)
	}
	if constants, methods := sizeOf([]*ast.File{file}); constants != 3 || methods != 2 || allowed[measure{"p", "methods"}] != 5 {
		t.Errorf("it counts %d constants and %d methods, and allows %v", constants, methods, allowed)
	}
	for _, text := range []string{"p methods +1", "p methods 1\np methods 1"} {
		if _, err := parseSizes(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
