package jaeger

import (
	"encoding/json"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"
	"unicode/utf8"
)

func TestV3RepairsTextThatIsNotUTF8(t *testing.T) {
	found := fromArchive(realTrace(time.Now()))
	found.top().Span.Attributes().PutStr("item", "caf\xc3")
	answer, err := otlp(&request{Request: httptest.NewRequestWithContext(t.Context(), "GET", "/", nil)}, found)
	if text, _ := json.Marshal(answer); err != nil || len(text) == 0 || !utf8.Valid(text) {
		t.Errorf("%q: %v", text, err)
	}
}

func TestTheServiceIsATagToo(t *testing.T) {
	c := newCenter(t)
	tags := url.QueryEscape(`{"service.name":"back","tracefold.synthetic":"true"}`)
	if found := get[traces](c, "/api/traces?service=back&limit=5&tags="+tags); len(found.Data) != 5 {
		t.Errorf("%d traces of 5", len(found.Data))
	}
}
