package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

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

// commitBefore gives the rig a committed file with one fingerprint.
func (r *rig) commitBefore(g dedup.Group, fingerprint uint64) {
	earlier := dedup.NewIndex(nil)
	earlier.Add(g, fingerprint, 0)
	data, file := earlier.Seal(0).Encode("earlier")
	file.Until = time.Hour
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], nil })
	r.a.index.SetFiles(epoch, []dedup.File{file})
}

func TestAProfileThatAReleaseCountedIsADuplicate(t *testing.T) {
	r := newRig(t)
	r.commitBefore(dedup.Profiles, 7)
	r.at(1)
	r.addProfile(7, epoch, folded(t, "main 1", ""))
	r.want()
}

func TestASpanWithoutIDsThatTheFirstReleaseCountedIsADuplicate(t *testing.T) {
	key := make([]byte, 24) // no ids
	for _, field := range []uint64{uint64(epoch + second - 1000), uint64(epoch + second), xxh3.HashString(record.UnknownService)} {
		key = binary.LittleEndian.AppendUint64(key, field)
	}
	r := newRig(t)
	r.commitBefore(dedup.GroupOf(epoch+second), xxh3.Hash(append(key, 0)))
	r.at(3, sent{end: 1}, sent{end: 2})
	r.at(80)
	r.want("w0:t0:1")
}

func TestANewProfileWithAnIDThatAReleaseCountedCounts(t *testing.T) {
	testenv.KnownBug(t, "C13")
	r := newRig(t)
	r.commitBefore(dedup.Profiles, 7)
	r.at(300)
	if r.addProfile(7, epoch+300*second, folded(t, "main 1", "")); len(r.passed)+len(r.a.profiles) != 1 {
		t.Fatal("it was not taken")
	}
	if r.at(400); len(r.passed) != 1 {
		t.Error("it does not count")
	}
}
