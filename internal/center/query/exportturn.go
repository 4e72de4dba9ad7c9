package query

import (
	"context"
	"time"
)

const (
	// maxExports is how many exports regenerate at once. More wait.
	maxExports = 4
	// exportPatience is how long an export keeps its turn while its client takes nothing, if another wants it.
	exportPatience = 20 * time.Second
)

// exportTurn is one export's right to the memory of regeneration. It is for one goroutine.
type exportTurn struct {
	slots   chan struct{} // one for each turn that is held
	wanted  chan struct{} // an export that waits sends on it, and then has the receiver's slot
	held    bool
	stalled *time.Timer
	resumed chan struct{}
	giveUp  func()
}

func (e *Engine) newExportTurn() *exportTurn {
	t := &exportTurn{slots: e.exports, wanted: e.exportWanted, resumed: make(chan struct{})}
	t.stalled = time.AfterFunc(1<<62, t.offer)
	t.stalled.Stop()
	return t
}

func (t *exportTurn) take(ctx context.Context) error {
	if !t.held {
		select {
		case t.slots <- struct{}{}:
			t.held = true // a free one, so that nobody gives way without need
		default:
		}
	}
	if !t.held {
		select {
		case t.slots <- struct{}{}:
		case t.wanted <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.held = true
	return nil
}

func (t *exportTurn) release() {
	if t.held {
		<-t.slots
	}
}

// awaitClient calls write. If that stalls while another export waits, it calls giveUp meanwhile, and the turn goes to the other.
func (t *exportTurn) awaitClient(write func() error, giveUp func()) error {
	t.giveUp = giveUp
	t.stalled.Reset(exportPatience)
	defer func() {
		if !t.stalled.Stop() {
			t.resumed <- struct{}{}
		}
		t.giveUp = nil // the runtime keeps a stopped timer for a while, and all that it refers to
	}()
	return write()
}

func (t *exportTurn) offer() {
	select {
	case <-t.wanted:
		t.held = false
		t.giveUp()
		<-t.resumed
	case <-t.resumed:
	}
}
