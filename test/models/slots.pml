/* Stored slots: owners store the parts of one window's model, a leader commits a manifest
 * of them, and the shipper streams them to the center, which applies the window whole.
 *
 * There are two slots, three nodes and two leaders. A file's content is the revision of the
 * region's state for which it was merged, so files of two revisions do not make one model.
 * commit.pml shows that those of one revision do. Only a new tenure or the commit counts as a
 * revision here: any other change of the state merely loses a transaction.
 *
 * -DWITHOUT=clause removes one clause of the rule (see README.md).
 * -DWITHOUT=WRITTEN removes the two that our first draft lacked. */

mtype = { NONE, WRITTEN, SYNCED, CONTENT, REDO, NAMES, TICKET, SETTLED, LOOKUP, REPORTED, OLDEST, HASH, WHOLE, UNTIL };
#ifndef WITHOUT
#define WITHOUT NONE
#endif
#define has(c) (WITHOUT != c && !(WITHOUT == WRITTEN && (c == REPORTED || c == OLDEST)))
#ifndef FAULTS
#define FAULTS 2
#endif

#define MODEL 0   /* the slot whose file is a part of the model, and the one that stands for keys, which no receipt vouches for */
#define KEYS 1
#define F 4       /* files: each slot may have two at a time */
#define slotOf(f) ((f) / 2)
#define NO 9

/* etcd */
byte revision = 1, ticket, manifest[2] = NO, hashes[2];
bool committed, confirmed, named[F];

/* A copy counts once it is synced, and the third may never come. All of a file's fields are zero while it does not exist. */
typedef File { byte content, copies, ticket; bool cached, reported }
File file[F];
typedef Attempt { byte rev, step, part[2] = NO }
Attempt at[2];
bool receipt; byte vouched, receiptTicket;   /* the latest receipt, and the file of the model that it vouches for */
byte uploaded[2]; bool applied;              /* at the center: a bit for each content that it has of a slot */
byte faults = FAULTS;
bool rival, destroyed, ownerless[2];
hidden byte j, durable, one_model, vouches, progress;
#define check(name, holds) name = (holds); assert(name)

#define wanted(f) (at[0].part[slotOf(f)] == f || at[1].part[slotOf(f)] == f || manifest[slotOf(f)] == f || receipt && vouched == f)
#define expired(t) (ticket > t)
#define me file[_pid]

/* One process for each file: what its owner, the store and the shipper do with it. */
active [F] proctype files() {
end: do
  :: d_step { me.cached && me.copies < 2 && !me.reported -> me.copies++ }
  /* The owner discards what no commit can name any more. */
  :: d_step { me.cached && (revision > me.content || !has(SETTLED) && faults) ->
       me.cached = false;
       if
       :: named[_pid] && has(LOOKUP) || me.reported && slotOf(_pid) == MODEL && has(REPORTED)
       :: else -> me.copies = 0
       fi }
  :: d_step { me.copies && !named[_pid] && expired(me.ticket) -> me.copies = 0; me.cached = false }
  /* A part may cross the link before the commit, if there ever is one. */
  :: d_step { me.copies && !applied && !(uploaded[slotOf(_pid)] >> me.content & 1) && (!committed || manifest[slotOf(_pid)] == _pid) ->
       uploaded[slotOf(_pid)] = uploaded[slotOf(_pid)] | 1 << me.content;
       me.copies = (committed && !has(UNTIL) -> 0 : me.copies) }
  :: d_step { me.content && !me.cached && !wanted(_pid) ->   /* saves states */
       me.content = 0; me.copies = 0; me.ticket = 0; me.reported = false }
  od
}

#define my at[_pid - F]
#define usable(f) (file[f].cached && !expired(file[f].ticket) && (file[f].content == my.rev || !has(CONTENT)))
#define asks(f) (my.step == 1 && my.part[slotOf(f)] == NO)
inline merge(f) {
  d_step { asks(f) && my.rev == revision && !file[f].content && !usable((f) ^ 1) && !ownerless[slotOf(f)] ->
    file[f].content = my.rev; file[f].ticket = ticket; file[f].cached = true }
}
inline report(f) {
  d_step { asks(f) && usable(f) && (file[f].reported || file[f].copies >= (has(SYNCED) -> 2 : 1)) ->
    my.part[slotOf(f)] = f; file[f].reported = true }
}
inline forget() { my.rev = 0; my.step = 0; my.part[0] = NO; my.part[1] = NO }
#define stale (expired(file[my.part[0]].ticket) || expired(file[my.part[1]].ticket))

/* No lease holds a leader back. The second stands for a successor, and for a retry while a transaction is still on its way. */
active [2] proctype leader() {
end: do
  :: d_step { my.step == 0 && !committed && (_pid == F || rival) -> my.step++; my.rev = revision }
  :: merge(0) :: merge(1) :: merge(2) :: merge(3)
  :: report(0) :: report(1) :: report(2) :: report(3)
  :: d_step { my.step == 1 && my.part[0] != NO && my.part[1] != NO -> my.step++;
       vouched = my.part[MODEL]; receiptTicket = (has(OLDEST) -> file[vouched].ticket : ticket); receipt = !expired(receiptTicket) }
  :: d_step { my.step == 2 && my.rev == revision && (!stale || !has(TICKET)) ->   /* it lands */
       revision++; committed = true; receipt = false; vouched = 0; receiptTicket = 0;
       for (j : 0 .. 1) { manifest[j] = my.part[j]; hashes[j] = file[my.part[j]].content; named[my.part[j]] = has(NAMES) }
       check(one_model, hashes[0] == my.rev && hashes[1] == my.rev);
       my.step++ }
  :: d_step { my.step == 3 -> named[my.part[0]] = true; named[my.part[1]] = true; forget() }
  :: d_step { my.step && my.step < 3 && (my.rev != revision || my.step == 2 && stale) -> forget() }
  :: d_step { my.step && faults -> faults--; forget() }   /* a crash, or a lost transaction */
  od
}

#define got(s) (has(HASH) -> uploaded[s] >> hashes[s] & 1 : uploaded[s])
active proctype center() {
end: do
  :: d_step { committed && !applied && got(0) && (got(1) || !has(WHOLE)) -> applied = true;
       check(one_model, uploaded[0] >> hashes[0] & uploaded[1] >> hashes[1] & 1) }
  :: d_step { applied && !confirmed -> confirmed = true; file[manifest[0]].copies = 0; file[manifest[1]].copies = 0 }
  :: d_step { faults && !applied -> faults--; uploaded[0] = 0; uploaded[1] = 0 }   /* it restarts */
  od
}

active proctype monitor() {
end: do
  :: d_step { committed && !applied && !(file[manifest[0]].copies && file[manifest[1]].copies) -> check(durable, false) }
  /* A region that lost its etcd data now would take over the receipt's fingerprints, and count their spans no more. */
  :: d_step { receipt && !committed && !file[vouched].copies -> check(vouches, false) }
  od
}

inline ownerDies(s) {
  d_step { faults && !committed -> faults--; file[2 * s].cached = false; file[2 * s + 1].cached = false; ownerless[s] = !has(REDO) }
}

active proctype world() {
  do
  :: d_step { faults && !committed -> faults--; revision++ }   /* a shard is replaced */
  :: ownerDies(0) :: ownerDies(1)
  :: d_step { faults && !destroyed -> faults--; destroyed = true;   /* at worst it had a copy of everything */
       for (j : 0 .. F - 1) { file[j].copies = (file[j].copies -> file[j].copies - 1 : 0) }
       skip }
  :: d_step { faults -> faults--; ticket++; receipt = receipt && !expired(receiptTicket) }
  :: d_step { faults && !rival -> faults--; rival = true }
  :: d_step { faults -> faults = 0 }   /* faults stop */
  :: timeout -> break
  od;
  check(progress, confirmed)
}
