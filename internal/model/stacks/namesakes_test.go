package stacks

import (
	"maps"
	"testing"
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

func TestFoldersAreToldFromBuilds(t *testing.T) {
	for name, c := range map[string]struct {
		profiles [][]string // the files of f
		want     map[string]uint64
	}{
		"a profile each":     {[][]string{{"/app/orders/v.py"}, {"/app/users/v.py"}}, map[string]uint64{"f orders/v.py": 1, "f users/v.py": 1}},
		"together only once": {[][]string{{"/a/v1/x/v.py"}, {"/a/v1/x/v.py", "/a/v2/x/v.py"}, {"/a/v2/x/v.py"}}, map[string]uint64{"f v1/x/v.py": 2, "f v2/x/v.py": 2}},
		"in two builds":      {[][]string{{"/r/1/x/v.py", "/r/1/y/v.py"}, {`C:\r2\x\v.py`, `C:\r2\y\v.py`}}, map[string]uint64{"f x/v.py": 2, "f y/v.py": 2}},
		"blue and green":     {[][]string{{"/blue/x/v.py"}, {"/green/x/v.py"}}, map[string]uint64{"f": 2}},
		"one ends the other": {[][]string{{"x/v.py", "y/x/v.py", "w.py"}}, map[string]uint64{"f x/v.py": 1, "f y/x/v.py": 1, "f w.py": 1}},
		"one lacks its file": {[][]string{{"a.c", "b.c", ""}}, map[string]uint64{"f a.c": 1, "f b.c": 1, "f": 1}},
	} {
		var profiles [][]byte
		for _, files := range c.profiles {
			for i := range files {
				files[i] = "f\x00" + files[i]
			}
			profiles = append(profiles, oneLeafEach(files...))
		}
		if got := stacksOf(summed(t, profiles...)...); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
