package model

import (
	"fmt"
	"sync"

	"tracefold/internal/base/background"
	"tracefold/internal/model/group"
	"tracefold/internal/model/legacy"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/values"
)

// sharedReader returns what reads the values that a group's spans share, for the chunk that a decoder has just begun.
func (u *unpacker) sharedReader(d *chunkDecoder, service func(row uint32) uint64) func(*group.Group) error {
	switch u.format.Sharing {
	case legacy.Traits:
		return legacy.NewTraitReader(&d.reader, u.traitKeys, service).Read
	case legacy.Nothing:
		return func(*group.Group) error { return nil }
	}
	return func(*group.Group) error { return d.coder.DecodeShared() }
}

// findTraitKeys decodes every table of values, and keeps only the hashes.
func (m *Model) findTraitKeys() (legacy.Keys, error) {
	var services []*Service
	for s, err := range m.services("") {
		if err != nil {
			return legacy.Keys{}, err
		}
		services = append(services, s)
	}
	var mu sync.Mutex
	keys := legacy.NewKeys()
	return keys, background.Each(len(services), func(_, i int) error {
		block, words, err := services[i].valueBlock()
		if err != nil {
			return err
		}
		defer background.Admit()() // only now, as the block may have had to cross the link
		table, err := values.Decode(block, m.format.Values, words, nil)
		if err != nil {
			return fmt.Errorf("the attributes of %q: %w", services[i].Name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		table.EachShared(func(key shared.Key, hash uint64) { keys.Add(uint64(services[i].FirstRow), key, hash) })
		return nil
	})
}
