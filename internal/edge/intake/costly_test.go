package intake

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
)

func TestTheProfilesOfAPushShareItsLimits(t *testing.T) {
	p := must(profile.ParseData(cpuProfile(1e9)))
	p.Location[0].Line = slices.Repeat(p.Location[0].Line, 512)
	p.Sample[0].Location = slices.Repeat(p.Location, 511)
	var deep bytes.Buffer
	must(0, p.Write(&deep))
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	push := func(n int) reply {
		return e.post(pushPath, "application/proto", pushRequest("a", slices.Repeat([][]byte{sample("", deep.Bytes())}, n)...))
	}
	if r := push(33); r.code == http.StatusOK || !strings.Contains(r.body, "send fewer profiles at once") {
		t.Errorf("got %d, %s", r.code, r.body)
	}
	r := push(2)
	if _, profiles := sink.drain(); r.code != http.StatusOK || len(profiles) != 2 {
		t.Errorf("got %d and %d profiles", r.code, len(profiles))
	}
}

func TestJSONPastALimitIsTooLarge(t *testing.T) {
	many := func(format string) string {
		var values []byte
		for i := range 50_010 {
			values = fmt.Appendf(values, format+",", i)
		}
		return `"arrayValue":{"values":[` + string(values) + `{}]}`
	}
	e := start(t, Config{}, newMemorySink())
	for value, want := range map[string]int{
		many(`{"doubleValue":"%de-20"}`):                                              http.StatusOK,
		many(`{"intValue":"user-%d"}`):                                                http.StatusOK,
		many(`{"intValue":"%d.5e100"}`):                                               http.StatusRequestEntityTooLarge,
		strings.Repeat(`"arrayValue":{"values":[{`, 200) + strings.Repeat("}]}", 200): http.StatusRequestEntityTooLarge,
	} {
		r := e.post("/v1/traces", "application/json", []byte(`{"resourceSpans":[{"resource":{"attributes":[{"key":"a","value":{`+value+`}}]}}]}`))
		if r.code != want {
			t.Errorf("%.60s: got %d, %s", value, r.code, r.body)
		}
	}
}
