/* A change of voters among four nodes, of which the first three vote at the start.
 *
 * A list of voters is a set of nodes, and has a version. etcd's members are another set: it decides what
 * is committed, and an opening resets it to those that took part. A log is reduced to its length.
 * All disks are sound, as voter.pml has the others. Nodes crash without limit, and any step may be put off for ever.
 *
 * -DWITHOUT=clause removes one clause of the rule (see README.md). */

mtype = { NONE, ONE, SAVED, WHOLE, AGREE };
#ifndef WITHOUT
#define WITHOUT NONE
#endif
#define has(c) (WITHOUT != c)
#ifndef CHANGES
#define CHANGES 3
#endif
#ifndef COMMITS
#define COMMITS 4   /* changes included */
#endif

byte lists[CHANGES + 1] = 7;  /* by version */
byte saved[4];             /* the version in each node's state */
byte size[4];              /* the length of each node's log */
byte commits, latest;      /* the length of the whole log, and the last version in it */
byte members = 7, running = 7;
hidden byte n, none_lost, one_history;
#define check(name, claim) name = (claim); assert(name)

#define q (_pid + 1)   /* the set of nodes that a process stands for */
#define one(set, x) ((set) >> (x) & 1)
#define count(set) (one(set, 0) + one(set, 1) + one(set, 2) + one(set, 3))
#define within(part, set) (((part) & ~(set)) == 0)
#define most(part, set) (2 * count((part) & (set)) > count(set))
#define knows(v) ((saved[0] == v) | (saved[1] == v) << 1 | (saved[2] == v) << 2 | (saved[3] == v) << 3)
#define whole ((size[0] == commits) | (size[1] == commits) << 1 | (size[2] == commits) << 2 | (size[3] == commits) << 3)
#define voters lists[latest]
#define quorum(set) (within(set, members & running) && most(set, members))
#define led most(running, members)
#define settled (!has(SAVED) || most(knows(latest), voters))

inline copy(set) {
  for (n : 0 .. 3) { size[n] = (one(set, n) -> commits : size[n]) }
  skip
}

/* The quorum q commits the list next. */
#define mayChange(next) (quorum(q) && commits < COMMITS && latest < CHANGES && (next) != 0 && settled && \
  within(members, voters) && (!has(WHOLE) || members == voters || (voters & ~(next) & ~members)))
inline change(next) { lists[latest + 1] = next; latest++; commits++; copy(q) }

/* What the set of nodes q does together. */
#define first ((q & 1) -> 0 : ((q & 2) -> 1 : ((q & 4) -> 2 : 3)))
active [15] proctype together() {
end: do
  :: d_step { quorum(q) && commits < COMMITS -> commits++; copy(q) }
  :: d_step { mayChange(voters ^ 1) -> change(voters ^ 1) }
  :: d_step { mayChange(voters ^ 2) -> change(voters ^ 2) }
  :: d_step { mayChange(voters ^ 4) -> change(voters ^ 4) }
  :: d_step { mayChange(voters ^ 8) -> change(voters ^ 8) }
  :: d_step { !has(ONE) && mayChange(voters ^ 9) -> change(voters ^ 9) }

  /* An opening, by stopped nodes that are a majority of the list which they have. The longest log leads. */
  :: d_step { !(q & running) && within(q, lists[saved[first]]) && most(q, lists[saved[first]]) &&
       (!has(AGREE) || within(q, knows(saved[first]))) ->
       check(one_history, !led);
       check(none_lost, q & whole);
       for (n : 0 .. 3) { saved[n] = (one(q, n) -> latest : saved[n]) }
       copy(q);
       /* It serves only with a majority of the list in that log. */
       members = q & voters; running = (most(q, voters) -> members : 0) }
  od
}

#define me (_pid - 15)
#define mine (1 << me)
active [4] proctype node() {
end: do
  :: d_step { one(running, me) -> running = running & ~mine }
  :: d_step { saved[me] < latest -> saved[me] = latest }   /* another node tells it */
  /* It joins as a learner and is promoted, whether it is new or has restarted. */
  :: d_step { led && settled && one(voters, me) && !one(running, me) && within(members, voters) ->
       saved[me] = latest; copy(mine); members = members | mine; running = running | mine }
  /* A restart begins with the removal of its old member, and may get no further. */
  :: d_step { led && settled && one(members & voters, me) && !one(running, me) && within(members, voters) ->
       members = members & ~mine }
  :: d_step { led && settled && one(members & ~voters, me) ->   /* the leader removes a former voter */
       members = members & ~mine; running = running & ~mine }
  od
}
