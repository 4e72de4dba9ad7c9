package query

import (
	"cmp"
	"context"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
)

// cessation is how a version's consumer spans ended. The zero value says that they did not, on the day in question. See sums.Balance.
type cessation struct {
	last   time.Time // the last window that has any, or the stored step of that
	missed int64     // the full polls that no consumer span has matched
	unsure bool      // polls went on, and the counts cannot tell how many were missed, as when each brings several messages
}

// messages is a version's spans of one topic in some time.
type messages struct {
	consumed  int64
	uncounted int64 // full polls
	counted   int64 // those that are calls themselves
}

// cessationOf finds the last window with consumer spans in ever shorter steps, and adds up the balance until then. consumed is as for isVoid.
func (s *selection) cessationOf(ctx context.Context, p polls, consumed map[polls]int64) (c cessation, _ error) {
	r, start := s.view.Region(p.region), time.Unix(p.day, 0).UTC()
	newest := r.Next.Add(-r.Length)
	if found, err := s.messagesOf(ctx, p, newest, r.Next, r.Length, consumed); err != nil || found[newest.UnixNano()].consumed > 0 {
		return c, err
	}
	var balance int64
	var own messages
	from, to, wentOn := start, start.Add(2*day), false
	for _, step := range []time.Duration{day, time.Hour, 10 * time.Minute, r.Length} {
		if step%r.Length != 0 {
			continue
		}
		steps, err := s.messagesOf(ctx, p, from, to, step, consumed)
		var last int64
		for at, m := range steps {
			if m.consumed > 0 {
				last = max(last, at)
			}
		}
		if from = time.Unix(0, last).UTC(); err != nil || last == 0 || from.Sub(start) >= day {
			return c, err
		}
		for at, m := range steps {
			if at < last {
				balance += m.uncounted - m.consumed
			}
			wentOn = wentOn || at > last && m.counted > 0
		}
		own, to = steps[last], from.Add(step)
	}
	// Earlier windows' polls whose consumer spans ended in this one hide as many of its own. But a balance
	// beyond all its polls, or with no polls after it, may be of messages that were skipped long before.
	balance, wentOn = balance+own.uncounted-own.consumed, wentOn || own.counted > 0
	if c.last, c.missed = from, balance; !wentOn || balance > own.uncounted {
		c.missed = min(balance, own.uncounted-own.consumed)
	}
	c.missed, c.unsure = max(c.missed, 0), wentOn && (balance < 0 || balance > own.uncounted)
	return c, nil
}

// messagesOf returns those of each step of a range, by its start in Unix nanoseconds.
func (s *selection) messagesOf(ctx context.Context, p polls, from, to time.Time, step time.Duration, consumed map[polls]int64) (_ map[int64]messages, err error) {
	r, steps := s.view.Region(p.region), map[int64]messages{}
	from, to = r.Align(from, to)
	pieces, scanner := r.Pieces(from, to, step), &scanner{Engine: s.engine, region: p.region, table: sums.Callers, service: p.Service, countsOnly: true}
	dated := map[[2]int64]int64{} // by step and date
	for i := 0; i < len(pieces) && err == nil; i++ {
		err = scanner.blocks(ctx, &pieces[i], func(x *sums.Index, _ string, rows []byte) error {
			return x.Scan(rows, new(sums.Row), pieces[i].Keep, func(row *sums.Row) {
				if row.Marks&sums.Polled == 0 || sums.PolledBy(sums.Callers, p.Service, row.Key()) != p.Consumer {
					return
				}
				at, n := ledger.Floor(pieces[i].Date(row.Window), step).UnixNano(), int64(row.Value(false).Count)
				m := steps[at]
				switch k := row.Key(); {
				case sums.BalanceOf(k) == sums.Consumed:
					m.consumed += n
				case sums.BalanceOf(k) != "":
					m.uncounted += n
				case sums.DateOf(k) != 0:
					dated[[2]int64{at, sums.DateOf(k)}] += n
				}
				steps[at] = m
			})
		})
	}
	for key, n := range dated {
		p.after = key[1]
		void, voidErr := s.isVoid(ctx, p, consumed)
		m := steps[key[0]]
		if err = cmp.Or(err, voidErr); void {
			m.uncounted += n
		} else {
			m.counted += n
		}
		steps[key[0]] = m
	}
	return steps, err
}
