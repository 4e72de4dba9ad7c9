package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// BenchmarkSyncBeside times a segment's synced writes while the disk does a window's other work. TMPDIR must be on that disk.
func BenchmarkSyncBeside(b *testing.B) {
	const files, megabytes = 12, 128
	dir, data := b.TempDir(), make([]byte, 1<<20)
	disk := OS(dir)
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	write := func(early bool) func() {
		return func() {
			for i := range files {
				f, err := disk.Create(fmt.Sprint(i))
				check(err)
				for range megabytes {
					_, err = f.Write(data)
					if check(err); early {
						f.WriteBack()
					}
					time.Sleep(4 * time.Millisecond)
				}
				defer f.Close()
				defer func() { check(f.Sync()) }() // as the kernel would after 30 s
			}
		}
	}
	removeAll := func(remove func(string) error) func() {
		return func() {
			for i := range files {
				check(remove(filepath.Join(dir, fmt.Sprint(i))))
			}
			time.Sleep(4 * time.Second)
		}
	}
	for i, work := range []func(){write(false), removeAll(os.Remove), write(true), removeAll(remove)} {
		f, err := disk.Create("segment")
		check(err)
		out, done := NewAppender(f, nil), make(chan bool, 1)
		go func() { work(); done <- true }()
		var took []time.Duration
		for due := time.Now(); len(done) == 0; time.Sleep(time.Until(due)) {
			out.Extend(128 << 10)
			check(out.Flush(nil))
			check(f.Sync())
			for ; time.Since(due) > 0; due = due.Add(15 * time.Millisecond) { // every beat that it held up counts
				took = append(took, time.Since(due))
			}
		}
		check(f.Close())
		slices.Sort(took)
		b.Logf("%s: p90 %v, p99 %v, longest %v", [...]string{"written late", "deleted at once", "written early", "deleted slowly"}[i],
			took[len(took)*9/10], took[len(took)*99/100], took[len(took)-1])
	}
}
