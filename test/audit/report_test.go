package audit

import (
	"strings"
	"testing"
)

func TestAReportSaysAllThatAShortAnswerSaid(t *testing.T) {
	r := honest()
	a := r.answer(final, 0, promView)
	a.Rows, a.Gaps = nil, []Run{{Start: a.From, End: a.To, State: "lost"}}
	a.Incomplete = []Run{{Start: a.From, End: a.To, Reason: strings.Repeat("a long reason ", 50)}, {Start: a.From, End: a.To, Reason: "the last reason"}}
	report := Report(r, Judge(r))
	for _, want := range []string{"pay has no row; 60 to 60 were due", `gaps ["08:00:00 to 08:01:00: lost"]`, "the last reason"} {
		if !strings.Contains(report, want) {
			t.Errorf("the report lacks %q:\n%s", want, report)
		}
	}
}
