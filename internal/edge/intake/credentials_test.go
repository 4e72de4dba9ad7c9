package intake

import (
	"bytes"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/google/pprof/profile"
	"tracefold/internal/span"

	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
	"tracefold/internal/span/redact/former"
)

// OnStored feeds the recall ring with the request, and the sample with what the batch extracts.
func TestNothingThatIntakeHandsOnHasACredential(t *testing.T) {
	td := traces(3, 1)
	attrs := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(1).Attributes()
	attrs.PutStr("url.full", "https://bob:s3cr3t@pay.test/kept")
	attrs.PutStr("card", "s3cr3t")
	handedOn := make(chan []byte, 8)
	e := start(t, Config{DropKeys: []string{"card"}, Sampled: func(span.TraceID) bool { return true }, OnStored: func(r Request, b *record.Batch) {
		var sampled []byte
		b.Extract(func(span.TraceID) bool { return true }, func(_ span.TraceID, request []byte) { sampled = append(sampled, request...) })
		handedOn <- bytes.Clone(inflate(r))
		handedOn <- sampled
	}}, newMemorySink())
	for contentType, body := range map[string][]byte{typeProtobuf: asProtobuf(td), typeJSON: asJSON(td)} {
		for _, enc := range []Encoding{Identity, Gzip} {
			if r := e.post(tracesPath, contentType, compress(enc, body), "Content-Encoding", enc.String()); r.code != http.StatusOK {
				t.Fatalf("answered %+v", r)
			}
			for _, got := range [][]byte{<-handedOn, <-handedOn} {
				if bytes.Contains(got, []byte("s3cr3t")) || !bytes.Contains(got, []byte("https://REDACTED:REDACTED@pay.test/kept")) {
					t.Errorf("%s with %v: handed on %q", contentType, enc, got)
				}
			}
		}
	}
}

func TestProfilesThatDifferOnlyInACredentialLoseItAndStayApart(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	label := func(name, value string) []byte { return field(1, field(1, []byte(name)), field(2, []byte(value))) }
	for _, credential := range []string{"one", "two", "one"} {
		version := "https://ci:" + credential + "@git.test"
		e.post("/ingest?format=pprof&name="+url.QueryEscape("a{api_key="+credential+",version="+version+"}"), "", cpuProfile(1e9))
		e.post(pushPath, typeConnect, pushRequest("b", label("api_key", credential), label("version", version), sample("1", cpuProfile(1e9))))
	}
	const version = "@https://REDACTED:REDACTED@git.test 1800000010 2s"
	if _, profiles := sink.drain(); describe(profiles) != "a"+version+"; b"+version {
		t.Errorf("stored %q", describe(profiles))
	}
}

func pushedAs(t *testing.T, service string) record.Profile {
	sink := newMemorySink()
	start(t, Config{}, sink).post(pushPath, typeConnect, pushRequest(service, sample("1", cpuProfile(1e9))))
	_, profiles := sink.drain()
	return profiles[0]
}

func TestAResentProfileGoesToTheShardThatHasItsFormerFingerprint(t *testing.T) {
	for _, service := range []string{"token:refresh_v2", "a?b=%3Fsig%3Dc"} {
		if got, want := pushedAs(t, service).Partition(), (record.Profile{Service: former.Text(service)}).Partition(); got != want {
			t.Errorf("the resend goes to partition %d, and c298602d counted it in %d", got, want)
		}
	}
}

func TestAResentProfileHasTheDigestThatItHadUnderItsFormerService(t *testing.T) {
	sink, pprof := newMemorySink(), must(profile.ParseData(cpuProfile(1e9)))
	pprof.TimeNanos = 17e17
	var body bytes.Buffer
	must(0, pprof.WriteUncompressed(&body))
	var got []record.Digest
	e := start(t, Config{}, appendHook{sink, func(b *record.Batch) { got = b.Digests() }})
	for _, service := range []string{"token:REDACTED", "token:refresh_v2"} {
		e.post(pushPath, typeConnect, pushRequest(service, sample("1", body.Bytes())))
	}
	_, profiles := sink.drain()
	old := profiles[0]
	stored := must(stacks.Compact(body.Bytes(), stacks.Meta{Labels: map[string]string{"service_name": old.Service}, WantsAsSent: func(int64) bool { return true }})).AsSent
	var want record.Digest
	want.AddFormerProfile(record.Profile{Service: old.Service, Identity: old.Former[0], End: old.End, Body: stored})
	if !slices.Contains(got, want) {
		t.Errorf("its digests are %v, and c298602d stored %v", got, want)
	}
}

func TestAResentProfileGoesToTheShardOfAReleaseThatBlankedNothing(t *testing.T) {
	const service = "a?token=b"
	if got, want := (record.Profile{Route: pushedAs(t, service).Unblanked}).Partition(), (record.Profile{Service: service}).Partition(); got != want {
		t.Errorf("the resend goes to partition %d, and 732badbd counted it in %d", got, want)
	}
}

func TestALabelKeepsItsCommas(t *testing.T) {
	_, got, err := parseName(`a{version=1.4,canary, host="b, c",,zone=d,}`)
	if err != nil || !maps.Equal(got, map[string]string{"version": "1.4,canary", "host": "b, c", "zone": "d"}) {
		t.Errorf("the labels are %q, with the error %v", got, err)
	}
}
