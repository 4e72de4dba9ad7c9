package model

import (
	"context"
	"errors"
	"math"
	"slices"

	"tracefold/internal/model/stitch"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/cost"
)

// ErrNoCosts is the error of Costs for a model of version 2, whose tables of values do not list the words that they use.
var ErrNoCosts = errors.New("an early release made this model, and its bytes cannot be divided among its services")

// bill is one service's bytes.
type bill struct {
	*Service
	cost.Parts
	words []pricedWord
}

// pricedWord is a service's share of the bytes of one of its keys and values.
type pricedWord struct {
	key   string
	bytes float64
}

// Costs divides the bytes of the model's file, without its query index, among its services.
// What a service has to itself is exact. What several share is divided by estimates, and so are the bytes of keys.
func (m *Model) Costs(ctx context.Context, choice cost.Choice) (cost.List, error) {
	if m.format.NoDimensions {
		return cost.List{}, ErrNoCosts
	}
	var bills []*bill
	for r := 0; r < Ranges; r++ {
		some, err := m.billRange(r)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return cost.List{}, err
		}
		bills = append(bills, some...)
	}
	if err := errors.Join(m.billTrees(bills), m.billFlat(bills)); err != nil {
		return cost.List{}, err
	}
	// All that is left is the index, and the lists of services.
	rest := m.bare
	for _, b := range bills {
		rest -= b.Sum()
	}
	for i, bytes := range cost.Divide(rest, make([]float64, len(bills))) {
		bills[i].Names += bytes
	}

	// Several stored names are shown as one if they differ only in a credential.
	var all []cost.Service
	shown := map[string][]*bill{}
	for _, b := range bills {
		shown[b.Shown()] = append(shown[b.Shown()], b)
	}
	for name, same := range shown {
		var p cost.Parts
		var gaveUp []string
		for _, b := range same {
			p = cost.Parts{Names: p.Names + b.Names, Trees: p.Trees + b.Trees, Attributes: p.Attributes + b.Attributes, Profiles: p.Profiles + b.Profiles}
			if !(Coarsened{GaveUp: b.GaveUp}).OnlyShared() { // those get only what room is left
				gaveUp = append(gaveUp, b.GaveUp...)
			}
		}
		all = append(all, cost.Service{Name: name, Bytes: p.Sum(), Parts: &p, GaveUp: gaveUp})
	}
	list := choice.List(all)
	if len(all) == 0 {
		list.Bytes, list.OtherBytes = m.bare, m.bare
	}
	for i, s := range list.Services {
		keys := cost.Keys{}
		for _, b := range shown[s.Name] {
			if err := errors.Join(ctx.Err(), b.addKeys(keys)); err != nil {
				return cost.List{}, err
			}
		}
		list.Services[i].Keys = keys.Largest(cost.ShownKeys, 1)
	}
	return list, nil
}

// billRange returns a bill for each service of a range, with what it has to itself and its share of the range's words.
func (m *Model) billRange(r int) (bills []*bill, _ error) {
	opened, err := m.serviceRange(r)
	if err != nil || len(opened.services) == 0 {
		return nil, err
	}
	// The model's own copy of the words would push those that queries need out of memory.
	encoded, err := m.load(opened.wordBlob)
	if err != nil {
		return nil, err
	}
	list, err := text.Decode(encoded)
	if err != nil {
		return nil, err
	}
	words, users, uses := values.NewWords(list), map[*span.Pair]float64{}, make([][]*span.Pair, len(opened.services))
	for i, s := range opened.services {
		rest, err := m.load(s.attrBlob)
		if err == nil {
			uses[i], err = values.Uses(slices.Concat(s.layout, rest), m.format.Values, words)
		}
		if err != nil {
			return nil, err
		}
		for _, p := range uses[i] {
			users[p]++
		}
		bills = append(bills, &bill{Service: s, Parts: cost.Parts{
			Names:      int64(len(s.stored.Append(nil)) + len(s.timeline)),
			Attributes: int64(len(s.layout)) + s.attrBlob.size,
			Profiles:   s.symbolBlob.size + s.stackBlob.size,
		}})
	}
	shares, total := make(map[*span.Pair]float64, len(users)), 0.0
	for i := range words.Len() {
		if p := words.Pair(i); users[p] > 0 {
			shares[p], total = words.Weight(i)/users[p], total+words.Weight(i)
		}
	}
	weights := make([]float64, len(bills))
	for i, b := range bills {
		for _, p := range uses[i] {
			bytes := shares[p] / total * float64(opened.wordBlob.size)
			if weights[i] += bytes; len(b.words) == 0 || b.words[len(b.words)-1].key != p.Key { // pairs come key by key
				b.words = append(b.words, pricedWord{key: p.Key})
			}
			b.words[len(b.words)-1].bytes += bytes
		}
	}
	for i, bytes := range cost.Divide(opened.wordBlob.size, weights) {
		bills[i].Attributes += bytes
	}
	return bills, nil
}

// billTrees charges each group of trees to the service that starts them. The groups of a chunk are coded together, so
// each gets a share by its size in the query index. The outlines and the links of all groups are divided as the chunks are.
func (m *Model) billTrees(bills []*bill) error {
	catalog, err := m.Catalog()
	if err != nil {
		return err
	}
	starters := make([]int, len(catalog.Groups))
	for i, b := range bills {
		rows, err := b.Rows()
		if err != nil {
			return err
		}
		entries := map[uint32]bool{}
		for _, row := range rows {
			entries[stitch.Entry(row.Op, m.old)] = true
		}
		for _, g := range catalog.With(b.Service) {
			if entries[catalog.Groups[g].Entry] {
				starters[g] = i
			}
		}
	}
	weights, bytes := make([]float64, len(bills)), m.outlineBlob.size+m.linkBlob.size
	for _, c := range m.chunks {
		var indexed float64
		for g := c.first; g < c.first+c.groups; g++ {
			indexed += float64(catalog.Groups[g].Bytes())
		}
		for g := c.first; g < c.first+c.groups; g++ {
			weights[starters[g]] += float64(c.size) * float64(catalog.Groups[g].Bytes()) / indexed
		}
		bytes += c.size
	}
	for i, share := range cost.Divide(bytes, weights) {
		bills[i].Trees += share
	}
	return nil
}

// billFlat divides the spans that are in no tree by the number of their cells. The bills are in order of their rows.
func (m *Model) billFlat(bills []*bill) error {
	table, err := m.Flat()
	if err != nil {
		return err
	}
	weights := make([]float64, len(bills))
	for _, c := range table.Cells {
		if i, _ := slices.BinarySearchFunc(bills, c.Row, func(b *bill, row uint32) int { return 2*int(bit(b.EndRow > row)) - 1 }); i < len(bills) {
			weights[i]++
		}
	}
	for i, share := range cost.Divide(m.flatBlob.size, weights) {
		bills[i].Trees += share
	}
	return nil
}

// addKeys divides the service's attributes among its keys, and leaves out those that are dropped.
// A key has its words, and a share of the service's counts by the bits that it takes to write down its own.
func (b *bill) addKeys(keys cost.Keys) error {
	add := func(key string, bytes float64) {
		if !values.IsDropped(key, b.model.hidden.keys) {
			keys.Add(key, bytes)
		}
	}
	for _, w := range b.words {
		add(w.key, w.bytes)
	}
	table, err := b.DecodeValues(nil)
	if err != nil {
		return err
	}
	var names []string
	bits, ofClass, total := map[string]float64{}, 0.0, 0.0
	table.Tally(func(_ int, _ span.Status, p *span.Pair, _ bool, spans float64) {
		if p == nil {
			ofClass = spans
		} else if spans < ofClass { // a value that all spans of a class have takes next to nothing
			if bits[p.Key] == 0 {
				names = append(names, p.Key)
			}
			n := 1 + math.Log2(1+spans)/2
			bits[p.Key], total = bits[p.Key]+n, total+n
		}
	})
	for _, key := range names {
		add(key, bits[key]/total*float64(b.attrBlob.size))
	}
	return nil
}
