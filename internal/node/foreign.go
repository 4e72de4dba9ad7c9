package node

import (
	"cmp"
	"log/slog"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/node/store"
)

// Release 732badbd had no stamps, but named its authority in each segment's id and each stored file's label.
// A stamp speaks for the whole folder, so the files of another authority must leave before the upgrade writes it.

// foreign reports whether a file names another authority.
func (d dataFolders) foreign(file string) bool {
	if path.Dir(file) == "store" {
		return cmp.Or(store.AuthorityOf(d.disk, file), d.authority) != d.authority
	}
	parts := strings.Split(path.Base(file), "_")
	return path.Dir(file) == "segments" && len(parts) == 3 && parts[1] != strconv.FormatUint(xxh3.HashString(d.authority+"/"+d.cfg.Region)>>32, 36)
}

// moveForeign takes the foreign ones of some files of a folder out of use.
func (d dataFolders) moveForeign(folder string, files []string, foreign func(string) bool) error {
	files = slices.DeleteFunc(files, func(file string) bool { return !foreign(file) })
	if len(files) == 0 {
		return nil
	}
	to := folder + ".foreign"
	slog.Error("Files of another installation or group are set aside. If they are this node's own from before an upgrade, stop it and move them back",
		"folder", filepath.Join(d.cfg.DataDir, folder), "files", len(files), "moved_to", to)
	err := d.disk.MkdirAll(to)
	for _, file := range files {
		err = cmp.Or(err, d.disk.Rename(file, path.Join(to, path.Base(file))))
	}
	return cmp.Or(err, d.disk.SyncDir(to), d.disk.SyncDir(folder))
}
