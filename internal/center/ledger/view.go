package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// View is the whole ledger at one moment. Nothing in it ever changes.
type View struct {
	Regions []*Region // by name

	rev      int64 // of tickKey
	copied   int64 // the revision of coord.CopiedKey, or of rebuiltKey
	bucket   bucketUse
	err      error // a record could not be read
	replaced chan struct{}

	sightings map[string][]Sighting // by region, in order
	joined    sync.Map              // what Joined has returned, by *Region. The marks of one answer ask that of every pair of regions
}

// Region is one region's part of a View. Its Epoch is 0 until it delivers.
type Region struct {
	Name string
	Head
	Horizon   Horizon
	Heartbeat *Heartbeat `json:"Pulse"` // nil until the region is heard from
	Records   []*Record  // by Start; they cover the windows that are neither expired nor deleted after folding
	Conflicts []*Record  // by Start; models that came for windows already decided

	pulseRev, toldRev     int64
	unheard               bool            // the center started from a copy, and the region has not said since what was confirmed to it
	lost                  []*Record       // the runs of windows that have no model
	empty                 []*Record       // those that have no spans from other models either
	hidden                []*Record       // the lost ones, if WithoutLost leaves their spans out
	seconds               []*Record       // the Conflicts that count
	models                []*Record       // Records and seconds
	outgrown              map[string]bool // by hash: the seconds in whose place another counts
	replaying             []*Record       // the Records that mayReplaceEarlySpans
	resumed               []*Record       // the Records that have Resumed
	centerRestores        []Period        // of all regions
	unchecked             []*Record       // the Records that have Forgotten
	withheld              []*Record       // the models that are Withheld, by Start
	merged                []*Record       // the Records that are Merged
	leftover              []*Record       // those that a checkpoint has replaced, until they are deleted
	folded, foldedSeconds []*Record       // see foldedruns.go
	reachBack, reachAhead time.Duration   // how far from its Start any record has data
	blocks                blockIndex
	dueBlocks             *dueBlocks
	past                  map[string]*past
	unused                map[string]unusedFile // by whole key
	joined                joinedUpTo
	asked                 asked
	taken                 map[string]uint32 // by region: the last answer whose anchors have been joined
	notes                 map[string]notes
	hiding                hiding
	dropped               span.Dropped
	headRev, horizonRev   int64
	now                   func() time.Time
}

func newRegion(name string, cfg Config) *Region {
	return &Region{Name: name, Head: Head{Length: cmp.Or(cfg.Window, time.Minute)}, now: cfg.now, dueBlocks: new(dueBlocks)}
}

func emptyView(cfg Config) *View {
	v := &View{replaced: make(chan struct{})}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(cfg.Regions))) {
		v.Regions = append(v.Regions, newRegion(name, cfg))
	}
	return v
}

func (v *View) find(name string) (int, bool) {
	return slices.BinarySearchFunc(v.Regions, name, func(r *Region, name string) int { return cmp.Compare(r.Name, name) })
}

// Region returns the region called name, or nil.
func (v *View) Region(name string) *Region {
	if i, ok := v.find(name); ok {
		return v.Regions[i]
	}
	return nil
}

// with returns a copy of v with changes. It shares what they do not touch.
func (v *View) with(changes []coord.Entry, cfg Config) *View {
	next := &View{Regions: slices.Clone(v.Regions), rev: v.rev, copied: v.copied, bucket: v.bucket, err: v.err, replaced: make(chan struct{})}
	drafts := map[string]*draft{}
	for _, e := range changes {
		if e.Key == tickKey {
			next.rev = max(next.rev, e.Rev)
			continue
		}
		if next.noteBucket(e) {
			continue
		}
		escaped, rest, _ := strings.Cut(strings.TrimPrefix(e.Key, regionPrefix), "/")
		region, _ := url.PathUnescape(escaped)
		d := drafts[region]
		if d == nil {
			i, ok := next.find(region)
			if !ok {
				next.Regions = slices.Insert(next.Regions, i, newRegion(region, cfg))
			}
			d = &draft{Region: *next.Regions[i], owned: map[string]bool{}}
			drafts[region], next.Regions[i] = d, &d.Region
		}
		kind, name, _ := strings.Cut(rest, "/")
		if err := d.update(kind, name, e); err != nil {
			next.err = fmt.Errorf("the ledger's record %s: %w", e.Key, err)
		}
	}
	for _, d := range drafts {
		d.finish()
		d.dropped = d.findDropped()
		d.unheard = d.toldRev < next.copied
	}
	next.shareRestores()
	return next
}

// draft is a Region being changed. It copies each collection before its first change.
type draft struct {
	Region
	owned              map[string]bool
	windows, conflicts map[string]*Record // changes by name; nil is a deletion
}

func (d *draft) update(kind, name string, e coord.Entry) error {
	first := !d.owned[kind]
	if d.owned[kind] = true; first && kind != kindHeartbeat {
		d.dueBlocks = new(dueBlocks)
	}
	switch kind {
	case kindHead:
		d.Head, d.headRev = Head{}, e.Rev // or decoding would reuse a slice that earlier views hold
		return format.UnwrapJSON(e.Value, &d.Head)
	case kindHorizon:
		d.Horizon, d.horizonRev = Horizon{}, e.Rev
		return format.UnwrapJSON(e.Value, &d.Horizon)
	case kindJoined:
		d.joined = nil
		return format.UnwrapJSON(e.Value, &d.joined)
	case kindAsked:
		d.asked = asked{}
		return format.UnwrapJSON(e.Value, &d.asked)
	case kindTaken:
		d.taken = nil
		return format.UnwrapJSON(e.Value, &d.taken)
	case kindHiding:
		d.hiding = hiding{}
		return format.UnwrapJSON(e.Value, &d.hiding)
	case kindHeartbeat:
		d.Heartbeat, d.pulseRev = new(Heartbeat), e.Rev
		return format.UnwrapJSON(e.Value, d.Heartbeat)
	case kindTold:
		d.toldRev = e.Rev
		return nil
	case kindBlock:
		return d.blocks.update(name, e.Value, d.owned)
	case kindPast:
		return updateMap(&d.past, first, name, e.Value)
	case kindUnused, kindRollup:
		return updateMap(&d.unused, first, e.Key, e.Value)
	case kindNotes:
		return updateMap(&d.notes, first, name, e.Value)
	case kindWindow:
		return updateRecords(&d.windows, name, e.Value)
	case kindConflict:
		return updateRecords(&d.conflicts, name, e.Value)
	}
	return errors.New("this build does not know its kind")
}

func updateMap[K comparable, V any](m *map[K]V, shared bool, name K, value []byte) error {
	if shared {
		own := make(map[K]V, len(*m)+1)
		maps.Copy(own, *m)
		*m = own
	}
	if value == nil {
		delete(*m, name)
		return nil
	}
	var v V
	if err := format.UnwrapJSON(value, &v); err != nil {
		return err
	}
	(*m)[name] = v
	return nil
}

func updateRecords(changes *map[string]*Record, name string, value []byte) error {
	if *changes == nil {
		*changes = map[string]*Record{}
	}
	(*changes)[name] = nil
	if value == nil {
		return nil
	}
	rec := &Record{name: name}
	if err := format.UnwrapJSON(value, rec); err != nil {
		return err
	}
	for a := range rec.addends {
		rec.reachBack = max(rec.reachBack, rec.Start.Sub(cmp.Or(a.Oldest, rec.Start)))
	}
	rec.reachAhead = rec.lastUse().Sub(rec.Start)
	(*changes)[name] = rec
	return nil
}

func (d *draft) finish() {
	if len(d.windows)+len(d.conflicts) == 0 && !d.owned[kindPast] && !d.owned[kindHorizon] {
		return
	}
	if d.owned[kindPast] {
		d.findFolded()
	}
	d.Records, d.Conflicts = changed(slices.Concat(d.leftover, d.Records), d.windows), changed(d.Conflicts, d.conflicts)
	gone := firstAfter(d.Records, d.Horizon.Deleted)
	d.leftover, d.Records = d.Records[:gone:gone], d.Records[gone:]
	d.seconds = slices.DeleteFunc(slices.Clone(d.Conflicts), func(rec *Record) bool { return !rec.second() })
	d.models = append(slices.Clip(d.Records), d.seconds...)
	d.unchecked, d.withheld, d.replaying, d.resumed, d.merged = nil, nil, nil, nil, nil
	d.reachBack, d.reachAhead = 0, 0
	for _, rec := range d.Records {
		d.reachBack, d.reachAhead = max(d.reachBack, rec.reachBack), max(d.reachAhead, rec.reachAhead)
		if d.mayReplaceEarlySpans(rec) {
			d.replaying = append(d.replaying, rec)
		}
		if !rec.Resumed.IsZero() {
			d.resumed = append(d.resumed, rec)
		}
		if rec.Merged != nil {
			d.merged = append(d.merged, rec)
		}
		if rec.Withheld {
			d.withheld = append(d.withheld, rec)
		}
		if !rec.Forgotten.IsZero() {
			d.unchecked = append(d.unchecked, rec)
		}
	}
	for _, rec := range d.seconds {
		if rec.Withheld {
			d.withheld = append(d.withheld, rec)
		}
	}
	slices.SortFunc(d.withheld, func(a, b *Record) int { return cmp.Compare(a.name, b.name) })
	d.findOutgrown()
	d.findLost()
}

// changed returns records, which are sorted by name, with changes.
func changed(records []*Record, changes map[string]*Record) []*Record {
	if len(changes) == 0 {
		return records
	}
	out := make([]*Record, 0, len(records)+len(changes))
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		i, found := slices.BinarySearchFunc(records, name, func(r *Record, name string) int { return cmp.Compare(r.name, name) })
		out = append(out, records[:i]...)
		records = records[i:]
		if found {
			records = records[1:]
		}
		if rec := changes[name]; rec != nil {
			out = append(out, rec)
		}
	}
	return append(out, records...)
}
