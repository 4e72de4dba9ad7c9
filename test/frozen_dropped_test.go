package test

import (
	"net/http"
	"testing"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/test/routes"
)

// The center has some of the old release's data, and the edge has more in its spool, its segments and its ring.
func TestAKeyThatIsDroppedAtAnUpgradeIsInNoAnswer(t *testing.T) {
	eachFrozen(t, func(t *testing.T, dir string) {
		// The first is in many tenants' ids, and the second in the addresses of services.
		keys, words := []string{"tenant.id", "server.address"}, []string{"-logistics-", ".svc.cluster.local"}
		s, p := thaw(t, dir)
		s.restart(s.centers()...)
		var stored archive.List
		s.get(archive.Path+"?limit=1000&"+p.query(), &stored)
		first := stored.Traces[0]
		subject := routes.Subject{Service: first.Service, Operation: first.Operation, Keys: keys, Trace: first.ID, From: p.From, To: p.To}
		all := append(subject.Requests(), routes.Get(archive.Path+"/"+inRing.String()))
		for _, trace := range stored.Traces {
			all = append(all, routes.Get(archive.Path+"/"+trace.ID))
		}
		showing := func(word string) []routes.Request { return routes.Showing(t, http.DefaultClient, s.center, word, all) }
		for _, word := range words {
			if shown := showing(word); len(shown) < 4 {
				t.Fatalf("before the drop, %s shows only in %q", word, shown)
			}
		}
		named := showing(first.Service)

		for _, n := range s.edges() {
			s.must(config.Set(n.Command[len(n.Command)-1], "drop_keys", keys))
		}
		s.restart(s.edges()...)
		s.awaitApplied(p)
		for _, word := range words {
			if leaks := showing(word); len(leaks) > 0 {
				t.Errorf("%s shows in %q", word, leaks)
			}
		}
		if still := showing(first.Service); len(still) < len(named)*3/4 { // not those that filter by a dropped key, or ask about the present
			t.Errorf("%d answers named the service before the drop, and %d after", len(named), len(still))
		}
	})
}
