package sums

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// maxKnown bounds each kind of thing that a Known holds.
const maxKnown = 1 << 18

// maxAnswerers is more than enough to show that a peer has several.
const maxAnswerers = 16

// More kinds of the rows of Deployments that name a topic. They are stored.
const (
	alsoPolls       span.Kind = 6 // a version has both receive and consumer spans
	untiedConsumers span.Kind = 7 // a version has consumer spans that are under no receive span
)

// lastSeen is the dimension of a row of Deployments that only repeats what was known: the hour in which it was last seen.
const lastSeen = "seen"

// Known is what other models have shown of the services: their names, where they run, at which peers they answer, and which topics they have consumer
// spans for. A callee that is down, or in another region, is not in its callers' model, and nor is a consumer that is idle.
// The zero value and nil know nothing. It is safe for concurrent use.
type Known struct {
	mu          sync.RWMutex
	services    map[string]time.Time // when each was last seen
	deployments map[node]time.Time
	places      map[string][]Dimensions // those of the deployments, by name
	consumers   map[consumer]time.Time
	answers     answers
	noted       map[uint64]int32 // see repeats
	swept       time.Time        // the time before which answers were last forgotten
	stores      stores
	version     uint64 // with the number of services, that of its Names
	names       atomic.Pointer[Names]
}

// consumer is a version of a service that has consumer spans for a topic.
type consumer struct {
	region, service, topic string
	where                  Dimensions
	kind                   span.Kind // of its row
}

// Learn takes in a region's sums file, given its index and the bytes of its table Deployments.
func (k *Known) Learn(region string, x *Index, table []byte) error {
	var unpacker Unpacker
	first := x.Offset(Deployments, 0)
	for i := range x.Len() {
		rows, err := unpacker.Unpack(x, Deployments, table[x.Offset(Deployments, i)-first:x.Offset(Deployments, i+1)-first], Grain{CountsOnly: true})
		if err == nil {
			err = k.learnService(region, x, i, rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *Known) learnService(region string, x *Index, i int, rows []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.services == nil {
		k.services, k.deployments, k.consumers = map[string]time.Time{}, map[node]time.Time{}, map[consumer]time.Time{}
		k.places, k.answers, k.noted = map[string][]Dimensions{}, answers{}, map[uint64]int32{}
	}
	service := strings.Clone(x.Service(i))
	if x.Offset(Brief, i) < x.Offset(Brief, i+1) {
		see(k.services, service, x.base)
	}
	seed, hour := xxh3.HashString(service), int32(x.base.Unix()/3600)
	return x.Scan(rows, new(Row), everyWindow, func(r *Row) {
		if r.Kind == ToHost && k.repeats(xxh3.HashSeed(r.ID(), seed), hour) {
			return
		}
		key := r.Key()
		if k.note(region, service, key, x.base); x.unblanked && key.Kind == ToTopic { // which did not say where its consumer spans are
			key.Kind = untiedConsumers
			k.note(region, service, key, x.base)
		}
	})
}

// repeats reports whether a row that names an answerer was noted for this hour or a later one. If not, it takes that to be done now.
// Each minute of each region has a hundred thousand such rows, nearly all the same, and only their hour matters.
func (k *Known) repeats(row uint64, hour int32) bool {
	if last, ok := k.noted[row]; ok && last >= hour {
		return true
	}
	if len(k.noted) >= 2*maxKnown {
		clear(k.noted)
	}
	k.noted[row] = hour
	return false
}

// note takes in a row of the table Deployments. Before version 6 a service's rows named its callees, which says as much.
func (k *Known) note(region, service string, key Key, at time.Time) {
	heard := at
	if seen, err := time.Parse(time.RFC3339, key.Dimensions.Value(lastSeen)); err == nil {
		at = seen
	}
	switch {
	case key.Kind == usesStore[ToDatabase] || key.Kind == usesStore[ToTopic]:
		k.stores.note(key, heard, at)
	case key.Kind == ToTopic || key.Kind == alsoPolls || key.Kind == untiedConsumers:
		see(k.consumers, consumer{region, service, key.Name, key.Dimensions.under(AtCaller), key.Kind}, at)
	case key.Kind == hasReceipt || key.Kind == consumersFollow:
		see(k.consumers, receiptIn(region, service, key), at)
	case key.Kind == ToHost:
		w := way{node{name: service, where: key.Dimensions.under(AtCaller)}, key.Dimensions.Value(span.DimPeer), key.Dimensions.Value(byOperation)}
		if k.answers[w] == nil && len(k.answers) < maxKnown {
			k.answers[w] = map[node]time.Time{}
		}
		if to := (node{name: key.Name, where: key.Dimensions.under(AtCallee), unknown: key.Marks & Unknown}); k.answers[w] != nil && (len(k.answers[w]) < maxAnswerers || !k.answers[w][to].IsZero()) {
			see(k.answers[w], to, at)
		}
	case key.Kind == ToService && key.Marks == 0:
		see(k.services, key.Name, at)
		if d := (node{name: key.Name, where: key.Dimensions.under(AtCallee)}); see(k.deployments, d, at) {
			k.place(d)
		}
	}
}

// see notes when a key was last seen, if there is room. It reports whether it has added the key.
func see[K comparable](seen map[K]time.Time, key K, at time.Time) (added bool) {
	last, had := seen[key]
	if !at.After(last) || !had && len(seen) >= maxKnown {
		return false
	}
	seen[key] = at
	return !had
}

// Forget drops what was last seen before a time.
func (k *Known) Forget(before time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	forget(k.services, before)
	forget(k.deployments, before)
	forget(k.consumers, before)
	if !before.Equal(k.swept) { // they are many, and every region's window brings the same time
		k.swept = before
		maps.DeleteFunc(k.answers, func(_ way, seen map[node]time.Time) bool { forget(seen, before); return len(seen) == 0 })
	}
	clear(k.places)
	k.version = k.stores.forget(before)
	for d := range k.deployments {
		k.place(d)
	}
}

func (k *Known) place(d node) {
	k.places[d.name], k.version = append(k.places[d.name], d.where), k.version+xxh3.HashString(d.name+" "+string(d.where))
}

func forget[K comparable](seen map[K]time.Time, before time.Time) {
	maps.DeleteFunc(seen, func(_ K, at time.Time) bool { return at.Before(before) })
}

// service returns the namespaces and environments in which a service has run, and when it was last seen, if ever.
func (k *Known) service(name string) (places []Dimensions, seen time.Time) {
	if k == nil {
		return nil, seen
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return slices.Clone(k.places[name]), k.services[name]
}

func (k *Known) answerers(w way) map[node]time.Time {
	if k == nil {
		return nil
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return maps.Clone(k.answers[w])
}

func (k *Known) lastConsumed(c consumer) time.Time {
	if k == nil {
		return time.Time{}
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.consumers[c]
}

// under returns the dimensions that have a prefix, without it.
func (d Dimensions) under(prefix string) (found Dimensions) {
	for key, value := range d.All() {
		if key, ok := strings.CutPrefix(key, prefix); ok {
			found = found.With(key, value)
		}
	}
	return found
}

// placesOf returns the namespaces and environments of a service's rows, in order. A row whose dimensions were folded says only what namespace there also is.
func placesOf(rows []*span.Row) (places []Dimensions) {
	seen, namespaces := map[[2]string]bool{}, map[string]bool{}
	for _, row := range rows {
		if place := [...]string{row.Value(span.DimNamespace), row.Value(span.DimEnvironment)}; !row.Unknown && !seen[place] {
			seen[place], namespaces[place[0]], places = true, true, append(places, nodeOf(row).where)
		}
	}
	for _, row := range rows {
		namespace := row.Value(span.DimNamespace)
		if row.Unknown && namespace != "" && !namespaces[namespace] {
			namespaces[namespace], places = true, append(places, nodeOf(row).where)
		}
	}
	slices.Sort(places)
	return places
}

// appendDeployments appends the rows of the table Deployments for the service at hand.
func (g *graph) appendDeployments(dst []byte, service string, s *scratch) []byte {
	add := func(e edge) {
		dst = appendRow(dst, 0, Key{Name: e.to.name, Kind: e.to.kind, Dimensions: s.callDimensions(e)}, &Value{Count: 1})
	}
	for _, where := range g.services[service] {
		add(edge{to: node{name: service, where: where}})
	}
	for _, topic := range slices.Sorted(maps.Keys(g.consumes)) {
		for _, row := range g.consumes[topic] {
			add(edge{from: node{where: dimensionsOf(row, deployment...)}, to: node{name: topic, kind: ToTopic}})
		}
	}
	for _, topic := range slices.Sorted(maps.Keys(g.untied)) {
		added := map[Dimensions]bool{}
		for _, row := range g.untied[topic] {
			if where := dimensionsOf(row, deployment...); !added[where] && row.Value(span.DimNested) != call.Adrift {
				added[where] = true
				add(edge{from: node{where: where}, to: node{name: topic, kind: untiedConsumers}})
			}
		}
	}
	for _, row := range g.receives {
		if g.ownConsumers(row) {
			add(edge{from: nodeOf(row), to: node{name: g.topic(row), kind: alsoPolls}})
		}
	}
	g.answers.each(func(from way, to node) { dst = appendRow(dst, 0, from.key(to, s), &Value{Count: 1}) })
	rows := append(g.storeRows(), g.receiptRows()...)
	for _, k := range append(rows, slices.SortedFunc(maps.Keys(g.recalled), compareKeys)...) {
		dst = appendRow(dst, 0, k, &Value{Count: 1})
	}
	return dst
}

// recall repeats a row of Deployments on which an open call rests. A node that starts then learns it, though the sums that first had it have expired.
func (g *graph) recall(k Key, seen time.Time) {
	k.Dimensions = k.Dimensions.With(lastSeen, seen.UTC().Truncate(time.Hour).Format(time.RFC3339))
	g.recalled[k] = true
}

func (g *graph) recallService(name string) {
	g.known.mu.RLock()
	defer g.known.mu.RUnlock()
	for _, where := range g.known.places[name] {
		to := node{name: name, where: where}
		g.recall(Key{Name: name, Dimensions: new(scratch).callDimensions(edge{to: to})}, g.known.deployments[to])
	}
}
