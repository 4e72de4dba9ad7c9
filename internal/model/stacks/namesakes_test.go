package stacks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/google/pprof/profile"
)

func TestAFunctionHasOneSymbolWhateverElseItsProfileHas(t *testing.T) {
	const hot, rare = "get\x00/app/orders/views.py", "get\x00/app/users/views.py"
	values := map[string][]int64{hot: {600, 600e7}, rare: {1, 1e7}}
	got := stacksOf(summed(t, leaves(values, hot), leaves(values, hot, rare))...)
	for _, samples := range got {
		if samples >= 1200 {
			return
		}
	}
	t.Errorf("one function had 1,200 samples, and the stacks are %v", got)
}

func TestNamesakesInTwoFoldersStayApart(t *testing.T) {
	got := stacksOf(summed(t, oneLeafEach("f\x00x/index.js", "f\x00y/index.js"))...)
	if want := (map[string]uint64{"f x/index.js": 1, "f y/index.js": 1}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestComparedProfilesGiveAFunctionOneTitle(t *testing.T) {
	before, now := NewMerger(), NewMerger()
	before.Add("s", summed(t, oneLeafEach("parse\x00lexer.c"))[0])
	now.Add("s", summed(t, oneLeafEach("parse\x00lexer.c", "parse\x00config.c"))[0])
	ShareTitles(before, now)
	if got := before.Functions()[0].Name; got != "parse lexer.c" {
		t.Errorf("the baseline's function is %q", got)
	}
	before.Stacks(func(s Stack) {
		if s.Frames[0] != "parse lexer.c" {
			t.Errorf("the baseline's stack is %q", s.Frames)
		}
	})
}

func TestAFunctionHasOneTitleWithAndWithoutItsFile(t *testing.T) {
	got := stacksOf(summed(t, oneLeafEach("parse"), oneLeafEach("parse\x00lexer.c", "parse\x00config.c"))...)
	if want := (map[string]uint64{"parse": 3}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWithinAVersionAnotherPathIsAnotherFunction(t *testing.T) {
	type profile struct {
		service, version string
		files            []string // of f
	}
	of := func(service, version string, files ...string) profile { return profile{service, version, files} }
	for name, c := range map[string]struct {
		profiles []profile
		want     map[string]uint64
	}{
		"a profile each":      {[]profile{of("s", "", "/app/orders/v.py"), of("s", "", "/app/users/v.py")}, map[string]uint64{"f orders/v.py": 1, "f users/v.py": 1}},
		"folders with digits": {[]profile{of("s", "1", "/app/v1/v.py"), of("s", "1", "/app/v2/v.py")}, map[string]uint64{"f v1/v.py": 1, "f v2/v.py": 1}},
		"further up":          {[]profile{of("s", "1", "/a/old/x/v.py"), of("s", "1", "/a/new/x/v.py")}, map[string]uint64{"f old/x/v.py": 1, "f new/x/v.py": 1}},
		"together only once": {[]profile{of("s", "", "/a/v1/x/v.py"), of("s", "", "/a/v1/x/v.py", "/a/v2/x/v.py"), of("s", "", "/a/v2/x/v.py")},
			map[string]uint64{"f v1/x/v.py": 2, "f v2/x/v.py": 2}},
		"two versions":   {[]profile{of("s", "1", "/1/a.c"), of("s", "2", `C:\2\a.c`)}, map[string]uint64{"f": 2}},
		"blue and green": {[]profile{of("s", "1", "/blue/x/v.py"), of("s", "2", "/green/x/v.py")}, map[string]uint64{"f": 2}},
		"namesakes in two versions": {[]profile{of("s", "1", "/r/1/x/v.py", "/r/1/y/v.py"), of("s", "2", `C:\r2\x\v.py`, `C:\r2\y\v.py`)},
			map[string]uint64{"f x/v.py": 2, "f y/v.py": 2}},
		"namesakes in one version of two": {[]profile{of("s", "1", "/41/v1/v.py"), of("s", "2", "/42/v1/v.py"), of("s", "2", "/42/v2/v.py")},
			map[string]uint64{"f v1/v.py": 2, "f v2/v.py": 1}},
		"two services":         {[]profile{of("a", "1", "/app/v1/v.py"), of("b", "2", "/app/v2/v.py")}, map[string]uint64{"f v1/v.py": 1, "f v2/v.py": 1}},
		"two services' shared": {[]profile{of("a", "1", "/lib/v.py"), of("b", "2", "/lib/v.py")}, map[string]uint64{"f": 2}},
		"one ends the other":   {[]profile{of("s", "", "x/v.py", "y/x/v.py", "w.py")}, map[string]uint64{"f x/v.py": 1, "f y/x/v.py": 1, "f w.py": 1}},
		"one lacks its file":   {[]profile{of("s", "", "a.c", "b.c", "")}, map[string]uint64{"f a.c": 1, "f b.c": 1, "f": 1}},
	} {
		m, got := NewMerger(), map[string]uint64{}
		for _, p := range c.profiles {
			for i := range p.files {
				p.files[i] = "f\x00" + p.files[i]
			}
			series := summed(t, oneLeafEach(p.files...))[0]
			series.Version = p.version
			m.Add(p.service, series)
		}
		m.Stacks(func(s Stack) { got[s.Frames[0]] += s.Samples })
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// All the time of the second get lies under the first, in branches that are folded.
func TestNamesakesKeepTheirTotalWhenBranchesAreFolded(t *testing.T) {
	p := oneSample(1e7, []int64{0, 0}, "samples/count", "wall/nanoseconds", "wall/nanoseconds")
	add := func(leafFirst ...string) {
		s := &profile.Sample{Value: []int64{1, 1e7}}
		for _, symbol := range leafFirst {
			s.Location = append(s.Location, addLocation(p, symbol))
		}
		p.Sample = append(p.Sample, s)
	}
	for i := range 500 {
		add("get\x00cache.py", fmt.Sprint("step", i), "get\x00views.py")
		add("collect", fmt.Sprint("step", i), "worker")
	}
	want := newTally()
	block := tableOf(t, 1<<30, compactAll([][]byte{marshal(p)})...).Encode("s", 0, light)
	want.addPprof(p)
	if got := served(block).total["get"]; got != want.total["get"] && !block.Report.Coarsened {
		t.Errorf("the functions named get have %d ns together, and had %d of %d", got, want.total["get"], want.nanos)
	}
}

// randomNamesakes returns a profile of many light stacks, in which the functions f0 to f2 are in three files each.
func randomNamesakes(r *rand.Rand) *profile.Profile {
	p := oneSample(1e7, []int64{0, 0}, "samples/count", "wall/nanoseconds", "wall/nanoseconds")
	var locations []*profile.Location
	for i := range 9 {
		locations = append(locations, addLocation(p, fmt.Sprintf("f%d\x00%d.py", i/3, i%3)))
	}
	for i := range r.IntN(20) {
		locations = append(locations, addLocation(p, fmt.Sprint("step", i)))
	}
	byDepth := make([][]int, 2+r.IntN(6))
	for depth := range byDepth {
		byDepth[depth] = r.Perm(len(locations))[:1+r.IntN(len(locations))]
	}
	for range 900 {
		s := &profile.Sample{Value: []int64{1, 1e7}}
		for _, choices := range byDepth {
			s.Location = append(s.Location, locations[choices[r.IntN(len(choices))]])
		}
		p.Sample = append(p.Sample, s)
	}
	return p
}

func TestNamesakesKeepTheirTotalInRandomProfiles(t *testing.T) {
	for seed := range uint64(300) {
		r, want, m := rand.New(rand.NewPCG(seed, 1)), newTally(), NewMerger()
		var blocks []Block
		for range 1 + seed%3 {
			p := randomNamesakes(r)
			b := tableOf(t, 1<<30, compactAll([][]byte{marshal(p)})...).Encode("s", int(seed%2), light)
			blocks = append(blocks, b)
			want.addPprof(p)
			m.Add("s", must(Decode(b.Symbols, b.Data, nil))[0])
		}
		got := served(blocks...)
		for name := range want.total {
			if nanos := got.total[name]; nanos != want.total[name] || got.self[name] != want.self[name] {
				t.Errorf("seed %d: %q has %d ns, and had %d of %d", seed, name, nanos, want.total[name], want.nanos)
			}
		}
		for _, f := range m.Functions() {
			if f.Name == "" || isOverlap(f.Name) {
				t.Errorf("seed %d: there is a function %q", seed, f.Name)
			}
		}
	}
}
