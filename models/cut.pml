/*
 * A scan across shards, as src/scan builds it. Safety only.
 *
 * Each shard has one key in the range, whose value is the number of writes to it: zero is absent. A write is synced,
 * and then committed by whoever leads the shard. Clients can learn of it from then on, from the owner or from a backup.
 * A scan is right if its values were all the committed ones at one moment between its start and its end.
 *
 * While a cut is firm its owner commits nothing in the range. It may turn soft at any time, and a commit then spoils it.
 * The owner may begin a new epoch, or be deposed without knowing it. A step that never happens stands for a lost message.
 *
 * Each -DNO_... flag takes one rule out, and must produce a counterexample.
 */

#define SHARDS 2
#define SCANS 2
#define WRITES 2

typedef Shard {
  byte synced;
  byte committed;   /* by anyone */
  byte atOwner;     /* what the owner that the scans ask has committed */
  byte atBackup;
  bool deposed
}
Shard shard[SHARDS];

mtype = { none, firm, soft, spoiled, lifted, confirmed };
mtype cut[SCANS * SHARDS] = none;
#define CUT(k, s) cut[(k) * SHARDS + (s)]

bool running[SCANS];
short moments[SCANS];  /* a set of the states that there have been during each scan */
#define STATE(a, b) (1 << ((a) * (WRITES + 1) + (b)))

hidden byte k;

inline publish(s, value) {
  if :: value > shard[s].committed -> shard[s].committed = value :: else fi;
  for (k : 0 .. SCANS - 1) {
    if :: running[k] -> moments[k] = moments[k] | STATE(shard[0].committed, shard[1].committed) :: else fi
  };
  k = 0
}

inline spoil(s) {
  for (k : 0 .. SCANS - 1) {
    if :: CUT(k, s) == firm || CUT(k, s) == soft -> CUT(k, s) = spoiled :: else fi
  };
  k = 0
}

#ifdef NO_HIDING_FROM_BACKUPS
#define TOLD(s) shard[s].synced
#else
#define TOLD(s) shard[s].committed
#endif

proctype Log(byte s) {
end:
  do
  :: d_step { shard[s].synced < WRITES -> shard[s].synced++ }
  :: d_step {
       !shard[s].deposed && shard[s].atOwner < shard[s].synced && CUT(0, s) != firm && CUT(1, s) != firm ->
       shard[s].atOwner++;
#ifndef NO_SPOILING
       spoil(s);
#endif
       publish(s, shard[s].atOwner)
     }
  :: d_step {  /* An epoch change in which the owner stays commits the tail, whatever the cuts. */
       !shard[s].deposed && shard[s].atOwner < shard[s].synced ->
       shard[s].atOwner = shard[s].synced;
#ifndef NO_END_WITH_EPOCH
       spoil(s);
#endif
       publish(s, shard[s].atOwner)
     }
  :: d_step { !shard[s].deposed -> shard[s].deposed = true }
  :: d_step { shard[s].deposed && shard[s].committed < shard[s].synced -> publish(s, shard[s].synced) }
  :: d_step { shard[s].atBackup < TOLD(s) -> shard[s].atBackup++; publish(s, shard[s].atBackup) }
  :: d_step { CUT(0, s) == firm -> CUT(0, s) = soft }
  :: d_step { CUT(1, s) == firm -> CUT(1, s) = soft }
  od
}

#define ALL_CUT (CUT(me, 0) != none && CUT(me, 1) != none)
#define ALL_PINNED (pinned[0] && pinned[1])
#ifdef NO_WAIT_FOR_CUTS
#define MAY_CHECK(s) pinned[s]
#else
#define MAY_CHECK(s) ALL_PINNED
#endif
#ifdef NO_WAIT_FOR_PINS
#undef MAY_CHECK
#define MAY_CHECK(s) ALL_CUT
#endif

#ifdef NO_DIRECTORY_AT_CUT
#define LISTED(s) located[s]
#else
#define LISTED(s) (shard[s].atOwner > 0)
#endif

#ifdef NO_BACKUP_CATCH_UP
#define CAUGHT_UP(s) true
#else
#define CAUGHT_UP(s) (shard[s].atBackup >= value[s])
#endif

#ifdef NO_CONFIRMATION
#define STANDS(s) true
#else
#define STANDS(s) !shard[s].deposed
#endif

/* A shard that the directory does not list for the range is cut, but not read. */
inline cutShard(s) {
  CUT(me, s) == none ->
  CUT(me, s) = firm;
  value[s] = (LISTED(s) -> shard[s].atOwner : 0);
  pinned[s] = !onBackups || !LISTED(s)
}

inline pinAtBackup(s) {
  CUT(me, s) != none && !pinned[s] && CAUGHT_UP(s) -> value[s] = shard[s].atBackup; pinned[s] = true
}

inline lift(s) { MAY_CHECK(s) && (CUT(me, s) == firm || CUT(me, s) == soft) -> CUT(me, s) = lifted }
inline confirm(s) { CUT(me, s) == lifted && STANDS(s) -> CUT(me, s) = confirmed }

proctype Scan(byte me; bool onBackups) {
  byte value[SHARDS];
  bool pinned[SHARDS], located[SHARDS];
  d_step {
    running[me] = true;
    moments[me] = STATE(shard[0].committed, shard[1].committed);
    located[0] = shard[0].atOwner > 0;
    located[1] = shard[1].atOwner > 0
  };
end:
  do
  :: d_step { cutShard(0) }
  :: d_step { cutShard(1) }
  :: d_step { pinAtBackup(0) }
  :: d_step { pinAtBackup(1) }
  :: d_step { lift(0) }
  :: d_step { lift(1) }
  :: d_step { confirm(0) }
  :: d_step { confirm(1) }
  :: CUT(me, 0) == confirmed && CUT(me, 1) == confirmed && ALL_PINNED -> break
  od;
  atomic {
    assert(moments[me] & STATE(value[0], value[1]));
    running[me] = false;
    moments[me] = 0
  }
}

init {
  atomic { run Log(0); run Log(1); run Scan(0, false); run Scan(1, true) }
}
