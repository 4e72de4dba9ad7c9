package intake

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/model/stacks"
)

func TestAPushInJSONMayHaveManyProfilesWithManyLabels(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	labels := strings.Repeat(`{"name":"a","value":"b"},`, 30)
	series := make([]string, MaxPushedProfiles)
	for i := range series {
		series[i] = fmt.Sprintf(`{"labels":[%s{"name":"pod","value":"%d"}],"samples":[{"rawProfile":%q}]}`, labels, i, base64.StdEncoding.EncodeToString(cpuProfile(1e7)))
	}
	got := e.post("/push.v1.PusherService/Push", typeJSON, []byte(`{"series":[`+strings.Join(series, ",")+`]}`))
	if _, profiles := sink.drain(); got.code != http.StatusOK || len(profiles) != len(series) {
		t.Errorf("%d of %d profiles were taken: %d %s", len(profiles), len(series), got.code, got.body)
	}

	// Alloy retries resource_exhausted for minutes, and the request would never fit.
	got = e.post("/push.v1.PusherService/Push", typeJSON, []byte(`{"series":[`+strings.Join(append(series, series[0]), ",")+`]}`))
	if got.code != http.StatusRequestEntityTooLarge || !strings.Contains(got.body, `"code":"invalid_argument"`) {
		t.Errorf("one more gets %d %s", got.code, got.body)
	}
}

func TestAProfileWithTooManyStacksIsTooLarge(t *testing.T) {
	got := start(t, Config{}, newMemorySink()).post("/ingest?name=p", "text/plain", bytes.Repeat([]byte("a 1\n"), stacks.MaxStacks+1))
	if got.code != http.StatusRequestEntityTooLarge {
		t.Errorf("%d %s", got.code, got.body)
	}
}
