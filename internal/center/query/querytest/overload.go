package querytest

import (
	"testing"
	"time"

	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Overloaded delivers one minute of steady traffic, of which each of two regions only counts so many quarters.
// In r1 "shop" serves 400 requests and has 4 profiles, and a tenth of its calls to "bank" fail. That is in r2, and calls "vault" there.
func (c *Center) Overloaded(t testing.TB, start time.Time, r1, r2 int) {
	t.Helper()
	cfg, end := model.Config{CrossRegion: true}, start.Add(30*time.Second).UnixNano()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	fitters, quarters := [2]*model.Fitter{model.NewFitter(cfg), model.NewFitter(cfg)}, [2]int{r1, r2}
	for n := range 400 {
		one := func(id uint64, service string, kind span.Kind, key, value string) span.Span {
			s := span.Span{ID: id, Parent: id - 1, Start: end - 1e6, End: end, Op: span.NewOp(service, "op", kind), Resource: span.NewResource(nil),
				Attrs: []span.Attr{{Pair: span.NewPair(key, span.TypeString, value)}}}
			if n%10 == 1 && id <= 3 {
				s.Status = span.StatusError
			}
			s.Derive()
			return s
		}
		for region, spans := range [2][]span.Span{
			{one(1, "shop", span.KindServer, "carrier", "post"), one(2, "shop", span.KindClient, "peer.service", "bank")},
			{one(3, "bank", span.KindServer, "card", "debit"), one(4, "bank", span.KindClient, "peer.service", "vault"), one(5, "vault", span.KindServer, "card", "debit")},
		} {
			if id := (span.TraceID{1, byte(start.Minute()), byte(n), byte(n >> 8)}); n%4 < quarters[region] {
				fitters[region].CountTrace(id, spans)
			} else {
				fitters[region].AddTrace(id, spans)
			}
		}
	}
	profile, err := stacks.ParseFolded([]byte("main;hot 8000\nmain;cold 2000\n"), stacks.Meta{Labels: map[string]string{"service_name": "shop"}})
	must(err)
	for n := range 4 {
		if n < r1 {
			must(fitters[0].CountProfile(profile.Body, end, 0))
		} else {
			must(fitters[0].AddProfile(profile.Body, end))
		}
	}
	for i, region := range []string{"r1", "r2"} {
		file, err := model.Finish(cfg, model.Budget{}, fitters[i].Seal())
		must(err)
		c.Deliver(region, spool.Window{Start: start, Model: file})
	}
}
