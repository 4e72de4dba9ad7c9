package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
)

func TestAFilterByAnAttributeIsRightOrRefused(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "grpc op client 1ms rpc.grpc.status_code=14")
		s.send(3, "sql op client 1ms db.system=postgresql server.address=pg")
		s.send(3, "web op server 1ms error.type=500 exception.type=IOError")
		s.send(3, "queue op producer 1ms messaging.destination.template=tenant.{id} messaging.destination.name=tenant.acme")
		s.send(3, "proxy op client 1ms peer.service=pay server.address=sidecar")
		from := s.window
		s.deliver("r1")

		var answer struct{ Operations []figures }
		s.get("/tracefold/v1/operations?service=grpc&where=rpc.grpc.status_code=14", http.StatusOK, &answer)
		if len(answer.Operations) != 1 || answer.Operations[0].Count != 3 {
			t.Errorf("a gRPC code finds %+v", answer.Operations)
		}
		for _, where := range []string{"server.address=pg", "exception.type=IOError"} {
			s.get("/tracefold/v1/operations?where="+where, http.StatusBadRequest, nil)
		}
		s.get("/api/v1/query?query="+url.QueryEscape(`traces_spanmetrics_calls_total{server_address="pg"}`), http.StatusBadRequest, nil)
		for query, want := range map[string]int{
			"grpc&tag=rpc.grpc.status_code:14": 3, "sql&tag=server.address:pg": 3, "web&tag=exception.type:IOError": 3, "web&tag=exception.type:500": 0,
			"queue&tag=messaging.destination.name:tenant.acme": 3, "proxy&tag=server.address:sidecar": 3, "proxy&tag=server.address:pay": 0,
		} {
			var found struct{ Data []any }
			s.get(fmt.Sprintf("/api/traces?start=%d&end=%d&service=%s", from.UnixMicro(), s.window.UnixMicro(), query), http.StatusOK, &found)
			if len(found.Data) != want {
				t.Errorf("%s finds %d traces", query, len(found.Data))
			}
		}
	})
}

func TestASearchFindsTagsThatLogsMayHaveOrSaysThatItCannot(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "hook op server 1ms event=push")
		s.send(2, "hook op server 1ms otel.event.name=retry")
		s.send(3, "retry op server 1ms otel.event.name=exception exception.type=Exhausted")
		s.send(3, "quiet op server 1ms error=timeout")
		from := s.window
		s.deliver("r1")
		const unknown = -1
		for query, want := range map[string]int{
			"hook&tag=event:push": 3, "hook&tag=event:retry": 2, "hook&tag=event:pull": unknown, "quiet&tag=event:pull": 0,
			"retry&tag=exception.type:Exhausted": 3, "retry&tag=exception.type:Timeout": unknown, "retry&tag=error:timeout": unknown,
			"retry&tag=error:true": 0, "quiet&tag=error:timeout": 3, "quiet&tag=error:refused": 0, "quiet&tag=exception.type:Timeout": 0,
		} {
			path := fmt.Sprintf("/api/traces?start=%d&end=%d&service=%s", from.UnixMicro(), s.window.UnixMicro(), query)
			var found struct{ Data []any }
			if want == unknown {
				s.get(path, http.StatusNotFound, nil)
			} else if s.get(path, http.StatusOK, &found); len(found.Data) != want {
				t.Errorf("%s finds %d traces", query, len(found.Data))
			}
		}
	})
}
