package archive

import (
	"testing"

	"tracefold/internal/center/query"
)

func TestABlankedNameFindsWhatWasStoredWithItsCredential(t *testing.T) {
	const stored = "shop?token=secret"
	e, d := new(entry), new(directory)
	d.services = append(d.services, serviceHash(stored))
	e.dir.Store(d)
	q := Query{Filter: query.Filter{Service: "shop?token=REDACTED"}, Operation: "/a?sig=REDACTED"}
	if !q.promising(e) || !q.Passes(stored, "/a?sig=secret", false, 0) {
		t.Error("the search misses the span")
	}
	if q.Passes("bank?token=secret", "/a?sig=secret", false, 0) {
		t.Error("the search takes another service")
	}
}
