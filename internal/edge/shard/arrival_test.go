package shard

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
)

func TestBadClocksCountAtTheTimeInTheirFrame(t *testing.T) {
	r := newRig(t)
	r.a.begin(&position.Position{Time: epoch + 300*second}) // the first after an outage
	r.a.since, r.arrived = epoch+3*second, epoch+4*second
	r.feed([]sent{{1, 1, 0, 700}})
	r.addProfile(1, 0, []byte("a"))
	r.a.finish()
	if r.want("w0:a@4", "w0:t1:1"); r.spans[0].End != r.arrived {
		t.Errorf("the span is %+v", r.spans[0])
	}
}

func TestBadClocksKeepTheirArrivalWhileSetAside(t *testing.T) {
	const year = 365 * 86400
	r := newRig(t)
	r.at(1, sent{1, 1, 0, year})
	r.at(30)
	data, file := encoded(r.a.index.Seal(epoch), "f")
	file.Until = time.Hour
	err := dedup.ErrLater
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], err })
	r.a.index.SetFiles(epoch, []dedup.File{file})
	r.at(31, sent{2, 1, 0, year})
	r.at(50)
	aside, _ := r.a.deferred.take()
	r.at(55)
	err = nil
	r.a.index.SetFiles(epoch, []dedup.File{file})
	if err := r.a.resume(aside, record.AllPartitions()); err != nil {
		t.Fatal(err)
	}
	if r.want("w0:t1:1", "w0:t2:1"); r.spans[1].End != epoch+31*second {
		t.Errorf("the span is %+v", r.spans[1])
	}
}

func TestAProfileWithABadClockListsItsService(t *testing.T) {
	r, f := newRig(t), model.NewFitter(model.Config{})
	r.at(30)
	for i, end := range []int64{epoch - 25*3600*second, epoch + 3600*second, epoch - 23*3600*second, 0} {
		service := []string{"behind", "ahead", "late", "undated"}[i]
		p, err := stacks.ParseFolded([]byte("main;work 30"), stacks.Meta{Labels: map[string]string{"service_name": service}})
		if err = cmp.Or(err, f.AddProfile(p.Body, epoch)); err != nil {
			t.Fatal(err)
		}
		r.addProfile(uint64(i+1), end, p.Body)
	}
	for _, service := range r.clocks {
		f.MarkBadClock(service)
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	if m, err := model.Open(file); err != nil || !slices.Equal(m.Summary().BadClocks, []string{"ahead", "behind"}) || len(m.Summary().Windows[0].Coarsened) > 0 {
		t.Errorf("%+v, %v", m.Summary(), err)
	}
}
