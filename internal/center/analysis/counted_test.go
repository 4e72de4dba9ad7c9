package analysis

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/mark"
)

// W500 and W502. Traffic is steady. r1 only counts three quarters of it in minute 1, and r2 all in minute 3.
func TestComparisonsClaimNoChangeForWhatWasOnlyCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		for minute, quarters := range [][2]int{{}, {3, 0}, {}, {0, 4}, {}} {
			s.Overloaded(t, at(minute), quarters[0], quarters[1])
		}
		time.Sleep(10 * time.Second) // for the joins
		type answer struct {
			Rows      []struct{ Shifts []shift }
			New, Gone int
			Hot       *function
			Caveats   []string
			Counted   []mark.Mark `json:"counted_only"`
		}
		ask := func(name string, minute, base int, more ...any) answer {
			return get[answer](s, route(name, minute, minute+1, append(more, "base_from", at(base).Unix(), "base_to", at(base+1).Unix())...))
		}
		for _, c := range []struct {
			route        string
			minute, base int
			more         []any
			want         mark.Code
		}{
			{"breakdown", 1, 0, []any{"service", "shop", "by", "callee"}, mark.CountedOnly},
			{"breakdown", 2, 1, []any{"service", "shop", "by", "callee"}, mark.CountedOnly},
			{"breakdown", 1, 0, []any{"service", "bank", "by", "caller"}, mark.OtherCounted},
			{"breakdown", 3, 0, []any{"service", "shop", "by", "callee"}, mark.OtherCounted},
			{"breakdown", 1, 0, []any{"service", "shop", "by", "operation"}, ""},
			{"breakdown", 4, 0, []any{"service", "shop", "by", "callee"}, ""},
			{"values", 1, 0, []any{"service", "shop", "key", "carrier"}, mark.CountedOnly},
			{"values", 1, 0, []any{"service", "shop", "key", "peer.service"}, ""},
			{"values", 1, 0, []any{"service", "bank", "key", "card"}, ""},
			{"attributes", 1, 0, []any{"service", "shop"}, mark.CountedOnly},
			{"trees", 1, 0, []any{"service", "shop"}, mark.CountedOnly},
			{"trees", 3, 0, []any{"service", "shop"}, mark.OtherCounted},
			{"trees", 4, 0, []any{"service", "shop"}, ""},
		} {
			got := ask(c.route, c.minute, c.base, c.more...)
			if c.want == "" && len(got.Counted) > 0 || c.want != "" && (len(got.Counted) != 1 || got.Counted[0].Reason.Code != c.want) {
				t.Errorf("%+v has the marks %v", c, got.Counted)
			}
			changes := got.New + got.Gone
			for _, r := range got.Rows {
				changes += len(r.Shifts)
			}
			if changes > 0 {
				t.Errorf("%+v claims a change: %+v", c, got)
			}
		}
		for _, minutes := range [][2]int{{1, 0}, {2, 1}} {
			if got := ask("profile", minutes[0], minutes[1], "service", "shop"); got.Hot != nil || len(got.Caveats) != 1 || !strings.Contains(got.Caveats[0], " 25% ") {
				t.Errorf("the profiles of the minutes %v: %+v", minutes, got)
			}
		}
	})
}
