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
	var digest record.Digest
	e := start(t, Config{}, appendHook{newMemorySink(), func(b *record.Batch) { digest, _ = b.Digest() }})
	answer := e.post("/ingest?name=shop&until=1700000000", "", []byte(`process 7:"app --password Zq7vKx9Lm2Pw";main 3`))
	if stored := (record.Digest{Fingerprint: span.Fingerprint{Hash: 0x247512dd163cde06, Check: 0x377b}, End: 17e17}); answer.code != http.StatusOK || digest != stored {
		t.Errorf("answered %+v. Its digest is %#v, and was %#v", answer, digest, stored)
	}
}
