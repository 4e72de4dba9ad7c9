package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"path"
	"slices"
	"strconv"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

// These let a benchmark fill an hour without applying 720 models.

// Settled reports whether the owners have no block or join left to make.
func (v *View) Settled() bool {
	return !slices.ContainsFunc(v.Regions, func(r *Region) bool { return v.dueJoin(r) || len(r.due()) > 0 })
}

// CopyOf returns the path of a stored file on a disk. It goes by the name's record, as two files can have the same content.
func (l *Ledger) CopyOf(ctx context.Context, name string, disk *vfs.Mem) string {
	e, _ := l.cluster.Get(ctx, "store/file/"+name)
	for _, file := range disk.Files() {
		id, _ := strconv.ParseUint(path.Base(file), 16, 64)
		if bytes.Contains(e.Value, binary.LittleEndian.AppendUint64(nil, id)) {
			return file
		}
	}
	return ""
}

// Own does the work of a region's owner under a fence of the test's choice.
func (l *Ledger) Own(ctx context.Context, region string, fence coord.Cond) { l.own(ctx, region, fence) }
