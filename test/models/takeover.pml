/* Taking over: a region that has lost etcd's data finds its commits again on the disks.
 *
 * There is one span, in a segment. An attempt at a commit stores its fingerprint, its model and its receipt, and then
 * names all three. A leader may die between any two of those steps, and etcd may lose all its data once.
 * The center counts every model that it gets, but for one that it has already.
 *
 * -DWITHOUT=clause removes one clause of the rule (see README.md). */

mtype = { NONE, LABEL, AFTER, OWN, WINNER };
#ifndef WITHOUT
#define WITHOUT NONE
#endif
#define has(c) (WITHOUT != c)
#define N 4   /* attempts */

bool prints[N], model[N], receipt[N];   /* on the disks */
bool named[N], shipped[N], forgotten[N];
bool known, lost;   /* etcd has the span's fingerprint; it has lost its data */
byte tries, deaths, count, i;

#define commit(a) (!named[a] && (forgotten[a] || !has(OWN)) && (model[a] || receipt[a]))

inline takeOver() {
  atomic {
    i = N;
    do
    :: i == 0 -> break
    :: else -> i--;
       if
       :: commit(i) && (!known || !has(WINNER)) ->
          named[i] = true;
          known = known || prints[i] && (receipt[i] || has(LABEL))
       :: else
       fi
    od
  }
}

inline ship() {
  atomic {
    for (i : 0 .. N - 1) {
      if
      :: named[i] && model[i] -> count = count + !shipped[i]; shipped[i] = true; model[i] = false
      :: else
      fi
    }
  }
}

inline mayFail() {
  if
  :: skip
  :: deaths < N - 2 -> deaths++;
     if   /* holders that stay up delete a model that got no name */
     :: !named[tries - 1] && lost -> model[tries - 1] = false
     :: true
     fi;
     goto lead
  :: !lost -> lost = true; known = false;
     for (i : 0 .. tries - 1) { named[i] = false; forgotten[i] = true };
     goto lead
  fi
}

active proctype leader() {
  bool once, none_lost;
lead:
  takeOver();
  if
  :: known
  :: else ->
     tries++;
     prints[tries - 1] = true;
     receipt[tries - 1] = !has(AFTER);
     mayFail();
     model[tries - 1] = true;
     mayFail();
     receipt[tries - 1] = true;
     mayFail();
     named[tries - 1] = true; known = true;
     mayFail();
     ship();
     mayFail()
  fi;
  ship();
  once = count <= 1; none_lost = count >= 1;
  assert(once);
  assert(none_lost)
}
