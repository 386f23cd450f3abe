/* An acceptor that has restarted, and abstains until it has caught up: src/consensus/catch_up.cc.
 * Only the checks with IN_TURN have this. In the others a forgetful acceptor goes on at once, which
 * gives an attacker more, and is what `force-recovery` may come to.
 *
 * It sees all its peers at one moment. nonces.pml has the exchange that stands behind that. */

#define SOUND 0
#define RESTARTED 1  /* On its own disk, which is no fault. */
#define SPOILT 2

#ifndef POLL_QUORUM
#define POLL_QUORUM 4
#endif

#define ABSTAINS(a) (acceptor[a].standing != SOUND)
#define SUM(test, x) (test(0, x) + test(1, x) + test(2, x) + test(3, x) + test(4, x) + test(5, x))
#define IS(a, x) ((a) < N && acceptor[a].standing == (x))
#define HAS_BACKUP(a, x) ((a) < N && acceptor[a].backup.promised != 0)
#define IS_TOO_LATE (LOSSES_UNTIL <= newest_run && (LOSSES_UNTIL < newest_run || HAS_LEADER))
#define IS_FAULT_LEFT (SUM(IS, SPOILT) + LIARS + late_liars < 2)
#define ITS_TURN ((me.standing == SPOILT || SUM(IS, SPOILT) < IN_TURN && (!LATE_LIARS || IS_FAULT_LEFT)) && !IS_TOO_LATE)
#define MAY_BEGIN_TO_LIE (late_liars < LATE_LIARS && !calm && !ABSTAINS(place) && IS_FAULT_LEFT)
#define MAY_LOSE_DISK (!calm && (IN_TURN -> ITS_TURN : me.forgetful))

#define IS_PEER(a) ((a) < N && (a) != place && !acceptor[a].dead)
#ifdef OLD_LOCKS_LEFT_OUT
#define NEEDLESS sealed_up_to[me.promised - 1]
#else
#define NEEDLESS sealed_up_to[me.complete_below]
#endif
#define IS_COVERED(a, x) (IS_PEER(a) && acceptor[a].promised <= me.promised && WITHIN(acceptor[a].locks & ~NEEDLESS, me.locks))
#define HAS_PROMISED(a, n) (IS_PEER(a) && acceptor[a].promised >= (n))
#define HAS_NOT_PROMISED(a, n) (IS_PEER(a) && acceptor[a].promised < (n))
#define HOLDS(a, e) (IS_PEER(a) && HAS(acceptor[a].locks, e))
#define DENIES(a, e) (IS_PEER(a) && !HAS(acceptor[a].locks, e))
#define ENDS_WITH(a, e) (HOLDS(a, e) && WITHIN(acceptor[a].locks, chain_of[e]))

#ifdef OUTVOTED_LOCKS_LEFT_OUT
#define HAS_MY_LOCKS(a, x) (IS_COVERED(a, x) && me.locks && acceptor[a].locks == me.locks)
#define IS_IN_A_MAJORITY (SUM(HAS_MY_LOCKS, 0) + ACTIVE_LIARS >= MAJORITY - 1)
#else
#define IS_IN_A_MAJORITY false
#endif
#define MAY_CATCH_UP (ABSTAINS(place) && (SUM(IS_COVERED, 0) + ACTIVE_LIARS >= POLL_QUORUM || IS_IN_A_MAJORITY))
/* With a note of the bid, one peer's word may do. Progress must not depend on that. */
#define WAS_BID(n) (!PROGRESS && (n) <= (controller_lies -> INCARNATIONS : runs[newest_run].incarnation))
#define MAY_INHERIT_PROMISE(n) (ABSTAINS(place) && (n) > me.promised && \
                                SUM(HAS_PROMISED, n) + ACTIVE_LIARS >= (WAS_BID(n) -> 1 : 3))

/* A controller that recovers outbids a promise that too few have. */
#define MAY_BE_OUTBID (ABSTAINS(place) && runs[newest_run].phase == preparing && \
                       runs[newest_run].incarnation > me.promised && SUM(HAS_PROMISED, me.promised + 1) > 0)

/* Safety does not depend on which lock it takes over. Progress does. */
#define HAS_LEADER (runs[newest_run].phase == leading)
#define HAS_LATER_LOCK(a, e) (IS_PEER(a) && !WITHIN(acceptor[a].locks, sealed_up_to[incarnation_of[e]]))
#define IS_WORTH_IT(e) (!HAS_LEADER && !MAY_CATCH_UP && SUM(HAS_LATER_LOCK, e) == 0 && \
                        SUM(HAS_NOT_PROMISED, me.promised + 1) >= POLL_QUORUM)
#define MAY_INHERIT(e) (ABSTAINS(place) && (e) > 0 && (e) < sealed && !HAS(me.locks, e) && \
                        SUM(ENDS_WITH, e) + ACTIVE_LIARS > 0 && incarnation_of[e] <= me.promised && \
                        (HAS(me.chain, e) || WITHIN(me.locks, chain_of[e])) && (!PROGRESS || IS_WORTH_IT(e)))

/* It vouches for an inherited entry once the incarnation that sealed it proposes it. */
#define MAY_VOUCH(e) (!ABSTAINS(place) && HAS(me.inherited & proposed_by[me.promised], e) && \
                      incarnation_of[e] == me.promised)

/* `complete_below` is kept as the last incarnation before it. It is of use only on a disk that has
 * not been rolled back to before it, so the checks without such disks leave it out. */
#ifdef MARK_WITHOUT_A_MAJORITY
#define IS_COMMON(n) true
#else
#define IS_COMMON(n) (SUM(HAS_PROMISED, n) + ACTIVE_LIARS >= MAJORITY - 1)
#endif
#define MAY_MARK (BACKUP && !ABSTAINS(place) && me.complete_below < me.promised - 1 && IS_COMMON(me.promised))

/* It restarts on its own disk, which is no fault, and drops a promise that none of its peers has. */
#ifndef DENIALS
#define DENIALS (ACCEPTORS - 1)
#endif
#define HAS_NO_MORE(a, n) (IS_PEER(a) && !ABSTAINS(a) && acceptor[a].promised <= (n))
#define MAY_FALL_BACK(n) (FALL_BACK && (n) > 0 && (n) < me.promised && (n) > me.complete_below && !ABSTAINS(place) && \
                          WITHIN(me.chain, sealed_up_to[n]) && SUM(HAS_NO_MORE, n) + ACTIVE_LIARS >= DENIALS && \
                          SUM(IS_COVERED, 0) + ACTIVE_LIARS >= POLL_QUORUM)

/* One acceptor may keep a copy of its disk, and get it back after it has run on an older one. */
#define MAY_BACK_UP (BACKUP && !calm && SUM(HAS_BACKUP, 0) == 0 && (me.locks || me.complete_below))

inline inherit(e) {
  me.chain = (HAS(me.chain, e) -> me.chain : chain_of[e]);
  me.inherited = me.inherited | chain_of[e] & ~me.locks & ~ONLY(0);
  me.locks = me.locks | me.inherited
}

/* Its earlier statements list its earlier nonce. A peer that has answered lists the new one from
 * then on, so what a quorum has denied can no longer be completed. Peers that begin to lie could
 * complete it, but only one honest acceptor would take that, whose tree makes no majority with theirs. */
inline catch_up() {
#ifdef STATEMENTS_OUTLAST_THEIR_RUN
  me.voided = me.voided | me.accepted;
#endif
#ifndef NO_NONCES
  for (j : 1 .. sealed - 1) {
    me.accepted = me.accepted & ~(SUM(DENIES, j) + ACTIVE_LIARS >= POLL_QUORUM -> ONLY(j) : 0);
    me.disowned = me.disowned &
                  ~(SUM(HAS_NOT_PROMISED, incarnation_of[j] + 1) + ACTIVE_LIARS >= POLL_QUORUM -> ONLY(j) : 0)
  }
#endif
#ifndef OLD_LOCKS_STAY_VOUCHED
  me.inherited = me.inherited | me.locks & sealed_up_to[me.promised - 1];
#endif
  me.standing = SOUND
}
