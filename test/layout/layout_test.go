package layout

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tarrow/holdfast/"

// layers runs from the top down. A package belongs to its nearest listed
// ancestor, and may import its own layer and those below it.
var layers = []string{
	"test", "examples", "bench", "cmd/holdfast-lab",
	"internal/lab", "examples/dispatch",
	"internal/replica/replicatest", "internal/sim",
	"cmd/holdfast", "internal/cli", "internal/importer", "internal/server", "internal/admin", "internal/gateway", "internal/node", "internal/storage", "internal/heat", "internal/auth",
	"internal/core", "internal/reads", "internal/admission", "internal/apply", "internal/catalog", "internal/heal", "internal/mover", "internal/loan", "internal/divergence", "internal/dispute", "internal/replica", "internal/guard", "internal/entry", "internal/transfer",
	"internal/kv", "internal/kv/tree", "internal/kv/geo", "internal/kv/rdb", "internal/kv/keyspace", "internal/kv/work", "internal/script", "internal/script/library", "internal/script/sandbox", "internal/portable", "internal/link",
	"internal/netmodel", "internal/knownbug", "internal/bubble", "internal/digest", "internal/reload", "internal/rhythm", "internal/logqueue", "internal/watcher", "internal/evict", "internal/invariant", "internal/fifo", "internal/spare", "internal/prefetch", "internal/resp", "internal/wire", "client", "internal/cluster", "internal/requestid", "internal/textfile", "internal/level",
}

var (
	purePackages = []string{"internal/gateway/session", "internal/gateway/pubsub", "internal/gateway/compat", "internal/core", "internal/reads", "internal/admission", "internal/apply", "internal/heal", "internal/mover", "internal/loan", "internal/divergence", "internal/dispute", "internal/replica", "internal/guard", "internal/entry", "internal/transfer", "internal/kv", "internal/kv/tree", "internal/kv/geo", "internal/kv/keyspace", "internal/kv/work", "internal/script", "internal/script/library", "internal/script/sandbox", "internal/portable", "internal/link", "internal/netmodel", "internal/digest", "internal/invariant", "internal/fifo", "internal/spare", "internal/prefetch", "internal/wire", "internal/level"}
	// shell is the part of package link that touches sockets and key files, the locked cache of scripts, and the switch for costly checks.
	shell = []string{"internal/link/socket", "internal/link/bell", "internal/link/key.go", "internal/script/cache.go", "internal/invariant/costly.go"}
)

// pureImports is everything outside the module that pure code may import. Where
// a package also offers I/O, a clock or randomness of its own, only the listed
// names may be used.
var pureImports = map[string][]string{
	"bytes": nil, "cmp": nil, "container/heap": nil, "container/list": nil, "encoding/binary": nil, "encoding/hex": nil, "errors": nil, "hash": nil, "hash/crc32": nil,
	"iter": nil, "maps": nil, "path": nil, "math": nil, "math/big": nil, "math/bits": nil, "slices": nil, "sort": nil,
	"strconv": nil, "strings": nil, "unicode/utf16": nil, "unicode/utf8": nil, "unsafe": nil,

	"crypto/aes": nil, "crypto/cipher": nil, "crypto/hkdf": nil, "crypto/hmac": nil, "crypto/sha1": nil, "crypto/sha256": nil,

	"github.com/cespare/xxhash/v2": nil, "github.com/flynn/noise": nil, "github.com/google/btree": nil, "github.com/klauspost/reedsolomon": nil,
	"go.etcd.io/raft/v3/raftpb": nil, "go.etcd.io/raft/v3/tracker": nil, "go.etcd.io/raft/v3": nil,
	"google.golang.org/protobuf/proto": nil,
	"github.com/yuin/gopher-lua":       nil, "github.com/yuin/gopher-lua/ast": nil, "github.com/yuin/gopher-lua/parse": nil,

	"context":                {"Context"},
	"reflect":                {"TypeFor", "ValueOf"},
	"fmt":                    {"Append", "Appendf", "Errorf", "Sprint", "Sprintf"},
	"github.com/google/uuid": {"ParseBytes", "RFC4122"},
	"io":                     {"Discard", "ReadFull", "Reader"},
	"log":                    {"New"},
	"math/rand/v2":           {"New", "NewChaCha8", "NewPCG", "Rand"},
	"sync":                   {"OnceValue", "Pool"},
	"time":                   {"Duration", "Time", "Unix", "UnixMilli", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"},
}

func TestSourceKeepsItsShape(t *testing.T) {
	root, seen := os.DirFS("../.."), map[string]bool{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && outsideModule(root, name):
			return fs.SkipDir
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		seen[path.Dir(name)] = true
		source, err := fs.ReadFile(root, name)
		for _, fault := range faults(t, name, source) {
			t.Errorf("%s %s", name, fault)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, pkg := range purePackages {
		if !seen[pkg] {
			t.Errorf("there is no package %s; update the list of pure packages", pkg)
		}
	}
}

func TestEachFaultIsNoticed(t *testing.T) {
	for _, c := range []struct{ name, source, want string }{
		{"internal/node/x.go", `import "` + module + `internal/admin/api"`, "which is above it"},
		{"internal/new/x.go", ``, "is in no layer"},
		{"internal/guard/x.go", `import "os"`, "imports os"},
		{"internal/link/x.go", `import "net"`, "imports net"},
		{"internal/kv/x.go", `import clock "time"; var now = clock.Now`, "uses time.Now"},
		{"internal/core/x.go", `import "math/rand/v2"; var n = rand.Int()`, "uses math/rand/v2.Int"},
		{"internal/replica/x.go", `func f() { go f() }`, "starts a goroutine"},
	} {
		if got := faults(t, c.name, []byte("package x; "+c.source)); len(got) != 1 || !strings.Contains(got[0], c.want) {
			t.Errorf("%s with %q gave %q, want %q", c.name, c.source, got, c.want)
		}
	}
}

func outsideModule(root fs.FS, dir string) bool {
	_, err := fs.Stat(root, path.Join(dir, "go.mod"))
	base := path.Base(dir)
	return err == nil || base[0] == '.' || slices.Contains([]string{"testdata", "vendor", "node_modules"}, base)
}

func faults(t *testing.T, name string, source []byte) []string {
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	found := upwardImports(path.Dir(name), file)
	inShell := slices.ContainsFunc(shell, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	if slices.Contains(purePackages, path.Dir(name)) && !inShell {
		found = append(found, impurities(file)...)
	}
	return found
}

func layerOf(pkg string) int {
	for ; pkg != "."; pkg = path.Dir(pkg) {
		if layer := slices.Index(layers, pkg); layer >= 0 {
			return layer
		}
	}
	return -1
}

func upwardImports(pkg string, file *ast.File) (found []string) {
	if layerOf(pkg) < 0 {
		return []string{"is in no layer; add its package here and to docs/design.md"}
	}
	for _, spec := range file.Imports {
		if imported, ours := strings.CutPrefix(importPath(spec), module); ours && layerOf(imported) < layerOf(pkg) {
			found = append(found, fmt.Sprintf("imports %s, which is above it", imported))
		}
	}
	return found
}

func impurities(file *ast.File) (found []string) {
	restricted := map[string]string{} // the import path for each local name
	for _, spec := range file.Imports {
		switch names, allowed := pureImports[importPath(spec)]; {
		case !allowed && !strings.HasPrefix(importPath(spec), module):
			found = append(found, fmt.Sprintf("imports %s, which is not known to be pure", importPath(spec)))
		case names != nil:
			restricted[localName(spec)] = importPath(spec)
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			found = append(found, "starts a goroutine; leave that to package node")
		case *ast.SelectorExpr:
			qualifier, _ := node.X.(*ast.Ident)
			if imported, is := restricted[qualifier.String()]; is && !slices.Contains(pureImports[imported], node.Sel.Name) {
				found = append(found, fmt.Sprintf("uses %s.%s; take time, randomness and I/O from the caller", imported, node.Sel.Name))
			}
		}
	}
	return found
}

func importPath(spec *ast.ImportSpec) string { return strings.Trim(spec.Path.Value, `"`) }

func localName(spec *ast.ImportSpec) string {
	if spec.Name != nil {
		return spec.Name.Name
	}
	return path.Base(strings.TrimSuffix(importPath(spec), "/v2"))
}

func TestTheServerLinksNoTestRig(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", module+"cmd/holdfast").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, rig := range []string{"internal/lab", "internal/sim", "internal/netmodel", "internal/knownbug", "internal/bubble", "faultfs", "porcupine"} {
		if strings.Contains(string(linked), rig) {
			t.Errorf("the holdfast program links %s", rig)
		}
	}
}
