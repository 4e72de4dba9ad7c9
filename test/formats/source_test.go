package formats

import (
	"bytes"
	"go/ast"
	"go/build"
	goconstant "go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

const internal = "tracefold/internal/"

var (
	// notOfNodes matches the packages of the program that run in no node.
	notOfNodes = regexp.MustCompile(`^(tools/|link/shaper$)`)
	// ofAnswers matches the packages that only make answers for operators. What they encode or hash by themselves goes to no other node.
	ofAnswers = regexp.MustCompile(`^(center/(analysis|api|costs|grafana|jaeger|prom|query|viewer|webui)|model/regen|span/otlpfile|span/search/traceql|base/(logs|gunzip))($|/)`)
)

// declaration is a function or a variable at the top of a package, with the types of its expressions.
type declaration struct {
	ast.Node
	*types.Info
	pkg, name string      // as in "node/store" and "node/store.Ref.encode"
	fn        *types.Func // if it is one
}

// source is the code that nodes run.
type source struct {
	declarations []declaration
	functions    map[string]declaration // by their FullName, which is the same in each package's view of another
}

// load checks the types of the packages that the program has. It takes what they import from the compiler's cache.
func load(t *testing.T) source {
	list := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}}\t{{.Export}}\t{{.Dir}}", "tracefold/cmd/tracefold")
	list.Stderr = new(bytes.Buffer)
	out, err := list.Output()
	if err != nil {
		t.Fatalf("go list: %v\n%s", err, list.Stderr)
	}
	exports, dirs := map[string]string{}, map[string]string{}
	for line := range strings.Lines(string(out)) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		exports[fields[0]] = fields[1]
		if pkg, ours := strings.CutPrefix(fields[0], internal); ours && !notOfNodes.MatchString(pkg) {
			dirs[pkg] = fields[2]
		}
	}
	packages := slices.Sorted(maps.Keys(dirs))
	found := make([][]declaration, len(packages))
	var checking errgroup.Group
	checking.SetLimit(4)
	for i, pkg := range packages {
		checking.Go(func() (err error) { found[i], err = declarationsOf(pkg, dirs[pkg], exports); return err })
	}
	if err := checking.Wait(); err != nil {
		t.Fatal(err)
	}
	s := source{slices.Concat(found...), map[string]declaration{}}
	for _, d := range s.declarations {
		if d.fn != nil {
			s.functions[d.fn.FullName()] = d
		}
	}
	return s
}

// declarationsOf reads the files that a package has on every system.
func declarationsOf(pkg, dir string, exports map[string]string) (all []declaration, _ error) {
	listed, err := build.ImportDir(dir, 0)
	if err != nil {
		return nil, err
	}
	set := token.NewFileSet()
	var files []*ast.File
	for _, name := range listed.GoFiles {
		f, err := parser.ParseFile(set, filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{}}
	config := types.Config{Importer: importer.ForCompiler(set, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	if _, err := config.Check(internal+pkg, set, files, info); err != nil {
		return nil, err
	}
	elsewhere := build.Default
	elsewhere.GOOS, elsewhere.GOARCH = "plan9", "arm"
	for i, f := range files {
		if everywhere, _ := elsewhere.MatchFile(dir, listed.GoFiles[i]); !everywhere {
			continue
		}
		for _, d := range f.Decls {
			switch d := d.(type) {
			case *ast.FuncDecl:
				fn, name := info.Defs[d.Name].(*types.Func), d.Name.Name
				if receiver := fn.Signature().Recv(); receiver != nil {
					name = namedOf(receiver.Type()).Obj().Name() + "." + name
				}
				all = append(all, declaration{d, info, pkg, pkg + "." + name, fn})
			case *ast.GenDecl:
				for _, spec := range d.Specs {
					if value, ok := spec.(*ast.ValueSpec); ok {
						all = append(all, declaration{value, info, pkg, pkg + "." + value.Names[0].Name, nil})
					}
				}
			}
		}
	}
	return all, nil
}

// namedOf returns the named type that t is or points to, or nil.
func namedOf(t types.Type) *types.Named {
	if pointer, ok := types.Unalias(t).(*types.Pointer); ok {
		t = pointer.Elem()
	}
	named, _ := types.Unalias(t).(*types.Named)
	return named
}

// each calls fn with each node of one type under root, in the order of the source.
func each[N ast.Node](root ast.Node, fn func(N)) {
	for node := range ast.Preorder(root) {
		if n, ok := node.(N); ok {
			fn(n)
		}
	}
}

// calledName returns the last word of what a call names, or nil.
func calledName(call *ast.CallExpr) *ast.Ident {
	name := ast.Unparen(call.Fun)
	switch generic := name.(type) {
	case *ast.IndexExpr:
		name = generic.X
	case *ast.IndexListExpr:
		name = generic.X
	}
	if selector, ok := name.(*ast.SelectorExpr); ok {
		name = selector.Sel
	}
	id, _ := name.(*ast.Ident)
	return id
}

// callee returns the function or method that a call names, or nil.
func (d declaration) callee(call *ast.CallExpr) *types.Func {
	if fn, ok := d.Uses[calledName(call)].(*types.Func); ok && fn.Pkg() != nil {
		return fn.Origin()
	}
	return nil
}

// scan finds all the facts that the source shows.
func scan(t *testing.T) (all facts) {
	s := load(t)
	for _, f := range slices.Concat(s.versions(), s.messages(), s.keys(), s.encoders()) {
		if same := all.named(f.id()); same != nil { // as for two functions named init, or two formats with one magic
			same.items = append(same.items, f.items...)
		} else {
			all = append(all, f)
		}
	}
	return all
}

var namesAVersion = regexp.MustCompile(`(?i)^(\w*version|protocol)$`)

// versions returns each codec.Format, and the constants that are the version of something else.
func (s source) versions() (all facts) {
	for _, d := range s.declarations {
		if spec, ok := d.Node.(*ast.ValueSpec); ok && !ofAnswers.MatchString(d.pkg) {
			for _, name := range spec.Names {
				if c, ok := d.Defs[name].(*types.Const); ok && namesAVersion.MatchString(name.Name) && isNumber(c.Val()) {
					all = append(all, fact{kind: constant, name: d.pkg + "." + name.Name, items: []string{c.Val().ExactString()}})
				}
			}
		}
		each(d.Node, func(literal *ast.CompositeLit) {
			if d.TypeOf(literal).String() != internal+"base/codec.Format" {
				return
			}
			fields := map[string]string{"Since": "0"}
			for _, element := range literal.Elts {
				if pair, ok := element.(*ast.KeyValueExpr); ok && d.Types[pair.Value].Value != nil {
					fields[pair.Key.(*ast.Ident).Name] = strings.Trim(d.Types[pair.Value].Value.ExactString(), `"`)
				}
			}
			if fields["Oldest"] == "" || fields["Oldest"] == "0" {
				fields["Oldest"] = fields["Version"]
			}
			f := fact{kind: format, name: fields["Magic"], items: []string{"version " + fields["Version"], "oldest " + fields["Oldest"], "since " + fields["Since"]}}
			if f.name == "" || fields["Version"] == "" { // it is made from another one, to write an earlier version
				f = fact{kind: writer, name: d.name + ".Format", items: []string{d.text(literal)}, gated: d.gated()}
			}
			all = append(all, f)
		})
	}
	return all
}

func isNumber(v goconstant.Value) bool { return strings.Trim(v.ExactString(), `"0123456789`) == "" }

var (
	// sharesNames matches the packages to which routes, keys and the names of files and roles are given, and isName those parameters.
	sharesNames = regexp.MustCompile(`^` + internal + `(node/(peer|coord|store)|link|center/bucket)$`)
	isName      = regexp.MustCompile(`^(path|route|key|prefix|name|role)$`)
)

// keys returns for each package the texts from which it makes the names that nodes share.
func (s source) keys() (all facts) {
	texts := map[string]map[string]bool{}
	var gather func(pkg string, d declaration, e ast.Node, depth int)
	gather = func(pkg string, d declaration, e ast.Node, depth int) {
		ast.Inspect(e, func(n ast.Node) bool {
			e, _ := n.(ast.Expr)
			if v := d.Types[e].Value; v != nil && v.Kind() == goconstant.String {
				texts[pkg][v.ExactString()] = true
				return false
			}
			if call, ok := n.(*ast.CallExpr); ok && d.callee(call) != nil && depth < 3 && d.TypeOf(call).String() == "string" {
				if maker, ok := s.functions[d.callee(call).FullName()]; ok {
					gather(pkg, maker, maker.Node, depth+1)
				}
			}
			return true
		})
	}
	for _, d := range s.declarations {
		if texts[d.pkg] == nil {
			texts[d.pkg] = map[string]bool{}
		}
		each(d.Node, func(call *ast.CallExpr) {
			fn := d.callee(call)
			for i := 0; fn != nil && sharesNames.MatchString(fn.Pkg().Path()) && i < min(len(call.Args), fn.Signature().Params().Len()); i++ {
				if p := fn.Signature().Params().At(i); isName.MatchString(p.Name()) && p.Type().String() == "string" {
					gather(d.pkg, d, call.Args[i], 0)
				}
			}
		})
		// A name may also reach those by way of a variable.
		if spec, ok := d.Node.(*ast.ValueSpec); ok && !ofAnswers.MatchString(d.pkg) {
			for i, name := range spec.Names {
				if c, ok := d.Defs[name].(*types.Const); ok && i < len(spec.Values) && strings.Contains(c.Val().ExactString(), "/") && isKeyConstant.MatchString(name.Name) {
					gather(d.pkg, d, spec.Values[i], 0)
				}
			}
		}
	}
	for pkg, set := range texts {
		if delete(set, `""`); len(set) > 0 {
			all = append(all, fact{kind: key, name: pkg, items: slices.Sorted(maps.Keys(set))})
		}
	}
	return all
}

var isKeyConstant = regexp.MustCompile(`(?i)(key|keys|prefix|route)$|^route`)
