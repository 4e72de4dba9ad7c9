package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCollectorHasRoomWhileTheWholeLimitIsLive(t *testing.T) {
	const limit = 512 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go restrainCollector(ctx, limit)
		limitNow := func() int64 {
			runtime.GC()
			time.Sleep(1500 * time.Millisecond)
			return debug.SetMemoryLimit(-1)
		}
		live := make([]byte, limit) // which is never touched
		if got := limitNow(); got < limit+limit/10 {
			t.Errorf("the limit is %d with %d live", got, len(live))
		}
		if runtime.KeepAlive(live); limitNow() != limit {
			t.Error("the limit stays raised")
		}
	})
}
