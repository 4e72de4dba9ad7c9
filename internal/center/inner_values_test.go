package center_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/webui"
)

func TestByValueFindsInnerValuesUnderAFilterOrSaysThatItCannot(t *testing.T) {
	const (
		refused, passed = "shop GET server 9ms http.response.status_code=429", "shop GET server 9ms http.response.status_code=200"
		step, inner     = "shop step internal 5ms", "shop index server 2ms http.route=/orders tenant="
		throttled       = "key=tenant&where=http.response.status_code=429"
	)
	plain := func(s *site) { s.send(30, refused, inner+"acme"); s.send(70, passed, inner+"other") }
	for name, c := range map[string]struct {
		send        func(*site)
		query, want string
	}{
		"a dimension of the outer span":    {plain, throttled, "acme:30"},
		"the outer operation":              {plain, "key=tenant&operation=GET", "acme:30 other:70"},
		"split by a dimension":             {plain, "key=http.route", "/orders:100"},
		"split by a dimension, and filter": {plain, "key=http.route&where=http.response.status_code=429", "/orders:30"},
		"split by an outer dimension":      {plain, "key=http.response.status_code", "200:70 429:30"},
		"only other requests have the key": {func(s *site) { s.send(30, refused); s.send(70, passed, inner+"other") }, throttled, ":30"},
		"some requests have no inner span": {func(s *site) { plain(s); s.send(5, refused) }, throttled, ":5 acme:30"},
		"one value, with a span between":   {func(s *site) { s.send(30, refused, step, inner+"acme"); s.send(70, passed, step, inner+"acme") }, throttled, "acme:30"},
		"two values, with a span between":  {func(s *site) { s.send(30, refused, step, inner+"acme"); s.send(70, passed, step, inner+"other") }, throttled, "about :30"},
		"two inner spans":                  {func(s *site) { s.send(30, refused, inner+"acme", inner+"acme"); s.send(30, refused) }, throttled, "about :30 acme:30"},
		"two inner spans of two names": {func(s *site) {
			s.send(30, passed, "shop wsgi server 5ms tenant=acme", inner+"acme")
			s.send(70, passed, "shop wsgi server 5ms tenant=other", inner+"other")
		}, "key=tenant", "about acme:30 other:70"},
		"one tenant has more inner spans": {func(s *site) {
			s.send(20, passed, inner+"batch", inner+"batch", inner+"batch")
			s.send(100, passed, inner+"acme")
		}, "key=tenant", "about acme:100 batch:60"},
		"some outer spans have the key": {func(s *site) { plain(s); s.send(5, refused+" tenant=birch") }, throttled, "about :30 birch:5"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				within := fmt.Sprintf("?service=shop&role=served&from=%d&to=%d", s.window.Unix(), s.window.Add(time.Minute).Unix())
				webui.Mount(s.mux, s.Engine, nil)
				c.send(s)
				s.deliver("r1")
				var answer struct {
					Rows []struct {
						Name  string
						Count int
					}
					Inexact bool
				}
				s.get("/ui/api/values"+within+"&"+c.query, 200, &answer)
				var got []string
				for _, r := range answer.Rows {
					got = append(got, fmt.Sprint(r.Name, ":", r.Count))
				}
				if slices.Sort(got); answer.Inexact {
					got = slices.Insert(got, 0, "about")
				}
				if strings.Join(got, " ") != c.want {
					s.t.Errorf("got %s, want %s", got, c.want)
				}
				var keys struct{ Attributes []string }
				if s.get("/ui/api/keys"+within, 200, &keys); !slices.Contains(keys.Attributes, "http.route") {
					s.t.Errorf("only %v are offered", keys.Attributes)
				}
			})
		})
	}
}
