package center_test

import (
	"testing"

	"tracefold/internal/model"
)

func TestOneCallIsOneEdge(t *testing.T) {
	const topic, db = " messaging.destination.name=orders", " db.namespace=bank"
	for name, chain := range map[string][2]string{
		"a producer over a client":      {"shop publish producer 9ms" + topic, "shop send client 5ms" + topic},
		"a client over a client":        {"shop find client 9ms" + db, "shop SELECT client 5ms" + db},
		"a database that sends a trace": {"shop SELECT client 9ms" + db, "bank query server 5ms"},
	} {
		for cut, late := range map[string][2]string{"whole": {}, "late parent": {" @late", ""}, "late child": {"", " @late"}} {
			t.Run(name+", "+cut, func(t *testing.T) {
				withSite(t, func(s *site) {
					s.send(10, chain[0]+late[0], chain[1]+late[1])
					s.deliverApart(model.Config{CrossRegion: true})
					s.promQL(`sum by (client) (increase(traces_service_graph_request_total[2m]))`, "shop 10")
				})
			})
		}
	}
}

func TestAPeerIsItsHostAndPort(t *testing.T) {
	for name, c := range map[string]struct {
		peers [2]string
		want  string
	}{
		"two ports of an IPv6 address": {[2]string{"server.address=[2001:db8::b] server.port=8080", "server.address=[2001:db8::b] server.port=9090"}, "2"},
		"one port, written two ways":   {[2]string{"server.address=pay.test:443", "server.address=pay.test server.port=443"}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				for _, peer := range c.peers {
					s.send(10, "shop pay client 30ms "+peer)
				}
				s.deliver("r1")
				s.promQL(`count(sum by (server) (increase(traces_service_graph_request_total[1m])))`, c.want)
			})
		})
	}
}

func TestTheCallsToACalleeThatIsDownCountForIt(t *testing.T) {
	for _, peer := range []string{"peer.service=bank", "server.address=bank.prod.svc.cluster.local", "server.address=bank:8080", "server.address=10.0.0.7"} {
		for _, region := range []string{"r1", "r2"} {
			t.Run(peer+" in "+region, func(t *testing.T) {
				withSite(t, func(s *site) {
					s.send(10, "shop pay client 30ms "+peer, "bank charge server 20ms deployment.environment.name=prod @"+region)
					for range 3 {
						s.deliver("r1", "r2")
						s.send(10, "shop pay client 30ms failed "+peer)
					}
					s.promQL(`sum by (server, connection_type) (increase(traces_service_graph_request_failed_total{server_deployment_environment_name="prod"}[3m]))`, "bank 20")
				})
			})
		}
	}
}

func TestACalleeThatHasNeverAnsweredIsKnownByItsName(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, "bank tick internal 1ms @r2")
		s.deliver("r1", "r2")
		s.send(10, "shop pay client 30ms failed peer.service=bank")
		s.deliver("r1", "r2")
		s.promQL(`sum by (server) (increase(traces_service_graph_request_failed_total{connection_type=""}[2m]))`, "bank 10")
	})
}

func TestAMessageCountsOnceThoughItIsProcessedInALaterModel(t *testing.T) {
	const topic = " messaging.destination.name=orders"
	withSite(t, func(s *site) {
		chain := []string{"mail poll client 1ms messaging.operation.type=receive" + topic, "mail process consumer 5ms" + topic}
		s.send(10, chain...)
		s.deliver("r1")
		s.send(10, chain[0], chain[1]+" @late")
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(`sum by (client, server) (increase(traces_service_graph_request_total[3m]))`, "orders mail 20")
	})
}
