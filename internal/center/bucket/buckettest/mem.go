package buckettest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/center/bucket"
)

// Mem is a bucket in memory. A share of its calls fail, of which half have their effect all the same.
type Mem struct {
	mu     sync.Mutex
	random *rand.Rand

	// Use these only within With.
	Objects map[string][]byte
	Reads   int
	Failing float64
	Full    bool // it refuses every Put
}

var errBucket = errors.New("the bucket fails")

// NewMem returns an empty bucket, whose failures a seed chooses.
func NewMem(seed uint64) *Mem {
	return &Mem{Objects: map[string][]byte{}, random: rand.New(rand.NewPCG(seed, 1))}
}

// With calls fn under the bucket's lock.
func (b *Mem) With(fn func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	fn()
}

// Fail sets the share of calls that fail.
func (b *Mem) Fail(share float64) { b.With(func() { b.Failing = share }) }

func (b *Mem) call(ctx context.Context, effect func()) (err error) {
	b.With(func() {
		if err = ctx.Err(); b.random.Float64() < b.Failing {
			err = errBucket
		}
		if err == nil || b.Failing < 1 && b.random.IntN(2) == 0 {
			effect()
		}
	})
	return err
}

// Create implements bucket.Bucket.
func (b *Mem) Create(ctx context.Context) error { return b.call(ctx, func() {}) }

// Put implements bucket.Bucket.
func (b *Mem) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(5 * time.Millisecond) // so that nodes die, and the ledger changes, during a round
	full := false
	if b.With(func() { full = b.Full }); full {
		return errBucket
	}
	return b.call(ctx, func() { b.Objects[name] = append([]byte{}, data...) })
}

// Delete implements bucket.Bucket.
func (b *Mem) Delete(ctx context.Context, name string) error {
	return b.call(ctx, func() { delete(b.Objects, name) })
}

// ReadAt implements bucket.Bucket.
func (b *Mem) ReadAt(ctx context.Context, name string, offset, n int64) (data []byte, _ error) {
	if err := b.call(ctx, func() { data, b.Reads = b.Objects[name], b.Reads+1 }); err != nil || data == nil {
		return nil, cmp.Or(err, bucket.ErrNoObject)
	}
	if data = data[min(offset, int64(len(data))):]; n >= 0 {
		data = data[:min(int(n), len(data))]
	}
	return bytes.Clone(data), nil
}

// List implements bucket.Bucket.
func (b *Mem) List(ctx context.Context, prefix string) (names []string, _ error) {
	err := b.call(ctx, func() {
		for name := range b.Objects {
			if strings.HasPrefix(name, prefix) {
				names = append(names, name)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}
