package record

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// The shipped Collector confirms any request of up to collectorBytes, and passes on up to collectorSpans of it at once.
const collectorSpans = 960

func textAttribute(number protowire.Number, key, value string) []byte {
	return field(number, textField(1, key), field(2, textField(1, value)))
}

// secrets returns a request with so many credentials, in the least bytes that separate texts can take.
func secrets(n int) []byte {
	return spanRequest(field(9, textField(1, "password"), field(2, field(5, bytes.Repeat(field(1, textField(1, "~")), n)))))
}

func underScope(scope ...[]byte) []byte {
	return field(1, field(2, field(1, scope...), bytes.Repeat(field(2), collectorSpans)))
}

func TestWhatTheShippedCollectorConfirmsPassesNoLimit(t *testing.T) {
	testenv.Long(t)
	fill := func(part []byte) []byte { return bytes.Repeat(part, (collectorBytes-4096)/len(part)) }
	for name, c := range map[string]struct {
		request []byte
		spans   int
	}{
		"a scope of strings":    {underScope(bytes.Repeat(textAttribute(3, "k", strings.Repeat("x", 60_000)), 4)), collectorSpans},
		"a scope with an array": {underScope(field(3, textField(1, "k"), field(2, field(5, fill(field(1, textField(1, "an item"))))))), collectorSpans},
		"a scope's name":        {underScope(field(1, fill([]byte("n")))), collectorSpans},
		"a span's attributes":   {spanRequest(fill(field(9, textField(1, "k")))), 1},
		"dropped attributes":    {spanRequest(fill(field(9, textField(1, "d")))), 1},
		"credentials":           {secrets((collectorBytes - 4096) / minBlank), 1},
		"credentials in a text": {spanRequest(field(9, textField(1, "k"), field(2, field(1, fill([]byte("://~:~@")))))), 1},
	} {
		t.Run(name, func(t *testing.T) {
			if got := spansOf(t, NewExpander([]string{"d"}), c.request); len(got) != c.spans {
				t.Errorf("%d spans are left", len(got))
			}
			if copied, _ := must(NewParser(nil).Traces(c.request)).Request(); strings.HasPrefix(name, "credentials") && bytes.Contains(copied[min(64, len(copied)):], []byte("~")) {
				t.Error("a credential is left")
			}
		})
	}
}

func TestSpansThatLoseSomeOfTheirScopeSaySo(t *testing.T) {
	request := underScope(textField(1, "library"), textAttribute(3, "large", strings.Repeat("x", 1<<20)), textAttribute(3, "small", "kept"))
	for dimension, unknown := range map[string]bool{"small": false, "large": true} {
		x := NewExpander(nil, span.ScopePrefix+dimension)
		whole := spansOf(t, x, field(1, field(2, field(2))))[0] // of the same resource
		s := spansOf(t, x, request)[collectorSpans-1]
		if attrOf(s, span.KeyScopeName).Value != "library" || attrOf(s, span.ScopePrefix+"small").Value != "kept" {
			t.Errorf("the span has %v", s.Attrs)
		}
		omits := slices.ContainsFunc(s.Resource.Attrs, func(p *span.Pair) bool { return p.Key == span.KeyOmitted })
		if !s.Resource.Short || !omits || s.Row.Unknown != unknown || whole.Resource.Short || whole.Row.Unknown {
			t.Errorf("with the dimension %s, the span has %+v and %+v", dimension, s.Resource, s.Row)
		}
	}
}

func TestWhatCountsIsKeptFromAmongMillionsOfAttributes(t *testing.T) {
	testenv.Long(t)
	around := func(number protowire.Number, between ...[]byte) []byte {
		list := textAttribute(number, "password", "hunter2")
		for i := range 2 * MaxSpanAttributes {
			list = append(list, textAttribute(number, fmt.Sprint(i), "v")...)
		}
		return slices.Concat(list, slices.Concat(between...), bytes.Repeat(field(number), MaxAttributes+MaxAttributes/2), textAttribute(number, "token", "hunter2"))
	}
	request := field(1, field(1, around(1, textAttribute(1, "service.name", "cart"))), field(2, field(2, around(9, textAttribute(9, "http.route", "/pay")))))
	s := spansOf(t, NewExpander(nil), request)[0]
	if s.Op.Service != "cart" || attrOf(s, "http.route").Value != "/pay" || attrOf(s, span.KeyOmitted).Value == "" || len(s.Attrs) != MaxSpanAttributes {
		t.Errorf("the span is of %q, with %d attributes", s.Op.Service, len(s.Attrs))
	}
	copied, _ := must(NewParser(nil).Traces(request)).Request()
	if bytes.Contains(copied, []byte("hunter2")) || bytes.Count(copied, []byte("REDACTED")) != 4 {
		t.Error("the credentials are not blanked once each")
	}
}
