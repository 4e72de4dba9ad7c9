package unknowns

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/link/spool"
)

var (
	first     = flag.Uint64("first", 1, "the first of -seeds")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to run, each with no, one and four kinds of trouble; 0 is a few fixed runs")
	questions = flag.Int("questions", 60, "how many questions each interface gets in each run")
)

// Each answer is true, or says that it may not be. Where nothing went wrong it is true and has no mark.
func TestUnknownIsNeverZeroNoneOrComplete(t *testing.T) {
	run := func(seed uint64, kinds int) {
		t.Run(fmt.Sprint("seed=", seed, ",troubles=", kinds), func(t *testing.T) {
			t.Parallel()
			drawHistory(seed, kinds).run(t)
		})
	}
	if *seeds == 0 { // each has shown a bug
		run(8, 4)
		run(10, 4)
		run(103, 4)
		run(110, 1)
		run(124, 4)
		run(265386302, 4)
		run(42022, 1)
	}
	for seed := *first; seed < *first+*seeds; seed++ {
		for _, kinds := range []int{0, 1, 4} {
			run(seed, kinds)
		}
	}
}

// run asks once the last window is due, again when any link that was cut has healed, and at last when only blocks are left.
func (h *history) run(t *testing.T) {
	var windows [regions][]spool.Window
	for region := range windows {
		windows[region] = h.fit(region)
	}
	t.Logf("late: %v, %v", h.late, h.causes)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(0)))
		c := h.start(t)
		for minute := range minutes {
			c.seal(t, windows, minute)
		}
		c.ask(t)
		if i := slices.IndexFunc(h.causes, func(c cause) bool { return c.trouble == cutLink }); i >= 0 {
			c.wans[h.causes[i].region].Heal()
			h.causes = slices.Delete(slices.Clone(h.causes), i, i+1)
			time.Sleep(time.Minute)
			c.ask(t)
		}
		if h.keeps(sumsExpire) == 0 {
			c.fold(t)
			c.ask(t)
		}
	})
}

// The outcomes of a question.
const (
	exact        = "true"
	marked       = "untrue and marked"
	wary         = "true and marked"
	excused      = "awaiting late data"
	untrue       = "UNTRUE WITH NO MARK"
	markedInVain = "MARKED WITH NO CAUSE"
)

func (c *cluster) ask(t *testing.T) {
	outcomes := map[string]int{}
	for _, way := range interfaces {
		failures := 0
		for range *questions {
			a := &asking{history: c.history, question: c.drawQuestion(), routes: c.anyNode().routes, got: figures{}, want: figures{}, flagged: figures{}}
			way.ask(a)
			outcome, wrong := a.judge(way.needs)
			if outcomes[outcome]++; outcome != untrue && outcome != markedInVain {
				continue
			}
			if failures++; failures <= 2 {
				t.Errorf("%s is %s in minutes [%d, %d): %s\n%q\nmarks: %q %v", way.name, outcome, a.from, a.to, a.url, wrong[:min(len(wrong), 6)], a.marks, slices.Collect(maps.Keys(a.flagged)))
			}
		}
	}
	t.Log(outcomes)
}

var regionNames = regexp.MustCompile(`\br\d\b`)

// judge also returns the figures that are untrue with no mark.
func (a *asking) judge(needs reads) (outcome string, wrong []string) {
	all, differs := maps.Clone(a.want), false
	maps.Copy(all, a.got)
	for _, what := range slices.Sorted(maps.Keys(all)) {
		tolerance := 1e-9
		if strings.HasSuffix(what, "median]") {
			tolerance = 0.011
		}
		if math.Abs(a.got[what]-a.want[what]) <= tolerance*a.want[what] {
			continue
		}
		covers := func(mark string) bool {
			region := regionNames.FindString(what)
			return region == "" || !regionNames.MatchString(mark) || slices.Contains(regionNames.FindAllString(mark, -1), region)
		}
		if differs = true; a.flagged[what] == 0 && !slices.ContainsFunc(a.marks, covers) {
			wrong = append(wrong, fmt.Sprintf("%s is %v, not %v", what, a.got[what], a.want[what]))
		}
	}
	switch hasMark := len(a.marks)+len(a.flagged) > 0; {
	case len(wrong) > 0 && a.awaitsLate(a.question, needs):
		return excused, nil
	case len(wrong) > 0:
		return untrue, wrong
	case hasMark && !a.mayDoubt(a.question, needs):
		return markedInVain, nil
	case differs:
		return marked, nil
	case hasMark:
		return wary, nil
	}
	return exact, nil
}
