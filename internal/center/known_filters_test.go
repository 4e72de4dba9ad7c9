package center_test

import (
	"testing"

	"tracefold/internal/testenv"
)

func TestAFilterFindsSpansWhoseDefaultDimensionPassesOverTheAttribute(t *testing.T) {
	testenv.KnownBug(t, "G11")
	withSite(t, func(s *site) {
		s.send(3, "shop send producer 5ms messaging.destination.name=tenant.acme messaging.destination.template=tenant.{id}")
		s.send(3, "shop read consumer 5ms messaging.operation.type=process messaging.destination.name=orders")
		s.send(3, "shop get client 5ms peer.service=cache db.system=redis")
		s.deliver("r1")
		for _, where := range []string{"messaging.destination.name=tenant.acme", "messaging.operation.type=process", "peer.service=cache"} {
			if got := s.counts("where=" + where); got == "" {
				t.Errorf("%s finds nothing, and has no mark", where)
			}
		}
	})
}
