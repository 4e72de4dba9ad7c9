package shard

import (
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/dedup"
)

// whole returns a fingerprint file that is in memory, in one piece.
func whole(content scratch.Content, file dedup.File) ([]byte, dedup.File) {
	data, _ := content.Bytes() // only a disk can fail
	return data, file
}
