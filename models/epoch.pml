/*
 * The epoch change of one shard, as src/log builds it. Safety only.
 *
 * Four nodes. Epoch 1 serves; epochs 2 and 3 are proposed at any time and may overlap. One fault may strike: a restart
 * on an intact disk, an empty one or an old image, or etcd forgetting that epoch 2 became active. A message is a step
 * that can happen at any later time or never, so delay, loss and reordering need no channels. The furthest end that a
 * seal finds may also be unreadable. Unless a running owner says that it never committed, that may follow only a fault
 * that lost no disk, and is the last.
 *
 * Two faults may also strike together, which is more than the copies cover: one disk is emptied, and another loses its
 * last record, whether or not it notices. Then the shard may stop for good, but must not go on without that record.
 *
 * So may the owner and another member both return on images that lack their last record. A bystander, which is the
 * controller or a holder, then knows how far the log had committed.
 *
 * A member may also stop in order while another disk is emptied. It then knows that its log is whole.
 *
 * An owner that stays may guess its opening and send it before the seals are answered. If they bear the guess out, it
 * activates the epoch itself, and etcd may never hear of that.
 *
 * A node stands for a machine. Where an epoch's parties are on only two, one of them is enough while the leader's record
 * is unbroken, which it no longer is once etcd has forgotten. The first epoch may instead have two members and a witness
 * on a third machine. A witness that can't vouch counts as none.
 *
 * An heir need not have been a member. With FIRST=STRANGERS there is a fifth node, so that an heir can also bring a
 * standby of its own: then two nodes that had none of the log may open the epoch by themselves.
 *
 * A record is named by the epoch that made it and its index. Each -DNO_... flag takes one rule out, and must produce
 * a counterexample; `models/check` runs them all. -DFIRST and -DFAULTS select a part of the search.
 *
 * PARTS: FIRST={2,WITNESSED,3,STRANGERS},FAULTS={RESTART,WIPE,IMAGE,TWO_DISKS,FORGET,TWO_IMAGES,STOP}
 */

#define RESTART 1
#define WIPE 2
#define IMAGE 4
#define TWO_DISKS 8
#define FORGET 16
#define TWO_IMAGES 32
#define STOP 64

#define WITNESSED 1  /* two members and a witness */
#define STRANGERS 4  /* three members, and two nodes besides */

#if defined(NO_UNBROKEN_RECORD) || defined(NO_BOTH_FOR_GUESS)  /* these would otherwise be found only late */
#define FIRST 2
#define FAULTS FORGET
#endif
#ifdef NO_BYSTANDER
#define FAULTS TWO_IMAGES
#endif
#ifdef NO_EXACT_END
#define FAULTS STOP
#endif
#ifdef NO_SECOND_PARTY
#define FIRST WITNESSED
#define FAULTS FORGET
#endif
#ifdef NO_TAIL_FOR_STRANGERS
#define NO_TAIL_COPY
#define FIRST STRANGERS
#define FAULTS 0
#endif
#ifndef FIRST
#define FIRST 0  /* how many members epoch 1 has, or one of the above; 0 is any but STRANGERS */
#endif
#ifndef FAULTS
#define FAULTS 127
#endif
#define MAY_STRIKE(fault) (!faulted && (FAULTS & (fault)) != 0)

#if FIRST == STRANGERS
#define NODES 5
#define FIFTH(text) text
#else
#define NODES 4
#define FIFTH(text)
#endif
#define EPOCHS 4   /* 0 is unused */
#define INDEXES 9  /* 0 is unused */

#define BIT(n) (1 << (n))
#define IN(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) FIFTH(+ IN(set, 4)))

mtype = { unproposed, sealing, opened, serving };

typedef Replies {  /* what a candidate has heard from the parties to one earlier epoch */
  byte answered, vouching, fresh;
  byte knowing;   /* members that are fresh, or stopped in order */
  byte unopened;  /* knowing, and without the open record */
  byte furthest, second
}

typedef Epoch {
  mtype phase = unproposed;
  byte members, owner;
  byte parties;         /* the members and the witness */
  byte original;        /* parties that are still the process that the placement names */
  byte vouchers;        /* parties whose disk lists that process */
  byte finished;        /* parties whose disk says that it stopped in order */
  byte maker[INDEXES];  /* the lineage: which epoch's record stands at each index */
  byte open, copyAfter, last, commit, writes;
  byte acked[NODES];    /* as the owner has heard */
  byte guessed;         /* the epoch that its owner went on from without waiting for the seals, if any */
  bool alone;           /* its seals let its owner activate it */
  byte known, activated;  /* sets of earlier epochs, as its candidate has learned of them */
  Replies from[2]       /* of epochs 1 and 2 */
}

typedef Node {
  short synced[EPOCHS];  /* a set of indexes for each epoch */
  byte promised;         /* in memory */
  byte sealedBy          /* on disk: a set of proposals */
}

Epoch epoch[EPOCHS];
Node node[NODES];
byte etcdActive = 1, etcdProposal = 1;
bool faulted, diskLost, forgot;
byte knownCommit;  /* in epoch 1, as a bystander knows */

byte shown[INDEXES];  /* the maker of each record that any client has seen */
byte latestShown;

hidden byte i, end;

#define HAS(n, e, at) IN(node[n].synced[epoch[e].maker[at]], at)
#define COPIES(e, at) (HAS(0, e, at) + HAS(1, e, at) + HAS(2, e, at) + HAS(3, e, at) FIFTH(+ HAS(4, e, at)))
#define ACKED(n, e, at) (epoch[e].acked[n] >= (at))
#define ACKS(e, at) (ACKED(0, e, at) + ACKED(1, e, at) + ACKED(2, e, at) + ACKED(3, e, at) FIFTH(+ ACKED(4, e, at)))

#ifdef NO_SEAL
#define TAKES_PART(n, e) IN(epoch[e].original & epoch[e].members, n)
#else
#define TAKES_PART(n, e) (IN(epoch[e].original & epoch[e].members, n) && node[n].promised <= (e))
#endif
#define LEADS(e) TAKES_PART(epoch[e].owner, e)

/* The promises: what a client has seen never changes, and it was on two machines first. */
inline reveal(e, upto) {
  for (i : 1 .. upto) {
    assert(shown[i] == 0 || shown[i] == epoch[e].maker[i]);
    assert(shown[i] != 0 || diskLost || COPIES(e, i) >= 2);
    shown[i] = epoch[e].maker[i]
  }
  latestShown = (upto > latestShown -> upto : latestShown)
}

inline append(e) {
  epoch[e].last++;
  epoch[e].maker[epoch[e].last] = e
}

/* ---- The controller ---- */

inline propose(who, newOwner) {
  atomic {
    etcdProposal < 3 ->
    etcdProposal++;
    epoch[etcdProposal].phase = sealing;
    epoch[etcdProposal].members = who;
    epoch[etcdProposal].parties = who;
    epoch[etcdProposal].original = who;
    epoch[etcdProposal].vouchers = who;
    epoch[etcdProposal].owner = newOwner;
    epoch[etcdProposal].known = BIT(etcdActive);
    epoch[etcdProposal].activated = BIT(etcdActive)
  }
}

/* The compare-and-swap, and the owner's active record. */
inline activate(e) {
  atomic {
    epoch[e].phase == opened && ACKS(e, epoch[e].open) >= 2 && etcdProposal == e ->
    etcdActive = e;
    epoch[e].phase = serving;
    if
    :: LEADS(e) -> append(e)
    :: else
    fi
  }
}

inline activateAlone(e) {
  atomic {
#ifdef NO_FENCE_FOR_GUESS
    epoch[e].phase != serving &&
#else
    epoch[e].phase == opened && epoch[e].alone &&
#endif
    epoch[e].guessed != 0 && ACKS(e, epoch[e].open) >= 2 && LEADS(e) ->
    epoch[e].phase = serving;
    append(e)
  }
}

/* ---- The candidate: src/log/epoch/candidate.cc and succession.cc ---- */

#define PARENT(e) (IN(epoch[e].activated, 2) -> 2 : 1)
#define HEARD(e, old) epoch[e].from[(old) - 1]

inline guess(e, old) {
  atomic {
    epoch[e].phase == sealing && epoch[e].open == 0 && epoch[e].activated == BIT(old) && HEARD(e, old).answered == 0 &&
    epoch[e].owner == epoch[old].owner && epoch[old].commit > 0 && LEADS(old) ->
    epoch[e].guessed = old;
    epoch[e].last = epoch[old].last;
    for (i : 1 .. epoch[e].last) { epoch[e].maker[i] = epoch[old].maker[i] }
    epoch[e].copyAfter = epoch[old].commit;
    append(e);
    epoch[e].open = epoch[e].last;
    node[epoch[e].owner].promised = e
  }
}

inline seal(e, old, n) {
  atomic {
    epoch[e].phase == sealing && IN(epoch[e].known, old) && old >= PARENT(e) && IN(epoch[old].parties, n) &&
    !IN(HEARD(e, old).answered, n) && node[n].promised <= e && node[n].sealedBy < BIT(e + 1) ->
    node[n].promised = e;
#ifndef NO_PROPOSAL_MEMORY
    epoch[e].known = epoch[e].known | (node[n].sealedBy & (BIT(e) - 1));
#endif
    node[n].sealedBy = node[n].sealedBy | BIT(e);

    if  /* the other two can commit without the owner's disk, so an owner syncs all that it has sent */
    :: n == epoch[old].owner && IN(epoch[old].original, n) && epoch[old].open > 0 ->
       for (i : epoch[old].open .. epoch[old].last) { node[n].synced[old] = node[n].synced[old] | BIT(i) }
    :: else
    fi;
    end = 0;
    for (i : 1 .. INDEXES - 1) { end = (IN(node[n].synced[old], i) -> i : end) }
    epoch[e].activated = epoch[e].activated | (end > epoch[old].open -> BIT(old) : 0);

    HEARD(e, old).answered = HEARD(e, old).answered | BIT(n);
    HEARD(e, old).vouching = HEARD(e, old).vouching | (epoch[old].vouchers & BIT(n));
    HEARD(e, old).fresh = HEARD(e, old).fresh | (epoch[old].original & BIT(n));
    HEARD(e, old).knowing = HEARD(e, old).knowing | ((epoch[old].original | epoch[old].finished) & epoch[old].members & BIT(n));
    HEARD(e, old).unopened = HEARD(e, old).unopened | (end == 0 -> HEARD(e, old).knowing & BIT(n) : 0);
    if
    :: end > HEARD(e, old).furthest -> HEARD(e, old).second = HEARD(e, old).furthest; HEARD(e, old).furthest = end
    :: else -> HEARD(e, old).second = (end > HEARD(e, old).second -> end : HEARD(e, old).second)
    fi
  }
}

#ifdef NO_UNBROKEN_RECORD
#define UNBROKEN(e) true
#else
#define UNBROKEN(e) (e == 2 || !forgot)
#endif
#ifdef NO_QUORUM
#define NEEDED(e, old) 1
#else
#ifdef NO_SECOND_PARTY
#define NEEDED(e, old) (COUNT(epoch[old].members) == 2 && (UNBROKEN(e) || old == 1) -> 1 : 2)
#else
#define NEEDED(e, old) (COUNT(epoch[old].parties) == 2 && UNBROKEN(e) -> 1 : 2)
#endif
#endif
#define VOUCHING_MEMBERS(e, old) (HEARD(e, old).vouching & epoch[old].members)
#define WITNESS_LOST(e, old) ((HEARD(e, old).answered & ~HEARD(e, old).vouching & ~epoch[old].members) != 0)
#ifdef NO_DOUBT_OF_RESTARTED
#define HAS_EVERY_COMMIT(e, old) true
#else
#define HAS_EVERY_COMMIT(e, old) (VOUCHING_MEMBERS(e, old) == (HEARD(e, old).answered & epoch[old].members) || \
    COUNT(HEARD(e, old).knowing) + 1 >= COUNT(epoch[old].members))
#endif
#ifdef NO_WAIT_FOR_ALL
#define ALL_ANSWERED(e, old) true
#else
#define ALL_ANSWERED(e, old) (HEARD(e, old).answered == epoch[old].parties)
#endif
#define FENCED(e, old) (COUNT(HEARD(e, old).fresh) >= NEEDED(e, old) || \
    (ALL_ANSWERED(e, old) && COUNT(HEARD(e, old).vouching) >= (WITNESS_LOST(e, old) -> 1 : NEEDED(e, old)) && \
     HAS_EVERY_COMMIT(e, old)) || \
    (IN(HEARD(e, old).fresh, epoch[old].owner) && (epoch[old].phase == sealing || ACKS(old, epoch[old].open) < 2)))

#ifdef NO_WORD_ON_TAIL
#define NEVER_COMMITTED(e) true
#else
#define NEVER_COMMITTED(e) (VOUCHING_MEMBERS(e, PARENT(e)) == epoch[PARENT(e)].members)
#endif

#ifdef NO_OWNERS_COMMIT
#define BEYOND_COMMIT(e) IN(HEARD(e, PARENT(e)).fresh, epoch[PARENT(e)].owner)
#else
#define BEYOND_COMMIT(e) (IN(HEARD(e, PARENT(e)).fresh, epoch[PARENT(e)].owner) && epoch[PARENT(e)].commit > 0 && \
    HEARD(e, PARENT(e)).second >= epoch[PARENT(e)].commit)
#endif

#define ABANDONED(e) (PARENT(e) == 1 && COUNT(HEARD(e, 2).unopened) + 1 >= COUNT(epoch[2].members))
#define ALL_FENCED(e) (FENCED(e, PARENT(e)) && (!IN(epoch[e].known, 2) || FENCED(e, 2) || ABANDONED(e)))

#ifdef NO_BYSTANDER
#define FALLS_SHORT(e) false
#else
#define FALLS_SHORT(e) (PARENT(e) == 1 && HEARD(e, 1).furthest < knownCommit)
#endif

inline endSealing(e) {  /* the replies are forgotten, so that equal states are seen to be equal */
  epoch[e].phase = opened;
  for (i : 1 .. 2) {
    HEARD(e, i).answered = 0; HEARD(e, i).vouching = 0; HEARD(e, i).fresh = 0; HEARD(e, i).unopened = 0;
    HEARD(e, i).knowing = 0; HEARD(e, i).furthest = 0; HEARD(e, i).second = 0
  }
  epoch[e].known = 0;
  epoch[e].activated = 0
}

#ifdef NO_CHECK_OF_GUESS
#define AS_GUESSED(e) true
#else
#define AS_GUESSED(e) (PARENT(e) == epoch[e].guessed && HEARD(e, PARENT(e)).furthest + 1 == epoch[e].open)
#endif

#ifdef NO_BOTH_FOR_GUESS
#define CERTAIN_TO_BE_FOUND(e) true
#else
#define CERTAIN_TO_BE_FOUND(e) (COUNT(VOUCHING_MEMBERS(e, PARENT(e))) >= 2)
#endif

inline confirm(e) {
  atomic {
    epoch[e].phase == sealing && epoch[e].guessed != 0 && LEADS(e) && ALL_FENCED(e) && AS_GUESSED(e) ->
    epoch[e].alone = CERTAIN_TO_BE_FOUND(e);
    endSealing(e)
  }
}

inline decide(e) {
  atomic {
    epoch[e].phase == sealing && epoch[e].guessed == 0 && LEADS(e) && ALL_FENCED(e) && HEARD(e, PARENT(e)).furthest > 0 &&
    !FALLS_SHORT(e) ->
    if
    :: epoch[e].last = HEARD(e, PARENT(e)).furthest
    :: !diskLost && NEVER_COMMITTED(e) && HEARD(e, PARENT(e)).second > 0 ->  /* a broken tail is left out; after a restart, on an operator's word */
       faulted = true;
       epoch[e].last = HEARD(e, PARENT(e)).second
    :: BEYOND_COMMIT(e) && HEARD(e, PARENT(e)).second > 0 ->  /* or on the word of an owner that never restarted */
       epoch[e].last = HEARD(e, PARENT(e)).second
    fi;
    for (i : 1 .. epoch[e].last) { epoch[e].maker[i] = epoch[PARENT(e)].maker[i] }
#ifdef NO_TAIL_COPY
    epoch[e].copyAfter = epoch[e].last;
#else
    epoch[e].copyAfter = HEARD(e, PARENT(e)).second;
    epoch[e].copyAfter = (epoch[PARENT(e)].open > epoch[e].copyAfter -> epoch[PARENT(e)].open : epoch[e].copyAfter);
#endif
    append(e);
    epoch[e].open = epoch[e].last;
    node[epoch[e].owner].promised = e;
    endSealing(e)
  }
}

/* ---- Members and the owner: src/log/replication/follower.cc and leader.cc ---- */

/* A member syncs the tail with the open record, or else the next record, and acknowledges it. */
inline store(e, n) {
  atomic {
    epoch[e].open > 0 && TAKES_PART(n, e) && epoch[e].acked[n] < epoch[e].last ->
    end = (epoch[e].acked[n] == 0 -> epoch[e].open : epoch[e].acked[n] + 1);
    for (i : epoch[e].copyAfter + 1 .. end) {
      node[n].synced[epoch[e].maker[i]] = node[n].synced[epoch[e].maker[i]] | BIT(i)
    }
    node[n].promised = (node[n].promised < e -> e : node[n].promised);
    epoch[e].acked[n] = end
  }
}

inline write(e) {
  atomic { epoch[e].phase == serving && LEADS(e) && epoch[e].writes == 0 -> epoch[e].writes++; append(e) }
}

#ifdef NO_WAIT_FOR_ACTIVE
#define NEXT(e) (epoch[e].commit == 0 -> epoch[e].open : epoch[e].commit + 1)
#else
#define NEXT(e) (epoch[e].commit == 0 -> epoch[e].open + 1 : epoch[e].commit + 1)
#endif

inline advance(e) {
  atomic {
    epoch[e].open > 0 && LEADS(e) && ACKS(e, NEXT(e)) >= 2 ->
    epoch[e].commit = NEXT(e);
    reveal(e, epoch[e].commit)
  }
}

#ifdef NO_READ_CONFIRMATION
#define CONFIRMS(n, e) true
#else
#define CONFIRMS(n, e) (n != epoch[e].owner && TAKES_PART(n, e))
#endif

inline read(e, n) {
  atomic { epoch[e].commit > 0 && LEADS(e) && CONFIRMS(n, e) && epoch[e].commit < latestShown -> assert(false) }
}

/* ---- Faults ---- */

inline reboot(n) {
  faulted = true;
  node[n].promised = 0;
  for (i : 1 .. 3) { epoch[i].original = epoch[i].original & ~BIT(n) & 31 }
}

inline restart(n) { atomic { MAY_STRIKE(RESTART) -> reboot(n) } }

inline stopVouching(n) { for (i : 1 .. 3) { epoch[i].vouchers = epoch[i].vouchers & ~BIT(n) & 31 } }

inline emptyDisk(n) {
  reboot(n);
  diskLost = true;
  node[n].sealedBy = 0;
  for (i : 1 .. 3) { node[n].synced[i] = 0 }
  stopVouching(n)
}

inline wipe(n) { atomic { MAY_STRIKE(WIPE) -> emptyDisk(n) } }

/* An image taken just before the node synced its last record. The node can't tell. */
inline rollBack(n) {
  atomic {
    MAY_STRIKE(IMAGE) && epoch[etcdActive].acked[n] > epoch[etcdActive].open -> reboot(n);
    diskLost = true;
    node[n].synced[etcdActive] = node[n].synced[etcdActive] & ~BIT(epoch[etcdActive].acked[n])
  }
}

/* The start of `n` finds its last chunk damaged, or else takes it for a torn write, or runs on an image. */
inline damageTail(n, wiped) {
  atomic {
    MAY_STRIKE(TWO_DISKS) && epoch[etcdActive].acked[n] > epoch[etcdActive].open -> emptyDisk(wiped);
    reboot(n);
    node[n].synced[etcdActive] = node[n].synced[etcdActive] & ~BIT(epoch[etcdActive].acked[n]);
    if
    :: stopVouching(n)
    :: skip
    fi
  }
}

/* The note is written only once the log's exact end is on record, so no last record can go unnoticed. */
inline stopInOrder(n, wiped) {
  atomic {
    MAY_STRIKE(STOP) -> emptyDisk(wiped);
    for (i : 1 .. 3) { epoch[i].finished = epoch[i].original & BIT(n) }
    reboot(n);
#ifdef NO_EXACT_END
    node[n].synced[etcdActive] = node[n].synced[etcdActive] & ~BIT(epoch[etcdActive].acked[n])
#endif
  }
}

inline rollBackBoth() {
  atomic {
    MAY_STRIKE(TWO_IMAGES) && etcdProposal == 1 && epoch[1].last > 2 -> reboot(0); reboot(1);
    diskLost = true;
    knownCommit = epoch[1].commit;
    for (i : 0 .. 1) { node[i].synced[1] = node[i].synced[1] & ~BIT(epoch[1].last) }
  }
}

inline forget() {
  atomic {
    MAY_STRIKE(FORGET) && etcdActive == 2 && etcdProposal == 2 ->
    faulted = true;
    forgot = true;
    etcdActive = 1
  }
}

#define FOR_NODES(step) :: step(0) :: step(1) :: step(2) :: step(3) FIFTH(:: step(4))
#define FOR_MEMBERS(step, e) :: step(e, 0) :: step(e, 1) :: step(e, 2) :: step(e, 3) FIFTH(:: step(e, 4))
#define SEALS(e, old) :: seal(e, old, 0) :: seal(e, old, 1) :: seal(e, old, 2) :: seal(e, old, 3) FIFTH(:: seal(e, old, 4))

init {
  atomic {
    if
    :: FIRST == 0 || FIRST >= 3 -> epoch[1].members = 7; epoch[1].parties = 7  /* nodes 0, 1 and 2 */
    :: FIRST == 0 || FIRST == 2 -> epoch[1].members = 3; epoch[1].parties = 3  /* nodes 0 and 1 */
    :: FIRST == 0 || FIRST == WITNESSED -> epoch[1].members = 3; epoch[1].parties = 7
    fi;
    epoch[1].original = epoch[1].parties;
    epoch[1].vouchers = epoch[1].parties;
    epoch[1].phase = serving;
    epoch[1].open = 1;
    append(1);
    append(1);
    epoch[1].commit = 2;
    for (i : 0 .. 2) {
      node[i].synced[1] = (IN(epoch[1].members, i) -> BIT(1) | BIT(2) : 0);
      epoch[1].acked[i] = 2 * IN(epoch[1].members, i)
    }
    reveal(1, 2)
  }
end_:
  do
#if FIRST == STRANGERS
  :: propose(28, 3)  /* node 3 takes over, with 4 as its standby, and only 2 stays */
  :: propose(22, 4)  /* node 4 takes over, with 1 and 2 */
#else
  :: propose(14, 3)  /* node 3 takes over, with 1 and 2 */
  :: propose(13, 0)  /* the owner stays, and 3 replaces 1 */
  :: propose(12, 2)  /* only 2 and 3 are left */
#endif
  :: activate(2) :: activate(3)
  SEALS(2, 1) SEALS(3, 1) SEALS(3, 2)
  :: decide(2) :: decide(3)
  :: guess(2, 1) :: guess(3, 1) :: guess(3, 2)
  :: confirm(2) :: confirm(3)
  :: activateAlone(2) :: activateAlone(3)
  FOR_MEMBERS(store, 1) FOR_MEMBERS(store, 2) FOR_MEMBERS(store, 3)
  :: write(1) :: write(2)
  :: advance(1) :: advance(2) :: advance(3)
  FOR_MEMBERS(read, 1) FOR_MEMBERS(read, 2)
  FOR_NODES(restart) FOR_NODES(wipe) FOR_NODES(rollBack)
  :: damageTail(0, 1) :: damageTail(2, 3)
  :: stopInOrder(0, 1) :: stopInOrder(1, 2)
  :: rollBackBoth()
  :: forget()
  od
}
