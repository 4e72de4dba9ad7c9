// Package cost adds up bytes by service and by attribute key, in bounded memory. Regions use it for the requests that
// they took, and the center for a model. docs/reference/costs.md says what the figures mean.
package cost

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

const (
	// OtherKeys stands for the keys of a service that has too many to tell apart, even by their prefixes.
	OtherKeys = "(other keys)"
	// A service's keys are told apart up to mostKeys, and then their prefixes up to as many again.
	mostKeys = 256
	// So many keys with one prefix are listed as one. A key with an id in it counts as siblingsOfID.
	manySiblings, siblingsOfID = 64, 8
	// mostKeyBytes is where a key is cut.
	mostKeyBytes = 128
	// ShownKeys is how many keys of a service an answer lists.
	ShownKeys = 5
)

// Service is the bytes of one service.
type Service struct {
	Name  string `json:"service"`
	Bytes int64  `json:"bytes"`
	Keys  []Key  `json:"keys"` // the largest first

	// These are only known of a model. A service that gave something up would have taken more bytes.
	Parts  *Parts   `json:"parts,omitempty"`
	GaveUp []string `json:"gave_up,omitempty"`
}

// Parts divides a service's bytes in a model by what they hold.
type Parts struct {
	Names      int64 `json:"names"`
	Trees      int64 `json:"trees"`
	Attributes int64 `json:"attributes"`
	Profiles   int64 `json:"profiles"`
}

// Sum returns the bytes of all parts.
func (p Parts) Sum() int64 { return p.Names + p.Trees + p.Attributes + p.Profiles }

// Of returns one part by its name in JSON, and whether there is such a part.
func (p Parts) Of(name string) (bytes int64, ok bool) {
	switch name {
	case "names":
		return p.Names, true
	case "trees":
		return p.Trees, true
	case "attributes":
		return p.Attributes, true
	case "profiles":
		return p.Profiles, true
	}
	return 0, false
}

// Key is the bytes of an attribute key with its values, or of a family of keys such as cart.item.{id} or http.request.header.*.
type Key struct {
	Name  string `json:"key"`
	Bytes int64  `json:"bytes"`
}

// List is the services that take most of some bytes.
type List struct {
	// Bytes is the sum of the Services' bytes and OtherBytes.
	Bytes         int64     `json:"bytes"`
	Services      []Service `json:"services"`
	OtherServices int       `json:"other_services"`
	OtherBytes    int64     `json:"other_bytes"`
}

// Choice says which services a List names.
type Choice struct {
	Service string // if set, only this one
	Limit   int
	Part    string `json:",omitempty"` // if set, the largest by this one of their Parts
}

func (c Choice) size(s Service) int64 {
	if c.Part == "" {
		return s.Bytes
	}
	bytes, _ := s.Parts.Of(c.Part)
	return bytes
}

// List returns the chosen ones among all services, which it reorders.
// A service that runs away is cut back until it may take very little, so those that gave up most come first.
func (c Choice) List(all []Service) List {
	slices.SortFunc(all, func(a, b Service) int {
		return cmp.Or(len(b.GaveUp)-len(a.GaveUp), cmp.Compare(c.size(b), c.size(a)), strings.Compare(a.Name, b.Name))
	})
	l := List{Services: []Service{}}
	for _, s := range all {
		if l.Bytes += s.Bytes; len(l.Services) < c.Limit && (c.Service == "" || c.Service == s.Name) {
			l.Services = append(l.Services, s)
		} else {
			l.OtherServices, l.OtherBytes = l.OtherServices+1, l.OtherBytes+s.Bytes
		}
	}
	return l
}

// Keys is one service's bytes by key.
type Keys map[string]*float64

// Add counts bytes for a key. It does not keep key itself, which may so point into a request.
func (k Keys) Add(key string, bytes float64) {
	if k[key] == nil {
		key = span.Template(redact.Name.Redact(key))
		key = strings.ToValidUTF8(key[:min(len(key), mostKeyBytes)], "")
		if k[key] == nil && len(k) >= mostKeys {
			key = siblingsOf(key)
		}
		if k[key] == nil && len(k) >= 2*mostKeys {
			key = OtherKeys
		}
		if k[key] == nil {
			k[strings.Clone(key)] = new(float64)
		}
	}
	*k[key] += bytes
}

// siblingsOf returns the name for all keys that differ from one only after its last dot.
func siblingsOf(key string) string { return key[:strings.LastIndexByte(key, '.')+1] + "*" }

// Largest returns up to n keys, with their bytes multiplied by scale.
func (k Keys) Largest(n int, scale float64) []Key {
	siblings, sums := map[string]int{}, map[string]float64{}
	for key := range k {
		if siblings[siblingsOf(key)]++; strings.Contains(key, "{id}") {
			siblings[siblingsOf(key)] += siblingsOfID - 1
		}
	}
	for _, key := range slices.Sorted(maps.Keys(k)) {
		name := key
		if all := siblingsOf(key); key != OtherKeys && (k[all] != nil || siblings[all] >= manySiblings) {
			name = all
		}
		sums[name] += *k[key]
	}
	keys := []Key{}
	for name, bytes := range sums {
		keys = append(keys, Key{name, int64(bytes*scale + 0.5)})
	}
	slices.SortFunc(keys, func(a, b Key) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), strings.Compare(a.Name, b.Name)) })
	return slices.Clip(keys[:min(n, len(keys))])
}

// Divide splits bytes in proportion to some weights, or evenly if all are zero. The shares add up to exactly bytes.
func Divide(bytes int64, weights []float64) []int64 {
	var total, sum float64
	for _, w := range weights {
		total += w
	}
	shares, given := make([]int64, len(weights)), int64(0)
	for i, w := range weights {
		sum += w
		part := float64(i+1) / float64(len(weights))
		if total > 0 {
			part = sum / total // exactly 1 at the end, as the additions are the same
		}
		shares[i] = int64(float64(bytes)*part+0.5) - given
		given += shares[i]
	}
	return shares
}
