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
	err := parts(func(rows []byte) error { return x.Scan(rows, new(Row), func(time.Time) bool { return true }, note) })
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

// rows returns a service's rows in a table of a whole file.
func (s Source) rows(x *Index, t Table, service string) ([]byte, error) {
	i, ok := x.Find(service)
	if !ok {
		return nil, nil
	}
	return x.Unpack(t, s.Data[x.Offset(t, i):x.Offset(t, i+1)])
}

// shortfall is what the sources may have folded away of one service in one step. See Catch.
type shortfall struct {
	whole bool
	folds []Folds
}

func shortfallOf(sources []Source, indexes []*Index, service string) (s shortfall, _ error) {
	for i, x := range indexes {
		if !x.Has(service) {
			refused, err := sources[i].rows(x, GaveUp, names.OtherServices)
			if err == nil {
				err = x.Scan(refused, new(Row), sources[i].Keep, func(*Row) { s.whole = true })
			}
			if err != nil {
				return s, err
			}
		}
		rows, err := sources[i].rows(x, GaveUp, service)
		if err == nil && FoldsNames(rows) {
			var f Folds
			f, err = x.Folds(sources[i].parts(x, Operations, service), sources[i].Keep)
			s.folds = append(s.folds, f)
		}
		if err != nil {
			return s, err
		}
	}
	return s, nil
}

// mayLack reports whether a source may have folded away any spans of a name.
func (s *shortfall) mayLack(name string) bool {
	return slices.ContainsFunc(s.folds, func(f Folds) bool {
		return !f.Own[name] && slices.ContainsFunc(f.Catches, func(c Catch) bool { return c.Takes(name) })
	})
}

// touches reports whether a row of a table may be low.
func (s *shortfall) touches(t Table, k Key) bool {
	return s.whole && t != GaveUp || (t == Operations || t == Rows) && slices.ContainsFunc(s.folds, func(f Folds) bool {
		return !f.Own[k.Name] && slices.ContainsFunc(f.Catches, func(c Catch) bool { return c.Kind == k.Kind && c.Status == k.Status && c.Takes(k.Name) })
	})
}
