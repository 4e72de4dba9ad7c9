package intake

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/google/pprof/profile"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

func TestAProfileWithOperationsHasTheDigestThat1672ed94Stored(t *testing.T) {
	p := must(profile.ParseData(cpuProfile(3e8)))
	p.Sample[0].Label = map[string][]string{"span_name": {"GET /cart"}}
	var body bytes.Buffer
	must(0, p.WriteUncompressed(&body))
	sink := newMemorySink()
	var digests []record.Digest
	e := start(t, Config{}, appendHook{sink, func(b *record.Batch) { digests = b.Digests() }})
	answer := e.post("/ingest?name=shop&format=pprof&until=1700000000", "", body.Bytes())
	stored := record.Digest{Fingerprint: span.Fingerprint{Hash: 0x2c8c6df993fbeb6e, Check: 0xd3bc}, End: 17e17}
	if answer.code != http.StatusOK || !slices.Contains(digests, stored) {
		t.Errorf("answered %+v. Its digests are %#v, and lack %#v", answer, digests, stored)
	}
}

// appendHook shows each batch to a function.
type appendHook struct {
	*memorySink
	see func(*record.Batch)
}

func (h appendHook) Append(ctx context.Context, ticket *Ticket, b *record.Batch) error {
	h.see(b)
	return h.memorySink.Append(ctx, ticket, b)
}

func TestAProfileWithACredentialInAFrameHasTheDigestThat0ab53f81Stored(t *testing.T) {
	var digests []record.Digest
	e := start(t, Config{}, appendHook{newMemorySink(), func(b *record.Batch) { digests = b.Digests() }})
	answer := e.post("/ingest?name=shop&until=1700000000", "", []byte(`process 7:"app --password Zq7vKx9Lm2Pw";main 3`))
	if stored := (record.Digest{Fingerprint: span.Fingerprint{Hash: 0x247512dd163cde06, Check: 0x377b}, End: 17e17}); answer.code != http.StatusOK || !slices.Contains(digests, stored) {
		t.Errorf("answered %+v. Its digests are %#v, and lack %#v", answer, digests, stored)
	}
}

// L1204.
func TestAProfileHasOneDigestWhateverIsStoredOfIt(t *testing.T) {
	digest := func(cfg Config, text string) (d record.Digest) {
		e := start(t, cfg, appendHook{newMemorySink(), func(b *record.Batch) { d, _ = b.Digest() }})
		e.post(pushPath, typeConnect, pushRequest("shop", field(1, field(1, []byte("version")), field(2, []byte("2"))), sample("id", []byte(text))))
		return d
	}
	pprof := string(cpuProfile(1e9))
	want := digest(Config{}, pprof)
	if got := digest(Config{DropKeys: []string{"version"}, Slim: func() bool { return true }}, pprof); got != want {
		t.Errorf("it has the digests %v and %v", want, got)
	}
	if digest(Config{}, string(cpuProfile(2e9))) == want {
		t.Error("other samples with the same push id have the same digest")
	}
}
