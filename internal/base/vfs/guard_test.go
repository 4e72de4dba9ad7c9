package vfs

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsToAHungDiskDoNotPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, thaw := NewMem(), make(chan struct{})
		disk := Guard(mem)
		if err := WriteAtomic(disk, "old", []byte("x")); err != nil {
			t.Fatal(err)
		}
		var hung atomic.Int64
		mem.SetFault(func(op Op, _ string) error {
			if op == OpSync {
				hung.Add(1)
				<-thaw
			}
			return nil
		})
		for i := range 1000 {
			go WriteAtomic(disk, fmt.Sprint(i)) //nolint:errcheck // its caller has given up
			time.Sleep(time.Second)
		}
		if n := hung.Load(); n > 100 {
			t.Errorf("%d calls hang", n)
		}
		if _, err := ReadFile(disk, "old"); err != nil {
			t.Error("a read failed as writes hang:", err)
		}
		if _, err := disk.List("."); errors.Is(err, ErrHung) {
			t.Error(err)
		}
		close(thaw)
		synctest.Wait()
		if err := WriteAtomic(disk, "new"); err != nil {
			t.Error(err)
		}
	})
}
