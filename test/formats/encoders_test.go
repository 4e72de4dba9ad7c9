package formats

import (
	"go/ast"
	"go/types"
	"regexp"
	"strings"
)

var (
	// writes and hashes match the FullName of the functions that write binary data, and that hash.
	writes = regexp.MustCompile(`^\(?\*?(encoding/binary\.(\w+\)\.)?(Append|Put|Write)|` + internal + `(base/codec\.(Append|BeginSized|Format\)\.(Wrap|Join)$)|model/entropy\.Writer\)\.(Bits|Bool|Count|Int|Text|Uint)$))`)
	hashes = regexp.MustCompile(`^\(?\*?(github.com/zeebo/xxh3|crypto/(sha\d+|hmac)|hash/(fnv|crc\d+))\.`)
)

// encoders returns what each function writes and hashes.
func (s source) encoders() (all facts) {
	for _, d := range s.declarations {
		if ofAnswers.MatchString(d.pkg) {
			continue
		}
		var written, hashed []string
		var innermost ast.Node // the statement that was hashed last
		ast.PreorderStack(d.Node, nil, func(n ast.Node, above []ast.Node) bool {
			call, ok := n.(*ast.CallExpr)
			if !ok {
				return true
			}
			switch fn := d.callee(call); {
			case fn != nil && writes.MatchString(fn.FullName()):
				written = append(written, d.writing(call))
			case fn == nil && d.appendsBytes(call):
				written = append(written, d.writing(call))
			case fn != nil && hashes.MatchString(fn.FullName()):
				if e := outermost(call, above); e != innermost {
					hashed, innermost = append(hashed, d.text(e)), e
				}
			}
			return true
		})
		// A function that only appends single bytes is far more often making text than a format.
		if strings.Count(strings.Join(written, "\n"), "append(") < len(written) {
			all = append(all, fact{kind: writer, name: d.name, items: written, gated: d.gated()})
		}
		if hashed != nil {
			all = append(all, fact{kind: hash, name: d.name, items: hashed, gated: d.gated()})
		}
	}
	return all
}

// outermost returns the largest expression around a call, given the nodes above it. That has what is done to a hash, such as taking it modulo 64.
func outermost(e ast.Expr, above []ast.Node) ast.Expr {
	for i := len(above) - 1; i >= 0; i-- {
		switch outer := above[i].(type) {
		case *ast.BinaryExpr, *ast.ParenExpr, *ast.UnaryExpr, *ast.CallExpr:
			e = outer.(ast.Expr)
		default:
			return e
		}
	}
	return e
}

// appendsBytes reports whether a call is append with single bytes.
func (d declaration) appendsBytes(call *ast.CallExpr) bool {
	name, ok := call.Fun.(*ast.Ident)
	return ok && name.Name == "append" && !call.Ellipsis.IsValid() && d.TypeOf(call).Underlying().String() == "[]byte"
}

// writing is the text of a call without the bytes that it adds to, in which other such calls are often nested.
func (d declaration) writing(call *ast.CallExpr) string {
	bare := *call
	if len(call.Args) > 0 && d.TypeOf(call.Args[0]).Underlying().String() == "[]byte" {
		bare.Args = call.Args[1:]
	}
	return d.text(&bare)
}

// text returns an expression in a form that stays the same when variables and constants are renamed. Constants are given by their values.
func (d declaration) text(e ast.Expr) string {
	list := func(all []ast.Expr) string {
		texts := make([]string, len(all))
		for i, e := range all {
			texts[i] = d.text(e)
		}
		return strings.Join(texts, ", ")
	}
	if v := d.Types[e].Value; v != nil {
		return strings.ReplaceAll(v.ExactString(), "; ", `;\x20`)
	}
	switch e := e.(type) {
	case nil:
		return ""
	case *ast.Ident:
		if v, ok := d.Uses[e].(*types.Var); ok && !v.IsField() {
			return "_"
		}
		return e.Name
	case *ast.SelectorExpr:
		if name := e.Sel.Name; strings.HasSuffix(name, "Endian") {
			return name
		} else if x := d.text(e.X); strings.HasSuffix(x, "Endian") || strings.HasSuffix(x, ")") {
			return x + "." + name
		} else if v, ok := d.Uses[e.Sel].(*types.Var); ok && v.IsField() {
			return "." + name
		}
		return e.Sel.Name
	case *ast.CallExpr:
		return d.text(e.Fun) + "(" + list(e.Args) + ")"
	case *ast.BinaryExpr:
		return d.text(e.X) + e.Op.String() + d.text(e.Y)
	case *ast.UnaryExpr:
		return e.Op.String() + d.text(e.X)
	case *ast.ParenExpr:
		return "(" + d.text(e.X) + ")"
	case *ast.IndexExpr:
		return d.text(e.X) + "[" + d.text(e.Index) + "]"
	case *ast.SliceExpr:
		return d.text(e.X) + "[" + d.text(e.Low) + ":" + d.text(e.High) + "]"
	case *ast.CompositeLit:
		return "{" + list(e.Elts) + "}"
	case *ast.KeyValueExpr:
		return d.text(e.Key) + "=" + d.text(e.Value)
	}
	return "_"
}

var asksForVersion = regexp.MustCompile(`base/version\.Group$|base/codec\.Format\)\.(Now|At)$`)

// gated reports whether a function asks for a version, or is given one.
func (d declaration) gated() (gated bool) {
	each(d.Node, func(id *ast.Ident) {
		switch used := d.Uses[id].(type) {
		case *types.Func:
			gated = gated || asksForVersion.MatchString(used.FullName())
		case *types.Var:
			gated = gated || strings.EqualFold(id.Name, "version") && used.Type().Underlying().String() != "string"
		}
	})
	return gated
}
