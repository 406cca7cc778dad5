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
 * With -DHEIRS there is one scan, and shard 0 may pass to an heir, whose log takes over the old owner's tail or drops it.
 * The heir may be the same node. A stranger, which the scan never asks, may own the shard before or after the heir.
 * The scan cuts the old owner even if that is sealed. If its epoch has ended by the check, the heir must vouch for it.
 *
 * Each -DNO_... flag takes one rule out, and must produce a counterexample.
 * PARTS: TWO_SCANS HEIRS HEIRS,ON_BACKUPS
 */

#if defined(NO_TAIL_AT_SEAL) || defined(NO_WATCH_AFTER_CHECK) || defined(NO_WAIT_FOR_SEAL) || defined(NO_VOUCHING) || \
    defined(NO_DIRECT_SUCCESSION) || defined(NO_HEIR_SINCE_CUT) || defined(NO_HEIR_CONFIRMATION) || \
    defined(NO_WATCH_AT_HEIR) || defined(NO_HEIR_SINCE_QUESTION)
#define HEIRS
#endif

#define SHARDS 2
#define SCANS 2
#define WRITES 2

typedef Shard {
  byte synced;
  byte committed;   /* by anyone */
  byte atOwner;     /* what the owner that the scans ask has committed */
  byte atBackup;
  bool deposed;
  byte logged;      /* by that owner */
  bool sealed       /* it knows that it is deposed */
}
Shard shard[SHARDS];

mtype = { none, firm, soft, spoiled, lifted, confirmed, ended, waiting, opened, replaced };
mtype cut[SCANS * SHARDS] = none;
#define CUT(k, s) cut[(k) * SHARDS + (s)]

bool running[SCANS];
short moments[SCANS];  /* a set of the states that there have been during each scan */
#define STATE(a, b) (1 << ((a) * (WRITES + 1) + (b)))

mtype heir = waiting;  /* Others can learn of its tail once it has opened, and it may hear of that late. */
bool heirServes;
bool strangerFirst;    /* A stranger's epoch lies between the owner's and the heir's. */
byte atHeir;
mtype heirCut = none;  /* It is of all that the node commits, whichever shards it had then. */
bool wroteSinceCheck;  /* the old owner, in shard 0 */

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

#ifdef HEIRS
/* An owner that is deposed still commits what two members had synced, until it hears of the seal. */
#define MAY_COMMIT(s) (!shard[s].sealed && shard[s].atOwner < shard[s].logged && shard[s].atOwner < shard[s].synced)
#else
#define MAY_COMMIT(s) (!shard[s].deposed && shard[s].atOwner < shard[s].synced)
#endif

proctype Log(byte s) {
end:
  do
#ifdef HEIRS
  :: d_step { !shard[s].deposed && shard[s].synced < WRITES -> shard[s].synced++; shard[s].logged++ }
#else
  :: d_step { shard[s].synced < WRITES -> shard[s].synced++ }
  :: d_step { shard[s].deposed && shard[s].committed < shard[s].synced -> publish(s, shard[s].synced) }
#endif
  :: d_step {
       MAY_COMMIT(s) && CUT(0, s) != firm && CUT(1, s) != firm ->
       shard[s].atOwner++;
#ifdef HEIRS
       wroteSinceCheck = wroteSinceCheck || (s == 0 && CUT(0, 0) == lifted);
#endif
#ifndef NO_SPOILING
       spoil(s);
#endif
       publish(s, shard[s].atOwner)
     }
  :: d_step {  /* An epoch change in which the owner stays commits the tail, whatever the cuts. They go on. */
       !shard[s].deposed && shard[s].atOwner < shard[s].synced ->
       shard[s].atOwner = shard[s].synced;
#ifndef NO_TAIL_OF_OWN_EPOCH
       spoil(s);
#endif
       publish(s, shard[s].atOwner)
     }
  :: d_step { !shard[s].deposed -> shard[s].deposed = true }
  :: d_step { shard[s].atBackup < TOLD(s) -> shard[s].atBackup++; publish(s, shard[s].atBackup) }
  :: d_step { CUT(0, s) == firm -> CUT(0, s) = soft }
  :: d_step { CUT(1, s) == firm -> CUT(1, s) = soft }
  od
}

#define OTHERS_WRITE (heir == replaced || (heir == waiting && strangerFirst))

proctype Succession() {
end:
  do
  :: d_step { shard[0].deposed && !shard[0].sealed -> shard[0].sealed = true }
  :: d_step {  /* The tail is dropped. */
       shard[0].sealed && heir == waiting && !strangerFirst && shard[0].synced > shard[0].committed -> shard[0].synced--
     }
  :: d_step { shard[0].deposed && heir == waiting && !strangerFirst -> strangerFirst = true; publish(0, shard[0].synced) }
  :: d_step { shard[0].deposed && heir == waiting -> heir = opened; atHeir = shard[0].synced; publish(0, atHeir) }
  :: d_step { heir != waiting && !heirServes -> heirServes = true }
  :: d_step {
       heir == opened && heirServes && heirCut != firm && atHeir < WRITES ->
       atHeir++;
       shard[0].synced = atHeir;
#ifndef NO_WATCH_AT_HEIR
       if :: heirCut == soft -> heirCut = spoiled :: else fi;
#endif
       publish(0, atHeir)
     }
  :: d_step { heir == opened -> heir = replaced }
  :: d_step { OTHERS_WRITE && shard[0].synced < WRITES -> shard[0].synced++; publish(0, shard[0].synced) }
  :: d_step { heirCut == firm -> heirCut = soft }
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

#define MAY_LIFT(s) (MAY_CHECK(s) && (CUT(me, s) == firm || CUT(me, s) == soft))
#ifdef NO_WAIT_FOR_WITNESS
#define MAY_WITNESS(s) true
#else
#define MAY_WITNESS(s) MAY_CHECK(s)
#endif
/* The coordinator may ask a member itself, whose answer can come before the owner's check. */
inline witness(s) {
  MAY_WITNESS(s) && (CUT(me, s) == firm || CUT(me, s) == soft) && STANDS(s) && !witnessed[s] -> witnessed[s] = true
}
inline lift(s) { MAY_LIFT(s) -> CUT(me, s) = (witnessed[s] -> confirmed : lifted); witnessed[s] = false }
inline confirm(s) { CUT(me, s) == lifted && STANDS(s) -> CUT(me, s) = confirmed }

proctype Scan(byte me; bool onBackups) {
  byte value[SHARDS];
  bool pinned[SHARDS], located[SHARDS], witnessed[SHARDS];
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
  :: d_step { witness(0) }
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

#ifdef NO_TAIL_AT_SEAL
#define TAIL_IS_CLEAR true
#else
#define TAIL_IS_CLEAR (shard[0].atOwner == shard[0].logged)
#endif
#ifdef NO_WATCH_AFTER_CHECK
#define QUIET_SINCE_CHECK true
#else
#define QUIET_SINCE_CHECK !wroteSinceCheck
#endif
#ifdef NO_WAIT_FOR_SEAL
#define MAY_END true
#else
#define MAY_END (shard[0].sealed && TAIL_IS_CLEAR)
#endif
#ifdef NO_DIRECT_SUCCESSION
#define DIRECT true
#else
#define DIRECT !strangerFirst
#endif
#ifdef NO_HEIR_CONFIRMATION
#define HEIR_STANDS true
#else
#define HEIR_STANDS (heir == opened)
#endif
#ifdef NO_VOUCHING
#define MAY_VOUCH true
#else
#define MAY_VOUCH (heirServes && noted && !servedBefore && DIRECT && HEIR_STANDS)
#endif
#define HEIR_IS_CUT (!heirIsAsked || heirCut != none)
#define ALL_CHECKED \
  ((CUT(0, 0) == confirmed || CUT(0, 0) == ended || heirCounts) && CUT(0, 1) == confirmed && \
   (!heirIsAsked || heirCut == lifted || heirCut == confirmed))

/* The heir is cut with the other owners if it has shards in the map. If it serves by then, either cut may count. */
proctype ScanWithHeir(bool onBackups) {
  byte me = 0;
  byte value[SHARDS];
  bool pinned[SHARDS], located[SHARDS];
  bool heirIsAsked, heirCounts, noted, servedBefore, vouched, witnessed;
  byte heirsValue;
  atomic {
    running[0] = true;
    moments[0] = STATE(shard[0].committed, shard[1].committed);
    if :: heirIsAsked = true :: skip fi
  };
end:
  do
  :: d_step { cutShard(0) }
  :: d_step { cutShard(1) }
  :: d_step { pinAtBackup(0) }
  :: d_step { pinAtBackup(1) }
  :: atomic {
       heirIsAsked && heirCut == none ->
       heirCut = firm;
       noted = true;
#ifndef NO_HEIR_SINCE_CUT
       servedBefore = heirServes;
#endif
       if :: heirServes -> heirCounts = true; heirsValue = atHeir :: skip fi
     }
  :: d_step { HEIR_IS_CUT && !heirCounts && MAY_LIFT(0) -> CUT(0, 0) = lifted }
  :: d_step { HEIR_IS_CUT && !heirCounts && MAY_WITNESS(0) && STANDS(0) && !witnessed -> witnessed = true }
  :: d_step { HEIR_IS_CUT && !heirCounts && MAY_LIFT(0) && witnessed && !shard[0].sealed -> CUT(0, 0) = confirmed }
  :: d_step { HEIR_IS_CUT && MAY_LIFT(1) -> CUT(0, 1) = lifted }
  :: d_step { ALL_PINNED && (heirCut == firm || heirCut == soft) -> heirCut = lifted }
  :: d_step { confirm(0) }
  :: d_step { confirm(1) }
  :: d_step { heirCounts && heirCut == lifted && HEIR_STANDS -> heirCut = confirmed }
  :: d_step { CUT(0, 0) == lifted && MAY_END && QUIET_SINCE_CHECK -> CUT(0, 0) = ended }
  :: d_step {
       ALL_CHECKED && !noted ->
       noted = true;
#ifndef NO_HEIR_SINCE_QUESTION
       servedBefore = heirServes
#endif
     }
  :: d_step { ALL_CHECKED && CUT(0, 0) == ended && MAY_VOUCH -> vouched = true }
  :: ALL_CHECKED && (heirCounts -> heirCut == confirmed : CUT(0, 0) == confirmed || vouched) -> break
  od;
  assert(moments[0] & STATE((heirCounts -> heirsValue : value[0]), value[1]))
}

init {
#if defined(HEIRS) && defined(ON_BACKUPS)
  atomic { run Log(0); run Log(1); run Succession(); run ScanWithHeir(true) }
#elif defined(HEIRS)
  atomic { run Log(0); run Log(1); run Succession(); run ScanWithHeir(false) }
#else
  atomic { run Log(0); run Log(1); run Scan(0, false); run Scan(1, true) }
#endif
}
