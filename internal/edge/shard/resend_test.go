package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
)

// The files have more blocks than the index keeps, so resends in any order would read each many times.
func TestScatteredResendsReadEachBlockOnce(t *testing.T) {
	const windows, seconds = 3, 4000 // each file gets a block for every 4.3 s
	r, stored, reads := newRig(t), map[string][]byte{}, 0
	var all []sent
	var files []dedup.File
	for w := range int64(windows) {
		for s := range int64(seconds) {
			all = append(all, sent{uint64(len(all) + 1), 2, 1, -s})
		}
		r.at(w+1, all[len(all)-seconds:]...)
		r.a.finish()
		data, file := encoded(r.a.index.Seal(w), fmt.Sprint(w))
		file.Until = time.Hour
		stored[file.Name], files = data, append(files, file)
	}
	r.a.index = dedup.NewIndex(func(name string, offset int64, size int) ([]byte, error) {
		reads++
		return stored[name][offset:][:size], nil
	})
	r.a.index.SetFiles(epoch, files)

	rand.New(rand.NewPCG(1, 2)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for s := range int64(20) {
		r.at(10+s, all[s*windows*seconds/20:][:windows*seconds/20]...)
	}
	r.at(80)
	if blocks := windows * (seconds*second>>32 + 2); r.a.duplicates != len(all) || int64(reads) > blocks+windows {
		t.Errorf("%d of %d resends were found, with %d reads of %d blocks", r.a.duplicates, len(all), reads, blocks)
	}
}
