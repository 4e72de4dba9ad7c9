package dedup

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2"
)

// finderFiles is how many directories a Finder keeps.
const finderFiles = 1024

// Finder looks single fingerprints up in stored files. Unlike an Index, it
// opens a file only when asked about it, and is safe for concurrent use.
type Finder struct{ directories *lru.Cache[string, directory] }

// NewFinder returns a Finder that has read nothing.
func NewFinder() *Finder {
	directories, _ := lru.New[string, directory](finderFiles) // fails only for a size of zero
	return &Finder{directories}
}

// Has reports whether a file holds k.
func (f *Finder) Has(read ReadFunc, loc File, k Key) (bool, error) {
	fp := max(k.Fingerprint, 1)
	if !loc.has(k.Group) {
		return false, nil
	}
	if k.Group == Profiles && len(loc.Profiles) > 0 {
		return slices.Contains(loc.profiles(), fp), nil
	}
	dir, ok := f.directories.Get(loc.Name)
	if !ok {
		var err error
		if dir, err = loc.readDirectory(read); err != nil {
			return false, err
		}
		f.directories.Add(loc.Name, dir)
	}
	for _, blocks := range dir[k.Group] {
		i := blockOf(blocks, fp)
		if i < 0 {
			continue
		}
		data, err := read(loc.Name, blocks[i].offset, blocks[i].size)
		if err != nil {
			return false, err
		}
		if fps, err := decodeBlock(data, blocks[i].first); err != nil || contains(fps, fp) {
			return err == nil, err
		}
	}
	return false, nil
}
