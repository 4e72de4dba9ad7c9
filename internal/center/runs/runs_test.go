package runs

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/node/coord"
)

func TestAFloodOfQueriesLeavesABoundedNumberOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv, log := coord.NewMem(1).Join(t.Context(), coord.Member{Name: "a"}), New(time.Second)
		go log.Share(t.Context(), kv, "a")
		for i := range 8000 {
			log.Add(fmt.Sprint(i), Run{time.Now(), ledger.Moment{At: time.Now()}})
			time.Sleep(time.Millisecond)
		}
		if keys, err := kv.List(t.Context(), prefix); err != nil || len(keys) < batchesPerWindow || len(keys) > batchesPerWindow*sharedWindows+2 {
			t.Errorf("etcd has %d keys: %v", len(keys), err)
		}
	})
}
