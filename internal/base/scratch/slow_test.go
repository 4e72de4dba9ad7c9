package scratch

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
)

func TestASlowDiskIsWaitedForAndAHungOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, moves := vfs.NewMem(), make(chan struct{})
		disk.SetFault(func(vfs.Op, string) error { <-moves; return nil })
		s := New(disk, 1000, roomy)
		f := s.NewFile()
		defer f.Close()
		for range 3 {
			f.Put(random(900))
		}
		if time.Sleep(hungAfter / 2); !s.Behind() || s.Room() == 0 {
			t.Error("a slow disk is not waited for")
		}
		if time.Sleep(hungAfter); s.Behind() || s.Room() > 0 || f.InMemory() != 2700 {
			t.Error("a hung disk is relied on")
		}
		close(moves)
		if synctest.Wait(); s.Behind() || s.Room() == 0 || f.InMemory() != 900 {
			t.Errorf("once the disk has moved, %d bytes are in memory", f.InMemory())
		}
	})
}
