package coord

import (
	"context"
	"maps"
	"sync/atomic"
)

// Follow keeps a copy of the few keys under a prefix until ctx ends, and returns a function that gives the latest one.
// It waits for the first copy, so the function returns nil only if ctx ended before that. Callers must not change a copy.
func Follow(ctx context.Context, kv KV, prefix string) func() map[string][]byte {
	var latest atomic.Pointer[map[string][]byte]
	latest.Store(new(map[string][]byte))
	loaded, markLoaded := context.WithCancel(ctx)
	go func() {
		defer markLoaded()
		kv.Watch(ctx, prefix, func(all bool, changed []Entry) {
			next := map[string][]byte{}
			if !all {
				maps.Copy(next, *latest.Load())
			}
			for _, e := range changed {
				if next[e.Key] = e.Value; e.Value == nil {
					delete(next, e.Key)
				}
			}
			latest.Store(&next)
			markLoaded()
		})
	}()
	<-loaded.Done()
	return func() map[string][]byte { return *latest.Load() }
}
