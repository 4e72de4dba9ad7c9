/* A model in parts: slots.pml of b28d206d, joined with takeover.pml. See model-in-parts.md.
 *
 * There is one span, in a segment. An attempt at a commit stores two parts, then a manifest whose label has the receipt, then
 * the receipt by itself, and then names them all. Each part has holders of its own. Every file is deleted by a step of its own.
 * etcd may lose all its data once. The center counts every model that it has whole, but for one that it has already.
 *
 * -DWITHOUT=clause removes one clause of the rule.
 * -DWITHOUT=SHELF recovers as b28d206d does, and -DWITHOUT=REMAKE as 1672ed94 would. */

mtype = { NONE, SHELF, LABEL, AFTER, BESIDE, ORDER, OWN, WINNER, PARTIAL, KEEP, LATE, HOLD, ASK, WAIT, REMAKE, FORGET, WHOLE, UNTIL, REPORTED };
#ifndef WITHOUT
#define WITHOUT NONE
#endif
#define has(c) (WITHOUT != c && !(WITHOUT == SHELF && (c == PARTIAL || c == HOLD || c == REMAKE)))
#ifndef FAULTS
#define FAULTS 3
#endif
#define N (FAULTS + 2)   /* attempts */
#define BOTH 3

typedef Attempt {
  byte parts, away; bool manifest, receipt;             /* on the disks; a bit for each part */
  byte named; bool spooled, known, salvaged, over;      /* in etcd. known: its fingerprints hide the span. over: its model is not needed */
  bool forgotten;                                       /* it is from before the loss */
  byte uploaded; bool applied                           /* at the center */
}
Attempt at[N];
byte tries, step, known, count, faults = FAULTS;
bool segment = true, lost, searched = true, marked;
bool excused, traceless;   /* for the checks: a file was destroyed after the segment had gone; that was the manifest */
hidden byte i, once, none_lost, is_marked, progress, one_model;
#define check(name, holds) name = (holds); assert(name)

#define me at[_pid]
#define here (me.parts & ~me.away)
#define expected (me.parts & (has(LATE) -> BOTH : me.named) & (has(WAIT) -> BOTH : ~me.away))
#define running (step && _pid == tries - 1)
inline know(a, value) { known = known - at[a].known + value; at[a].known = value }
inline unspool() { me.spooled = false; me.named = 0; me.over = true; me.salvaged = false; me.uploaded = 0 }

inline part(p) {
  if
  /* A part without a name stays while a manifest that may be needed lists it. */
  :: d_step { here & p && !(me.named & p) && !running && (me.over || !me.manifest && !me.spooled || !has(KEEP)) &&
              (me.forgotten || !me.receipt || me.known || !has(REPORTED)) -> me.parts = me.parts & ~p }
  :: d_step { has(LATE) && me.spooled && here & p & ~me.named -> me.named = me.named | p }
  :: d_step { me.spooled && here & me.named & p & ~me.uploaded && !me.applied -> me.uploaded = me.uploaded | p;
       me.parts = (has(UNTIL) -> me.parts : me.parts & ~p) }
  :: d_step { faults && here & p -> faults--; me.away = me.away | p }
  :: d_step { me.away & p -> me.away = me.away & ~p }
  :: d_step { faults && me.parts & p -> faults--; me.parts = me.parts & ~p; me.away = me.away & ~p; excused = excused || !segment }
  fi
}

/* One process for each attempt: what the store, the shipper and the center do with its files. */
active [N] proctype files() {
end: do
  :: part(1) :: part(2)
  /* A receipt by itself says that the center has the model. So unless that is true, it goes before the manifest. */
  :: d_step { me.manifest && me.over && (me.known || !me.receipt || !has(ORDER)) -> me.manifest = false }
  :: d_step { me.receipt && me.over && !me.known -> me.receipt = false }
  /* If the center has the model too, only the rules in counted-bytes.pml can tell. */
  :: d_step { faults && me.manifest && !me.applied && !running -> faults--; me.manifest = false; me.receipt = me.receipt && !has(BESIDE);
       excused = excused || !segment; traceless = traceless || !segment }

  :: d_step { me.spooled && me.manifest && !me.applied && (me.uploaded == BOTH || me.uploaded && !has(WHOLE)) ->
       check(one_model, me.uploaded == BOTH); me.applied = true; me.uploaded = 0; count++; check(once, count == 1) }
  :: d_step { faults && me.uploaded -> faults--; me.uploaded = 0 }   /* the center restarts */
  :: d_step { me.spooled && me.applied && (has(ASK) || here == BOTH) -> unspool() }
  /* The shipper finds a file lost. It has the model made again if the segment is there, and else delivers the window as lost. */
  :: d_step { me.spooled && (!me.applied || !has(ASK)) && (!me.manifest || expected != BOTH) ->
       if
       :: segment && (has(REMAKE) || !me.salvaged) -> know(_pid, (!has(FORGET)))
       :: else -> marked = true
       fi;
       unspool() }
  /* The segment goes once the center has the model, or the region has read all of it. */
  :: d_step { segment && me.known && (me.applied && me.over || me.spooled && me.manifest && (here & me.named) == BOTH || me.forgotten && !has(HOLD)) -> segment = false }
  od
}

#define my at[tries - 1]
#define found(a) (at[a].manifest || at[a].receipt)
#define complete(a) (at[a].manifest && (at[a].parts & ~at[a].away) == BOTH)
inline takeOver() {
  i = tries;
  do
  :: i == 0 -> break
  :: else -> i--;
     if
     :: found(i) && !at[i].known && (at[i].forgotten && !at[i].over || !has(OWN)) ->
        if
        :: known && has(WINNER) -> at[i].over = true
        :: else ->
           at[i].spooled = at[i].manifest && (has(PARTIAL) || complete(i));
           at[i].salvaged = at[i].spooled; at[i].over = !at[i].spooled;
           at[i].named = at[i].spooled * (at[i].parts & ~at[i].away);
           know(i, (at[i].spooled && has(LABEL) || at[i].receipt && (at[i].spooled || !at[i].manifest || WITHOUT == SHELF)));
           at[i].receipt = at[i].receipt || at[i].known
        fi
     :: else
     fi
  od;
  searched = true
}

active proctype leader() {
  do
  :: d_step { !searched -> takeOver() }
  :: d_step { searched && !step && !known && segment -> check(progress, tries < N); tries++; step++; my.parts = BOTH; my.receipt = !has(AFTER) }
  :: d_step { step == 1 -> step++; my.manifest = true }
  :: d_step { step == 2 -> step++; my.receipt = true }
  :: d_step { step == 3 -> step = 0; my.spooled = true; my.named = BOTH; know(tries - 1, true) }
  :: d_step { faults && step -> faults--; step = 0; my.over = true; searched = false }
  :: d_step { faults && !lost && tries -> faults--; lost = true; step = 0; searched = false; known = 0;
       for (i : 0 .. tries - 1) {
         at[i].forgotten = true; at[i].named = 0; at[i].spooled = false; at[i].known = false; at[i].over = false; at[i].uploaded = 0
       }
       skip }
  :: d_step { faults -> faults = 0 }   /* faults stop */
  :: timeout -> break
  od;
  check(none_lost, count || excused);
  check(is_marked, count || marked || traceless)
}
