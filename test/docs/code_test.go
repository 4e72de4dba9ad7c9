package docs

import (
	"errors"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
)

// code is the product's source. It is read as text, so that a constant need not be exported to appear in the manual.
type code struct {
	t        *testing.T
	set      *token.FileSet
	files    map[string][]*ast.File    // by directory
	packages map[string]*types.Package // likewise
}

// timeUnits stands in for package time, the only outside package that the manual's constants need.
const timeUnits = `package time
type Duration int64
const Millisecond, Second, Minute, Hour Duration = 1e6, 1e9, 60e9, 3600e9`

func readCode(t *testing.T) *code {
	c := &code{t: t, set: token.NewFileSet(), files: map[string][]*ast.File{}, packages: map[string]*types.Package{}}
	parse := func(name, text string) {
		f, err := parser.ParseFile(c.set, name, text, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		c.files[path.Dir(name)] = append(c.files[path.Dir(name)], f)
	}
	parse("time/time.go", timeUnits)
	for _, name := range sources(t, ".go") {
		if strings.HasPrefix(name, "internal/") && !strings.HasSuffix(name, "_test.go") {
			parse(name, read(t, name))
		}
	}
	return c
}

// Import checks a package's declarations. Those that need outside packages get errors, which do not touch its constants.
func (c *code) Import(importPath string) (*types.Package, error) {
	dir := strings.TrimPrefix(importPath, "tracefold/")
	if c.files[dir] == nil {
		return nil, errors.New("not read")
	}
	if c.packages[dir] == nil {
		config := types.Config{Importer: c, IgnoreFuncBodies: true, Error: func(error) {}}
		c.packages[dir], _ = config.Check(dir, c.set, c.files[dir], nil)
	}
	return c.packages[dir], nil
}

// figure matches a constant's name in brackets, such as [span.MaxLate]. A unit may come first, as in [bytes record.MaxNameBytes].
var figure = regexp.MustCompile(`\[(?:(bytes|mbit|h|s) )?(\w+)\.(\w+)\]`)

// fill replaces each figure in text with its value.
func (c *code) fill(text string) string {
	return figure.ReplaceAllStringFunc(text, func(match string) string {
		m := figure.FindStringSubmatch(match)
		for dir := range c.files {
			if path.Base(dir) != m[2] {
				continue
			}
			p, _ := c.Import(dir)
			if k, ok := p.Scope().Lookup(m[3]).(*types.Const); ok && k.Val().Kind() != constant.Unknown {
				return format(k, m[1])
			}
		}
		c.t.Errorf("%s names no constant: mend it in test/docs/testdata/limits.md, or in the comments of config.Node", match)
		return match
	})
}

var units = map[string][]struct {
	size int64
	name string
}{
	"bytes": {{1 << 30, " GiB"}, {1 << 20, " MiB"}, {1 << 10, " KiB"}, {1, " bytes"}},
	"time": {{int64(24 * time.Hour), " days"}, {int64(time.Hour), " h"}, {int64(time.Minute), " min"}, {int64(time.Second), " s"},
		{int64(time.Millisecond), " ms"}, {1, " ns"}},
}

// typedUnits are for settings, which are shown as a user types them.
var typedUnits = map[string]int64{"mbit": 1e6, "h": int64(time.Hour), "s": int64(time.Second)}

// format writes a constant in the largest unit that divides it.
func format(k *types.Const, kind string) string {
	n, whole := constant.Int64Val(constant.ToInt(k.Val()))
	if !whole {
		return k.Val().String()
	}
	if size := typedUnits[kind]; size > 0 && n%size == 0 {
		return strconv.FormatInt(n/size, 10) + kind
	}
	if k.Type().String() == "time.Duration" {
		kind = "time"
	}
	for _, unit := range units[kind] {
		if n%unit.size == 0 {
			return humanize.Comma(n/unit.size) + unit.name
		}
	}
	return humanize.Comma(n)
}
