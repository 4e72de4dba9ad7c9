package ledger

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tracefold/internal/center/sums"
)

// To sum a model, a node looks at earlier files, and does without those that it cannot read. Some may be only in the bucket.
// A delivery must not depend on that, so it waits for the bucket only briefly, and not at all once the bucket has been found slow.

const (
	// hurriedWait is the longest that one model waits for the bucket, in all.
	hurriedWait = 2 * time.Second
	// stalledFor is how long nothing in a hurry asks the bucket, after one read has taken half of that.
	stalledFor = time.Minute
)

var errHurry = errors.New("the bucket is too slow to wait for")

type waitedKey struct{}

// inAHurry returns a context whose reads of the bucket share hurriedWait.
func inAHurry(ctx context.Context) context.Context {
	return context.WithValue(ctx, waitedKey{}, new(atomic.Int64))
}

// awaitBucket makes one read of the bucket.
func (l *Ledger) awaitBucket(ctx context.Context, read func(context.Context) ([]byte, error)) ([]byte, error) {
	waited, hurried := ctx.Value(waitedKey{}).(*atomic.Int64)
	if !hurried {
		return read(ctx)
	}
	began, left := time.Now(), hurriedWait-time.Duration(waited.Load())
	if left <= 0 || began.UnixNano() < l.stalled.Load() {
		return nil, errHurry
	}
	ctx, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	data, err := read(ctx)
	took := time.Since(began)
	if waited.Add(int64(took)); took >= hurriedWait/2 {
		l.stalled.Store(time.Now().Add(stalledFor).UnixNano())
	}
	if err != nil && ctx.Err() != nil {
		err = errHurry
	}
	return data, err
}

// fetchFirst returns a reader for work that holds memory which deliveries need too. If the file is only in the bucket, it reads the first n bytes now.
func (l *Ledger) fetchFirst(ctx context.Context, f File, n int64) (sums.ReadFunc, error) {
	read := l.wholeReader(ctx, f)
	if !l.onlyInBucket(f) {
		return read, nil
	}
	data, err := read(0, n)
	return func(offset, n int64) ([]byte, error) {
		if offset+n > int64(len(data)) {
			return read(offset, n)
		}
		return data[offset : offset+n : offset+n], nil
	}, err
}
