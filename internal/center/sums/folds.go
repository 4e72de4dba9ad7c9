package sums

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
)

// A name that a model folded away has no row to carry a flag. The flag is on the row that took its spans, which is a
// catch: a template, the other operations, or all of the other services. A file vouches only for the names that it has.

// Catch is a row that has spans of other names.
type Catch struct {
	Key
	Window time.Time
}

// Folds is what one file did to one service's names. The zero value did nothing.
type Folds struct {
	Catches []Catch
	Own     map[string]bool // the names that have rows and lack no spans
}

// FoldsNames reports whether a service's rows in GaveUp say that it has catches.
func FoldsNames(gaveUp []byte) bool {
	return slices.ContainsFunc([]string{model.GaveUpIDs, model.GaveUpNames, model.GaveUpServices}, func(what string) bool { return bytes.Contains(gaveUp, []byte(what)) })
}

// Folds reads a service's rows in Operations or Rows, of which FoldsNames is true. It returns the catches of the windows to keep.
func (x *Index) Folds(parts Parts, keep func(window time.Time) bool) (Folds, error) {
	f, low := Folds{Own: map[string]bool{}}, map[string]bool{}
	note := func(r *Row) {
		name, v := string(r.Name), r.Value(false)
		if f.Own[name] = true; v.MayBeLow {
			low[name] = true
		}
		if v.Coarsened && (name == names.OtherOperations || strings.Contains(name, "{id}")) && keep(r.Window) {
			f.Catches = append(f.Catches, Catch{r.Key(), r.Window})
		}
	}
	err := parts(func(rows []byte) error { return x.Scan(rows, new(Row), everyWindow, note) })
	for name := range low {
		delete(f.Own, name)
	}
	return f, err
}

// Takes reports whether a catch may have spans of a name that is not among its file's Own.
func (c *Catch) Takes(name string) bool {
	return name != c.Name && (c.Name == names.OtherOperations || c.Name == span.Template(name))
}

// Has reports whether the file has spans or flags of a service. If not, any that it had are among names.OtherServices.
func (x *Index) Has(service string) bool {
	i, ok := x.Find(service)
	return ok && !x.isPartial(i) && (x.Offset(Totals, i) < x.Offset(Totals, i+1) || x.Offset(GaveUp, i) < x.Offset(GaveUp, i+1))
}

func (x *Index) isPartial(i int) bool {
	_, found := slices.BinarySearch(x.partial, i)
	return found
}
