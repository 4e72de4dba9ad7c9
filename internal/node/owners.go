package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"tracefold/internal/node/coord"
)

// A stamp speaks for a folder, so each segment and each labelled file also names its owner: a hash of the stamp of the node
// that wrote it. The nodes of one group can have different stamps, if their configurations name no installation. So each tells
// the others its own, and they note it on their disks, as they need it most once etcd's data is lost.

const (
	ownerKeyPrefix = "owner/"
	// A note is an empty file. Its name has the node's own hash too, so it says nothing in another installation's folder.
	ownerNotePrefix, ownerNoteFolder = "owner-", "store"
)

// owners is those whose files a node takes for its group's.
type owners struct {
	stamp, own string
	known      sync.Map
}

func ownerOf(stamp string) string { return strconv.FormatUint(xxh3.HashString(stamp)>>32, 36) }

// Installation returns the id of this node's installation. It may be empty in a simulation.
func (e Env) Installation() string {
	installation, _ := parseStamp(cmp.Or(e.owners, new(owners)).stamp)
	return cmp.Or(installation, e.Config.Installation)
}

// Owns reports whether some node of the group has had an id for its installation.
func (e Env) Owns(installation string) bool {
	o := cmp.Or(e.owners, new(owners))
	_, group := parseStamp(o.stamp)
	return o.has(ownerOf(stampPrefix + installation + "@" + group))
}

func (o *owners) has(owner string) bool {
	_, ok := o.known.Load(owner)
	return ok || owner == o.own
}

// followOwners returns the owners that the node and its group know of, and keeps them up to date while it is a member.
func (d dataFolders) followOwners(cluster *coord.Cluster) (*owners, error) {
	ctx, o := cluster.Context(), &owners{stamp: d.stamp, own: ownerOf(d.stamp)}
	note := ownerNotePrefix + o.own + "-"
	files, err := d.disk.List(ownerNoteFolder)
	if err != nil {
		return nil, err
	}
	tell := []coord.Op{coord.Put(ownerKeyPrefix+o.own, []byte{1})}
	for _, f := range files {
		if owner, ok := strings.CutPrefix(f.Name, note); ok {
			o.known.Store(owner, nil)
			tell = append(tell, coord.Put(ownerKeyPrefix+owner, []byte{1}))
		}
	}
	listed, done := context.WithCancel(ctx)
	go cluster.Watch(ctx, ownerKeyPrefix, func(_ bool, changed []coord.Entry) {
		for _, e := range changed {
			owner := strings.TrimPrefix(e.Key, ownerKeyPrefix)
			if o.known.Store(owner, nil); owner == o.own {
				defer done()
			} else if err := d.createEmpty(path.Join(ownerNoteFolder, note+owner)); err != nil {
				slog.Warn("Cannot note that another node of the group has a different stamp. The next start tries again", "err", err)
			}
		}
	})
	err = untilDone(ctx, func() error { _, err := cluster.Txn(ctx, nil, tell...); return err })
	<-listed.Done()
	return o, errors.Join(err, ctx.Err())
}

func (d dataFolders) createEmpty(name string) error {
	f, err := d.disk.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), d.disk.SyncDir(path.Dir(name)))
}

// ofAnotherOwner reports whether a segment's file names an owner that is not the group's.
func (o *owners) ofAnotherOwner(file string) bool {
	writer, _, _ := strings.Cut(path.Base(file), "-")
	_, owner, named := strings.Cut(writer, "@")
	return named && !o.has(owner)
}
