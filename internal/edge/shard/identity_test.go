package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const profileGroup = 1024

func folded(t *testing.T, text, version string) []byte {
	c, err := stacks.ParseFolded([]byte(text), stacks.Meta{Labels: map[string]string{"version": version}})
	if err != nil {
		t.Fatal(err)
	}
	return c.Body
}

func TestProfilesWithOnePushIDAllCount(t *testing.T) {
	r := newRig(t)
	r.at(1)
	for _, version := range []string{"v1", ""} { // the second is a resend, to an edge that drops the version
		r.addProfile(7, epoch+1*second, folded(t, "main;a 1", version))
		r.addProfile(7, epoch+2*second, folded(t, "main;a 1", version))
		r.addProfile(7, epoch+2*second, folded(t, "main;b 1", version))
		r.addProfile(7, 0, folded(t, "main;a 1", version))
		r.addProfile(7, 0, folded(t, "main;b 1", version))
	}
	if len(r.passed) != 5 {
		t.Errorf("%d of 5 profiles count", len(r.passed))
	}
}

// commitBefore gives the rig a file that a release made of its first minute, with one hash in a group.
func (r *rig) commitBefore(group, hash uint64) {
	data := codec.Format{Magic: "TFFB", Version: 1}.Wrap(nil, append([]byte{1, 0}, make([]byte, 8)...))
	file := dedup.File{Directory: int64(len(data)), Groups: make([]byte, 129), Until: time.Hour, Latest: epoch + 60*second}
	file.Groups[group/8] = 1 << (group % 8)
	entry := append(binary.LittleEndian.AppendUint64(binary.AppendUvarint(nil, group), hash), byte(len(data)))
	data = codec.Format{Magic: "TFFD", Version: 1}.Wrap(data, entry)
	file.Size = int64(len(data))
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], nil })
	r.a.index.SetFiles(epoch, []dedup.File{file})
}

func TestAProfileThatAReleaseCountedIsADuplicate(t *testing.T) {
	r := newRig(t)
	r.commitBefore(profileGroup, 7)
	r.at(1)
	r.addProfile(7, epoch, folded(t, "main 1", ""))
	r.addProfile(7, epoch+3600*second, folded(t, "main 1", "")) // a bad clock's end shows nothing
	r.want()
}

func TestASpanWithoutIDsThatTheFirstReleaseCountedIsADuplicate(t *testing.T) {
	key := make([]byte, 24) // no ids
	for _, field := range []uint64{uint64(epoch + second - 1000), uint64(epoch + second), xxh3.HashString(record.UnknownService)} {
		key = binary.LittleEndian.AppendUint64(key, field)
	}
	r := newRig(t)
	r.commitBefore(uint64(epoch+second)>>32%1024, xxh3.Hash(append(key, 0)))
	r.at(3, sent{end: 1}, sent{end: 2})
	r.at(80)
	r.want("w0:t0:1")
}

func TestANewProfileWithAnIDThatAReleaseCountedCounts(t *testing.T) {
	r := newRig(t)
	r.commitBefore(profileGroup, 7)
	r.at(300)
	if r.addProfile(7, epoch+300*second, folded(t, "main 1", "")); len(r.passed)+len(r.a.profiles) != 1 {
		t.Fatal("it was not taken")
	}
	if r.at(400); len(r.passed) != 1 {
		t.Error("it does not count")
	}
}

func TestASpanThatAReleaseCountedIsADuplicate(t *testing.T) {
	r := newRig(t)
	r.at(3, sent{1, 1, 0, 1})
	r.at(80)
	counted := r.spans[0]
	r = newRig(t)
	r.commitBefore(uint64(counted.End)>>32%1024, counted.FingerprintByIDs(span.TraceID{15: 1}).Hash)
	r.at(3, sent{1, 1, 0, 1}, sent{2, 1, 0, 1})
	r.at(80)
	r.want("w0:t2:1")
}
