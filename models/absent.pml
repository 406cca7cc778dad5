/*
 * What a shard does after a power cut from which one member may not return. See docs/log.md. Safety only;
 * epoch.pml checks the fence, and salvage.pml the leap that follows.
 *
 * Nodes 0, 1 and 2 are members on machines of their own, and 0 owns the shard. Nodes 3 and 4 hold its files: 3 on a
 * fourth machine, and 4 on the machine of member 1. A position in a member's log is a count of records. Peers store
 * marks of those positions at any later time or never, and none before the cluster's version allows it.
 *
 * Then the power fails everywhere. One member may stay away, and so may the holders. Any node may have lost its file of
 * marks. One machine may return on an image of any earlier moment, or with its last records blanked. It may start
 * twice, and write in between. The other disks are true.
 *
 * The epoch may be one that etcd knows only as a proposal. A member with no record may then never have joined it, and
 * needs no mark if every keeper on the other machines, but the absent one, answers and has kept its file of marks.
 *
 * What is checked:
 *   - By default nothing committed is lost, whatever that one machine's disk has done.
 * And with `trust_disks`:
 *   - With true disks nothing committed is lost, and no member is accused.
 *   - With an image, nothing is lost that was settled: committed before a moment at which every mark was up to date.
 *     Before the upgrade there are no marks, and time alone settles a record.
 *   - With blanked records, nothing is lost that the member's end mark had covered.
 *   - A member that returns late raises the alarm if a commit was lost. It calls the loss certain only if it is.
 *
 * Each -DNO_... flag takes one rule out, and must produce a counterexample; `models/check` runs them all.
 */

#define RECORDS 2
#define NONE 7  /* no mark, or no node */
#define MACHINE(n) (n == 4 -> 1 : n)
#define MAX(a, b) (a > b -> a : b)
#define MARK(keeper, member) mark[(keeper) * 3 + (member)]

byte synced[3], endMark[3];
byte mark[15] = NONE;
byte commit, settled;
byte storedCommit;  /* by the member that will stay away */
bool upgraded;
bool proposal;  /* etcd has not heard that the epoch is active; it began after the upgrade */
bool hasFile[5];
bool trustDisks;
bool returns;  /* the member `away` is back in time after all */

byte away, faulty;  /* the machine that may go back; only its positions need be followed */
byte ended[3];  /* where the named process's log ends, as its node says */
bool vouches[3], answers[5];
byte safe;      /* what must not be lost */

hidden byte k, m, best, count, end, allHeard, raised;

#ifdef NO_SYNC_BEFORE_TELLING
#define TOLD(n) (n == faulty -> synced[n] + 1 : 0)
#else
#define TOLD(n) (n == faulty -> synced[n] : 0)
#endif
#define COPIES(at) ((synced[0] >= at) + (synced[1] >= at) + (synced[2] >= at))

inline work(n) {
  if
  :: d_step { synced[n] < RECORDS -> synced[n]++ }
  :: d_step { upgraded && n == faulty -> endMark[n] = synced[n] }
  fi
}

/* Marks of the absent member, and those that it keeps, decide nothing, and are left out. */
inline store(keeper) {
  d_step {
    upgraded && keeper != away ->
    for (m : 0 .. 2) { MARK(keeper, m) = (m == keeper || m == away -> NONE : TOLD(m)) }
    skip
  }
}

inline settle() {
  d_step {
    count = 0;
    for (k : 0 .. 4) {
      for (m : 0 .. 2) { count = count + (upgraded && k != away && m != away && m != k && MARK(k, m) != TOLD(m)) }
    }
    settled = (count == 0 -> commit : settled)
  }
}

inline loseMarks(keeper) {
  if
  :: skip
  :: d_step { MARK(keeper, 0) = NONE; MARK(keeper, 1) = NONE; MARK(keeper, 2) = NONE; hasFile[keeper] = false }
  fi
}

inline strike() {
  if
  :: safe = commit; faulty = NONE
  :: synced[faulty] > 0 ->
     do
     :: synced[faulty] > 0 -> synced[faulty]--
     :: break
     od;
     safe = settled;
     if
     :: d_step {  /* an image; the marks on that machine go back too */
          for (k : 0 .. 4) {
            for (m : 0 .. 2) {
              MARK(k, m) = (MACHINE(k) == faulty && MARK(k, m) != NONE -> 0 : MARK(k, m))
            }
          }
          endMark[faulty] = 0
        }
     :: safe = (endMark[faulty] < commit -> endMark[faulty] : commit);  /* blanked */
        safe = MAX(safe, settled)
     fi
  fi
}

inline start(n) {
  d_step {
    answers[n] = n != away || returns;
    ended[n] = synced[n];
#ifdef NO_END_MARK
    vouches[n] = answers[n]
#else
    vouches[n] = answers[n] && synced[n] >= endMark[n]
#endif
  }
#ifdef NO_END_FOR_EACH_PROCESS
  if
  :: ended[n] = RECORDS  /* a second start, after the first has written more */
  :: skip
  fi
#endif
}

#ifdef NO_OTHER_MACHINE
#define ATTESTS(keeper, member) true
#else
#define ATTESTS(keeper, member) (MACHINE(keeper) != member)
#endif

#ifdef NO_NEED_OF_THE_FILE
#define HEARD(keeper) answers[keeper]
#else
#define HEARD(keeper) (answers[keeper] && hasFile[keeper])
#endif

inline decide() {
  d_step {
    count = 0;
    end = 0;
    for (m : 0 .. 2) {
      best = NONE;
      for (k : 0 .. 4) {
        if
        :: answers[k] && MARK(k, m) != NONE ->
           assert(m == faulty || MARK(k, m) <= ended[m]);
#ifndef NO_COMPARISON
           vouches[m] = vouches[m] && MARK(k, m) <= ended[m];
#endif
           best = (ATTESTS(k, m) -> MARK(k, m) : best)
        :: else
        fi
      }
      allHeard = proposal && ended[m] == 0;
#ifndef NO_NEED_OF_EVERY_KEEPER
      for (k : 0 .. 4) { allHeard = allHeard && (MACHINE(k) == m || MACHINE(k) == away || HEARD(k)) }
#endif
      best = (allHeard -> 0 : best);
#ifdef NO_NEED_OF_A_MARK
      best = 0;
#endif
      count = count + (vouches[m] && best != NONE);
      end = (answers[m] -> MAX(end, synced[m]) : end)
    }
    if
    :: vouches[0] && vouches[1] && vouches[2] -> assert(end >= commit)
#ifdef NO_WAIT_BY_DEFAULT
    :: !trustDisks && count >= 2 -> assert(end >= commit)
#endif
#ifdef NO_SECOND_MEMBER
    :: trustDisks && count >= 1 ->
#else
    :: trustDisks && count >= 2 ->
#endif
       assert(end >= safe);
#ifdef NO_ALARM_IN_DOUBT
       raised = storedCommit > end;
#else
       raised = synced[away] > end;
#endif
       assert(raised || end >= commit);
       assert(storedCommit <= end || end < commit)
    :: else
    fi
  }
}

init {
  select (away : 0 .. 2);
  if :: away != 0 -> faulty = 0 :: away != 1 -> faulty = 1 :: away != 2 -> faulty = 2 fi;
  if
  :: d_step { proposal = true; upgraded = true; for (k : 0 .. 4) { hasFile[k] = true } skip }
  :: skip
  fi;
  do
  :: upgraded = true
  :: work(0) :: work(1) :: work(2)
  :: d_step { COPIES(commit + 1) >= 2 -> commit++ }
  :: d_step { upgraded -> storedCommit = commit }
  :: store(0) :: store(1) :: store(2) :: store(3) :: store(4)
  :: settle()
  :: break
  od;
  atomic {
    strike();
    loseMarks(0); loseMarks(1); loseMarks(2); loseMarks(3);
    if :: trustDisks = true :: returns = true :: skip fi;
    start(0); start(1); start(2);
    if :: answers[3] = true :: skip fi;
    if :: answers[4] = away != 1 :: skip fi;
    decide()
  }
}
