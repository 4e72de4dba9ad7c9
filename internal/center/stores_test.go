package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
)

// allEdges checks the answer of edges for all of history, as "caller>callee calls".
func (s *site) allEdges(query string, want ...string) api.Edges {
	s.t.Helper()
	var answer api.Edges
	s.get("/tracefold/v1/edges?from=0&peers=true&"+query, http.StatusOK, &answer)
	calls := map[string]uint64{}
	for _, e := range answer.Edges {
		calls[e.Caller+">"+e.Callee] += e.Calls
	}
	var got []string
	for edge, n := range calls {
		got = append(got, fmt.Sprint(edge, " ", n))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.t.Errorf("%s\n got %q\nwant %q", query, got, want)
	}
	return answer
}

func TestDatabasesOfOneNameAreToldApartByTheirSystems(t *testing.T) {
	const query = "shop SELECT client 2ms db.namespace=app server.address=localhost db.system="
	for systems, want := range map[[2]string][]string{
		{"postgresql", "mysql"}:           {"shop>app@localhost (mysql) 10", "shop>app@localhost (postgresql) 30"},
		{"postgresql", "mysql @r2"}:       {"shop>app@localhost (mysql) 10", "shop>app@localhost (postgresql) 30"},
		{"postgresql", "postgres"}:        {"shop>app@localhost 40"},
		{"postgresql", "other_sql"}:       {"shop>app@localhost 40"},
		{"mssql", "microsoft.sql_server"}: {"shop>app@localhost 40"},
	} {
		withSite(t, func(s *site) {
			s.send(30, query+systems[0])
			s.send(10, query+systems[1])
			s.deliver("r1", "r2")
			s.allEdges("", want...)
			s.allEdges("service=shop", want...)
		})
	}
}

const (
	onKafka  = " messaging.destination.name=orders messaging.system=kafka"
	onRabbit = " messaging.destination.name=orders messaging.system=rabbitmq"
)

func TestTopicsOfOneNameAreToldApartByTheirBrokers(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(30, "shop send producer 1ms"+onKafka)
		s.send(20, "mail process consumer 5ms @r2"+onKafka)
		s.send(3, "shop send producer 1ms messaging.destination.name=news messaging.system=kafka")
		s.deliver("r1", "r2")
		s.allEdges("", "orders>mail 20", "shop>news 3", "shop>orders 30")
		s.send(10, "shop send producer 1ms"+onRabbit)
		s.send(5, "audit poll client 5ms messaging.operation.type=receive @r2"+onRabbit)
		s.deliver("r1", "r2")
		all := []string{"orders (kafka)>mail 20", "orders (rabbitmq)>audit 5", "shop>news 3", "shop>orders (kafka) 30", "shop>orders (rabbitmq) 10"}
		s.allEdges("", all...)
		s.allEdges("callers=true", all...)
		s.allEdges("callers=true&service=mail", all[0])
		s.allEdges("service=" + url.QueryEscape("orders (kafka)"))
		s.promQL(`sum by (server) (increase(traces_service_graph_request_total{client="orders (kafka)"}[2m]))`, "mail 20")
		s.promQL(`sum by (client) (increase(traces_service_graph_request_total{server="orders (rabbitmq)"}[2m]))`, "shop 10")
		s.promQL(`sum by (server) (increase(traces_service_graph_request_total{client=~".*mq\\)"}[2m]))`, "audit 5")
		s.promQL(`sum by (server) (increase(traces_service_graph_request_total{client="orders"}[2m]))`)
	})
}

func TestAJoinWithdrawsAMessageFromItsOwnBroker(t *testing.T) {
	for _, first := range []string{"shop send producer 1ms", "mail poll client 9ms messaging.operation.type=receive"} {
		want := []string{"audit>orders (rabbitmq) 1", "orders (kafka)>mail 10"}
		if first[0] == 's' {
			want = []string{want[0], "shop>mail 10", "shop>orders (kafka) 10"}
		}
		everyCut(t, []string{first + onKafka, "mail process consumer 5ms" + onKafka}, func(s *site, chain []string) {
			s.send(1, "audit send producer 1ms"+onRabbit)
			s.send(10, chain...)
			s.deliverApart(model.Config{CrossRegion: true})
			s.allEdges("", want...)
		})
	}
}

func TestTopicsOfOneNameOnTwoClustersOfOneSystemAreToldApart(t *testing.T) {
	testenv.KnownBug(t, "P12", `one node`)
	withSite(t, func(s *site) {
		s.send(30, "shop send producer 1ms server.address=rabbit-eu"+onRabbit)
		s.send(10, "shop send producer 1ms server.address=rabbit-us"+onRabbit)
		s.deliver("r1")
		var answer api.Edges
		if body := s.get("/tracefold/v1/edges?peers=true", http.StatusOK, &answer); len(answer.Edges) == 1 {
			t.Errorf("they are one node: %s", body)
		}
	})
}
