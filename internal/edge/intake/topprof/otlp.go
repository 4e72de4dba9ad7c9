package topprof

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model/stacks"
)

// Profile is one profile of an OTLP request, or several that are the sample types of one pprof. Its bytes are valid only during the call that gets it.
type Profile struct {
	Pprof    []byte
	Resource map[string]string // those of its attributes that are in resourceKeys
	ID       []byte            // nil if it has none
	// Measurement is a hash of what its sample types share: the resource, the scope, the times, the period and the attributes.
	Measurement uint64
	Columns     []Column // one for each of the pprof's sample types
	// FormerDigest is what release 0ab53f81 hashed beside the pprof or the id. It can depend on the rest of the request.
	FormerDigest uint64
}

// The tables of OTLP's ProfilesDictionary, by their fields.
const (
	otlpMappings = iota + 1
	otlpLocations
	otlpFunctions
	otlpLinks
	otlpStrings
	otlpAttributes
	otlpStacks
)

var tableNames = [...]string{"", "mapping", "location", "function", "link", "string", "attribute", "stack"}

// maxDictionaryUse bounds the work of a request, since any number of profiles and samples may name one large entry.
const maxDictionaryUse = 256 << 20

var errDictionaryUse = fmt.Errorf("%w: the dictionary's entries, counted at each use, are over %d MiB; send fewer profiles at once",
	stacks.ErrTooLarge, maxDictionaryUse>>20)

// entryBytes is the memory that an entry of the dictionary takes while a request is read: its place in a table that grows, and what it became.
const entryBytes = 64

// OTLP calls fn with each profile of a protobuf ExportProfilesServiceRequest, until it fails.
// It first calls reserve with the bytes that it holds between those calls, which for a dictionary of empty entries are many times the request's.
func OTLP(request []byte, reserve func(bytes int) error, fn func(Profile) error) error {
	o := &otlp{protobuf: protobuf{new(failure), "OTLP profiles of opentelemetry-proto 1.11"}, attributes: map[uint64]attribute{}}
	entries := 0
	for dictionary := range o.messages(request, 2) {
		for range o.fields(dictionary) {
			entries++
		}
	}
	o.fail(reserve(min(entries, otlpStacks*stacks.MaxStacks) * entryBytes))
	for dictionary := range o.messages(request, 2) {
		for f := range o.fields(dictionary) {
			if f.id > otlpStacks {
				continue
			}
			if o.tables[f.id] = append(o.tables[f.id], o.bytes(f)); len(o.tables[f.id]) > stacks.MaxStacks {
				o.fail(errTooMany)
			}
		}
	}
	for resource := range o.messages(request, 1) {
		p := o.resource(resource)
		for scope := range o.messages(resource, 2) {
			p, ofScope := p, uint64(0)
			for about := range o.messages(scope, 1) {
				f := o.firstFields(about)
				p.FormerDigest = xxh3.HashSeed(f[2].bytes, xxh3.HashSeed(f[1].bytes, p.FormerDigest))
				if len(f[1].bytes)+len(f[2].bytes) > 0 { // an empty scope may be left out
					ofScope += Hash(xxh3.Hash(f[1].bytes), xxh3.Hash(f[2].bytes), 0)
				}
				for pair := range o.messages(about, 3) {
					a := o.attributeOf(o.pair(pair))
					p.FormerDigest, ofScope = p.FormerDigest+a.former, ofScope+a.hash
				}
			}
			p.Measurement = Hash(p.Measurement, ofScope)
			for columns := range o.measurements(scope) {
				if p := o.convert(columns, p); o.err == nil {
					o.fail(fn(p))
				}
			}
		}
	}
	return o.err
}

type otlp struct {
	protobuf
	tables     [otlpStacks + 1][][]byte
	attributes map[uint64]attribute     // as far as they have been read
	contents   [otlpStacks + 1][]uint64 // by table and index, likewise
	used       int                      // see maxDictionaryUse

	// Of the profile that is being converted.
	w          *writer
	written    [otlpStrings + 1][]written // by table and index
	profiles   uint32
	buf, stack []byte
}

// written is what an entry of the dictionary became, in the last profile that used it.
type written struct{ profile, id uint32 }

// entry returns one of the dictionary's. Index 0 is the empty one, which a sender may leave out of an empty table.
func (o *otlp) entry(table int, index uint64) []byte {
	if index >= uint64(len(o.tables[table])) {
		if index > 0 {
			o.malformed(fmt.Sprintf("the dictionary has no %s %d", tableNames[table], int64(index)))
		}
		return nil
	}
	if o.used += len(o.tables[table][index]); o.used > maxDictionaryUse {
		o.fail(errDictionaryUse)
	}
	return o.tables[table][index]
}

// copy returns the id in the pprof of a mapping, location, function or string. It writes each at its first use.
func (o *otlp) copy(table int, index uint64) uint64 {
	if index >= uint64(len(o.tables[table])) {
		return o.write(table, o.entry(table, index))
	}
	if o.written[table] == nil {
		o.written[table] = make([]written, len(o.tables[table]))
	}
	known := &o.written[table][index]
	if known.profile != o.profiles {
		*known = written{o.profiles, uint32(o.write(table, o.entry(table, index)))}
	}
	return uint64(known.id)
}

func (o *otlp) text(f field) uint64 { return o.copy(otlpStrings, o.number(f)) }

func (o *otlp) write(table int, entry []byte) uint64 {
	if table == otlpStrings {
		return o.w.text(string(entry))
	}
	f := o.firstFields(entry)
	switch table {
	case otlpMappings:
		return o.w.entry(pprofMapping, nil, f[1].number, f[2].number, f[3].number, o.text(f[4]))
	case otlpFunctions:
		return o.w.entry(pprofFunction, nil, o.text(f[1]), o.text(f[2]), o.text(f[3]), f[4].number)
	}
	lines := make([]byte, 0, 64)
	for line := range o.messages(entry, 3) {
		l := o.firstFields(line)
		lines = appendLine(lines, o.copy(otlpFunctions, l[1].number), l[2].number)
	}
	return o.w.entry(pprofLocation, lines, o.copy(otlpMappings, f[1].number), f[2].number)
}

type attribute struct {
	key, text []byte // text is nil for a value of another type
	// hash is of the key and the value. former is its part in a FormerDigest.
	hash, former uint64
}

func (o *otlp) attributeOf(key, value []byte) attribute {
	a := attribute{key: key, hash: Hash(xxh3.Hash(key), o.hashValue(value, 0))}
	for f := range o.fields(value) {
		switch f.id {
		case 1:
			a.text = o.bytes(f)
			value = a.text
		case 8:
			a.text = o.entry(otlpStrings, o.number(f))
			value = a.text
		}
	}
	a.former = xxh3.HashSeed(value, xxh3.Hash(key))
	return a
}

// pair reads a KeyValue.
func (o *otlp) pair(message []byte) (key, value []byte) {
	f := o.firstFields(message)
	if f[3].number != 0 {
		f[1].bytes = o.entry(otlpStrings, f[3].number)
	}
	return f[1].bytes, f[2].bytes
}

// attribute reads one of the dictionary's.
func (o *otlp) attribute(index uint64) attribute {
	return once(o.attributes, index, func() attribute {
		f := o.firstFields(o.entry(otlpAttributes, index))
		return o.attributeOf(o.entry(otlpStrings, o.number(f[1])), f[2].bytes)
	})
}

// resourceKeys are the attributes that can say which service and version a profile is of.
var resourceKeys = map[string]bool{"service.name": true, "service.version": true, "process.executable.name": true, "process.executable.path": true}

func (o *otlp) resource(resourceProfiles []byte) (p Profile) {
	p.Resource = map[string]string{}
	for resource := range o.messages(resourceProfiles, 1) {
		for pair := range o.messages(resource, 1) {
			a := o.attributeOf(o.pair(pair))
			if p.Measurement, p.FormerDigest = p.Measurement+a.hash, p.FormerDigest+a.former; resourceKeys[string(a.key)] {
				p.Resource[string(a.key)] = string(a.text)
			}
		}
	}
	return p
}

func namesOperation(label []byte) bool {
	const longest = 64 // so that a long key is not copied for each sample
	return len(label) <= longest && stacks.NamesOperation(string(label))
}
