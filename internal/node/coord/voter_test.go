package coord

import (
	"testing"
	"time"
)

func TestChoose(t *testing.T) {
	voter := func(name string, trust trust, index uint64) report {
		return report{Name: name, Epoch: 1, Trust: trust, Checked: true, Log: position{1, index}}
	}
	with := func(r report, change func(*report)) report { change(&r); return r }
	a, b, c := voter("a", sound, 5), voter("b", sound, 6), voter("c", sound, 7)
	running := func(r *report) { r.Running = true }
	for name, test := range map[string]struct {
		survey survey
		waited time.Duration
		want   entrance // of a
	}{
		"a quorum runs":               {survey{a, b, with(c, func(r *report) { r.Leading = true })}, 0, replace},
		"the others are electing":     {survey{voter("a", sound, 9), with(b, running), with(c, running)}, 0, wait},
		"the others fail to elect":    {survey{a, with(b, running), with(c, running)}, electionWait, resume},
		"cold start, shortest log":    {survey{a, b, c}, 0, wait},
		"cold start, second log":      {survey{a, voter("b", sound, 4), c}, 0, resume},
		"one may yet turn up":         {survey{a, b}, 0, wait},
		"one stays away":              {survey{a, b}, electionWait, resume},
		"alone":                       {survey{a}, time.Hour, wait},
		"old, and one is away":        {survey{voter("a", salvage, 9), b}, time.Hour, wait},
		"of an earlier epoch":         {survey{a, with(b, func(r *report) { r.Epoch = 2 })}, time.Hour, wait},
		"empty, and one is away":      {survey{voter("a", useless, 0), voter("b", useless, 0)}, time.Hour, wait},
		"all empty":                   {survey{voter("a", useless, 0), voter("b", useless, 0), voter("c", useless, 0)}, 0, found},
		"the last with data":          {survey{a, voter("b", useless, 9), voter("c", salvage, 4)}, 0, found},
		"an old disk has more":        {survey{a, voter("b", useless, 0), voter("c", salvage, 6)}, time.Hour, wait},
		"another still runs its etcd": {survey{voter("a", salvage, 9), voter("b", useless, 0), with(c, running)}, time.Hour, wait},
	} {
		if got := test.survey.choose("a", 3, test.waited); got != test.want {
			t.Errorf("%s: got %d, want %d", name, got, test.want)
		}
	}
}
