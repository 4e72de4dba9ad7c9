package leader

import (
	"testing"

	"tracefold/internal/edge/position"
)

func TestTheSlowestNodeTakesFewerRequestsOnceSomeAreRefused(t *testing.T) {
	taken := []position.Range{{Writer: "a", To: 300}, {Writer: "b", To: 300}, {Writer: "c", To: 300}}
	for _, c := range []struct {
		refused int64
		limits  map[string]int64
		want    [3]int64
	}{
		{1, nil, [3]int64{}},
		{0, map[string]int64{"a": 900}, [3]int64{300, 300, 300}},
		{1, map[string]int64{"a": 900}, [3]int64{180, 360, 360}},
		{1, map[string]int64{"a": 900, "b": 1350, "c": 5000}, [3]int64{200, 300, 400}},
		{1, map[string]int64{"a": 900, "b": 900, "c": 900}, [3]int64{300, 300, 300}},
		{1, map[string]int64{"a": 1800}, [3]int64{600, 600, 600}}, // or the slow node's own refusals would keep it slow
		{1, map[string]int64{"a": 1}, [3]int64{1, 1, 1}},
	} {
		var next position.Position
		next.Limit, next.Slow = nodeLimits(&position.Snapshot{Positions: []*position.Position{{Time: int64(position.Every), Limit: 1, Refused: c.refused, Ranges: taken}}}, c.limits, 3)
		if got := [3]int64{next.LimitOf("a"), next.LimitOf("b"), next.LimitOf("c")}; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
