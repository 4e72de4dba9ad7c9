package model_test

import (
	"maps"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// without returns the model of a fitter's chunks, less some keys.
func without(t *testing.T, chunks [model.Ranges][]byte, keys ...string) *model.Model {
	t.Helper()
	m, file := finish(t, model.Config{}, model.Budget{}, chunks)
	less, err := model.Without(file, keys)
	if err == nil && less != nil {
		m, err = model.Open(less)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// addRequest adds a trace of one span of the service cart. Its id is the next.
func addRequest(f *model.Fitter, id *byte, name string, kind span.Kind, keysAndValues ...string) {
	s := span.Span{ID: 1, Start: trafficTo.UnixNano() - 1e6, End: trafficTo.UnixNano(), Op: span.NewOp("cart", name, kind)}
	var pairs []*span.Pair
	for i := 0; i < len(keysAndValues); i += 2 {
		p := span.NewPair(keysAndValues[i], span.TypeString, keysAndValues[i+1])
		pairs, s.Attrs = append(pairs, p), append(s.Attrs, span.Attr{Pair: p})
	}
	s.Row, _ = span.DeriveRow(s.Op, span.NewResource(nil), pairs)
	*id++
	f.AddTrace(span.TraceID{*id}, []span.Span{s})
}

// requireRows compares the route of each of cart's servers, and the peer of each of its clients, by the operation's name.
func requireRows(t *testing.T, m *model.Model, want map[string]string) {
	t.Helper()
	_, rows, err := m.Values("cart")
	got := map[string]string{}
	for _, row := range rows {
		got[row.Op.Name] += row.Value(map[span.Kind]string{span.KindServer: span.DimRoute, span.KindClient: span.DimPeer}[row.Op.Kind])
	}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("the rows have %v, want %v; error: %v", got, want, err)
	}
}

func TestADroppedKeyLeavesTheValuesThatOtherKeysState(t *testing.T) {
	f, id := model.NewFitter(model.Config{}), new(byte)
	addRequest(f, id, "routed", span.KindServer, "http.route", "/carts/:id", "url.path", "/carts/7")
	addRequest(f, id, "unrouted", span.KindServer, "url.path", "/secret")
	addRequest(f, id, "partly", span.KindServer, "http.route", "/both", "url.path", "/both")
	addRequest(f, id, "partly", span.KindServer, "url.path", "/both")
	addRequest(f, id, "named", span.KindClient, "peer.service", "stripe", "url.full", "https://api.stripe.com/charges")
	addRequest(f, id, "unnamed", span.KindClient, "url.full", "https://secret.example/")
	chunks := f.Seal()
	requireRows(t, without(t, chunks, "url.path", "url.full"), map[string]string{"routed": "/carts/:id", "named": "stripe", "unrouted": "", "partly": "", "unnamed": ""})
	requireRows(t, without(t, chunks, "http.route", "peer.service"), map[string]string{"routed": "", "named": "", "unrouted": "/secret", "partly": "/both", "unnamed": ""})
}

func TestADroppedKeyLeavesARouteThatWasFoldedFromAnotherKey(t *testing.T) {
	testenv.KnownBug(t, "E9+", `the rows have`)
	f, id := model.NewFitter(model.Config{}), new(byte)
	addRequest(f, id, "routed", span.KindServer, "http.route", "/secret")
	addRequest(f, id, "unrouted", span.KindServer, "url.path", "/carts/7")
	requireRows(t, without(t, f.Seal(), "http.route"), map[string]string{"routed": "", "unrouted": "/carts/{id}"})
}

func TestAProfileLosesItsVersionOnlyWithItsOwnLabel(t *testing.T) {
	for _, c := range []struct {
		label, dropped string
		known, stays   bool
	}{
		{"service.version", "version", true, true},
		{"version", "service_version", true, true},
		{"version", "version", true, false},
		{"version", "service.version", true, false},
		{"service.version", "version", false, false},
	} {
		f, meta, labels := model.NewFitter(model.Config{}), stacks.Meta{Labels: map[string]string{c.label: "1.2"}}, stacks.VersionLabels(0)
		if c.known {
			labels = meta.VersionLabel()
		}
		profile, err := stacks.ParseFolded([]byte("main;work 3"), meta)
		if err != nil || f.AddLabelledProfile(profile.Body, trafficTo.UnixNano(), labels) != nil {
			t.Fatal(err)
		}
		var version string
		err = without(t, f.Seal(), c.dropped).Profiles("", func(_ string, _ time.Time, s *stacks.Series) { version = s.Version })
		if want := map[bool]string{true: "1.2", false: stacks.DroppedVersion}[c.stays]; err != nil || version != want {
			t.Errorf("%+v: the version is %q; error: %v", c, version, err)
		}
	}
}
