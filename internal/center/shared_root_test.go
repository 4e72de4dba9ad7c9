package center_test

import (
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/testenv"
)

func TestARootClientThatSharesItsIDIsJoined(t *testing.T) {
	testenv.KnownBug(t, "F6")
	withSite(t, func(s *site) {
		s.send(3, "front get client 5ms", "back serve server 1ms @r2")
		for _, trace := range s.pending["r2"] {
			trace.Spans[0].ID, trace.Spans[0].Parent = 1, 0
		}
		s.deliver("r1", "r2")
		if edges := s.get("/tracefold/v1/edges?service=front", http.StatusOK, nil); !strings.Contains(edges, `"back"`) {
			t.Error(edges)
		}
	})
}
