package dedup

import "github.com/hashicorp/golang-lru/v2"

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
func (f *Finder) Has(read ReadFunc, loc *File, k Key) (bool, error) {
	if !loc.MayHold(k) {
		return false, nil
	}
	if k.group == profileGroup && len(loc.Profiles) >= BytesEach {
		return loc.profiles().has(k.fingerprint), nil
	}
	dir, ok := f.directories.Get(loc.Name)
	if !ok {
		var err error
		if dir, err = loc.readDirectory(read); err != nil {
			return false, err
		}
		f.directories.Add(loc.Name, dir)
	}
	for _, r := range dir[k.group] {
		run := r.blocks
		found, err := inRun(run, k.fingerprint, func(i int) (list, error) {
			data, err := read(loc.Name, run[i].offset, run[i].size)
			if err != nil {
				return list{}, err
			}
			return decodeBlock(data, run[i].first)
		})
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}
