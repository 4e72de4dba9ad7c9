package leader

import (
	"slices"
	"strings"
	"testing"
)

func TestFewNodesAreSetApart(t *testing.T) {
	// The leader is a. Each report is a node, a colon, and the nodes that it has bad paths to.
	for name, c := range map[string]struct{ live, reports, want string }{
		"no fault":                   {"abc", "a: b: c:", ""},
		"one from two":               {"abcde", "a: b:de c: d:b e:b", "b"},
		"only the others can tell":   {"abcde", "a: b: c: d:b e:b", "b"},
		"the leader from one":        {"abc", "a:b b:a c:", "b"},
		"the leader from all":        {"abc", "a:bc b: c:", "a"},
		"two dead nodes":             {"abcde", "a:de b:de c:de", "de"},
		"a node that has left":       {"abc", "a:z b:z c:z", ""},
		"every path":                 {"abc", "a:bc b:ac c:ab", ""},
		"two nodes":                  {"ab", "a:b b:a", ""},
		"the leader hears of no one": {"abc", "a:bc", ""},
	} {
		bad := map[string][]string{}
		for report := range strings.FieldsSeq(c.reports) {
			bad[report[:1]] = strings.Split(report[2:], "")
		}
		got := toQuarantine(strings.Split(c.live, ""), bad, "a")
		if slices.Sort(got); strings.Join(got, "") != c.want {
			t.Errorf("%s: %v are set apart", name, got)
		}
	}
}
