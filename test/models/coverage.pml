/* Coverage: the center keeps what each model took of the log, and the region asks it. README.md has the rules.
 *
 * The data is a few runs, one bit each. Runs 0 and 1 share a frame and are of different partitions. Every other run is a frame by
 * itself. Each frame is a segment. The center can compare frames, but only a shard that has the frame can tell its runs apart.
 * Sets of models are bits too. The link is cut for as long as no step of the shipper is taken.
 *
 * -DWITHOUT=clause removes one clause of the rule. -DWITHOUT=WRITTEN is the design as it was proposed.
 * -DTODAY=1 has the rules of 1672ed94, and -DTODAY=2 also reads the segments that those leave alone. */

mtype = { NONE, WRITTEN, EXACT, CHOICE, NAMES, JUDGE, ATOMIC, MUTUAL, REPLACE, CONTAIN, LEANED, REREAD, LEARN, FORGET, ASK, WAIT,
          RECONCILE, REISSUE, HOLD, REMADE, MARK, LIFT, PRINTS, UNCHECKED, GIVEN_UP };
#ifndef WITHOUT
#define WITHOUT NONE
#endif
#ifndef TODAY
#define TODAY 0
#endif
#define proposed(c) (c != EXACT && c != MUTUAL && c != CONTAIN && c != LEANED && c != RECONCILE && c != HOLD && c != REMADE && c != PRINTS)
#define built(c) (c != EXACT && c != REREAD && c != ASK && c != WAIT && c != HOLD && c != REMADE && c != RECONCILE)
#define has(c) (WITHOUT != c && (WITHOUT != WRITTEN || proposed(c)) && (!TODAY || built(c)))
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef KINDS   /* of faults: a sum of the following */
#define KINDS 63
#endif
#define ETCD 1
#define REGION 2
#define CENTER 4
#define AWAY 8
#define WITHDRAW 16
#define CRASH 32
#ifndef RUNS
#define RUNS 3
#endif
#ifndef TWIN    /* run 2 is the same span as run 0: a resend, or a frame that its writer wrote again on other holders.
                 * 2 allows no mark for that, where no fingerprints are lost and no node is away. */
#define TWIN 0
#endif
#ifndef NARROW  /* a record names only the frames that it took something of, and not all that were read */
#define NARROW 0
#endif
#ifndef PARTIAL /* how many commits may leave some of what they read */
#define PARTIAL 2
#endif
#ifndef ENDS    /* leaves out the steps that can repeat for ever, so that any other endless run shows */
#define ENDS 0
#endif
#ifndef TOGETHER /* the center keeps a model that does not count, and several can replace their rivals together */
#define TOGETHER 0
#endif
#ifndef ALL     /* 0 checks only that nothing counts twice, and that what is missing is marked */
#define ALL 1
#endif

#define M 12
#define in(s, i) ((s) >> (i) & 1)
#define of(a, s, i) in(s, i) * a[i]
#define union(a, s) (of(a, s, 0) | of(a, s, 1) | of(a, s, 2) | of(a, s, 3) | of(a, s, 4) | of(a, s, 5) | of(a, s, 6) | of(a, s, 7) | of(a, s, 8) | of(a, s, 9) | of(a, s, 10) | of(a, s, 11))
#define framesOf(u) ((u) | (((u) & 3) != 0) * 3)
#define wholeIn(u) ((u) & ~3 | (((u) & 3) == 3) * 3)
#define spans(u) (TWIN -> (u) | (((u) & 5) != 0) * 5 : (u))

/* A model's record never changes. It claims what the model took, and what it dropped as a duplicate.
 * read is its ranges, and whole those of which it left nothing. skipped names the records that it passed over,
 * and leaned the models whose fingerprints made it drop a span. sure is whole, less what depends on models that tidy has taken out. */
byte took[M], claim[M], read[M], whole[M], sure[M], window[M], made;
short skipped[M], leaned[M];

/* The frames of which a model shows that all is counted: it left nothing of them, and all that it relied on count. */
#define settles(m, among) ((leaned[m] & ~(among) -> 0 : sure[m] & ~union(read, skipped[m] & ~(among))))

typedef Region {
  byte seg, named, waiting;   /* frames: on live disks; with a record in etcd; not to be read until the center has answered */
  byte fresh, acked, blind;   /* written since the group last opened; in this history; that no receipt speaks for (TODAY) */
  byte next;
  short spool, behind, emptied, nameless;   /* models: spooled; of those, taken over, and withdrawn; on the disks without a name */
  short known, view, prints;  /* the records to pass over; those that the tenure of partition 1 has; the models with fingerprints */
  bool ask
}
Region r, other;   /* other is a snapshot, and after the restore the disks that it displaced */
byte away;         /* frames on nodes that will return */
byte stage;        /* 1: there is a snapshot; 2: it was restored */

/* The center */
short counted, recorded, oldCounted, kept;
byte lacking, oldLacking;   /* the runs of models that it was sent, and did not count */
bool saved, restarted;

/* For the checks. due must be counted in the end: it was on live disks after the last fault. So must spare, which is in models that
 * lost only their names. The rules in marks.pml mark what is excused, and doubt is the mark for data that could not be checked for duplicates. */
byte written, due, spare, excused, faults = FAULTS, partial = PARTIAL;
bool doubt;
hidden byte once, none_lost, marked, progress, j, k, u, t, settled;
hidden short s, rivals, set, after;
hidden byte a, b, clash;
#define check(name, holds) name = (holds); assert(name)

#define alive (r.spool & ~r.emptied)
#define passed ((union(claim, r.known) & ~2 | union(claim, r.view) & 2) & ~r.blind)
#define readable (r.seg & ~r.waiting & ~passed & (TODAY == 1 -> ~r.blind : 15))
#define may(kind) (faults && KINDS & kind)

inline copy(a, b) {
  a.seg = b.seg; a.named = b.named; a.waiting = b.waiting; a.fresh = b.fresh; a.acked = b.acked; a.blind = b.blind; a.next = b.next;
  a.spool = b.spool; a.behind = b.behind; a.emptied = b.emptied; a.nameless = b.nameless;
  a.known = b.known; a.view = b.view; a.prints = b.prints; a.ask = b.ask
}
hidden Region none, moved;
inline reissue() { r.view = (has(REISSUE) -> r.known : r.view & r.known) }
inline forget(gone) {
  r.fresh = r.fresh & ~((TOGETHER && has(GIVEN_UP)) * union(read, r.known & (gone)));
  r.known = r.known & ~(gone); r.prints = (has(FORGET) -> r.prints & ~(gone) : r.prints); reissue()
}
inline opening() { r.fresh = 0; r.ask = has(ASK); r.view = r.known }

/* This only saves states. A model that nothing holds any more is taken out of the numbering. */
#define mentioned(x) (x.spool | x.nameless | x.known | x.view | x.prints)
#define drop(x) x = x & (1 << k) - 1 | x >> k + 1 << k
#define dropIn(x) drop(x.spool); drop(x.behind); drop(x.emptied); drop(x.nameless); drop(x.known); drop(x.view); drop(x.prints)
inline tidy() {
  k = made;
  do
  :: k == 0 -> break
  :: else -> k--;
     if
     :: !in(counted | kept | oldCounted | mentioned(r) | mentioned(other), k) ->
        for (j : 0 .. M - 1) { sure[j] = (in(leaned[j], k) -> 0 : sure[j] & ~(in(skipped[j], k) * read[k])); drop(skipped[j]); drop(leaned[j]) }
        for (j : k .. M - 2) {
          took[j] = took[j + 1]; claim[j] = claim[j + 1]; read[j] = read[j + 1]; whole[j] = whole[j + 1]; sure[j] = sure[j + 1];
          window[j] = window[j + 1]; skipped[j] = skipped[j + 1]; leaned[j] = leaned[j + 1]
        }
        made--; drop(counted); drop(kept); drop(recorded); drop(oldCounted); dropIn(r); dropIn(other)
     :: else
     fi
  od;
  skip
}
inline fault() { faults--; spare = 0 }

/* A commit takes any part of what is readable. The rest was in its grace, or a tenure could not read it. */
inline commit(part) {
  d_step { part < 1 << RUNS && (part & readable) == part && (part == readable || partial) ->
    partial = partial - (part != readable);
    check(progress, made < M - 1);
    read[made] = framesOf((NARROW -> part : readable));
    took[made] = part & ~spans(union(took, r.prints) & ~r.blind);
    took[made] = (TWIN && (took[made] & 5) == 5 -> took[made] & ~4 : took[made]);
    whole[made] = wholeIn(part | passed) & read[made];
    claim[made] = (has(EXACT) -> part : part | passed & read[made]);
    claim[made] = (has(CHOICE) -> claim[made] : claim[made] & whole[made]);
    for (j : 0 .. M - 1) { skipped[made] = skipped[made] | (in(r.known, j) && read[j] & read[made]) << j }
    sure[made] = whole[made];
    for (j : 0 .. M - 1) { leaned[made] = leaned[made] | (has(LEANED) && in(r.prints, j) && part & spans(took[j])) << j }
    if
    :: !has(NAMES) -> window[made] = r.next; r.next++
    :: else
    fi;
    s = 1 << made; made++; spare = 0; r.blind = r.blind & ~read[made - 1];
    r.spool = r.spool | s; r.known = r.known | s; r.view = r.view | s; r.prints = r.prints | s }
}

inline write(f) {
  d_step { f < 1 << RUNS && written == (f == 3 -> 0 : f - 1) ->
    written = written | f; due = due | f; r.seg = r.seg | f; r.named = r.named | f; r.fresh = r.fresh | f; r.acked = r.acked | f }
}

/* A segment goes once records cover it. One that another history may have read stays until the center has spoken,
 * and so does every segment of a model that has read such a one. */
#define doubted(i) (in(alive, i) && read[i] & ~r.fresh) * read[i]
#define held (doubted(0) | doubted(1) | doubted(2) | doubted(3) | doubted(4) | doubted(5) | doubted(6) | doubted(7) | doubted(8) | doubted(9) | doubted(10) | doubted(11) | r.ask * (15 & ~r.fresh))
inline release(f) {
  d_step { (f & r.seg & ~r.waiting & passed) == f && !(has(HOLD) && f & held) -> r.seg = r.seg & ~f; r.named = r.named & ~f }
}

inline arrive(frames) {
  u = frames; r.seg = r.seg | u; due = due | (restarted -> u & ~r.named : u);   /* it cannot know yet of a restored center */
  r.waiting = r.waiting | has(WAIT) * (u & ~r.named); r.ask = r.ask || has(ASK) && u & ~r.named; r.named = r.named | u
}

/* The center judges model k. */
inline knows(a, b) {
  t = in(skipped[a], b);
  if
  :: !has(NAMES) -> for (u : 0 .. M - 1) { t = t || in(skipped[a], u) && window[u] == window[b] }
  :: else
  fi
}
#define conflict(a, b) (a != b && read[a] & read[b] && !in(skipped[a], b) && !in(skipped[b], a))
inline settledBy(models) { u = 0; for (j : 0 .. M - 1) { u = u | in(models, j) * settles(j, (models)) } }

/* Each model that is kept is judged again, together with the kept ones that it passed over. */
inline judgeKept() {
  for (a : 0 .. M - 1) {
    set = kept & 1 << a; rivals = 0; clash = false;
    for (j : 0 .. M - 1) { set = set | union(skipped, set) & kept }
    for (b : 0 .. M - 1) {
      for (j : 0 .. M - 1) { t = in(set, b) && conflict(b, j); clash = clash || t && in(set, j); rivals = rivals | (t && in(counted, j)) << j }
    }
    after = counted & ~rivals | set;
    settledBy(counted); t = union(read, set) & ~u;
    settledBy(after);
    if
    :: set && !clash && (!rivals || t && !(union(read, rivals) & ~u)) ->
       check(none_lost, TWIN || !(union(took, counted) & ~union(took, after)));
       for (j : 0 .. M - 1) { check(once, !in(after, j) || !(took[j] & union(took, after & ~(1 << j)))) }
       counted = after; recorded = after; kept = kept & ~set | rivals
    :: else
    fi
  }
}
inline judge() {
  rivals = 0;
  for (j : 0 .. M - 1) {
    if
    :: in(recorded, j) && read[j] & read[k] && has(JUDGE) ->
       knows(k, j);
       rivals = rivals | (!t && !(has(MUTUAL) && in(skipped[j], k))) << j
    :: else
    fi
  }
  t = (has(CONTAIN) -> settles(k, counted & ~rivals) : whole[k]);
  t = (TODAY -> !(union(took, rivals) & ~took[k]) * 15 : t);   /* the best that today's guess could do */
  if
  :: in(counted, k) -> doubt = doubt || TWIN && in(r.emptied, k)
  :: !in(counted, k) && !in(r.emptied, k) && (!rivals || has(REPLACE) && !(union(read, rivals) & ~t)) ->
     kept = kept & ~(1 << k) | TOGETHER * rivals; counted = counted & ~rivals; recorded = recorded & ~rivals | 1 << k;
     check(once, !(union(took, counted) & took[k]));
     counted = counted | 1 << k
  :: else -> lacking = lacking | has(MARK) * (claim[k] | took[k]); kept = kept | (TOGETHER && !in(r.emptied, k)) << k
  fi;
  if
  :: kept -> judgeKept()
  :: else
  fi
}
inline ship(queue) {
  d_step { !ENDS && (faults || stage) && queue -> k = 0; do :: in(queue, k) -> break :: else -> k++ od; judge() }
}
inline confirm(queue) {
  d_step { queue -> k = 0; do :: in(queue, k) -> break :: else -> k++ od; judge();
    s = 1 << k;
    if
    :: !(s & (counted | r.emptied)) && has(REREAD) -> forget(s); r.ask = has(ASK); r.waiting = r.waiting | has(LEARN) * (read[k] & r.named)
    :: else
    fi;
    r.spool = r.spool & ~s; r.behind = r.behind & ~s; r.emptied = r.emptied & ~s; tidy() }
}

inline find(i) {
  d_step { in(r.nameless, i) -> s = 1 << i; r.nameless = r.nameless & ~s;
    r.behind = r.behind | s & ~r.spool; r.spool = r.spool | s; r.emptied = r.emptied & ~s; r.known = r.known | s; reissue() }
}
inline withdraw(i) {
  d_step { may(WITHDRAW) && in(alive, i) -> fault(); r.emptied = r.emptied | 1 << i; forget(1 << i);
    r.fresh = (has(REMADE) -> r.fresh & ~read[i] : r.fresh); due = due & (r.seg | ~read[i]) }
}
inline leave(f) {   /* one holder with a copy, or all of them */
  if
  :: d_step { may(AWAY) && f & r.seg & ~away -> fault(); away = away | f }
  :: d_step { may(AWAY) && f & r.seg -> fault(); away = away | f; r.seg = r.seg & ~f }
  fi
}
inline loseEtcd(printsToo) {
  d_step { may(ETCD) && (!printsToo || TWIN == 1) -> spare = (faults == FAULTS -> due : 0); faults--;
    excused = excused | union(claim, r.emptied);
    r.nameless = r.nameless | alive; r.spool = 0; r.behind = 0; r.emptied = 0;
    r.blind = (TODAY -> r.blind | away & ~r.named : 0);
    r.known = (TODAY -> r.known : 0);   /* today's receipts survive, which is the best case for them */
    r.prints = (printsToo || !has(PRINTS) -> 0 : r.prints); doubt = doubt || printsToo;
    r.named = 0; r.waiting = 0; due = 0; opening(); arrive(r.seg); tidy() }
}
inline leftOut() { other.acked = other.acked & (other.seg | ~away) }   /* a segment that never returns to a history is marked as lost */
inline switchDisks() {
  copy(moved, r); copy(r, other); copy(other, moved); leftOut();
  excused = excused | written & ~r.acked; due = r.seg; spare = 0; doubt = TWIN > 0; opening()
}

#define quiet (!r.spool && !r.nameless && !away && !r.ask && !restarted && !r.waiting && !readable && r.view == r.known)

active proctype world() {
  do
  :: write(3) :: write(4) :: write(8)
  :: commit(1) :: commit(2) :: commit(3) :: commit(4) :: commit(5) :: commit(6) :: commit(7)
#if RUNS > 3
  :: commit(8) :: commit(9) :: commit(10) :: commit(11) :: commit(12) :: commit(13) :: commit(14) :: commit(15)
#endif
  :: release(3) :: release(4) :: release(8)
  :: d_step { r.view != r.known -> r.view = r.known }   /* partition 1 moves to a new tenure */
  :: ship(r.spool & ~r.behind) :: ship(r.behind)        /* the answer is lost, or the shipper dies */
  :: confirm(r.spool & ~r.behind) :: confirm(r.behind)
  :: find(0) :: find(1) :: find(2) :: find(3) :: find(4) :: find(5) :: find(6) :: find(7) :: find(8) :: find(9) :: find(10) :: find(11)
  :: d_step { away & 3 -> away = away & ~3; arrive(3) }
  :: d_step { away & 12 -> arrive(away & 12); away = away & 3 }

  /* The region asks which models count, of those that read its segments or that it has fingerprints of. */
  :: d_step { (r.ask || restarted || r.waiting) && !(TWIN == 2 && r.nameless) ->
       if
       :: has(ASK) ->
          for (j : 0 .. M - 1) { r.known = r.known | (in(recorded, j) && read[j] & r.named) << j }
          s = (has(RECONCILE) -> ~(recorded | alive) : 0);
          doubt = doubt || TWIN && (r.prints & s || has(UNCHECKED) && recorded & ~r.prints);
          forget(s)
       :: else
       fi;
       r.ask = false; restarted = false; r.waiting = 0; due = due | r.seg; tidy() }

  :: withdraw(0) :: withdraw(1) :: withdraw(2) :: withdraw(3) :: withdraw(4) :: withdraw(5)
  :: leave(3) :: leave(4)
  :: loseEtcd(false) :: loseEtcd(true)
  :: d_step { may(CRASH) -> fault(); opening() }
  :: d_step { may(CRASH) && !has(ATOMIC) && made && in(counted, made - 1) -> fault(); recorded = recorded & ~(1 << made - 1) }

  /* The region cannot tell a restore from a power cut. Afterwards its own disks may take the snapshot's place, or their files may join it.
   * The fault is charged when the snapshot is taken, which saves states. */
  :: d_step { may(REGION) && stage == 0 && written -> fault(); stage = 1; copy(other, r); leftOut() }
  :: d_step { stage == 1 -> stage = 2; switchDisks() }
  :: d_step { stage == 2 -> stage = 0; switchDisks(); copy(other, none); tidy() }
  :: d_step { stage == 2 -> stage = 0; r.nameless = r.nameless | other.nameless | other.spool & ~other.emptied; arrive(other.seg); copy(other, none); tidy() }

  :: d_step { may(CENTER) && !saved -> fault(); saved = true; oldCounted = counted; oldLacking = lacking }
  :: d_step { saved -> spare = 0; saved = false; restarted = true; doubt = TWIN > 0;
       u = union(read, counted & ~oldCounted); excused = excused | u | lacking & ~oldLacking; due = due & ~u;
       kept = 0; counted = oldCounted; recorded = counted; lacking = oldLacking; oldCounted = 0; oldLacking = 0; tidy() }

  /* A refused model marks its windows until each of its frames is settled by one that counts. Today that mark is final. */
  :: d_step { quiet && !ENDS ->
       settled = 0; u = spans(union(took, counted));
       for (j : 0 .. M - 1) { settled = settled | (in(counted, j) && !TODAY) * (has(LIFT) -> settles(j, counted) : whole[j]) }
       t = lacking & ~settled | r.blind;
       check(once, !TWIN || (union(took, counted) & 5) != 5 || doubt && TWIN == 1);
       check(none_lost, !ALL || !((due | spare | r.seg) & ~u & ~((TWIN > 0) * spans(t | excused) & 5)));
       check(marked, !(written & ~u & ~spans(t | excused))) }
  :: timeout -> break
  od;
  check(progress, quiet)
}
