/*
 * A salvage that accepts a loss, beside an etcd that goes back, as src/control/shards/shards.cc and src/log/epoch/candidate.cc
 * build it. Safety only.
 *
 * Every log has two members and no witness, so both must answer a seal, and a pair of nodes acts as one. rollback.pml
 * covers seals node by node. Each step reaches any set of pairs, which stands for partitions and stopped nodes. At any
 * time a new leader may start, on etcd as it is, as it was at one earlier moment, or empty.
 *
 * Each -DNO_... flag takes one rule out, and must produce a counterexample.
 */

#define PAIRS 3
#define EPOCHS 5  /* 0 is none */

#define BIT(n) (1 << (n))
#define IN(set, n) (((set) >> (n)) & 1)

typedef Epoch {
  byte pair, number;
  byte ancestors;  /* a set of epochs, itself too */
  bool waived, served
}
typedef Record { byte current, proposal, unsettled }

Epoch epoch[EPOCHS];
Record etcd, snapshot;
byte latest = 1;
byte highest = 1;         /* the highest number that the leader knows */
bool word;                /* the leader holds an operator's word */
bool ours;                /* the proposal is this leader's, and still to be carried out */
byte sealedBy[PAIRS];     /* on each pair's disks: a set of proposals */
byte asked, salvages;     /* how often the operator has asked, and how often a loss was taken */
byte lastSalvage;         /* none once the operator has accepted a loss again */

hidden byte i, j, reach, known, parent, fenced;

#define LATER(a, b) (epoch[a].number > epoch[b].number)

inline copy(to, from) { to.current = from.current; to.proposal = from.proposal; to.unsettled = from.unsettled }

inline newLeader() {
  highest = epoch[(etcd.proposal != 0 -> etcd.proposal : etcd.current)].number;
  ours = false;
#ifdef NO_END_OF_WAIVER
  word = epoch[etcd.proposal].waived;
#else
  word = false;
#endif
#ifndef NO_SEAL_OF_UNSETTLED
  etcd.unsettled = (epoch[etcd.proposal].waived -> etcd.proposal : etcd.unsettled)
#endif
}

/* The clock leaves room for every ordinary epoch between two salvages. */
inline propose(who) {
  d_step {
    latest < EPOCHS - 1 && (etcd.current != 0 || word) ->
    latest++;
    highest++;
#ifndef NO_RANK_BY_CLOCK
    highest = (word && highest < 10 * latest -> 10 * latest : highest);
#endif
    epoch[latest].pair = who;
    epoch[latest].number = highest;
    epoch[latest].waived = word;
    etcd.proposal = latest;
    ours = true
  }
}

/* Seals what it can reach. An ordinary epoch must reach every one that it learns of, from its parent on. */
inline carryOut(reached) {
  d_step {
    ours && IN(reached, epoch[latest].pair) ->
    reach = reached;
    known = (BIT(etcd.current) | BIT(etcd.unsettled)) & ~1;
    parent = etcd.current;
    for (i : 1 .. latest - 1) {
      if
      :: IN(reach, epoch[i].pair) && (IN(known, i) || epoch[latest].waived) ->
         known = known | sealedBy[epoch[i].pair];
         sealedBy[epoch[i].pair] = sealedBy[epoch[i].pair] | BIT(latest);
         parent = (epoch[i].served && LATER(i, parent) -> i : parent)
      :: else
      fi
    }
    fenced = true;
    for (i : 1 .. latest - 1) {
      /* A pair that has promised a later epoch outbids this one. */
      j = IN(known, i) || (IN(reach, epoch[i].pair) && epoch[i].pair == epoch[latest].pair && epoch[i].served);
      fenced = fenced && !(j && !LATER(latest, i));
      fenced = fenced && (epoch[latest].waived || !IN(known, i) || LATER(parent, i) || IN(reach, epoch[i].pair))
    }
    if
    :: fenced ->
       epoch[latest].ancestors = BIT(latest) | (IN(reach, epoch[parent].pair) -> epoch[parent].ancestors : 0);
       epoch[latest].served = true;
       etcd.current = latest; etcd.proposal = 0; etcd.unsettled = 0;
       salvages = salvages + epoch[latest].waived;
       lastSalvage = (epoch[latest].waived -> latest : lastSalvage);
       word = false; ours = false;
       /* The first promise: no loss is taken unasked. */
       assert(salvages <= asked);
       /* The second: when all nodes return and the highest number wins, what followed the last salvage stays. */
       for (i : 1 .. latest) {
         j = true;
         for (parent : 1 .. latest) { j = j && !(epoch[parent].served && LATER(parent, i)) }
         assert(!epoch[i].served || !j || lastSalvage == 0 || IN(epoch[i].ancestors, lastSalvage))
       }
    :: else
    fi
  }
}

inline adopt(e) {
  d_step {
    epoch[e].served && LATER(e, etcd.current) ->
    etcd.current = e; etcd.proposal = 0;
#ifdef NO_SEAL_AFTER_ADOPTING
    etcd.unsettled = 0;
#endif
    highest = (epoch[e].number > highest -> epoch[e].number : highest);
    word = false; ours = false
  }
}

init {
  d_step { epoch[1].number = 1; epoch[1].ancestors = BIT(1); epoch[1].served = true; etcd.current = 1 }
end_:
  do
  :: d_step { !word && asked < 2 -> word = true; asked++; lastSalvage = 0 }
  :: propose(0) :: propose(1) :: propose(2)
  :: carryOut(1) :: carryOut(2) :: carryOut(3) :: carryOut(4) :: carryOut(5) :: carryOut(6) :: carryOut(7)
  :: adopt(1) :: adopt(2) :: adopt(3) :: adopt(4)
  :: d_step { snapshot.current == 0 && snapshot.proposal == 0 -> copy(snapshot, etcd) }
  :: d_step { copy(etcd, snapshot); newLeader() }
  :: d_step { newLeader() }
  od
}
