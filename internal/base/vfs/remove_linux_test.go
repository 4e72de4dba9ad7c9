package vfs

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeletedFileIsFreedUnlessItCanStillBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, content := t.TempDir(), bytes.Repeat([]byte("0123456789"), freeStep/4)
		disk := OS(dir)
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		names := []string{"alone", "open", "linked"}
		for _, name := range names {
			check(os.WriteFile(filepath.Join(dir, name), content, 0o600))
		}
		open, err := disk.Open("open")
		check(err)
		defer open.Close()
		check(os.Link(filepath.Join(dir, "linked"), filepath.Join(dir, "backup")))
		for _, name := range names {
			check(disk.Remove(name))
			if _, err := disk.Open(name); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("opening %s: %v", name, err)
			}
		}
		time.Sleep(time.Hour)
		freeing.Lock()
		defer freeing.Unlock()
		if len(freeing.files) > 0 {
			t.Errorf("%d files keep their blocks", len(freeing.files))
		}
		got := make([]byte, len(content))
		if _, err := open.ReadAt(got, 0); err != nil || !bytes.Equal(got, content) {
			t.Errorf("the file that was open has changed: %v", err)
		}
		if got, err := ReadFile(disk, "backup"); err != nil || !bytes.Equal(got, content) {
			t.Errorf("the file that had another name has changed: %v", err)
		}
	})
}
