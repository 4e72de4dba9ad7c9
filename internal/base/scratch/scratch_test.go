package scratch

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
)

func random(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b) // which never fails
	return b
}

func roomy() int64 { return 1 << 40 }

func requireBytes(t *testing.T, p Piece, want []byte) {
	t.Helper()
	if got, err := p.Bytes(); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes for %d: %v", len(got), len(want), err)
	}
}

func TestWhatPassesTheMemoryGoesToTheDiskUntilItsLastReaderEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := New(disk, 1000, roomy)
		f, small, large := s.NewFile(), random(900), random(3*blockBytes+5)
		all := Content{f.Put(small), f.Put(large), f.Put(small), f.Put(nil)}
		if synctest.Wait(); s.OnDisk() != int64(len(large)+len(small)) || f.OnDisk() != s.OnDisk() {
			t.Errorf("%d bytes are on the disk", s.OnDisk())
		}
		for _, r := range [][2]int{{0, len(large)}, {1, blockBytes}, {blockBytes - 1, 2*blockBytes + 1}, {len(large) - 1, len(large)}, {7, 7}} {
			requireBytes(t, all[1].Slice(r[0], r[1]), large[r[0]:r[1]])
		}
		r := all.Open()
		f.Close()
		if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, bytes.Join([][]byte{small, large, small}, nil)) {
			t.Errorf("read %d bytes of %d: %v", len(got), all.Len(), err)
		}
		_ = r.Close() // which never fails
		if _, err := all[1].Bytes(); !errors.Is(err, ErrLost) || errors.Is(err, ErrDamaged) {
			t.Errorf("a piece that was given up: %v", err)
		}
		s.NewFile().Put(small) // the memory is free again
		if synctest.Wait(); s.OnDisk() != 0 || len(disk.Files()) > 0 {
			t.Errorf("%d bytes are left, in %v", s.OnDisk(), disk.Files())
		}
	})
}

func TestDataStaysInMemoryIfTheDiskCannotTakeIt(t *testing.T) {
	for name, spoil := range map[string]func(*vfs.Mem, *Space){
		"its room is needed": func(_ *vfs.Mem, s *Space) { s.room = func() int64 { return 10 } },
		"it is full":         func(disk *vfs.Mem, _ *Space) { disk.SetCapacity(10) },
		"it fails":           func(disk *vfs.Mem, _ *Space) { disk.SetFault(func(vfs.Op, string) error { return syscall.EIO }) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, data := vfs.NewMem(), random(100)
				s := New(disk, 0, roomy)
				spoil(disk, s)
				p := s.NewFile().Put(data)
				if synctest.Wait(); s.OnDisk() != 0 {
					t.Errorf("%d bytes are on the disk", s.OnDisk())
				}
				requireBytes(t, p, data)
			})
		})
	}
}

func TestDamageIsFoundAndTheSecondTryStaysInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, data := vfs.NewMem(), random(2*blockBytes)
		s := New(disk, 0, roomy)
		p := s.NewFile().Put(data)
		synctest.Wait()
		file, err := disk.Append(disk.Files()[0])
		if err == nil {
			_, err = file.WriteAt([]byte{^data[blockBytes]}, blockBytes)
		}
		if err != nil {
			t.Fatal(err)
		}
		requireBytes(t, p.Slice(0, blockBytes), data[:blockBytes])
		if _, err := p.Bytes(); !errors.Is(err, ErrDamaged) {
			t.Errorf("a damaged piece: %v", err)
		}
		again := s.NewFile()
		again.Put(data)
		if synctest.Wait(); again.OnDisk() != 0 {
			t.Error("it trusts the disk again at once")
		}
		if err := New(disk, 0, roomy).Clear(); err != nil || len(disk.Files()) > 0 {
			t.Errorf("a restart leaves %v: %v", disk.Files(), err)
		}
	})
}

func TestAHungReadLosesItsDataAndASlowOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, data := vfs.NewMem(), random(100)
		s := New(disk, 0, roomy)
		p := s.NewFile().Put(data)
		synctest.Wait()
		readsTake := func(d time.Duration) {
			disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpRead {
					time.Sleep(d)
				}
				return nil
			})
		}
		readsTake(readWithin - time.Second)
		requireBytes(t, p, data)
		readsTake(3 * distrustFor)
		began := time.Now()
		for range 2 {
			if _, err := p.Bytes(); !errors.Is(err, ErrDamaged) || time.Since(began) != readWithin {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		for _, answered := range []bool{false, true} {
			time.Sleep(2 * distrustFor)
			f := s.NewFile()
			f.Put(data)
			if synctest.Wait(); (f.OnDisk() > 0) != answered {
				t.Errorf("%d bytes were written; the disk had answered: %v", f.OnDisk(), answered)
			}
		}
	})
}
