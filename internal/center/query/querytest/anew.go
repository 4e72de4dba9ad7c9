package querytest

import (
	"maps"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
)

// Anew starts a center with no etcd data on a disk. Its regions go on with the chains that they delivered to c.
func (c *Center) Anew(disk vfs.FS, cfg ledger.Config) *Center {
	next := OnDisk(c.t, disk, cfg)
	maps.Copy(next.last, c.last)
	return next
}
