package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// custodian fails the test when a node removes or renames data that is neither counted nor sound on another disk.
// It judges segments, records that were set aside, spooled models, and the center's models and sums. A world is too short for any to expire by age.
type custodian struct {
	t *testing.T
	// strict also forbids removing any copy of an uncommitted segment, and the last copy of any model.
	strict atomic.Bool

	mu        sync.Mutex
	dropKeys  []string // of the last node that started with any, in the order of a shipper
	disks     map[*machine]*vfs.Mem
	committed map[segment.ID]int64                  // the offset up to which models have had it
	synced    map[segment.ID]map[*machine]int64     // the lengths of its copies, as of any removal
	named     map[string]bool                       // the stored files that have had a name
	spooled   map[string]string                     // the file of each entry
	inline    map[*coord.Mem]map[string]*spool.Item // by key: the present entries that have their model in them, and in no file
	waiting   map[string]bool                       // those with records that were set aside, until a commit takes them
	states    map[*coord.Mem]position.State         // the latest
	filled    map[*coord.Mem]int64                  // the revision that last spooled a model with data
}

// guard has a custodian judge every removal.
func (w *world) guard() {
	w.custodian = &custodian{
		t: w.t, disks: map[*machine]*vfs.Mem{}, committed: map[segment.ID]int64{}, synced: map[segment.ID]map[*machine]int64{},
		named: map[string]bool{}, spooled: map[string]string{}, waiting: map[string]bool{}, states: map[*coord.Mem]position.State{}, filled: map[*coord.Mem]int64{},
		inline: map[*coord.Mem]map[string]*spool.Item{},
	}
}

// watch takes in a machine's present disk and etcd.
func (c *custodian) watch(m *machine) {
	c.mu.Lock()
	if c.disks[m] = m.disk; len(m.cfg.DropKeys) > 0 {
		c.dropKeys = slices.Sorted(slices.Values(m.cfg.DropKeys))
	}
	c.mu.Unlock()
	etcd := m.etcd
	etcd.Observe(func(e coord.Entry) { c.observe(etcd, e) })
	m.disk.OnRemoval(func(name string, data []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if id, isSegment := strings.CutSuffix(path.Base(name), ".seg"); isSegment {
			c.judgeSegment(m, segment.ID(id), name, data)
		} else if f := readCopy(data); f.name != "" && !strings.HasSuffix(name, vfs.TempSuffix) && !c.anywhere(name, f) && !c.spare(f) && !c.expires(m, f) {
			c.t.Errorf("%s has removed the last copy of %s", m.cfg.Name, f.name)
		}
	})
}

func (c *custodian) observe(etcd *coord.Mem, e coord.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if name, ok := strings.CutPrefix(e.Key, namePrefix); ok && e.Value != nil {
		c.named[name] = true
	}
	if delete(c.inline[etcd], e.Key); c.inline[etcd] == nil {
		c.inline[etcd] = map[string]*spool.Item{}
	}
	if it := new(spool.Item); c.reads(e, "spool/entry/", it) {
		if it.File == "" {
			c.inline[etcd][e.Key] = it
		}
		if it.Replaces != "" { // the model is withdrawn
			delete(c.named, c.spooled[e.Key])
		}
		if c.spooled[e.Key] = it.File; !it.Oldest.IsZero() {
			c.filled[etcd] = e.Rev
		}
	}
	var st position.State
	if !c.reads(e, "region/state", &st) {
		return
	}
	for id, offset := range st.Base {
		if skip, ok := st.Skipped[id]; ok {
			c.committed[id] = min(offset, skip.From)
		} else {
			c.committed[id] = max(c.committed[id], offset)
		}
	}
	for _, f := range c.states[etcd].Deferred {
		c.waiting[f.Name] = !shardsCommitted(c.states[etcd], st, c.filled[etcd] == e.Rev)
	}
	for _, f := range st.Deferred {
		c.waiting[f.Name] = true
	}
	c.states[etcd] = st
}

// shardsCommitted reports whether a write of a region's state commits a model that the shards made. Only such a model can count records that were set aside.
//
// Most of these commits have a new seal, but after a pause one cut can seal several windows. A commit with the same seal could also be
// of a long outage, which the leader makes without the shards. Its models are empty and it replaces every assignment, which tells the two apart.
func shardsCommitted(before, after position.State, modelHasData bool) bool {
	keepsAnAssignment := slices.ContainsFunc(after.Assignments, func(a position.Assignment) bool { return a.ID <= before.Issued })
	return after.Sealed != before.Sealed || after.Next > before.Next && (modelHasData || keepsAnAssignment)
}

func TestOnlyACommitOfTheShardsMayTakeRecordsThatWereSetAside(t *testing.T) {
	before := position.State{Next: 10, Sealed: 7, Issued: 3}
	kept, replaced := []position.Assignment{{ID: 3}, {ID: 4}}, []position.Assignment{{ID: 4}}
	for name, c := range map[string]struct {
		after         position.State
		hasData, want bool
	}{
		"a new seal":                         {position.State{Next: 20, Sealed: 8, Assignments: kept}, true, true},
		"the same seal":                      {position.State{Next: 20, Sealed: 7, Assignments: kept}, false, true},
		"the same seal, and partitions move": {position.State{Next: 20, Sealed: 7, Assignments: replaced}, true, true},
		"the windows of an outage":           {position.State{Next: 20, Sealed: 7, Assignments: replaced}, false, false},
		"new assignments, and no commit":     {position.State{Next: 10, Sealed: 7, Assignments: kept}, false, false},
		"a spooled model, and no commit":     {position.State{Next: 10, Sealed: 7, Assignments: kept}, true, false},
	} {
		if got := shardsCommitted(before, c.after, c.hasData); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

// reads decodes a record into v, if its key has a prefix.
func (c *custodian) reads(e coord.Entry, prefix string, v any) bool {
	if !bytes.HasPrefix(e.Value, []byte("TF")) || !strings.HasPrefix(e.Key, prefix) { // it is deleted, or a test has damaged it
		return false
	}
	if err := (codec.Format{Magic: string(e.Value[:4]), Version: codec.VersionOf(e.Value)}).UnwrapJSON(e.Value, v); err != nil {
		c.t.Error(err)
	}
	return true
}

func (c *custodian) judgeSegment(from *machine, id segment.ID, name string, data []byte) {
	if c.synced[id] == nil {
		c.synced[id] = map[*machine]int64{}
	}
	copies, left := c.synced[id], int64(0)
	copies[from] = max(copies[from], syncedOf(data))
	for m, disk := range c.disks {
		length := syncedOf(disk.Peek(name))
		copies[m], left = max(copies[m], length), max(left, length)
	}
	lengths := slices.Sorted(maps.Values(copies))
	acked := min(lengths[len(lengths)-min(len(from.w.edges), 2)], syncedOf(data)) // a frame takes two copies
	if acked > max(left, c.committed[id]) || c.strict.Load() && min(syncedOf(data), left) > c.committed[id] {
		c.t.Errorf("%s has removed %s with %d acknowledged bytes, of which %d are committed and %d on another disk", from.cfg.Name, name, acked, c.committed[id], left)
	}
}

// syncedOf returns the length in a segment's header, or 0 if that is damaged.
func syncedOf(file []byte) int64 {
	body, err := codec.Format{Magic: "TFSG", Version: 1}.Unwrap(file[:min(len(file), codec.Overhead+8)])
	if err != nil {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(body))
}

// storedCopy has no name if it is damaged or has no label.
type storedCopy struct {
	name string
	data []byte
}

func readCopy(file []byte) storedCopy {
	header, err := codec.Format{Magic: "TFSF", Version: 1}.Unwrap(file[:min(len(file), codec.Overhead+32)])
	r := codec.NewReader(header)
	_, sum, size, labelSize := r.Uint64(), r.Uint64(), int(r.Uint64()), int(r.Uint64())
	content := file[max(len(file)-size, 0):]
	if err != nil || xxh3.Hash(content) != sum {
		return storedCopy{}
	}
	return storedCopy{codec.NewReader(content[size-labelSize:]).Text(), content[:size-labelSize]}
}

// anywhere reports whether a disk has a sound copy of f at its path.
func (c *custodian) anywhere(path string, f storedCopy) bool {
	for _, disk := range c.disks {
		if readCopy(disk.Peek(path)).name == f.name {
			return true
		}
	}
	return false
}

// has reports whether a disk has a sound copy that matches.
func (c *custodian) has(match func(storedCopy) bool) bool {
	for _, disk := range c.disks {
		for _, name := range disk.Files() {
			if path.Dir(name) == "store" && !strings.HasSuffix(name, vfs.TempSuffix) && match(readCopy(disk.Peek(name))) {
				return true
			}
		}
	}
	return false
}

// spare reports whether nothing is lost with the last copy of a file. If a model was withdrawn or never had a name, its segments are judged instead.
func (c *custodian) spare(f storedCopy) bool {
	kind, base := path.Split(f.name)
	window := windowOf(base)
	if c.strict.Load() && (kind == spool.FilePrefix || kind == "model/") {
		return false
	}
	switch kind {
	case spool.FilePrefix:
		return !c.named[f.name] || c.delivered(window, f.data) || c.deliveredWithoutKeys(window, f.data)
	case "model/", "sums/":
		return kind == "model/" && !c.named[f.name] && c.spooledInline(window, f.data) || c.has(func(other storedCopy) bool {
			return strings.HasPrefix(other.name, kind+window) || !c.named[f.name] && strings.HasPrefix(other.name, spool.FilePrefix+window)
		})
	case position.AsideDir:
		return !c.waiting[f.name]
	}
	return true
}

// spooledInline reports whether an edge's etcd still has a model that the center has staged, in the spool's entry itself.
func (c *custodian) spooledInline(window string, staged []byte) bool {
	for m := range c.disks {
		for _, it := range c.inline[m.etcd] {
			if window == fmt.Sprintf("%s-%d-", m.cfg.Region, it.Start.Unix()) && len(it.Inline) > 0 && bytes.HasPrefix(staged, it.Inline) {
				return true
			}
		}
	}
	return false
}

// expires reports whether a center with a small disk gives up a model whose counts it keeps.
func (c *custodian) expires(m *machine, f storedCopy) bool {
	base, isModel := strings.CutPrefix(f.name, "model/")
	return isModel && m.cfg.DiskBytes <= 1<<20 && c.has(func(other storedCopy) bool { return strings.HasPrefix(other.name, "sums/"+windowOf(base)) })
}

// windowOf returns the start of a file's name, which is its region and its window.
func windowOf(base string) string { return base[:strings.LastIndex(base, "-")+1] }

// delivered reports whether the center has a model, which its guide follows there.
func (c *custodian) delivered(window string, file []byte) bool {
	bare, err := model.Bare(file)
	return err == nil && len(bare) > 0 && c.has(func(f storedCopy) bool {
		return strings.HasPrefix(f.name, "model/"+window) && bytes.HasPrefix(f.data, bare)
	})
}

func (c *custodian) deliveredWithoutKeys(window string, file []byte) bool {
	without, err := model.Without(file, c.dropKeys)
	return err == nil && c.delivered(window, without)
}
