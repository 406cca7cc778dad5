/*
 * A standby follows its source's archive, and takes over. See docs/archive.md. Safety only.
 * Each -DNO_... flag takes one rule out, and must produce a counterexample; `models/check` runs them all.
 *
 * PARTS: {STEPS,LEASE,REST}
 */

#if defined(LEASE) || defined(NO_LEASE) || defined(NO_MARGIN) || defined(NO_AGE_FROM_START) || \
    defined(NO_CHECK_AFTER_ARRIVAL) || defined(NO_WAIT_FOR_ARCHIVE) || defined(NO_LOOK_AFTER_ARCHIVE) || \
    defined(NO_FENCE_BEFORE_READ)

/*
 * The source's lease. A backup looks for the fence, and the owner hears of that later. The owner takes a write only while
 * the last look that it knows of is younger than the lease that it obeys. The operator may set another length at any time,
 * and `archive stop` sets ENDLESS. The archive gets the owner's log late or never. A follower leaves the fence, and opens
 * the standby if a read of the archive shows a demotion, or a lease that had ended when the read began.
 * Time passes between any two steps, so every process may pause anywhere. The source's clock may lose a tick.
 *
 * What is checked: the source takes no write that reached it after the standby opened.
 */

#define END 5       /* of time */
#define ENDLESS 9   /* no lease */
#define NEVER 99

byte now, slow;                           /* the source's clock shows now - slow */
bool fence;
byte began = NEVER; bool sees;            /* the look that is under way */
byte result = NEVER; bool found;          /* the backup's last look */
byte looked = NEVER; bool demoted;        /* what the owner knows */
byte stated = ENDLESS, obeyed = ENDLESS;  /* in its log */
byte changes, archivedAt = NEVER;         /* when the owner heard that the archive has `stated` */
byte archivedLease = ENDLESS, archivedChanges; bool archivedDemotion;
byte fencedAt = NEVER, readLease = NEVER;
bool open, arrived, late, passable;

#define CLOCK (now - slow)
#define LASTS (obeyed == ENDLESS || (looked != NEVER && CLOCK - looked < obeyed))

inline State(length) {
  changes++; stated = length; archivedAt = NEVER;
#ifdef NO_WAIT_FOR_ARCHIVE
  obeyed = length
#else
  obeyed = (length < obeyed -> length : obeyed)
#endif
}

active proctype Source() {
  do
  :: now < END -> now++
  :: atomic { now < END && slow == 0 -> now++; slow++ }
  :: atomic { began == NEVER -> began = CLOCK; sees = fence }
#ifdef NO_AGE_FROM_START
  :: atomic { began != NEVER -> result = CLOCK; found = sees; began = NEVER; sees = false }
#else
  :: atomic { began != NEVER -> result = began; found = sees; began = NEVER; sees = false }
#endif
  :: atomic { result != NEVER -> looked = result; demoted = demoted || found }
  :: atomic { changes < 2 -> if :: State(1) :: State(2) :: State(ENDLESS) fi }
  :: atomic { archivedLease = stated; archivedChanges = changes; archivedDemotion = demoted }
  :: atomic { archivedChanges == changes && archivedAt == NEVER -> archivedAt = CLOCK }
#ifdef NO_LOOK_AFTER_ARCHIVE
  :: archivedAt != NEVER -> obeyed = stated
#else
  :: archivedAt != NEVER && looked != NEVER && looked > archivedAt -> obeyed = stated
#endif
  :: atomic { !arrived -> arrived = true; late = open }
#ifdef NO_CHECK_AFTER_ARRIVAL
  :: passable = LASTS
  :: atomic { arrived && !demoted && passable -> assert(!late); arrived = false }
#else
#ifdef NO_LEASE
  :: atomic { arrived && !demoted -> assert(!late); arrived = false }
#else
  :: atomic { arrived && !demoted && LASTS -> assert(!late); arrived = false }
#endif
#endif
  od
}

#ifdef NO_MARGIN
#define MARGIN 0
#else
#define MARGIN 1
#endif

active proctype Standby() {
  byte waited;
#ifdef NO_FENCE_BEFORE_READ
  readLease = archivedLease;
#endif
  fence = true;
  fencedAt = now;
  do
  :: waited = now - fencedAt;
#ifndef NO_FENCE_BEFORE_READ
     readLease = archivedLease;
#endif
     if
     :: archivedDemotion || waited >= readLease + MARGIN -> open = true; break
     :: else
     fi
  od
}

#elif defined(REST) || defined(NO_ROUND_FOR_REST) || defined(NO_READ_IN_ROUND) || defined(NO_AHEAD_UNTIL)

/*
 * The rest of the log: the archived writes past the last second that has ended. The source has made WRITES writes, each to
 * both of two slots, and two in each second. So a slot's value is the number of its last write. The archive grows at any
 * time. Each of two followers reads it, and sends the next second that has ended, or for a take-over the rest. A take-over may
 * be given up, and a follower may pause or start again.
 *
 * What is checked: no slot goes back, and the shard has every write up to its time.
 */

#define WRITES 5
#define ROUNDS 7
#ifdef NO_AHEAD_UNTIL
#define NEXT (time + 1)
#else
#define NEXT (aheadUntil > time -> aheadUntil : time + 1)  /* where the next step ends */
#endif

byte archived;
byte value[2], time, round, rest, aheadUntil;

active proctype Archive() {
  do
  :: archived < WRITES -> archived++
  od
}

active [2] proctype Follower() {
  byte myRound, from, upto, myRest, part;
  do
  :: atomic {  /* it starts, and reads */
       myRound = round; from = time; part = 0;
       if
       :: archived > 2 * from -> upto = archived; myRest = archived
       :: archived / 2 >= NEXT -> upto = 2 * NEXT; myRest = 0
       :: else -> upto = 0
       fi }
  :: atomic { upto != 0 && round < ROUNDS && myRound == round && from == time ->
       if
       :: myRest != rest ->
         rest = myRest;
         aheadUntil = ((upto + 1) / 2 > aheadUntil && rest != 0 -> (upto + 1) / 2 : aheadUntil);
#ifndef NO_ROUND_FOR_REST
         round++;
#endif
#ifdef NO_READ_IN_ROUND
         myRound = round
#else
         upto = 0
#endif
       :: else ->
         assert(value[part] <= upto);
         value[part] = upto;
         time = (part == 1 && myRest == 0 -> upto / 2 : time);
         assert(value[0] >= 2 * time && value[1] >= 2 * time);
         upto = (part == 1 -> 0 : upto);
         part = 1 - part
       fi }
  od
}

#else

/*
 * Followers apply an archive's seconds to one shard of a standby.
 *
 * Each second of the source writes both of two slots, so a slot's value is the number of its last second. A second goes
 * in two parts, one for each slot, and the last part also logs the time. A follower may pause at any point, and may
 * start again from the shard's committed time. Its request may be lost, repeated, or delivered after it has gone on.
 * The owner's log commits in order, and a failover drops what has not committed. An operator may promote the shard, after
 * which a client writes.
 *
 * What is checked:
 *   - No slot ever goes back to an earlier second.
 *   - The shard has every write up to its logged time.
 *   - No follower overwrites a client's write.
 */

#define SECONDS 3
#define CLIENTS 9  /* the value that a client writes */
#define PROMOTION 2  /* in place of a part */

byte value[2], time;  /* committed */
byte reached;         /* the time at the end of the log */
bool promoting, promoted;
chan log = [2] of { byte, byte };  /* part, second */

byte second[2] = 1, part[2];  /* what each follower is sending */
bool taken[2];                /* the owner has seen that, and answers when its log is empty */
byte lateSecond, latePart;    /* a copy of some request, which the network has kept */

inline Take(p, s) {
  if
#ifndef NO_ROUND
  :: promoting -> skip
#endif
#ifndef NO_UPPER_BOUND
  :: reached >= s -> skip
#endif
  :: else ->
    log!p, s;
    reached = (p == 1 && s > reached -> s : reached)
  fi
}

active [2] proctype Follower() {
  do
  :: atomic { second[_pid] <= SECONDS && nfull(log) -> Take(part[_pid], second[_pid]); taken[_pid] = true }
  :: atomic { second[_pid] <= SECONDS -> lateSecond = second[_pid]; latePart = part[_pid] }
#ifdef NO_WAIT_FOR_COMMIT
  :: atomic { taken[_pid] && !promoting ->
#else
  :: atomic { taken[_pid] && !promoting && empty(log) ->
#endif
       second[_pid] = second[_pid] + part[_pid]; part[_pid] = 1 - part[_pid]; taken[_pid] = false }
  :: atomic { !promoted -> second[_pid] = time + 1; part[_pid] = 0; taken[_pid] = false }
  od
}

active proctype Owner() {
  byte p, s;
  do
  :: atomic { lateSecond != 0 && nfull(log) -> Take(latePart, lateSecond) }
  :: atomic { !promoting && nfull(log) -> promoting = true; log!PROMOTION, 0 }
  :: atomic { nempty(log) ->
       log?p, s;
       if
       :: p == PROMOTION -> promoted = true; value[0] = CLIENTS; value[1] = CLIENTS
       :: else ->
         assert(value[p] <= s);
         value[p] = s;
         time = (p == 1 && s > time -> s : time)
       fi;
       assert(value[0] >= time && value[1] >= time);
       p = 0; s = 0 }
  :: atomic {  /* a failover */
       do
       :: nempty(log) -> log?_, _
       :: empty(log) -> break
       od;
       reached = time; promoting = promoted; taken[0] = false; taken[1] = false }
  od
}

#endif
