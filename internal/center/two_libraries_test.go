package center_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/webui"
	"tracefold/internal/model"
)

func TestAMappersCallAndItsDriversAreOne(t *testing.T) {
	const system = " db.system=postgresql"
	const named = system + " db.name=o server.address=pg"
	for _, c := range []struct {
		mapper, driver string
		want           []string
	}{
		{named, named, []string{"shop o@pg 10"}},
		{system, named, []string{"shop o@pg 10"}},
		{named, system, []string{"shop o@pg 10"}},
		{system, system, []string{"shop postgresql 10"}},
		{system, " db.system=redis", []string{"shop postgresql 10", "shop redis 10"}},
		{named, system + " db.name=audit", []string{"shop audit 10", "shop o@pg 10"}},
	} {
		mapper, driver := "shop find client 9ms failed"+c.mapper, "shop SELECT client 5ms failed"+c.driver
		for _, chain := range [][]string{{mapper, driver}, {mapper, "shop pool internal 7ms", driver}} {
			everyCut(t, chain, func(s *site, chain []string) {
				s.send(10, chain...)
				s.deliverApart(model.Config{CrossRegion: true})
				s.promQL(allCalls+" > 0", c.want...)
				s.promQL(callsFailed+" > 0", c.want...)
			})
		}
	}
}

func TestServerSpansOfOneNameAreOneRequestIfTwoLibrariesMadeThem(t *testing.T) {
	for second, want := range map[string]uint64{"express": 20, "http": 40} {
		withSite(t, func(s *site) {
			s.send(20, "agent POST client 60ms", "tools POST server 50ms otel.scope.name=http", "tools POST server 40ms otel.scope.name="+second)
			for _, trace := range s.pending["r1"] {
				trace.Spans[2].Parent = 1
			}
			s.deliver("r1")
			s.requireRequests(want)
		})
	}
}

func TestAzuresSpansForEachMessageAreNoSends(t *testing.T) {
	const topic = " messaging.destination.name=orders messaging.system="
	for message, want := range map[string]string{
		"ServiceBus.message producer 1ms" + topic + "servicebus": "4", "EventHubs.message producer 1ms" + topic + "eventhubs": "4",
		"Message producer 1ms" + topic + "eventhubs server.address=a.servicebus.windows.net": "4", "Message producer 1ms" + topic + "kafka": "24",
	} {
		withSite(t, func(s *site) {
			s.send(20, "shop "+message)
			s.send(4, "shop send client 9ms messaging.operation=publish"+topic+"servicebus")
			s.deliver("r1")
			s.promQL(allCalls, "shop orders "+want)
		})
	}
}

func TestAConnectionStringNamesADatabasesServer(t *testing.T) {
	for connection, want := range map[string]string{
		"postgresql://10.0.0.1:5432":                   "app@10.0.0.1:5432",
		"jdbc:postgresql://bob:s3@cret@pg/app?a=b@c":   "app@pg",
		"mongodb://[::1]:27017,b:27017/app":            "app@[::1]:27017",
		"Password=x;Server=tcp:sql.test,1433;User=bob": "app@sql.test:1433",
		"Host=pg;Username=bob;Port=5433":               "app@pg:5433",
		"bob:secret@tcp(my:3306)/app":                  "app@my:3306",
		"oracle:thin:@//ora:1521/app":                  "app@ora:1521",
		"cache:6379,ssl=True":                          "app@cache:6379",
		"bob:secret@/app":                              "app",
	} {
		withSite(t, func(s *site) {
			s.send(10, "shop GET client 2ms db.name=app db.connection_string="+connection)
			s.deliver("r1")
			s.promQL(allCalls, "shop "+want+" 10")
		})
	}
}

func TestDatabasesAndTopicsOfOneNameAreToldApartByTheirSystems(t *testing.T) {
	const topic = " messaging.destination.name=app messaging.system="
	for _, c := range []struct{ span, first, second string }{
		{"shop GET client 2ms db.name=app db.system=", "mysql", "postgresql"},
		{"shop send producer 2ms" + topic, "kafka", "rabbitmq"},
		{"shop send producer 2ms" + topic + "kafka server.address=", "k1", "k2"},
	} {
		withSite(t, func(s *site) {
			webui.Mount(s.mux, s.Engine, analysis.New(s.Engine), nil)
			s.send(10, c.span+c.first+" failed")
			s.send(30, c.span+c.second)
			s.deliver("r1")
			s.promQL(`sum by (server, peer_system) (increase(traces_service_graph_request_failed_total[1m]))`, c.first+" app 10", c.second+" app 0")
			for path, want := range map[string]string{"/tracefold/v1/edges?peers=true": `"peer_system":"` + c.second + `","count":30,"errors":0`, "/ui/api/breakdown?service=shop&by=callee": "app (" + c.first + ")"} {
				if body := s.get(fmt.Sprintf("%s&from=%d&to=%d", path, s.window.Unix()-60, s.window.Unix()), http.StatusOK, nil); !strings.Contains(body, want) {
					t.Errorf("%s lacks %s: %s", path, want, body)
				}
			}
		})
	}
	everyCut(t, []string{"shop send producer 2ms" + topic + "kafka", "mail process consumer 2ms" + topic + "kafka"}, func(s *site, chain []string) {
		s.send(10, chain...)
		s.send(3, chain[1])
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(`sum by (peer_system) (increase(traces_service_graph_request_total{client="app"}[3m]))`, "kafka 3")
	})
}
