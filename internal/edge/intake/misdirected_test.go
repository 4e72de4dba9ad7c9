package intake

import (
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pprofile/pprofileotlp"
)

func TestWhatIsNoProfileIsNotAcknowledgedAsOne(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	profiles := string(must(pprofileotlp.NewExportRequestFromProfiles(thirtySamples().Profiles).MarshalJSON()))
	renamed := func(from, to string) string { return strings.ReplaceAll(profiles, `"`+from+`":`, `"`+to+`":`) }
	for name, c := range map[string]struct {
		contentType, body string
		want              int
	}{
		"spans":         {typeProtobuf, string(asProtobuf(traces(3, 0))), http.StatusBadRequest},
		"spans in JSON": {typeJSON, string(asJSON(traces(3, 0))), http.StatusBadRequest},
		"a wrapper":     {typeJSON, `{"data": ` + profiles + `}`, http.StatusBadRequest},
		// L1035: these are the names that earlier releases of the protocol had.
		"sample":                           {typeJSON, renamed("samples", "sample"), http.StatusBadRequest},
		"line":                             {typeJSON, renamed("lines", "line"), http.StatusBadRequest},
		"other scopes":                     {typeJSON, renamed("scopeProfiles", "instrumentationLibraryProfiles"), http.StatusBadRequest},
		"other profiles":                   {typeJSON, renamed("profiles", "profile"), http.StatusBadRequest},
		"other locations":                  {typeJSON, renamed("locationIndices", "locationIndex"), http.StatusBadRequest},
		"names with underscores":           {typeJSON, renamed("scopeProfiles", "scope_profiles"), http.StatusOK},
		"an unknown member beside samples": {typeJSON, renamed("samples", `later": [1], "samples`), http.StatusOK},
		"a profile without samples":        {typeJSON, `{"resourceProfiles": [{"scopeProfiles": [{"profiles": [{"sampleType": {}, "timeUnixNano": "1", "later": [ ]}]}]}]}`, http.StatusOK},
		"nothing":                          {typeJSON, `{}`, http.StatusOK},
		"an empty request":                 {typeJSON, `{"resourceProfiles": [], "dictionary": {}, "note": "a"}`, http.StatusOK},
		"an unknown member":                {typeJSON, `{"later": [1], ` + profiles[1:], http.StatusOK},
	} {
		if answer := e.post(profilesPath, c.contentType, []byte(c.body)); answer.code != c.want {
			t.Errorf("%s: answered %+v", name, answer)
		}
	}
}
