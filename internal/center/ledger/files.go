package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tracefold/internal/center/bucket"
	"tracefold/internal/node/store"
)

// tieredFiles is the store on the center's disks, with the bucket behind it if there is one.
type tieredFiles struct {
	*store.Store
	ledger *Ledger
	// evicted has some files that are known to have left the disks. To make sure of that, the store asks etcd at each read.
	evicted *lru.Cache[string, struct{}]
}

func newTieredFiles(disks *store.Store, l *Ledger) tieredFiles {
	evicted, _ := lru.New[string, struct{}](1 << 15) // the size is positive
	return tieredFiles{disks, l, evicted}
}

// labelSuffix ends the name of the object that has a file's label.
const labelSuffix = ".label"

func objectName(installation, file string) string { return filesPrefix + installation + "/" + file }

var errNoBucket = errors.New("some of history is only in a bucket, and this node's configuration names none")

// ReadFile returns a file of Config.Beside, from the disks or else from the bucket. Its errors are those of the store.
func (l *Ledger) ReadFile(ctx context.Context, name string) ([]byte, error) {
	return l.files.Get(ctx, name)
}

// Get is that of the store, but also finds a file that has left the disks.
func (f tieredFiles) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := f.Store.Get(ctx, name)
	if notOnDisks(err) {
		return f.ledger.readBucket(ctx, name, 0, -1, err)
	}
	return data, err
}

// Label is to the store's as Get is. The bucket has only the labels that hold a model's coverage.
func (f tieredFiles) Label(ctx context.Context, name string) ([]byte, error) {
	label, err := f.Store.Label(ctx, name)
	if notOnDisks(err) {
		return f.ledger.readBucket(ctx, name+labelSuffix, 0, -1, err)
	}
	return label, err
}

// ReadAt is to the store's as Get is.
func (f tieredFiles) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	if f.evicted.Contains(name) && !f.Named(name) {
		return f.ledger.readBucket(ctx, name, offset, n, store.ErrNotFound)
	}
	data, ofDisks := f.Store.ReadAt(ctx, name, offset, n)
	if !notOnDisks(ofDisks) {
		return data, ofDisks
	}
	data, err := f.ledger.readBucket(ctx, name, offset, n, ofDisks)
	if err == nil && errors.Is(ofDisks, store.ErrNotFound) {
		f.evicted.Add(name, struct{}{})
	}
	return data, err
}

func notOnDisks(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrLost) || errors.Is(err, store.ErrAway)
}

// readBucket reads a file that the disks have failed to give. A file counts as lost only on the word of the right
// bucket, since the ledger then forgets it. A bucket that is away, or empty, or another one, is only an error.
func (l *Ledger) readBucket(ctx context.Context, name string, offset, n int64, ofDisks error) (data []byte, err error) {
	switch use := l.Cached().bucket; {
	case l.cfg.Bucket != nil && use.installation != "":
		if data, err = l.fetch(ctx, objectName(use.installation, name), offset, n); err == nil || errors.Is(err, errHurry) || ctx.Err() != nil {
			return data, err
		}
	case use.evicted:
		err = errNoBucket
	default:
		return nil, ofDisks
	}
	if errors.Is(ofDisks, store.ErrAway) {
		return nil, ofDisks
	}
	if errors.Is(ofDisks, store.ErrNotFound) && !l.cfg.isBeside(name) {
		v, viewErr := l.View(ctx)
		if viewErr != nil || !slices.ContainsFunc(v.storedFiles(), func(f storedFile) bool { return f.name == name }) {
			return nil, cmp.Or(viewErr, ofDisks)
		}
	}
	if !errors.Is(err, bucket.ErrNoObject) {
		return nil, err
	}
	if doubt := l.checkRightBucket(ctx); doubt != nil {
		return nil, errors.Join(err, doubt)
	}
	return nil, fmt.Errorf("%w: %w", store.ErrLost, err)
}

func (c Config) isBeside(file string) bool {
	return slices.ContainsFunc(c.Beside, func(b Beside) bool { return strings.HasPrefix(file, b.Prefix) })
}

// storedFile is one file of the store that the ledger names, or the label of one, or a file of Config.Beside.
type storedFile struct {
	region      string
	name, whole string // of a part, and of its File
	bytes       int64
	labelled    bool // its label is uploaded too
	// spent is the share of its usual life that is over. The most spent leave the disks first.
	spent float64
}

func (f storedFile) beside() bool { return f.whole == "" }

func (v *View) storedFiles() (all []storedFile) {
	present := v.Present()
	var r *Region
	add := func(f File, until time.Time, life time.Duration, labelled bool) {
		parts := f.parts()
		for _, name := range parts {
			all = append(all, storedFile{r.Name, name, f.Name, f.stored() / int64(len(parts)), labelled, float64(present.Sub(until)) / float64(life)})
			if labelled {
				all = append(all, storedFile{region: r.Name, name: name + labelSuffix, whole: f.Name})
			}
		}
	}
	lives := append(DefaultLimits.RetainSteps[:], DefaultLimits.RetainSums)
	for _, r = range v.Regions {
		add(r.Horizon.Checkpoint, present, day, false)
		for _, rec := range slices.Concat(r.Records, r.Conflicts) {
			for _, f := range rec.files() {
				life := lives[0]
				if f == rec.Model || f == rec.Full || f == rec.Retained {
					life = DefaultLimits.RetainModels
				}
				add(f, rec.End, life, rec.Coverage != "" && (f == rec.Sums || f == rec.joinModel())) // see coverageOf
			}
		}
		for b := range r.blocks.all {
			add(b.File, b.end(), lives[b.Level], false)
		}
	}
	return all
}
