package shard

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
)

func TestRecordsWaitAsideWhileTheirFingerprintsAreAway(t *testing.T) {
	r := newRig(t)
	r.at(1, sent{1, 1, 0, 1})
	r.at(30)
	r.addProfile(7, epoch, []byte("counted"))
	sealed := r.a.index.Seal(epoch)
	sealed.MostProfiles = 1
	data, file := encoded(sealed, "f")
	file.Until = time.Hour
	away := true
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) {
		if away {
			return nil, dedup.ErrLater
		}
		return data[offset:][:size], nil
	})
	r.a.index.SetFiles(epoch, []dedup.File{file})
	r.want("w0:t1:1", "w0:counted@0")

	r.at(31, sent{1, 1, 0, 1}, sent{2, 1, 0, 1}, sent{2, 2, 1, 31}) // a resend, and a trace with a late span
	r.addProfile(7, epoch, []byte("counted"))
	r.addProfile(8, epoch, []byte("new"))
	r.at(50)
	r.want("w0:new@0", "w0:t2:1")
	aside, arrivals := r.a.deferred.take()
	if !slices.Equal(arrivals, []int64{epoch + 30*second}) || r.a.duplicates != 0 {
		t.Fatalf("arrivals %v, and %d spans are called duplicates before they are checked", arrivals, r.a.duplicates)
	}

	resume := func(file []byte, partitions record.PartitionSet) {
		if err := r.a.resume(file, partitions); err != nil {
			t.Fatal(err)
		}
	}
	resume(aside, record.AllPartitions()) // too soon
	aside, _ = r.a.deferred.take()
	away = false
	r.a.index.SetFiles(epoch, []dedup.File{file})
	resume(aside, record.PartitionSet{})
	r.want()
	resume(aside, record.AllPartitions())
	r.want("w0:t2:1")
	if last := r.spans[len(r.spans)-1]; last.ID != 1 || last.End != epoch+second || r.a.duplicates != 1 {
		t.Errorf("it counted %+v, with %d duplicates", last, r.a.duplicates)
	}
}

func TestRecordsThatAreLeftInTheirSegmentsAreAllReadAgain(t *testing.T) {
	r := newRig(t)
	r.at(1, sent{1, 1, 0, 1})
	r.at(30)
	r.addProfile(7, epoch, []byte("counted"))
	_, file := r.a.index.Seal(epoch).Encode("f")
	file.Until, file.Profiles = time.Hour, nil
	r.a.index = dedup.NewIndex(func(string, int64, int) ([]byte, error) { return nil, dedup.ErrLater })
	r.a.index.SetFiles(epoch, []dedup.File{file})

	r.a.stretch = &stretch{Skip: Skip{"a", 10, 1}}
	r.at(31, sent{2, 1, 0, 1})
	r.a.stretch = &stretch{Skip: Skip{"a", 20, 2}}
	r.at(32, sent{3, 1, 0, 1})
	r.a.stretch = &stretch{Skip: Skip{"b", 30, 3}}
	r.at(33, sent{2, 2, 1, 1}) // more of the first trace
	r.a.stretch = &stretch{Skip: Skip{"c", 40, 4}}
	r.addProfile(8, epoch, folded(t, "main;a 1", ""))
	r.a.stretch = &stretch{Skip: Skip{"on time", 50, 5}}
	r.at(34, sent{2, 3, 1, 34})
	r.at(50)
	skips := r.a.deferred.leave()
	slices.SortFunc(skips, func(a, b Skip) int { return int(a.From - b.From) })
	if !slices.Equal(skips, []Skip{{"a", 10, 1}, {"b", 30, 3}, {"c", 40, 4}}) {
		t.Errorf("it leaves %v", skips)
	}
}

func TestAResultIsVoidOnlyIfItsTenureEndedBeforeTheCommit(t *testing.T) {
	st := &position.State{Next: 60, Issued: 5, Assignments: []position.Assignment{{ID: 4}}}
	for ref, want := range map[Ref]bool{
		{Assignment: 3, Window: 60}: true,
		{Assignment: 4, Window: 60}: false,
		{Assignment: 3, Window: 0}:  false, // it may be committed
		{Assignment: 6, Window: 60}: false, // st is out of date
	} {
		if ref.void(st) != want {
			t.Errorf("%+v: void is not %v", ref, want)
		}
	}
}
