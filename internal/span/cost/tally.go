package cost

import (
	"strings"
	"time"
)

// Weighing asks a region who sent the bytes of the requests that arrived in a time.
type Weighing struct {
	Choice
	From, To int64         // Unix nanoseconds; To is not included
	Within   time.Duration // how long its nodes may read
}

// Weighed is a region's answer.
type Weighed struct {
	List
	// Read is how many of the Requests were read. Unless that is all, the bytes are estimates.
	Requests, Read int64
}

const (
	// OtherServices stands for the services past the mostServices that a Tally tells apart.
	OtherServices = "(other services)"
	mostServices  = 1 << 14
	// Once a Tally has allKeys keys, services get no new ones.
	allKeys = 1 << 17
)

// Tally adds up bytes by service and key. The zero value is ready to use.
type Tally struct {
	services map[string]*tallied
	keys     int
	last     *tallied
}

type tallied struct {
	name  string
	bytes float64
	keys  Keys
}

// Add counts bytes for a service. It does not keep the name itself.
func (t *Tally) Add(service string, bytes float64) {
	if t.services == nil {
		t.services = map[string]*tallied{}
	}
	if t.services[service] == nil && len(t.services) >= mostServices {
		service = OtherServices
	}
	if t.last = t.services[service]; t.last == nil {
		t.last = &tallied{name: strings.Clone(service), keys: Keys{}}
		t.services[t.last.name] = t.last
	}
	t.last.bytes += bytes
}

// AddKey says that some bytes of the service of the last Add are a key's.
func (t *Tally) AddKey(key string, bytes float64) {
	keys := t.last.keys
	if t.keys >= allKeys && keys[key] == nil {
		key = OtherKeys
	}
	before := len(keys)
	keys.Add(key, bytes)
	t.keys += len(keys) - before
}

// Merge adds what another Tally's Services returned.
func (t *Tally) Merge(services []Service) {
	for _, s := range services {
		t.Add(s.Name, float64(s.Bytes))
		for _, k := range s.Keys {
			t.AddKey(k.Name, float64(k.Bytes))
		}
	}
}

// Services returns every service with up to so many of its keys, and all bytes multiplied by scale.
func (t *Tally) Services(keys int, scale float64) (all []Service) {
	for _, s := range t.services {
		all = append(all, Service{Name: s.name, Bytes: int64(s.bytes*scale + 0.5), Keys: s.keys.Largest(keys, scale)})
	}
	return all
}
