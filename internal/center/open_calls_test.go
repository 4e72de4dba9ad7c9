package center_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
)

// "post" is down, and "bank" answers at the same address, in the same window, or both did before.
func TestAnUnansweredCallCountsForWhatItsSpanNames(t *testing.T) {
	for names, want := range map[string]string{
		"server.address=10.0.0.7":                  "10.0.0.7",
		"server.address=ingress":                   "ingress",
		"url.full=https://api.shop.example/send":   "api.shop.example",
		"server.address=bank.example.com":          "bank.example.com",
		"":                                         "(callee not seen)",
		"rpc.grpc.status_code=14":                  "(callee not seen)",
		"server.address=ingress peer.service=post": "post",
	} {
		for _, sameWindow := range []bool{true, false} {
			t.Run(fmt.Sprint(names, ", in the same window: ", sameWindow), func(t *testing.T) {
				everyCut(t, []string{"shop POST client 30ms " + names, "shop attempt internal 25ms", "bank charge server 20ms"}, func(s *site, chain []string) {
					if s.send(20, chain...); sameWindow {
						s.send(10, "shop POST client 30ms failed "+names)
					} else {
						s.send(1, "shop POST client 30ms "+names, "post send server 20ms")
					}
					s.deliverApart(model.Config{CrossRegion: true})
					if clear(s.pending); !sameWindow {
						s.send(10, "shop POST client 30ms failed "+names)
					}
					s.deliver("r1")
					s.promQL(callsFailed+" > 0", "shop "+want+" 10")
					s.promQL(`sum(increase(traces_service_graph_request_total{server="bank"}[3m]))`, "20")
				})
			})
		}
	}
}

func TestANameMeansTheServiceInItsCallersEnvironmentAndNamespace(t *testing.T) {
	const prod, staging = " deployment.environment.name=prod", " deployment.environment.name=staging"
	const failed = `sum by (server_deployment_environment_name, server_service_namespace) (increase(traces_service_graph_request_failed_total{server="bank"%s}[1m])) > 0`
	for caller, want := range map[string]string{
		staging: "staging eu 10", prod + " service.namespace=us": "prod us 10", prod + " service.namespace=eu": "prod eu 10", prod: "", "": "",
	} {
		t.Run(caller, func(t *testing.T) {
			withSite(t, func(s *site) {
				for _, place := range []string{staging + " service.namespace=eu", prod + " service.namespace=eu", prod + " service.namespace=us"} {
					s.send(1, "bank tick internal 1ms"+place)
				}
				s.deliver("r1")
				s.send(10, "shop pay client 30ms failed peer.service=bank"+caller)
				if s.deliver("r1"); want != "" {
					s.promQL(fmt.Sprintf(failed, ""), want)
					return
				}
				s.promQL(fmt.Sprintf(failed, ""), "10")
				if body := s.promQL(fmt.Sprintf(failed, `, server_service_namespace="eu"`)); !strings.Contains(body, "the filter cannot be applied") {
					t.Errorf("a filter on the callee's namespace has no warning: %s", body)
				}
			})
		})
	}
}

func TestEmptyPollsAreNoMessagesForAVersionThatHasConsumerSpans(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, process+" service.version=2")
		for range 2 {
			s.send(10, receive+" service.version=2")
			s.deliver("r1")
		}
		s.promQL(allCalls, "orders mail 1")
	})
}

func TestABatchOfMessagesCountsByItsSends(t *testing.T) {
	const topic = " messaging.destination.name=orders"
	for _, key := range []string{" messaging.operation.type=", " messaging.operation=", " messaging.operation.name="} {
		for _, send := range []string{"client 40ms" + key + "send", "producer 40ms" + key + "publish", "producer 40ms"} {
			withSite(t, func(s *site) {
				create, send := "shop create producer 1ms"+topic+key+"create", "shop send "+send+topic
				s.send(20, create)
				s.send(3, send)
				s.send(1, send+" failed")
				s.send(2, create, send)
				s.send(2, send, create)
				s.send(5, "shop ack client 1ms"+topic+key+"ack")
				s.deliver("r1")
				s.promQL(allCalls, "shop orders 8")
				s.promQL(callsFailed, "shop orders 1")
			})
		}
	}
}

func TestADatabaseIsItsNameAndItsServer(t *testing.T) {
	const redis, postgres = "db.system.name=redis db.namespace=0 ", "db.system.name=postgresql "
	for _, c := range []struct{ first, second, want string }{
		{redis + "server.address=sessions", redis + "server.address=prices", "0@prices 0@sessions"},
		{redis + "server.address=cache-1", redis + "server.address=cache-2", "0@cache-1 0@cache-2"},
		{redis + "server.address=cache server.port=6379", redis + "server.address=cache server.port=6380", "0@cache:6379 0@cache:6380"},
		{redis + "server.address=cache:6379", redis + "server.address=cache:6380", "0@cache:6379 0@cache:6380"},
		{redis + "server.address=cache:6379", redis + "server.address=cache server.port=6379", "0@cache:6379"},
		{redis + "server.address=10.0.0.1:6379", redis + "server.address=2001:db8::1 server.port=6379", "0@10.0.0.1:6379 0@[2001:db8::1]:6379"},
		{redis + "server.address=cache peer.service=carts", redis + "server.address=cache", "0@cache 0@carts"},
		{redis + "network.peer.address=10.0.0.1 network.peer.port=6379", redis + "network.peer.address=10.0.0.1 network.peer.port=6380", "0@10.0.0.1:6379 0@10.0.0.1:6380"},
		{redis + "net.sock.peer.addr=10.0.0.1 net.sock.peer.port=6379", redis + "net.peer.ip=10.0.0.2 net.peer.port=6379", "0@10.0.0.1:6379 0@10.0.0.2:6379"},
		{redis + "server.address=cache network.peer.address=10.0.0.1", redis + "server.address=cache network.peer.address=10.0.0.2", "0@cache"},
		{"db.system=redis db.redis.database_index=0 net.peer.name=cache", redis + "server.address=cache", "0@cache"},
		{postgres + "db.namespace=app server.address=users", postgres + "db.name=app server.address=orders", "app@orders app@users"},
		{postgres + "db.namespace=users server.address=pg", postgres + "db.namespace=orders", "orders users@pg"},
		{postgres + "db.name=app db.connection_string=Server=tcp:users,1433;Uid=a", postgres + "db.name=app db.connection_string=jdbc:postgresql://a:b@orders:5432/app", "app@orders:5432 app@users:1433"},
		{postgres + "db.name=app db.connection_string=jdbc:sqlserver://users:1433;user=me@corp", postgres + "db.name=app db.connection_string=jdbc:postgresql://orders/app?user=me@corp", "app@orders app@users:1433"},
		{postgres + "db.name=app db.connection_string=mysql://me@corp:1/2@users/app", postgres + "db.name=app db.connection_string=mysql://me:1;2@orders/app", "app@orders app@users"},
		{postgres + "server.address=users.db", postgres + "server.address=orders.db", "postgresql@orders.db postgresql@users.db"},
		{postgres + "server.address=pg-1.eu2", postgres + "server.address=pg-12.eu2", "postgresql@pg-*.eu2"},
		{postgres + "server.address=10.0.0.1", postgres + "server.address=11.0.0.1", "postgresql@10.0.0.1 postgresql@11.0.0.1"},
	} {
		withSite(t, func(s *site) {
			s.send(10, "shop GET client 2ms "+c.first)
			s.send(10, "shop GET client 2ms "+c.second)
			s.deliver("r1")
			var want []string
			for _, node := range strings.Fields(c.want) {
				want = append(want, fmt.Sprint("shop ", node, " ", 20/len(strings.Fields(c.want))))
			}
			s.promQL(allCalls, want...)
		})
	}
}

func TestTheTransportOfADatabaseOrTopicIsPartOfItsCall(t *testing.T) {
	const post = "shop POST client 8ms http.request.method=POST server.address=cloud.example"
	for lead, want := range map[string]string{
		"shop GetItem client 9ms db.system.name=aws.dynamodb":             "shop aws.dynamodb 10",
		"shop send producer 9ms messaging.destination.name=jobs":          "shop jobs 10",
		"shop SELECT client 9ms db.namespace=orders server.address=proxy": "shop orders@proxy 10",
	} {
		everyCut(t, []string{lead, post, "shop dial client 1ms"}, func(s *site, chain []string) {
			s.send(10, chain...)
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls, want)
		})
	}
}

func TestACalleeIsKnownAtItsAddressThroughAnAttempt(t *testing.T) {
	chain := []string{"shop GET client 30ms server.address=10.0.0.7", "shop attempt internal 25ms", "bank charge server 20ms"}
	everyCut(t, chain, func(s *site, cut []string) {
		s.send(10, cut...)
		s.deliverApart(model.Config{CrossRegion: true})
		s.send(10, chain[0]+" failed", chain[1])
		s.deliver("r1")
		s.promQL(callsFailed+" > 0", "shop bank 10")
	})
}

func TestTwoServicesAtOneAddressKeepTheirOwnFailures(t *testing.T) {
	const gateway = " client 30ms server.address=10.0.0.7"
	withSite(t, func(s *site) {
		s.send(100, "shop pay"+gateway, "bank charge server 20ms")
		s.send(1, "shop ship"+gateway, "post send server 20ms")
		s.send(10, "shop ship"+gateway+" failed")
		s.deliver("r1")
		s.promQL(callsFailed+" > 0", "shop post 10")
	})
}

func TestAMethodsFailedCallsCountForTheServiceThatHasAnsweredIt(t *testing.T) {
	for _, region := range []string{"r1", "r2"} {
		withSite(t, func(s *site) {
			s.send(10, "shop Bank/Charge client 30ms rpc.grpc.status_code=0", "bank Bank/Charge server 20ms @"+region)
			s.send(10, "shop GET client 30ms", "bank GET server 20ms @"+region)
			s.deliver("r1", "r2")
			s.send(10, "shop Bank/Charge client 30ms failed rpc.grpc.status_code=14")
			s.send(5, "shop GET client 30ms failed") // which may go anywhere
			s.deliver("r1", "r2")
			s.promQL(callsFailed, "shop (callee not seen) 5", "shop bank 10")
		})
	}
}

func TestANewVersionsEmptyPollsAreNoMessages(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, receive+" service.version=1", process+" service.version=1")
		s.deliver("r1")
		s.send(10, receive+" service.version=2")
		s.deliver("r1")
		s.promQL(allCalls, "orders mail 1")
	})
}

// The center first hears of bank after it has applied the calls to it.
func TestSumsThatAreMadeAgainKeepTheirJoinedCalls(t *testing.T) {
	withSite(t, func(s *site) {
		window, n := s.window.Add(time.Minute), 0
		happened := s.play(renderings["HTTP"], func(_, _ place) place { n++; return place{region: map[int]int{0: 1}[n%3]} }, hardship{}) // every third span is the server
		if err := s.Ledger.Repair(s.t.Context(), "r1", s.Ledger.Cached().Region("r1").Record(window).Sums.Name); err != nil {
			s.t.Fatal(err)
		}
		s.requireTruth(window, happened)
	})
}

// With shared ids, a request whose spans in bank were lost shows ledger's server under shop's client.
func TestAServiceBehindACalleeDoesNotTakeItsAddress(t *testing.T) {
	const get, book = "shop GET client 30ms server.address=10.0.0.7", "ledger book server 5ms"
	for _, sameWindow := range []bool{true, false} {
		withSite(t, func(s *site) {
			s.send(100, get, "bank charge server 20ms", "bank POST client 9ms", book)
			s.deliver("r1")
			if s.send(1, get, book); !sameWindow {
				s.deliver("r1")
			}
			s.send(10, get+" failed")
			s.deliver("r1")
			s.promQL(callsFailed+" > 0", "shop bank 10")
		})
	}
}

func TestACalleeThatDiesWithUnsentSpansKeepsItsFailedCalls(t *testing.T) {
	const get = "shop GET client 30ms server.address=10.0.0.7"
	withSite(t, func(s *site) {
		for window := range 2 {
			s.send(100-60*window, get, "bank charge server 20ms")
			s.send(60*window, get)
			s.deliver("r1")
		}
		for range 7 {
			s.send(10, get+" failed")
			s.deliver("r1")
			s.promQL(`sum(increase(traces_service_graph_request_failed_total{server="bank"}[1m]))`, "10")
		}
	})
}

func TestAGatewayKeepsItsFailuresThroughALongOutage(t *testing.T) {
	const get = "shop GET client 30ms server.address=gateway"
	withSite(t, func(s *site) {
		for range 2 {
			s.send(90, get, "bank charge server 20ms")
			s.send(10, get)
			s.deliver("r1")
		}
		for range 7 {
			s.send(10, get+" failed")
			s.deliver("r1")
			s.promQL(`sum(increase(traces_service_graph_request_failed_total{server="gateway"}[1m]))`, "10")
		}
	})
}

// The rows of c298602d do not say that a consumer span only receives.
func TestAServiceWithOnlyReceiveSpansKeepsItsMessagesAcrossAnUpgrade(t *testing.T) {
	const old = "mail poll consumer 5ms messaging.destination.name=orders"
	withSite(t, func(s *site) {
		for _, n := range []int{0, 5, 10} {
			s.send(10-n, old)
			s.send(n, old+" messaging.operation=receive")
			s.deliver("r1")
		}
		s.promQL(`sum(increase(traces_service_graph_request_total{server="mail"}[3m]))`, "30")
	})
}

func TestADeadCalleeKeepsANamespaceThatIsNotThatOfKubernetes(t *testing.T) {
	const client = "shop GET client 30ms server.address=bank.prod.svc"
	for _, region := range []string{"r1", "r2"} {
		withSite(t, func(s *site) {
			s.send(10, client, "bank GET server 20ms service.namespace=money @"+region)
			s.deliver("r1", "r2")
			s.send(10, client+" failed")
			s.deliver("r1", "r2")
			s.promQL(`sum(increase(traces_service_graph_request_failed_total{server_service_namespace="money"}[1m]))`, "10")
		})
	}
}

func TestACallUnderAQueryHasItsCallersLatency(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(10, "shop SELECT client 90ms"+postgres, "shop GET client 9ms"+httpTo+"auth", "auth serve server 5ms")
		s.deliver("r1")
		s.promQL(`sum(increase(traces_service_graph_request_client_seconds_count{server="auth"}[1m]))`, "10")
	})
}
