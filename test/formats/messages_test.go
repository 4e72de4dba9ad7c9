package formats

import (
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// place is a parameter of a function, or with a negative number one of its type parameters.
type place struct {
	function string // its FullName
	number   int
}

// messages returns the types that nodes encode as JSON. It starts from package encoding/json. A function that passes on a
// parameter whose type it does not know, as codec.Format.WrapJSON and peer.CallJSON do, makes JSON of what its callers give it.
func (s source) messages() facts {
	m := messageFinder{shapes: map[string][]string{}, seen: map[place]bool{}, encoding: map[place]bool{
		{"encoding/json.Marshal", 0}: true, {"encoding/json.MarshalIndent", 0}: true, {"(*encoding/json.Encoder).Encode", 0}: true,
	}}
	for known := 0; known < len(m.encoding); {
		known = len(m.encoding)
		for _, d := range s.declarations {
			each(d.Node, func(call *ast.CallExpr) { m.visit(d, call) })
		}
	}
	var all facts
	for name, fields := range m.shapes {
		if slices.Sort(fields); len(fields) > 0 {
			all = append(all, fact{kind: message, name: name, items: slices.Compact(fields)})
		}
	}
	return all
}

type messageFinder struct {
	encoding map[place]bool
	shapes   map[string][]string
	seen     map[place]bool // the fields that have been noted
}

func (m messageFinder) visit(d declaration, call *ast.CallExpr) {
	fn := d.callee(call)
	if fn == nil || ofAnswers.MatchString(d.pkg) && fn.Pkg().Path() == "encoding/json" {
		return
	}
	for i, argument := range call.Args {
		if m.encoding[place{fn.FullName(), i}] {
			m.encoded(d, argument)
		}
	}
	instance := d.Instances[calledName(call)]
	for i := range instance.TypeArgs.Len() {
		if m.encoding[place{fn.FullName(), -1 - i}] {
			m.encodedType(d, instance.TypeArgs.At(i))
		}
	}
}

// encoded notes that the value of an expression becomes JSON, or if it is a function, what that returns.
func (m messageFinder) encoded(d declaration, e ast.Expr) {
	t := d.TypeOf(e)
	if _, isParameter := t.(*types.TypeParam); isParameter || !types.IsInterface(t) && !returnsAny(t) {
		m.encodedType(d, t)
		return
	}
	switch e := e.(type) {
	case *ast.FuncLit:
		each(e.Body, func(r *ast.ReturnStmt) { m.encoded(d, r.Results[0]) })
	case *ast.CallExpr:
		m.encoded(d, e.Fun)
	case *ast.Ident:
		for i := 0; d.fn != nil && i < d.fn.Signature().Params().Len(); i++ {
			if d.Uses[e] == d.fn.Signature().Params().At(i) {
				m.encoding[place{d.fn.FullName(), i}] = true
			}
		}
		each(d.Node, func(a *ast.AssignStmt) {
			if name, ok := a.Lhs[0].(*ast.Ident); ok && d.ObjectOf(name) == d.Uses[e] && a.End() < e.Pos() {
				m.encoded(d, a.Rhs[0])
			}
		})
	}
}

func returnsAny(t types.Type) bool {
	fn, ok := t.Underlying().(*types.Signature)
	return ok && fn.Results().Len() > 0 && types.IsInterface(fn.Results().At(0).Type())
}

func (m messageFinder) encodedType(d declaration, t types.Type) {
	// A value that is no struct has no name of its own to go by.
	if shape := m.shape(d, t, d.name); !strings.HasSuffix(shape, "object") && !strings.HasSuffix(shape, "any") && shape != "untyped nil" {
		m.shapes[d.name] = append(m.shapes[d.name], "(whole) "+shape)
	}
}

// shape describes a type in a few words, and notes the fields of the structs in it. One without a name is noted as within.
func (m messageFinder) shape(d declaration, t types.Type, within string) string {
	t = types.Unalias(t)
	if parameter, ok := t.(*types.TypeParam); ok && d.fn != nil {
		m.encoding[place{d.fn.FullName(), -1 - parameter.Index()}] = true
	}
	if named, ok := t.(*types.Named); ok {
		pkg, ours := "", false
		if named.Obj().Pkg() != nil {
			pkg, ours = strings.CutPrefix(named.Obj().Pkg().Path(), internal)
		}
		if !ours {
			return named.String()
		}
		within = pkg + "." + named.Obj().Name()
		if values := constantsOf(named); values != nil && pkg != "base/version" {
			m.shapes[within] = values
		}
		for _, method := range []string{"MarshalJSON", "MarshalText"} {
			if found, _, _ := types.LookupFieldOrMethod(t, true, nil, method); found != nil {
				return "by " + method
			}
		}
	}
	switch t := t.Underlying().(type) {
	case *types.Pointer:
		return m.shape(d, t.Elem(), within)
	case *types.Slice:
		return "[]" + m.shape(d, t.Elem(), within)
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), m.shape(d, t.Elem(), within))
	case *types.Map:
		return fmt.Sprintf("map[%s]%s", m.shape(d, t.Key(), within), m.shape(d, t.Elem(), within))
	case *types.Struct:
		m.fields(d, t, within)
		return "object"
	case *types.Basic:
		return types.Typ[t.Kind()].Name() // byte is uint8
	}
	return "any"
}

// fields notes those of a struct, with those of the structs that it embeds.
func (m messageFinder) fields(d declaration, s *types.Struct, name string) {
	for i := range s.NumFields() {
		field := s.Field(i)
		tag, options, _ := strings.Cut(reflect.StructTag(s.Tag(i)).Get("json"), ",")
		if named := namedOf(field.Type()); field.Embedded() && tag == "" && named != nil {
			if embedded, ok := named.Underlying().(*types.Struct); ok {
				m.fields(d, embedded, name)
				continue
			}
		}
		if tag == "" {
			tag = field.Name()
		}
		// A type may have itself in it.
		if visit := (place{name + " " + tag + " " + field.Type().String(), i}); field.Exported() && tag != "-" && !m.seen[visit] {
			m.seen[visit] = true
			shape := m.shape(d, field.Type(), name+"."+tag)
			m.shapes[name] = append(m.shapes[name], strings.TrimSpace(tag+" "+shape+" "+options))
		}
	}
}

// constantsOf returns the values that a type's exported constants have.
func constantsOf(t *types.Named) []string {
	values, scope := map[string]bool{}, t.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok && c.Exported() && types.Identical(c.Type(), t) {
			values[name+"="+c.Val().ExactString()] = true
		}
	}
	return slices.Sorted(maps.Keys(values))
}
