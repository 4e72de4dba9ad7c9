package stacks

import (
	"maps"
	"testing"

	"tracefold/internal/testenv"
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
	testenv.KnownBug(t, "H19")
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
	testenv.KnownBug(t, "H19")
	got := stacksOf(summed(t, oneLeafEach("parse"), oneLeafEach("parse\x00lexer.c", "parse\x00config.c"))...)
	if want := (map[string]uint64{"parse": 3}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
