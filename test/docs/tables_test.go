package docs

import (
	"flag"
	"fmt"
	"go/ast"
	"go/types"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the manual's generated tables")

func TestGeneratedTablesAreCurrent(t *testing.T) {
	c := readCode(t)
	for _, role := range []string{"node", "edge", "center"} {
		checkGenerated(t, "docs/reference/configuration.md", role, c.fill(c.settings(role)))
		checkGenerated(t, "docs/reference/metrics.md", role, c.metrics(role))
	}
	checkGenerated(t, "docs/reference/limits.md", "limits", c.fill(read(t, "test/docs/testdata/limits.md")))
}

// checkGenerated compares the part of a page that has this name with want, or with -update rewrites it.
func checkGenerated(t *testing.T, page, name, want string) {
	t.Helper()
	begin, end := "<!-- generated: "+name+" -->\n\n", "\n<!-- end -->"
	before, rest, _ := strings.Cut(read(t, page), begin)
	got, after, found := strings.Cut(rest, end)
	switch {
	case !found:
		t.Errorf("%s has no part between %q and %q", page, begin, end)
	case got == want:
	case *update:
		if err := os.WriteFile(filepath.Join(root, page), []byte(before+begin+want+end+after), 0o644); err != nil {
			t.Fatal(err)
		}
	default:
		t.Errorf("the generated part %q of %s differs from the code: run go test ./test/docs -update", name, page)
	}
}

// settings makes a table of one role's settings from the fields of config.Node. The role "node" has those of both roles.
func (c *code) settings(role string) string {
	table := "| Key | Default | Meaning |\n|---|---|---|\n"
	for _, spec := range all[*ast.TypeSpec](c.files["internal/node/config"]...) {
		if spec.Name.Name != "Node" {
			continue
		}
		for _, field := range spec.Type.(*ast.StructType).Fields.List {
			tag := reflect.StructTag(text(field.Tag, nil))
			key, _, _ := strings.Cut(tag.Get("yaml"), ",")
			if key == "-" || tag.Get("role") != strings.TrimPrefix(role, "node") {
				continue
			}
			meaning, usual, _ := strings.Cut(strings.Join(strings.Fields(field.Doc.Text()), " "), " Default: ")
			if meaning == "" {
				c.t.Errorf("the setting %s has no comment above its field", key)
			}
			table += fmt.Sprintf("| `%s` | %s | %s |\n", key, strings.TrimSuffix(usual, "."), meaning)
		}
	}
	return table
}

var metricOptions = regexp.MustCompile(`^prometheus\.(\w+)Opts$`)

// metrics makes a table of the metrics that one role's packages declare. Those of the link count as an edge's.
func (c *code) metrics(role string) string {
	var rows []string
	for dir, files := range c.files {
		owner := strings.Replace(strings.Split(dir+"/", "/")[1], "link", "edge", 1)
		if owner != "edge" && owner != "center" {
			owner = "node"
		}
		if owner != role {
			continue
		}
		for _, call := range all[*ast.CallExpr](files...) {
			rows = append(rows, c.metricRows(files, call)...)
		}
	}
	slices.Sort(rows)
	return "| Metric | Type | Meaning |\n|---|---|---|\n" + strings.Join(rows, "")
}

// metricRows returns a row for each metric that a call in these files makes, if it makes any.
func (c *code) metricRows(files []*ast.File, call *ast.CallExpr) (rows []string) {
	if len(call.Args) == 0 {
		return nil
	}
	options, ok := call.Args[0].(*ast.CompositeLit)
	if !ok {
		return nil
	}
	kind := metricOptions.FindStringSubmatch(types.ExprString(options.Type))
	if kind == nil {
		return nil
	}
	var labels string
	if list, ok := call.Args[len(call.Args)-1].(*ast.CompositeLit); ok && list != options {
		var names []string
		for _, label := range list.Elts {
			names = append(names, text(label, nil))
		}
		labels = "{" + strings.Join(names, ",") + "}"
	}
	for _, params := range uses(files, call) {
		fields := map[string]string{}
		for _, pair := range all[*ast.KeyValueExpr](options) {
			fields[types.ExprString(pair.Key)] = text(pair.Value, params)
		}
		if !strings.HasPrefix(fields["Name"], "tracefold_") || fields["Help"] == "" {
			c.t.Errorf("%s: the metric's name or help is no plain text", c.set.Position(call.Pos()))
		}
		rows = append(rows, fmt.Sprintf("| `%s%s` | %s | %s |\n", fields["Name"], labels, strings.ToLower(kind[1]), fields["Help"]))
	}
	return rows
}

// Some packages make several metrics with one function of a name and a help text. If call is in such a function,
// uses returns those two for each use of it. Otherwise it returns one use without them.
func uses(files []*ast.File, call *ast.CallExpr) (found []map[string]string) {
	for _, f := range all[*ast.FuncDecl](files...) {
		if call.Pos() < f.Pos() || call.End() > f.End() || !strings.HasPrefix(types.ExprString(f.Type), "func(name, help string)") {
			continue
		}
		for _, use := range all[*ast.CallExpr](files...) {
			if types.ExprString(use.Fun) == f.Name.Name {
				found = append(found, map[string]string{"name": text(use.Args[0], nil), "help": text(use.Args[1], nil)})
			}
		}
		return found
	}
	return []map[string]string{nil}
}

// text evaluates a sum of string literals and parameters. Anything else is empty.
func text(e ast.Expr, params map[string]string) string {
	switch e := e.(type) {
	case *ast.BasicLit:
		s, _ := strconv.Unquote(e.Value)
		return s
	case *ast.Ident:
		return params[e.Name]
	case *ast.BinaryExpr:
		return text(e.X, params) + text(e.Y, params)
	}
	return ""
}

// all returns every node of type N under the roots.
func all[N, Root ast.Node](roots ...Root) (found []N) {
	for _, root := range roots {
		for node := range ast.Preorder(root) {
			if n, ok := node.(N); ok {
				found = append(found, n)
			}
		}
	}
	return found
}
