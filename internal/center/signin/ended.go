package signin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"tracefold/internal/node/coord"
)

// A session is a signed cookie, and a copy of one would work until it expires. So signing out also tells the center's group.

// endedPrefix is followed by a session's id. The value is the time after which the cookie has expired anyway, in RFC 3339.
const endedPrefix = "signed-out/"

// EndedSessions are those whose users have signed out, through any center node.
type EndedSessions struct {
	kv  coord.KV
	all func() map[string][]byte
}

// FollowEndedSessions waits until it has the group's list, and keeps that up to date until ctx ends.
func FollowEndedSessions(ctx context.Context, kv coord.KV) *EndedSessions {
	return &EndedSessions{kv, coord.Follow(ctx, kv, endedPrefix)}
}

// has takes every session for ended if the list never came.
func (e *EndedSessions) has(id string) bool {
	all := e.all()
	return all == nil || all[endedPrefix+id] != nil
}

// add also deletes some sessions that have expired, more than it adds, so the list stays short.
func (e *EndedSessions) add(ctx context.Context, id string) error {
	const mostOps = 16
	// The second life allows for nodes whose clocks are behind this one's.
	ops := []coord.Op{coord.Put(endedPrefix+id, time.Now().Add(2*sessionLife).AppendFormat(nil, time.RFC3339))}
	for key, value := range e.all() {
		if until, _ := time.Parse(time.RFC3339, string(value)); until.Before(time.Now()) && key != endedPrefix+id && len(ops) < mostOps {
			ops = append(ops, coord.Delete(key))
		}
	}
	_, err := e.kv.Txn(ctx, nil, ops...)
	return err
}

// signOut leaves the cookie in the browser if the group cannot be told, so that the user can try again.
func (p *provider) signOut(w http.ResponseWriter, r *http.Request) error {
	if id, ok := p.session(r, new(person)); ok {
		if err := p.Ended.add(r.Context(), id); err != nil {
			http.Error(w, "You are still signed in, because the center's nodes could not record the end of your session. Try again: "+err.Error(), http.StatusServiceUnavailable)
			return nil
		}
	}
	p.cookies.set(w, sessionCookie, nil, -time.Second)
	fmt.Fprintln(w, "You are signed out of tracefold. You may still be signed in at your identity provider.")
	return nil
}

// session reports whether a request has a session that has neither expired nor ended, and returns its id.
func (p *provider) session(r *http.Request, who *person) (id string, ok bool) {
	id, ok = p.cookies.get(r, sessionCookie, who)
	return id, ok && !p.Ended.has(id)
}
