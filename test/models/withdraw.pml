/* Withdrawal: a model that a center refuses is emptied, and its raw data is cut again.
 *
 * There are four windows. One segment holds a span for each of the first three, and the last is idle.
 * A span is a two-bit counter, so that a sum of models shows a double count. Any center may refuse
 * window 1's model, and any may take it. Its raw data is the whole segment.
 *
 * -DWITHOUT=clause removes one clause of the rule (see README.md). */

mtype = { NONE, HOLD, NEIGHBOURS, FORGET, CAS, RECOUNT, CONFIRM };
#ifndef WITHOUT
#define WITHOUT NONE
#endif
#define has(c) (WITHOUT != c)
#define check(name, holds) name = (holds); assert(name); name = false

#define N 4
#define BAD 1
#define spanOf(w) ((w) < 3 -> 1 << (2 * (w)) : 0)
#define before(w) (((1 << (2 * (w))) - 1) & 21)   /* the spans of the windows before w */
#define known (prints[0] | prints[1] | prints[2] | prints[3])

/* etcd */
byte next, revision, prints[N], model[N], until, confirmed;
bool held, skipped, withdrawn, segment = true;
/* The center */
byte applied, counted, recountUntil;
bool marked, twice, tookOriginal;

bool once, never_short, none_lost;

/* A commit works from the state that it read. Each shard has then loaded that state's fingerprints. */
active proctype leader() {
  byte seen, taken; bool recut;
end:
  do
  :: atomic { next < N && (next < N - 1 || confirmed == next) ->   /* so that a window is left for the recount */
       seen = revision; recut = skipped;
       taken = (spanOf(next) | (recut && segment -> before(next) : 0)) & ~known }
     atomic {
       if
       :: seen == revision || !has(CAS) ->
          model[next] = taken; prints[next] = taken; skipped = false;
          held = held || next == BAD; next++; revision++
       :: else
       fi;
       seen = 0; taken = 0; recut = false }
  od
}

/* Time passes, so that fingerprints may expire and the segment may go. */
active proctype tidy() {
end:
  do
  :: atomic { segment && next > 2 && !skipped && !(has(HOLD) && held && confirmed <= BAD) -> segment = false }
  :: atomic { prints[0] && next > BAD && !(has(NEIGHBOURS) && (held || skipped)) -> prints[0] = 0; revision++ }
  :: atomic { held && confirmed > BAD -> held = false; revision++ }
  od
}

/* A refusal may take effect at any later time. */
active proctype withdraw() {
end:
  atomic { held && confirmed <= BAD ->
    withdrawn = true; held = false; skipped = true; model[BAD] = 0; until = next; revision++;
    if :: has(FORGET) -> prints[BAD] = 0 :: else fi }
}

active proctype shipper() {
  byte sent; bool emptied;
end:
  do
  :: atomic { confirmed < next -> sent = model[confirmed]; emptied = confirmed == BAD && withdrawn }
     atomic {
       if
       :: confirmed == applied ->
          counted = counted + sent; applied++;
          tookOriginal = tookOriginal || confirmed == BAD && !emptied;
          if :: emptied && (has(RECOUNT) || until == applied) -> recountUntil = until :: else fi;
          marked = emptied || applied <= recountUntil
       :: else -> twice = twice || emptied && tookOriginal
       fi;
       check(once, twice || (counted & 42) == 0);
       check(never_short, marked || ((counted | counted >> 1) & before(applied)) == before(applied));
       check(none_lost, applied < N || ((counted | counted >> 1) & 21) == 21) }
     atomic {
       if
       :: !has(CONFIRM) || confirmed != BAD || emptied == withdrawn -> confirmed++
       :: else
       fi;
       sent = 0; emptied = false }
  od
}
