package center_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tracefold/internal/center/api"
)

func TestALargeGraphIsOneJSONAnswer(t *testing.T) {
	withSite(t, func(s *site) {
		for i := range 2500 {
			s.send(1, fmt.Sprint("from", i/50, " GET client 3ms"), fmt.Sprint("to", i%50, " GET server 2ms"))
		}
		s.deliver("r1")
		var answer api.Edges
		s.get("/tracefold/v1/edges", http.StatusOK, &answer)
		if len(answer.Edges) != 2500 || len(answer.Gaps) != 1 || slices.ContainsFunc(answer.Edges, func(e api.Edge) bool { return e.Calls != 1 || e.P50 == 0 }) {
			t.Errorf("%d edges, with the gaps %v", len(answer.Edges), answer.Gaps)
		}
	})
}
