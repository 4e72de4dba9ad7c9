package shard

import (
	"testing"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/span/record"
)

func TestBadClocksCountAtTheTimeInTheirFrame(t *testing.T) {
	r := newRig(t)
	r.a.begin(&cut.Cut{Time: epoch + 300*second}) // the first after an outage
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
	data, file := r.a.index.Seal(epoch).Encode("f")
	file.Until = time.Hour
	err := dedup.ErrLater
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], err })
	r.a.index.SetFiles(epoch, []dedup.File{file})
	r.at(31, sent{2, 1, 0, year})
	r.at(50)
	aside, _ := r.a.aside.take()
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
