package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

func TestACallWhoseTopicOrPeerWasFoldedAwayIsNotTakenForNone(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(5, "web call client 30ms", "shop GET server 20ms")
		s.send(5, "mail process consumer 5ms messaging.destination.name=letters")
		for i := range 100 {
			name := fmt.Sprintf("%c%c", 'a'+i/10, 'a'+i%10)
			s.send(1, "worker process consumer 2ms messaging.destination.name="+name)
			s.send(1, "worker GET client 2ms server.address="+name+".example.com")
		}
		cfg := model.Config{CrossRegion: true, MaxOperations: 4}
		f := model.NewFitter(cfg)
		for _, trace := range s.pending["r1"] {
			f.AddTrace(trace.ID, trace.Spans)
		}
		file, err := model.Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		s.Deliver("r1", spool.Window{Start: s.window, Model: file})
		s.deliver()
		calls := func(match string) string {
			return `sum(increase(traces_service_graph_request_total{` + match + `}[2m]))`
		}
		s.promQL(calls(`server="worker"`), "100")
		s.promQL(calls(`client="worker"`), "100")
		for match, warns := range map[string]bool{
			`client="jj",server="worker"`: true, `client="jj"`: true, `client=~"j.",server="worker"`: true,
			`client="worker",server="jj.example.com"`: true, `server="jj.example.com"`: true,
			`client="` + sums.OtherTopics + `"`: false, `client="web"`: false, `server="shop"`: false, `client="letters",server="mail"`: false, `server="worker"`: false,
		} {
			if body := s.get("/api/v1/query?query="+url.QueryEscape(calls(match)), http.StatusOK, nil); strings.Contains(body, mark.FoldedAway.Sentence()) != warns {
				t.Errorf("%s: %s", match, body)
			}
		}
	})
}
