package link

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/text"
)

// lastSentWindow is a Receiver that only takes deliveries.
type lastSentWindow struct {
	Receiver
	got SentWindow
}

func (r *lastSentWindow) Deliver(_ context.Context, _ string, sentWindows []SentWindow) error {
	r.got = sentWindows[0]
	return nil
}

func (*lastSentWindow) Prepare(context.Context, string, spool.Entry, func(offset, n int64) ([]byte, error)) any {
	return nil
}

// The center is upgraded first. Until its regions are too, they number an upload's chunks from 0, and list no parts.
func TestALargeModelIsTakenAsAReleasedShipperSendsIt(t *testing.T) {
	file, err := os.ReadFile("../../test/testdata/frozen-732badbd/file.model")
	if err != nil {
		t.Fatal(err)
	}
	file, _ = model.Bare(file[max(bytes.Index(file, []byte("TFMD")), 0):]) // its first window
	names, _ := model.NamesIn(file)
	diff, _ := text.Diff(model.Names{}, names)
	rest, center := names.Rest(0, file), new(lastSentWindow)
	s := &Server{receiver: center}
	for n, chunk := range slices.Collect(slices.Chunk(rest, minChunk)) {
		_ = s.uploads.add("r1", "upload", uint64(n), chunk)
	}
	headings, _ := packJSON(json.RawMessage(fmt.Sprintf(`[{"Length": %d, "ModelHash": %q, "ModelBytes": %d, "Rest": {"Name": "upload", "Bytes": %d, "Chunk": %d}}]`,
		time.Minute, spool.Hash(file), len(file), len(rest), minChunk)))
	err = s.deliver(t.Context(), "r1", codec.AppendBytes(codec.AppendBytes(nil, headings), diff))
	if err != nil || len(rest) <= minChunk || !bytes.Equal(center.got.Model, file) {
		t.Errorf("%d bytes of %d came in an upload of %d: %v", len(center.got.Model), len(file), len(rest), err)
	}
}
