package query_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/bucket"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

type countedBucket struct {
	bucket.Bucket
	reads atomic.Int64
}

func (b *countedBucket) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	b.reads.Add(1)
	return b.Bucket.ReadAt(ctx, name, offset, n)
}

// D143
func TestAQueryOfAllServicesReadsAModelFromTheBucketInFewRequests(t *testing.T) {
	const services = 300
	var traces []querytest.Trace
	for i := range uint64(services) {
		trace := querytest.Call(i+1, "op", at(0).Add(time.Second), time.Millisecond, span.StatusError)
		for j := range trace.Spans {
			trace.Spans[j].Op = span.NewOp(fmt.Sprint("service", i), "op", trace.Spans[j].Op.Kind)
		}
		traces = append(traces, trace)
	}
	file := querytest.Fit(t, time.Minute, traces...)
	synctest.Test(t, func(t *testing.T) {
		cfg, b := querytest.Within(ledger.Limits{CacheBytes: 1}), &countedBucket{Bucket: buckettest.NewMem(1)}
		cfg.Bucket = b
		c := querytest.New(t, cfg)
		time.Sleep(time.Minute)
		c.Deliver("r0", spool.Window{Start: at(0), Model: file})
		time.Sleep(5 * time.Minute)
		b.reads.Store(0)
		rows, _, err := query.Models(t.Context(), c.Engine, query.Filter{}, func() *int { return new(int) }, func(rows *int, m query.Model) error {
			for i := range services {
				s, err := m.Service(fmt.Sprint("service", i))
				if err != nil {
					return err
				}
				own, err := s.Rows()
				if *rows += len(own); err != nil {
					return err
				}
			}
			return nil
		})
		if reads := b.reads.Load(); err != nil || *rows < services || reads == 0 || reads > 3 {
			t.Errorf("it took %d requests: %v", reads, err)
		}
	})
}
