package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tracefold/internal/link/spool"
)

const (
	// A region has at most maxUploads unfinished uploads, of MaxMessage bytes
	// together, and each is kept for uploadLife after its last chunk.
	maxUploads = 12
	uploadLife = 30 * time.Minute
	// chunkCost is what a chunk counts for besides its bytes.
	chunkCost = 64
)

var errMissing = errors.New("part of the upload is missing")

// uploads holds unfinished uploads in memory. Losing one costs only a resend.
type uploads struct {
	mu       sync.Mutex
	byRegion map[string][]*partial // the least recently used first
}

type partial struct {
	hash   string
	chunks map[uint64][]byte
	bytes  int
	used   time.Time
}

// take removes an upload and returns it, or an empty one. The caller holds mu.
func (u *uploads) take(region, hash string) *partial {
	list := u.byRegion[region]
	i := slices.IndexFunc(list, func(p *partial) bool { return p.hash == hash })
	if i < 0 {
		return &partial{hash: hash, chunks: map[uint64][]byte{}}
	}
	p := list[i]
	u.byRegion[region] = slices.Delete(list, i, i+1)
	return p
}

// with calls fn on an upload, then evicts the region's others as needed.
func (u *uploads) with(region, hash string, fn func(*partial)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byRegion == nil {
		u.byRegion = map[string][]*partial{}
	}
	p := u.take(region, hash)
	fn(p)
	if len(p.chunks) == 0 {
		return
	}
	p.used = time.Now()
	list, total := u.byRegion[region], 0
	list = append(list, p)
	for _, p := range list {
		total += p.bytes
	}
	for len(list) > maxUploads || total > MaxMessage {
		total -= list[0].bytes
		list = slices.Delete(list, 0, 1)
	}
	u.byRegion[region] = list
}

func (u *uploads) add(region, hash string, n uint64, chunk []byte) (err error) {
	u.with(region, hash, func(p *partial) {
		if _, ok := p.chunks[n]; ok {
			return
		}
		if p.bytes+len(chunk)+chunkCost > MaxMessage {
			err = fmt.Errorf("the message is past the link's limit of %d bytes", MaxMessage)
			return
		}
		p.chunks[n] = chunk
		p.bytes += len(chunk) + chunkCost
	})
	return err
}

// held lists the numbers of an upload's chunks, as varints.
func (u *uploads) held(region, hash string) (list []byte) {
	u.with(region, hash, func(p *partial) {
		for n := range p.chunks {
			list = binary.AppendUvarint(list, n)
		}
	})
	return list[:min(len(list), maxChunk)]
}

func (u *uploads) remove(region, hash string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.take(region, hash)
}

// follow returns a function that gives an upload's chunks, or nil for one that has not come.
// It still works once the upload is removed. follow returns nil if there is no such upload.
func (u *uploads) follow(region, hash string) (chunk func(n uint64) []byte) {
	u.with(region, hash, func(p *partial) {
		if len(p.chunks) > 0 {
			chunk = func(n uint64) []byte {
				u.mu.Lock()
				defer u.mu.Unlock()
				return p.chunks[n]
			}
		}
	})
	return chunk
}

// assemble joins and checks an upload of n chunks.
func (u *uploads) assemble(region, hash string, n uint64) ([]byte, error) {
	var chunks [][]byte
	u.with(region, hash, func(p *partial) {
		for i := uint64(0); i < n && p.chunks[i] != nil; i++ {
			chunks = append(chunks, p.chunks[i])
		}
	})
	if uint64(len(chunks)) < n {
		return nil, errMissing
	}
	body := bytes.Join(chunks, nil)
	if spool.Hash(body) != hash {
		u.remove(region, hash)
		return nil, errors.New("the upload does not match its hash")
	}
	return body, nil
}

func (u *uploads) sweep() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for region, list := range u.byRegion {
		u.byRegion[region] = slices.DeleteFunc(list, func(p *partial) bool { return time.Since(p.used) > uploadLife })
	}
}
