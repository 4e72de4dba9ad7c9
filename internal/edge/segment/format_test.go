package segment

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"testing"

	"tracefold/internal/node/coord"
)

const sampleID = "w-1"

func sampleFrames(payloads ...string) (frames []byte) {
	for _, p := range payloads {
		start := len(frames)
		frames = append(append(frames, make([]byte, frameHeader)...), p...)
		sealFrame(sampleID, int64(start), frames[start:])
	}
	return frames
}

func sampleFile() []byte {
	frames := sampleFrames("one", "", "three")
	return append(appendMark(nil, fileFormat, int64(len(frames))), frames...)
}

func TestFileBytesAreStable(t *testing.T) {
	const want = "54465347012c0000000000000030ebf7fd03000000e9b2942a50f44f646f6e650000000000000000626dfa5005000000bc51441cffe75cab7468726565"
	if got := hex.EncodeToString(sampleFile()); got != want {
		t.Errorf("the file is %s", got)
	}
}

func TestFrameIsValidOnlyInItsPlace(t *testing.T) {
	frames := sampleFrames("one")
	if intactPrefix(sampleID, 0, frames) != len(frames) {
		t.Fatal("refused a good frame")
	}
	if intactPrefix("w-2", 0, frames)+intactPrefix(sampleID, 11, frames)+intactPrefix(sampleID, 0, make([]byte, 512)) > 0 {
		t.Error("accepted a frame of another segment or offset, or zeros")
	}
	for bit := range 8 * len(frames) {
		flipped := bytes.Clone(frames)
		if flipped[bit/8] ^= 1 << (bit % 8); intactPrefix(sampleID, 0, flipped) > 0 {
			t.Errorf("accepted a frame with bit %d flipped", bit)
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add(sampleFile())
	f.Fuzz(func(t *testing.T, file []byte) {
		_, _ = readMark(bytes.NewReader(file), fileFormat)
		body := file[min(len(file), markSize):]
		var got []byte
		for run, err := range readRuns(bytes.NewReader(file), sampleID, 0, int64(len(body))) {
			if err != nil && !isDamage(err) {
				t.Error(err)
			}
			got = append(got, run...)
		}
		if !bytes.Equal(got, body[:intactPrefix(sampleID, 0, body)]) {
			t.Errorf("read %x", got)
		}
	})
}

func FuzzStream(f *testing.F) {
	var stream bytes.Buffer
	frames := sampleFrames("one", "two")
	if writeHello(&stream, target{sampleID, "n"}) != nil || writeAppend(&stream, int64(len(frames)), frames) != nil {
		f.Fatal("cannot write to a buffer")
	}
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		r := bytes.NewReader(b)
		to, err := readHello(r)
		if err != nil {
			return
		}
		if got, err := (remoteFeed{ReadWriter: bufio.NewReadWriter(bufio.NewReader(r), nil), id: to.ID}).receive(0, func(n int) []byte { return make([]byte, n) }); err == nil && (len(got) == 0 || !bytes.Contains(b, got)) {
			t.Errorf("received %x", got)
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte(`{"writer":"w","seq":1,"holders":["a","b"]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := parseRecord(coord.Entry{Key: recordKey(sampleID), Value: recordFormat.Wrap(nil, body)})
		if err == nil && (r.id() != sampleID || r.quorum() == 0) {
			t.Errorf("accepted %+v", r)
		}
	})
}
