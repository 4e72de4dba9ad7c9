package segment

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
)

// appending returns a new copy on disk, and a function that appends one frame to it as a stream does.
func appending(t *testing.T, disk vfs.FS) (*localCopy, func(size int) error) {
	t.Helper()
	h := newHolder(disk, Options{}.withDefaults())
	err := h.load()
	c, _ := h.add(sampleID)
	f, createErr := c.create()
	if err = errors.Join(err, createErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	out := vfs.NewAppender(f, appendMark(nil, fileFormat, 0))
	return c, func(size int) error {
		frame := out.Extend(frameHeader + size)
		copy(frame[frameHeader:], strings.Repeat("x", size))
		sealFrame(sampleID, c.synced, frame)
		return c.append(f, out, frame)
	}
}

// recovered is what a restarted node says of the copy once it has scanned it.
func recovered(t *testing.T, disk vfs.FS) copyState {
	t.Helper()
	h := newHolder(disk, Options{}.withDefaults())
	err := h.load()
	state, fenceErr := h.fence(t.Context(), sampleID)
	if err = errors.Join(err, fenceErr); err != nil {
		t.Fatal(err)
	}
	return state
}

// Wherever power cuts a write, all that was confirmed is there, and no more is claimed than is there.
func TestATornWriteLeavesNoDoubt(t *testing.T) {
	for seed := range uint64(6000) {
		disk := vfs.NewMem()
		c, add := appending(t, disk)
		if err := errors.Join(add(int(seed*7%9000)), add(int(seed*13%5000))); err != nil {
			t.Fatal(err)
		}
		sound := seed % 2 // syncs: that of the frames comes before that of the header
		disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpSync && sound == 0 {
				disk.Crash(seed)
			} else if op == vfs.OpSync {
				sound--
			}
			return nil
		})
		if add(int(seed*31%12000)) == nil {
			t.Fatal("confirmed a frame after the crash")
		}
		disk.SetFault(nil)
		if got := recovered(t, disk); got.Intact < c.synced || got.Claim != got.Intact || !got.Proven {
			t.Fatalf("seed %d: confirmed %d, recovered %+v", seed, c.synced, got)
		}
	}
}

const sector = 512

func TestABlankSectorBeforeTheLastWriteIsDamage(t *testing.T) {
	disk := vfs.NewMem()
	c, add := appending(t, disk)
	err := errors.Join(add(3000), add(3000), add(3000))
	disk.Crash(0)
	f, openErr := disk.Append(c.path())
	if err = errors.Join(err, openErr); err == nil {
		_, err = f.WriteAt(make([]byte, sector), 2*sector)
	}
	if got := recovered(t, disk); err != nil || got.Intact != 0 || got.Claim < c.synced {
		t.Errorf("confirmed %d, recovered %+v, error %v", c.synced, got, err)
	}
}

// The reads go through the page cache, and the writes past it.
func TestARealFileIsReadWhileItGrows(t *testing.T) {
	disk := vfs.OS(t.TempDir())
	c, add := appending(t, disk)
	for i := range 40 {
		err := add(i * i * i)
		for _, readErr := range c.read(0, c.synced) {
			err = errors.Join(err, readErr)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if got := recovered(t, disk); got != (copyState{Intact: c.synced, Claim: c.synced, Proven: true, Final: true}) {
		t.Errorf("confirmed %d, recovered %+v", c.synced, got)
	}
}

func TestNewFramesAreReadFromMemoryForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		c, add := appending(t, disk)
		c.h.opts.Remember = 2500
		const size = frameHeader + 1000
		if err := errors.Join(add(1000), add(1000), add(1000)); err != nil {
			t.Fatal(err)
		}
		read := func(from int64) (all []byte, err error) {
			for run, runErr := range c.h.runs(t.Context(), sampleID, from, 3*size) {
				all, err = slices.Concat(all, run), runErr
			}
			return all, err
		}
		want, err := read(0) // the first frame from the disk
		disk.SetFault(func(vfs.Op, string) error { return syscall.EBUSY })
		if got, memoryErr := read(size); err != nil || memoryErr != nil || len(want) != 3*size || !bytes.Equal(got, want[size:]) {
			t.Errorf("read %d bytes and then %d: %v, %v", len(want), len(got), err, memoryErr)
		}
		if _, err := read(0); err == nil {
			t.Error("remembered more than the limit")
		}
		time.Sleep(2 * rememberFor)
		if _, err := read(2 * size); err == nil || c.h.recent.Load() != 0 {
			t.Errorf("%d bytes are still remembered", c.h.recent.Load())
		}
	})
}
