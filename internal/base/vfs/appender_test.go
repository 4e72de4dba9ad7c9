package vfs

import (
	"bytes"
	"testing"
)

// refusing is a file on a file system without direct writes.
type refusing struct{ File }

func (refusing) Direct() {}

func TestAnAppenderLeavesItsBytesThenZerosThenTheTrailer(t *testing.T) {
	for name, c := range map[string]struct {
		disk FS
		wrap func(File) File
	}{
		"os":      {OS(t.TempDir()), func(f File) File { return f }},
		"refused": {OS(t.TempDir()), func(f File) File { return refusing{f} }},
		"mem":     {NewMem(), func(f File) File { return f }},
	} {
		f, want := must(c.disk.Create("f")), []byte("start")
		a := NewAppender(c.wrap(f), want)
		for i, n := range []int{1, Block - 9, 3, 0, Block, 300 * Block, 5} {
			more := bytes.Repeat([]byte{byte(i + 1)}, n)
			copy(a.Extend(n), more)
			check(t, a.Flush([]byte("end")))
			want = append(want, more...)
			got := must(ReadFile(c.disk, "f"))
			if rest, ok := bytes.CutPrefix(got, want); !ok || len(got)%Block != 0 || string(bytes.TrimLeft(rest, "\x00")) != "end" {
				t.Fatalf("%s: after %d bytes the file has %d, or others", name, len(want), len(got))
			}
		}
		check(t, f.Close())
	}
}

// To the kernel this is like a disk whose blocks are larger than ours.
func TestADirectWriteThatIsRefusedGoesThroughThePageCache(t *testing.T) {
	disk := OS(t.TempDir())
	f := must(disk.Create("f"))
	defer f.Close()
	f.Direct()
	must(f.WriteAt([]byte("odd"), 1))
	if got := string(must(ReadFile(disk, "f"))); got != "\x00odd" {
		t.Errorf("read %q", got)
	}
}

func TestDirectReadsGiveWhatWasWrittenAtAnyOffset(t *testing.T) {
	want := bytes.Repeat([]byte("0123456"), SyncEvery/3)
	f, err := OS(t.TempDir()).Create("f")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := WriteDirect(f, want); err != nil {
		t.Fatal(err)
	}
	var r DirectReader
	for _, offset := range []int{0, 17, Block, len(want) - Block - 1, len(want) - 1, len(want)} {
		for _, n := range []int{1, Block, SyncEvery + 1} {
			end := min(offset+n, len(want))
			if got, err := r.Read(f, int64(offset), n); !bytes.Equal(got, want[offset:end]) || (err == nil) != (end == offset+n) {
				t.Errorf("%d bytes at %d: got %d, and %v", n, offset, len(got), err)
			}
		}
	}
}
