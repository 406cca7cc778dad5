/*
 * How a new owner finds the epochs that etcd has forgotten, as src/log/epoch/candidate.cc builds it. Safety only.
 *
 * It leaves out the records, which epoch.pml covers, and so has room for three proposals after the first epoch. At any
 * time etcd may go back to the first. A step that never happens stands for a partition. One node may restart and find
 * that its memory of who sealed it makes no sense. An epoch whose witness can't vouch is one on two machines, which
 * epoch.pml covers.
 *
 * An owner's word that it never opened an epoch is a note on its disk, so it outlasts a restart. An old image could have
 * the note too, which is why a restarted owner is believed only after an orderly stop, or on an operator's word.
 *
 * Each -DNO_... flag takes one rule out, and must produce a counterexample.
 */

#define NODES 6
#define WITNESS 5  /* the merge node of every epoch */
#define EPOCHS 5   /* 0 is unused */

#define BIT(n) (1 << (n))
#define IN(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5))

typedef Epoch {
  byte members, owner;
  byte ancestors;         /* a set of epochs; empty until it has sealed them */
  bool opened, chosen;    /* two members have its open record; etcd or its owner has made it active */
  bool noted;             /* its owner's disk says that it never opened */
  byte activeAt           /* the members that have its active record */
}

/* Only the latest proposal is carried out: an earlier one that goes on is covered by epoch.pml. */
Epoch epoch[EPOCHS];
byte latest = 1, etcdActive = 1;
byte known, activated, neverOpened;  /* sets of epochs, as the latest proposal's owner has learned of them */
byte answered[EPOCHS];
byte sealedBy[NODES];                /* on each disk: a set of proposals */
byte promised[NODES];
byte forgetful;                      /* a set of nodes, which no longer vouch */
byte served = BIT(1);

hidden byte i;

#ifdef NO_WITNESS
#define PARTIES(e) epoch[e].members
#else
#define PARTIES(e) (COUNT(epoch[e].members) == 2 -> epoch[e].members | BIT(WITNESS) : epoch[e].members)
#endif
#ifdef NO_NOTICE_OF_DAMAGE
#define VOUCHING(e) answered[e]
#else
#define VOUCHING(e) (answered[e] & ~forgetful)
#endif
#define PARENT (IN(activated, 3) -> 3 : (IN(activated, 2) -> 2 : 1))
#define FENCED(e) (e < PARENT || !IN(known, e) || IN(neverOpened, e) || COUNT(VOUCHING(e)) >= COUNT(PARTIES(e)) - 1)
#define TAKES_PART(n, e) (IN(epoch[e].members, n) && promised[n] <= e)

inline forgetReplies() {
  known = 0; activated = 0; neverOpened = 0;
  for (i : 1 .. EPOCHS - 1) { answered[i] = 0 }
}

inline propose(who, newOwner) {
  atomic {
    latest < EPOCHS - 1 ->
    latest++;
    epoch[latest].members = who;
    epoch[latest].owner = newOwner;
    epoch[latest].noted = true;
    forgetReplies();
    known = BIT(etcdActive);
    activated = BIT(etcdActive)
  }
}

inline seal(old, n) {
  atomic {
    IN(known, old) && old >= PARENT && IN(PARTIES(old), n) && !IN(answered[old], n) ->
    answered[old] = answered[old] | BIT(n);
#ifndef NO_PROPOSAL_MEMORY
    known = known | (sealedBy[n] & (BIT(latest) - 1));
#endif
    sealedBy[n] = sealedBy[n] | BIT(latest);
    promised[n] = latest;
    activated = activated | (IN(epoch[old].activeAt, n) -> BIT(old) : 0);
#ifdef NO_CARE_FOR_OPENED  /* the owner speaks alone for any epoch that it never activated */
    neverOpened = neverOpened | (n == epoch[old].owner && !IN(activated, old) -> BIT(old) : 0)
#else
    neverOpened = neverOpened | (n == epoch[old].owner && epoch[old].noted && !IN(forgetful, n) -> BIT(old) : 0)
#endif
  }
}

inline open() {
  atomic {
    known != 0 && FENCED(1) && FENCED(2) && FENCED(3) ->
    epoch[latest].ancestors = epoch[PARENT].ancestors | BIT(PARENT);
    epoch[latest].opened = true;
    forgetReplies()
  }
}

inline syncOpened() { atomic { epoch[latest].opened && epoch[latest].noted -> epoch[latest].noted = false } }

#ifdef NO_SYNC_BEFORE_REPORT
#define REPORTED epoch[latest].opened
#else
#define REPORTED (epoch[latest].opened && !epoch[latest].noted)
#endif

inline choose() {
  atomic { REPORTED -> epoch[latest].chosen = true; etcdActive = latest }
}

/* An owner that stays does not wait for etcd. Here any owner may do so. */
inline chooseAlone() {
  atomic { REPORTED && !epoch[latest].chosen -> epoch[latest].chosen = true }
}

/* The owner writes the active record first. The promise: an epoch that serves descends from all that have served. */
inline activate(e, n) {
  atomic {
    epoch[e].chosen && !IN(epoch[e].activeAt, n) && TAKES_PART(n, e) && TAKES_PART(epoch[e].owner, e) &&
    (n == epoch[e].owner || epoch[e].activeAt != 0) && !IN(served, e) ->
    epoch[e].activeAt = epoch[e].activeAt | BIT(n);
    if
    :: COUNT(epoch[e].activeAt) == 2 -> assert((served & ~epoch[e].ancestors) == 0); served = served | BIT(e)
    :: else
    fi
  }
}

inline loseMemory(n) {
  atomic { forgetful == 0 && latest == 2 && IN(served, 2) -> forgetful = BIT(n); sealedBy[n] = 0 }
}

#define FOR_NODES(step, e) :: step(e, 0) :: step(e, 1) :: step(e, 2) :: step(e, 3) :: step(e, 4) :: step(e, 5)

init {
  atomic {
    if
    :: epoch[1].members = 7  /* nodes 0, 1 and 2 */
    :: epoch[1].members = 3  /* nodes 0 and 1 */
    fi;
    epoch[1].opened = true;
    epoch[1].chosen = true;
    epoch[1].activeAt = epoch[1].members
  }
end_:
  do
  :: propose(28, 3)  /* 3 takes over, with 2 and 4 */
  :: propose(20, 4)  /* only 2 and 4 are left */
  :: propose(9, 0)   /* only 0 and 3 are left */
  :: propose(11, 1)  /* 1 takes over, with 0 and 3 */
  :: open() :: syncOpened() :: choose() :: chooseAlone()
  FOR_NODES(seal, 1) FOR_NODES(seal, 2) FOR_NODES(seal, 3)
  FOR_NODES(activate, 2) FOR_NODES(activate, 3) FOR_NODES(activate, 4)
  :: etcdActive = 1
  :: loseMemory(2)
  od
}
