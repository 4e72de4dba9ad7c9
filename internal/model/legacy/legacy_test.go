package legacy_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/test/essence"
)

// releases has the sections that the models of each release fix, besides counts, percentiles, calls and shapes.
// Version 2 has its values by service, version 3 has no tenants of traces, and version 4 no times within a window.
var releases = map[string][]string{
	"2a0b32d":  nil,
	"2416ff7":  {essence.Values},
	"732badbd": {essence.Values, essence.Tenants},
	"c298602d": {essence.Values, essence.Tenants, essence.Bursts},
	"1672ed94": {essence.Values, essence.Tenants, essence.Bursts},
	"0ab53f81": {essence.Values, essence.Tenants, essence.Bursts},
}

// fixture is the models of two regions, and what their own release regenerated from them. See testdata/README.md.
type fixture struct {
	files    map[string][]byte // each with its release's query index, by a name that begins with its region
	was      essence.Essence
	sections []string
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func load(t *testing.T, release, name string) fixture {
	archive := must(zip.OpenReader("testdata/" + release + ".zip"))(t)
	defer archive.Close()
	f := fixture{files: map[string][]byte{}, sections: append([]string{essence.Counts, essence.Percentiles, essence.Calls, essence.Shapes}, releases[release]...)}
	for _, file := range must(fs.Glob(archive, name+"/*.model"))(t) {
		f.files[path.Base(file)] = must(fs.ReadFile(archive, file))(t)
	}
	if err := json.Unmarshal(must(fs.ReadFile(archive, name+"/essence.json"))(t), &f.was); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) ignoreTenants() {
	f.sections = slices.DeleteFunc(f.sections, func(s string) bool { return s == essence.Tenants || s == essence.Bursts })
}

func eachFixture(t *testing.T, test func(*testing.T, fixture)) {
	for release := range releases {
		for _, name := range []string{"whole", "busy", "coarsened"} {
			t.Run(release+"/"+name, func(t *testing.T) {
				t.Parallel()
				f := load(t, release, name)
				if name == "coarsened" { // hardly a tree is without a mark
					f.ignoreTenants()
					f.sections = append(f.sections, essence.Marks)
				}
				test(t, f)
			})
		}
	}
}

// forms turn a stored file into each form in which today's build meets it.
var forms = map[string]func(*testing.T, []byte) []byte{
	"stored by its release": func(_ *testing.T, file []byte) []byte { return file },
	"from a spool":          bare,
	"stored today": func(t *testing.T, file []byte) []byte {
		file = bare(t, file)
		return slices.Concat(file, must(must(model.Open(file))(t).QueryIndex())(t))
	},
}

func bare(t *testing.T, file []byte) []byte { return must(model.Bare(file))(t) }

func open(t *testing.T, file []byte) *model.Model {
	return must(model.OpenAt(int64(len(file)), func(offset, n int64) ([]byte, error) { return file[offset:][:n:n], nil }))(t)
}

// regenerate returns the traces of all models, and the largest error that they state for a percentile.
func (f fixture) regenerate(t *testing.T, form func(*testing.T, []byte) []byte, dropped span.Dropped) (lines []byte, statedError float64) {
	var sources []regen.Source
	statedError = 0.011
	for _, name := range slices.Sorted(maps.Keys(f.files)) {
		m := open(t, form(t, f.files[name]))
		m.Hide(dropped, time.Time{})
		for _, w := range m.Summary().Windows {
			for _, c := range w.Coarsened {
				statedError = max(statedError, c.Error)
			}
		}
		sources = append(sources, regen.Source{Region: name[:2], Model: m})
	}
	out := regen.NewBatcher(512, func(line []byte) error { lines = append(lines, line...); return nil })
	if err := regen.Traces(t.Context(), sources, regen.Query{}, out.Add); err != nil || out.Flush() != nil {
		t.Fatal(err)
	}
	return lines, statedError
}

func TestModelsOfEachReleaseRegenerateWhatTheyDid(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		for name, form := range forms {
			lines, statedError := f.regenerate(t, form, nil)
			if err := f.was.Compare(must(essence.Of(lines))(t), statedError, f.sections...); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// A release's query index and its chunks are read by different code, which must agree on all but the shared values.
func TestAReleasesQueryIndexHasTheGroupsOfItsChunks(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		for name, file := range f.files {
			stored, spooled := open(t, file), open(t, bare(t, file))
			for number := range must(stored.Catalog())(t).Groups {
				want, got := must(spooled.Group(number))(t), must(stored.Group(number))(t)
				if !reflect.DeepEqual(want.Blocks, got.Blocks) || !reflect.DeepEqual(want.Places, got.Places) {
					t.Fatalf("group %d of %s is\n%+v\nin the query index, and\n%+v\nin its chunk", number, name, got.Blocks, want.Blocks)
				}
			}
		}
	})
}

// The center hides a key as it reads a model. A region rewrites the models in its spool, which takes their tenants of traces too.
func TestModelsOfEachReleaseLoseADroppedKeyAndNothingElse(t *testing.T) {
	const key = "k8s.pod.name"
	eachFixture(t, func(t *testing.T, f fixture) {
		if lines, _ := f.regenerate(t, bare, nil); !bytes.Contains(lines, []byte(key)) {
			t.Fatal("the models lack the key")
		}
		maps.DeleteFunc(f.was[essence.Values], func(what string, _ int64) bool { return strings.Contains(what, " "+key+"=") })
		require := func(name string, lines []byte, statedError float64) {
			if bytes.Contains(lines, []byte(key)) {
				t.Errorf("%s: the key shows", name)
			}
			if err := f.was.Compare(must(essence.Of(lines))(t), statedError, f.sections...); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		for name, form := range forms {
			lines, statedError := f.regenerate(t, form, span.Dropped{key: {}})
			require(name, lines, statedError)
		}
		f.ignoreTenants()
		lines, statedError := f.regenerate(t, func(t *testing.T, file []byte) []byte {
			if without := must(model.Without(bare(t, file), []string{key}))(t); without != nil {
				return without
			}
			return file
		}, nil)
		require("rewritten", lines, statedError)
	})
}

// A region that is not upgraded yet sends each model as its difference from the last. If the center cannot
// rebuild it, the region sends it again whole, and so needs more than twice the link.
func TestADifferenceFromEachReleaseIsRebuilt(t *testing.T) {
	for release := range releases {
		f, diff := load(t, release, "whole"), must(os.ReadFile("testdata/"+release+".diff"))(t)
		want := bare(t, f.files["r2-03.model"])
		if got, err := model.Patch(bare(t, f.files["r2-01.model"]), diff); !bytes.Equal(got, want) || len(diff) >= len(want) {
			t.Errorf("%s: %d bytes of difference gave %d of %d: %v", release, len(diff), len(got), len(want), err)
		}
	}
}
