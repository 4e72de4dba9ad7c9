package intake

import (
	"net/http"
	"testing"

	"go.opentelemetry.io/collector/pdata/pprofile/pprofileotlp"
)

func TestWhatIsNoProfileIsNotAcknowledgedAsOne(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	profiles := string(must(pprofileotlp.NewExportRequestFromProfiles(thirtySamples().Profiles).MarshalJSON()))
	for name, c := range map[string]struct {
		contentType, body string
		want              int
	}{
		"spans":             {typeProtobuf, string(asProtobuf(traces(3, 0))), http.StatusBadRequest},
		"spans in JSON":     {typeJSON, string(asJSON(traces(3, 0))), http.StatusBadRequest},
		"a wrapper":         {typeJSON, `{"data": ` + profiles + `}`, http.StatusBadRequest},
		"nothing":           {typeJSON, `{}`, http.StatusOK},
		"an empty request":  {typeJSON, `{"resourceProfiles": [], "dictionary": {}, "note": "a"}`, http.StatusOK},
		"an unknown member": {typeJSON, `{"later": [1], ` + profiles[1:], http.StatusOK},
	} {
		if answer := e.post(profilesPath, c.contentType, []byte(c.body)); answer.code != c.want {
			t.Errorf("%s: answered %+v", name, answer)
		}
	}
}
