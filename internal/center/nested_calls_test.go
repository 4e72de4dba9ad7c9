package center_test

import (
	"testing"

	"tracefold/internal/model"
)

func TestACallUnderAFailedClientIsItsOwn(t *testing.T) {
	const outer, serve = "shop SDK client 800ms failed server.address=stock http.request.method=GET", "stock get server 5ms"
	for _, inner := range []string{"shop Get client 10ms rpc.grpc.status_code=0", "shop Get client 10ms peer.service=stock"} {
		everyCut(t, []string{outer, inner, serve}, func(s *site, chain []string) {
			s.send(10, chain...)
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls, "shop stock 10")
			s.promQL(callsFailed + " > 0")
		})
	}
}

func TestACallbacksCallIsAnother(t *testing.T) {
	const send = "shop send producer 5ms messaging.destination.name=jobs"
	for want, chain := range map[string][]string{
		"shop jobs 10": {send, "shop callback internal 3ms", send + " failed"},
		"shop pay 10":  {"shop GET client 9ms server.address=bank http.request.method=GET", "shop callback internal 3ms", "shop Charge client 2ms failed peer.service=pay"},
	} {
		everyCut(t, chain, func(s *site, chain []string) {
			s.send(10, chain...)
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(callsFailed+" > 0", want)
		})
	}
}

func TestTheBusiestServiceAtAnAddressIsNotBlamedForOneThatItCalls(t *testing.T) {
	const get, pay = "shop GET client 30ms server.address=ingress", "pay charge server 5ms"
	withSite(t, func(s *site) {
		for window := range 2 {
			s.send(96, get, "orders place server 20ms", "orders POST client 9ms", pay)
			s.send(4, get, pay)
			s.send(20*window, get+" failed")
			s.deliver("r1")
		}
		s.promQL(callsFailed+" > 0", "shop ingress 20")
	})
}
