package coord

import (
	"testing"
	"time"
)

func TestOnlyAQuickMajorityChallengesTheLeader(t *testing.T) {
	slow := func(name string, committed uint64) verdict {
		return verdict{Name: name, Term: 2, Committed: committed, Slow: true}
	}
	for name, c := range map[string]struct {
		inTime []verdict
		want   string
	}{
		"the longest log stands":  {[]verdict{slow("a", 8), slow("b", 7)}, "a"},
		"one of two equal logs":   {[]verdict{slow("b", 7), slow("a", 7)}, "b"},
		"the others are slow too": {[]verdict{slow("a", 7)}, ""},
		"only one finds it slow":  {[]verdict{slow("a", 7), {Name: "b", Term: 2}}, ""},
		"an election has begun":   {[]verdict{slow("a", 7), {Name: "b", Term: 3, Slow: true}}, ""},
	} {
		if got := challenger(c.inTime, 2, 2); got != c.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestPatienceGrowsWhileNoLeaderDoesBetter(t *testing.T) {
	g, now, term := grievance{}, time.Now(), uint64(0)
	expect := func(want int) {
		t.Helper()
		commits := 1
		for term++; !g.note(term, true, now); commits++ {
			now = now.Add(slowCommit)
		}
		if commits != want {
			t.Errorf("the leader of term %d had %d slow commits, want %d", term, commits, want)
		}
	}
	for _, want := range []int{4, 8, 16, 32, 64, 128, 256, 256} {
		expect(want)
	}
	now = now.Add(2 * forgiveAfter)
	expect(4)
	for i := range 100 {
		if g.note(term, i%firstPatience > 0, now) {
			t.Fatal("a leader whose commits are quick now and then is challenged")
		}
	}
}
