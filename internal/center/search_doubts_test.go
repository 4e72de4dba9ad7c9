package center_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

func TestASendersCloudRegionIsKeptAndFound(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(12, "shop read client 5ms cloud.region=r2")
		s.send(4, "shop GET server 5ms")
		s.alter(4, func(sp *span.Span) {
			sp.Resource = span.NewResource([]*span.Pair{span.NewPair("cloud.region", span.TypeString, "eu-west-1")})
		})
		s.send(3, "shop GET server 5ms @r2")
		s.deliver("r1", "r2")
		s.deliver("r1", "r2")
		for tags, want := range map[string]int{
			"cloud.region=r1": 16, "cloud.region=r2": 15, "cloud.region=eu-west-1": 4, "cloud.region=r3": 0, "cloud.region=": 19,
			"resource.cloud.region=r2": 3, "resource.cloud.region=eu-west-1": 4, "tracefold.region=r2": 3, "tracefold.region=r1 cloud.region=r2": 12,
		} {
			if got := s.found("", strings.Fields(tags)...); got != want {
				t.Errorf("%s finds %d traces, want %d", tags, got, want)
			}
		}
		export := s.get("/tracefold/v1/export?service=shop&operation=GET&region=r1", http.StatusOK, nil)
		for _, want := range []string{`"cloud.region","value":{"stringValue":"eu-west-1"}`, `"tracefold.region","value":{"stringValue":"r1"}`} {
			if !strings.Contains(export, want) {
				t.Errorf("the export lacks %s", want)
			}
		}
	})
}

func TestASearchByValueInAPartOfAWindowSaysWhatItCannotKnow(t *testing.T) {
	withSite(t, func(s *site) {
		start := s.window
		s.sendAt(10*time.Second, 20, "shop pay server 5ms flow=old")
		s.sendAt(45*time.Second, 20, "shop pay server 5ms flow=new")
		s.sendAt(10*time.Second, 5, "shop list server 5ms flow=only")
		s.deliver("r1")
		s.deliver("r1")
		for _, c := range []struct {
			value    string
			from, to int
			doubted  bool
		}{{"old", 0, 30, true}, {"old", 30, 60, true}, {"old", 0, 60, false}, {"only", 0, 30, false}, {"never", 0, 30, false}} {
			f := query.Filter{From: start.Add(time.Duration(c.from) * time.Second), To: start.Add(time.Duration(c.to) * time.Second)}
			if got := s.search(query.TraceQuery{Filter: f, Tags: map[string]string{"flow": c.value}}); len(got.Unknown) > 0 != c.doubted {
				t.Errorf("%+v: the search says %q", c, got.Unknown)
			}
		}
	})
}

// One span has the key itself. Others have an event, of which a model keeps only the name.
func doubtsBesideEvent(t *testing.T, name string) (doubts []string) {
	withSite(t, func(s *site) {
		s.send(9, "shop order server 5ms otel.event.name="+name)
		s.send(1, "shop draft server 5ms order.state=new")
		s.deliver("r1")
		s.deliver("r1")
		doubts = s.search(query.TraceQuery{Tags: map[string]string{"order.state": "rejected"}}).Unknown
	})
	return doubts
}

func TestASearchDoesNotDenyAValueThatMayBeOnAnEvent(t *testing.T) {
	if len(doubtsBesideEvent(t, "changed")) == 0 {
		t.Error("the search denies the value")
	}
}

func TestASearchDoesNotDenyAValueThatMayBeOnAnException(t *testing.T) {
	if got := doubtsBesideEvent(t, "exception"); len(got) > 0 {
		t.Errorf("a plain exception is doubted: %q", got)
	}
	if len(doubtsBesideEvent(t, "exception tracefold.omitted=order.state")) == 0 { // as intake leaves it
		t.Error("the search denies the value")
	}
}

// W165
func TestASearchByADimensionsOlderNameDoubtsNoEvent(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(9, "shop order server 5ms http.status_code=200 otel.event.name=changed tracefold.omitted=level")
		s.deliver("r1")
		s.deliver("r1")
		if got := s.search(query.TraceQuery{Tags: map[string]string{"http.status_code": "500"}}).Unknown; len(got) > 0 {
			t.Errorf("the search says %q", got)
		}
	})
}

func TestASearchOfOneRegionDoesNotDoubtAnothersExceptions(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop order server 5ms")
		s.send(9, "shop order server 5ms otel.event.name=exception @r2")
		s.deliver("r1", "r2")
		s.deliver("r1", "r2")
		if got := s.search(query.TraceQuery{Tags: map[string]string{"cloud.region": "r1"}}); len(got.Traces) != 3 || len(got.Unknown) > 0 {
			t.Errorf("the search finds %d traces, and says %q", len(got.Traces), got.Unknown)
		}
	})
}
