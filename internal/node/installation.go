package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/pki"
)

// A group that has lost its etcd data recovers from whatever files it finds, and every installation
// gives its nodes and regions the same names. So each data folder holds a stamp: a file whose name
// says which installation and group the folder belongs to. The name counts, and not the content.
// Damage therefore cannot change a stamp, and a folder that was copied over another has two.

const (
	stampPrefix = "installation-"
	stampText   = "The name of this file says which tracefold installation and group own this folder. Do not remove it.\n"

	coordFolder = "coord"
)

// dataFolders is the folders of one node's data directory.
type dataFolders struct {
	disk      vfs.FS
	cfg       config.Node
	stamp     string   // the name of the file that each must have
	unstamped []string // the folders that have files, but do not say whose
	upgrading bool     // the directory is of a release without stamps
	authority string   // the key id of this node's
}

// names lists the folders. That of coord is last, so that its stamp shows that all were stamped.
func (d dataFolders) names() []string {
	if d.cfg.Role == pki.Edge {
		return []string{"store", "segments", "ring", coordFolder}
	}
	return []string{"store", coordFolder}
}

// list returns the names of a folder's stamps, and of its other files.
func (d dataFolders) list(folder string) (stamps, others []string, _ error) {
	files, err := d.disk.List(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, f := range files {
		switch {
		case f.Dir || strings.HasSuffix(f.Name, vfs.TempSuffix) || strings.HasPrefix(f.Name, ownerNotePrefix): // such as lost+found
		case strings.HasPrefix(f.Name, stampPrefix):
			stamps = append(stamps, f.Name)
		default:
			others = append(others, f.Name)
		}
	}
	return stamps, others, err
}

// checkFolders fails if a data folder belongs to another installation or group.
//
// A configuration from an earlier release names no installation. The node then keeps the
// id in its coord folder, which starts as the key id of its authority.
func checkFolders(disk vfs.FS, cfg config.Node, authority string) (dataFolders, error) {
	d := dataFolders{disk: disk, cfg: cfg, authority: authority}
	stamps, others, err := d.list(coordFolder)
	if err != nil {
		return d, err
	}
	remembered := ""
	if len(stamps) > 0 {
		remembered, _ = parseStamp(stamps[0])
	}
	d.stamp = stampPrefix + cmp.Or(cfg.Installation, remembered, authority) + "@" + strings.TrimSuffix(cfg.Role+"-"+cfg.Region, "-")
	d.upgrading = len(stamps) == 0 && (slices.Contains(others, "state") || cfg.Installation == "")

	for _, folder := range d.names() {
		stamps, others, err := d.list(folder)
		if err != nil {
			return d, err
		}
		if i := slices.IndexFunc(stamps, func(s string) bool { return s != d.stamp }); i >= 0 {
			return d, d.refusal(folder, stamps[i])
		}
		// The voters judge a coord folder by its content, also without a stamp.
		if len(stamps) == 0 && len(others) > 0 && folder != coordFolder {
			d.unstamped = append(d.unstamped, folder)
		}
	}
	return d, nil
}

func parseStamp(name string) (installation, group string) {
	installation, group, _ = strings.Cut(strings.TrimPrefix(name, stampPrefix), "@")
	return installation, group
}

func (d dataFolders) refusal(folder, stamp string) error {
	theirs, theirGroup := parseStamp(stamp)
	ours, ourGroup := parseStamp(d.stamp)
	at := filepath.Join(d.cfg.DataDir, folder)
	if theirs == ours {
		return fmt.Errorf("%s holds the data of another group, %s, and this node is in %s; give it its own directory, or an empty one", at, theirGroup, ourGroup)
	}
	return fmt.Errorf("%s holds the data of another installation, %s, and this node's is %s; give it its own directory, or an empty one. "+
		"If all its data is meant to be used here, as after a second `tracefold init`, set `installation: %[2]s` in its configuration", at, theirs, ours)
}

// open readies the folders for use. Call it once the group has accepted the directory. The store judges its own files.
func (d dataFolders) open(cluster *coord.Cluster, holdings func() ([]coord.Holding, error)) (*owners, error) {
	if err := d.adopt(holdings); err != nil {
		return nil, err
	}
	o, err := d.followOwners(cluster)
	if err != nil {
		return nil, err
	}
	if _, files, err := d.list("segments"); !slices.ContainsFunc(files, o.ofAnotherOwner) {
		return o, err
	}
	files, _, err := d.unlisted("segments", holdings)
	return o, cmp.Or(err, d.moveForeign("segments", files, o.ofAnotherOwner))
}

// adopt stamps the folders.
func (d dataFolders) adopt(holdings func() ([]coord.Holding, error)) error {
	for _, folder := range d.unstamped {
		if err := d.vet(folder, holdings); err != nil {
			return err
		}
	}
	for _, folder := range d.names() {
		if err := cmp.Or(d.disk.MkdirAll(folder), d.stampFolder(folder)); err != nil {
			return fmt.Errorf("stamping %s: %w", filepath.Join(d.cfg.DataDir, folder), err)
		}
	}
	return nil
}

// vet leaves only the node's own files in an unstamped folder.
// Files have random names, so the folder is the node's own if the group lists any of them.
func (d dataFolders) vet(folder string, holdings func() ([]coord.Holding, error)) error {
	files, anyListed, err := d.unlisted(folder, holdings)
	switch {
	case err == nil && d.upgrading:
		return d.moveForeign(folder, files, d.foreign)
	case err != nil || anyListed:
		return err
	}
	return d.setAside(folder)
}

// unlisted returns the paths of a folder's files that the group does not list, and whether it has others.
func (d dataFolders) unlisted(folder string, holdings func() ([]coord.Holding, error)) (files []string, anyListed bool, _ error) {
	all, err := holdings()
	_, names, listErr := d.list(folder)
	if err = cmp.Or(err, listErr); err != nil {
		return nil, false, err
	}
	listed := map[string]bool{}
	for _, h := range all {
		listed[h.File] = true
	}
	for _, name := range names {
		if file := path.Join(folder, name); !listed[file] {
			files = append(files, file)
		}
	}
	return files, len(files) < len(names), nil
}

// setAside takes a folder of unknown origin out of use. The group lists none of its files, so it needs
// them only if etcd has lost data. With one voter that takes just one fault, so such a group must ask.
func (d dataFolders) setAside(folder string) error {
	at := filepath.Join(d.cfg.DataDir, folder)
	if len(d.cfg.Voters) == 1 {
		return fmt.Errorf("%s has files but no stamp, so it may be another installation's; empty it, or if it is this node's own, create the file %s in it", at, d.stamp)
	}
	to := fmt.Sprintf("%s.unstamped-%d", folder, time.Now().UnixMilli())
	slog.Error("A folder has files but no stamp, so it may be another installation's. It is set aside, and the node goes on without it",
		"folder", at, "moved_to", to, "missing_stamp", d.stamp)
	return cmp.Or(d.disk.Rename(folder, to), d.disk.SyncDir("."))
}

// stampFolder gives a folder its stamp, unless it has it. Calls may overlap, as the content does not count.
func (d dataFolders) stampFolder(folder string) error {
	name := path.Join(folder, d.stamp)
	f, err := d.disk.Open(name)
	if err == nil {
		return f.Close()
	}
	if !errors.Is(err, fs.ErrNotExist) { // a stamp need not be readable
		return nil
	}
	if f, err = d.disk.Create(name); err != nil {
		return err
	}
	_, _ = f.Write([]byte(stampText)) // a full disk may refuse it
	return errors.Join(f.Close(), d.disk.SyncDir(folder))
}

// stampingDisk creates a file in a data folder only beside the stamp, which may have been deleted while the node ran.
type stampingDisk struct {
	vfs.FS
	folders dataFolders
}

func (d stampingDisk) Create(name string) (vfs.File, error) {
	if folder := path.Dir(name); slices.Contains(d.folders.names(), folder) {
		if err := d.folders.stampFolder(folder); err != nil {
			return nil, err
		}
	}
	return d.FS.Create(name)
}
