/* What follows from the acceptors' disks after each step: their statements, the certificates that
 * these make, and what the trees can then deliver. Every statement and vote is taken to be made as
 * soon as it may be, since making it later gives an attacker nothing more. */

/* Sets `by_at_least[n]` to the entries that n or more live acceptors `i` have in their `set`. */
inline count(set) {
  by_at_least[0] = ALL_ENTRIES;
  by_at_least[1] = 0; by_at_least[2] = 0; by_at_least[3] = 0;
  by_at_least[4] = 0; by_at_least[5] = 0; by_at_least[6] = 0;
  for (i : 0 .. N - 1) {
    spare = (acceptor[i].dead -> 0 : set);
    by_at_least[6] = by_at_least[6] | by_at_least[5] & spare;
    by_at_least[5] = by_at_least[5] | by_at_least[4] & spare;
    by_at_least[4] = by_at_least[4] | by_at_least[3] & spare;
    by_at_least[3] = by_at_least[3] | by_at_least[2] & spare;
    by_at_least[2] = by_at_least[2] | by_at_least[1] & spare;
    by_at_least[1] = by_at_least[1] | spare
  }
}
/* The entries that `n` acceptors support, when the liars join in. */
#define SUPPORTED_BY(n) by_at_least[((n) > ACTIVE_LIARS -> (n) - ACTIVE_LIARS : 0)]

/* ---- Accepted, and Commit ---- */

#define ACCEPTS(a) (ABSTAINS(a) -> 0 : acceptor[a].locks & ~acceptor[a].inherited)

inline derive_commits() {
  for (i : 0 .. N - 1) { acceptor[i].accepted = acceptor[i].accepted | ACCEPTS(i) }
  count(acceptor[i].accepted);
  spare = SUPPORTED_BY(MAJORITY);
  for (j : 1 .. sealed - 1) {
    if
    :: HAS(spare & ~committed, j) ->
         printf("  entry %d has a certificate\n", j);
         certified = certified | (DURABILITY && !calm -> ONLY(j) : 0);
         committed = committed | chain_of[j]
    :: else
    fi
  }
}

/* ---- Disowned, and Release ---- */

#ifndef RELEASE_QUORUM
#define RELEASE_QUORUM MAJORITY
#endif

/* A reader takes a Release only from the present runs of its authors, and only if it has promised as
 * much. That matters only where a Release has fewer authors than a majority. */
#ifdef RELEASE_OUTLASTS_ITS_AUTHORS
#define RELEASES_LAST true
#else
#define RELEASES_LAST (!IN_TURN || RELEASE_QUORUM >= MAJORITY)
#endif

#ifdef RELEASE_IN_SAME_INCARNATION
#define LEFT_BEHIND(a) sealed_up_to[acceptor[a].promised]
#else
#define LEFT_BEHIND(a) sealed_up_to[acceptor[a].promised - 1]
#endif

/* A Release needs four statements that name the same incarnation. Only progress depends on that. */
#define DISOWNS(a) (ABSTAINS(a) || calm && acceptor[a].promised != runs[newest_run].incarnation -> 0 : \
                    LEFT_BEHIND(a) & ~acceptor[a].locks & ~ONLY(0))

inline derive_releases() {
  for (i : 0 .. N - 1) { acceptor[i].disowned = acceptor[i].disowned | DISOWNS(i) }
  count(acceptor[i].disowned);
  released = (RELEASES_LAST -> released : 0) | SUPPORTED_BY(RELEASE_QUORUM)
}

/* ---- The trees ---- */

/* An acceptor may vote for any committed entry, since it could fetch that from the others. Progress
 * must not depend on this, so in the calm it votes only for what it holds. */
#define KNOWN_COMMITTED(a) (calm -> committed & acceptor[a].chain : committed)

#ifdef VOTE_BEFORE_CERTIFICATE
#define VOTES(a) (KNOWN_COMMITTED(a) | acceptor[a].accepted)
#else
#define VOTES(a) KNOWN_COMMITTED(a)
#endif

#ifndef CONFIRMATIONS  /* How many other trees must agree before a plain copy is passed on. */
#define CONFIRMATIONS 2
#endif
/* An honest controller's plain copies are of committed entries, which every tree may carry anyway. */
#define PLAIN_COPIES (controller_lies -> ALL_ENTRIES : runs[newest_run].logged)

/* Neither kind of past fault leaves anything in a tree, but each error lets one of them do so. */
#ifdef LOST_DISK_PASSES_COPIES_ON
#define TAINTED REIMAGED
#elif defined(COPIES_OUTLAST_THEIR_LINK)
#define TAINTED REPAIRED
#else
#define TAINTED 0
#endif

inline derive_deliveries() {
  for (i : 0 .. N - 1) { tree_of[i] = VOTES(i) | (acceptor[i].tainted -> PLAIN_COPIES : 0) }
  count(tree_of[i]);
  /* Once a copy is confirmed, all the acceptors pass it on. */
  spare = SUPPORTED_BY(MAJORITY) | SUPPORTED_BY(CONFIRMATIONS) & PLAIN_COPIES;
  for (j : 1 .. sealed - 1) {
    if
    :: HAS(spare & ~deliverable, j) && WITHIN(BEFORE(j), deliverable) ->
         printf("  entry %d can be delivered\n", j);
         deliverable = deliverable | ONLY(j)
    :: else
    fi
  }
  delivered = delivered | deliverable
}

/* ---- The safety properties ---- */

#define EXTENDS(x, y) WITHIN(messages_of[y], messages_of[x])

inline check_safety() {
  for (j : 1 .. sealed - 1) {
    if
    :: HAS(delivered, j) ->
         /* No two nodes can deliver different entries at one index. */
         for (k : 1 .. j - 1) {
           agreement = !HAS(delivered, k) || EXTENDS(j, k) || EXTENDS(k, j);
           assert(agreement)
         }
    :: else
    fi;
    if
    :: HAS(certified, j) ->
         /* This entry and those before it can be acknowledged. Every later incarnation has them. */
         for (k : 1 .. newest_run) {
           durability = runs[k].phase != leading || runs[k].incarnation <= incarnation_of[j] ||
                        EXTENDS(runs[k].last, j);
           assert(durability)
         }
    :: else
    fi
  }
  /* Nothing that a revoked controller left beside or past the fence is delivered. */
  fencing = !(delivered & revoked);
  assert(fencing)
}

/* ---- Symmetry ---- */

/* Nothing depends on which acceptor is which. They are kept sorted, so that Spin sees states that
 * differ only in their order as one. */
#define DISK(a) (acceptor[a].chain << 23 | acceptor[a].locks << 15 | acceptor[a].promised << 4 | acceptor[a].bid)
#define REST(a) (acceptor[a].accepted << 23 | acceptor[a].disowned << 15 | acceptor[a].answered << 3 | \
                 acceptor[a].forgetful << 2 | acceptor[a].tainted << 1 | acceptor[a].dead)
#define POLL(a) (HAS_BACKUP(a, 0) << 16 | acceptor[a].inherited << 8 | acceptor[a].complete_below << 2 | \
                 acceptor[a].standing)
#define SORTS_AFTER(a, b) (DISK(a) > DISK(b) || DISK(a) == DISK(b) && \
                           (REST(a) > REST(b) || REST(a) == REST(b) && POLL(a) > POLL(b)))
#define SWAP_FIELD(field) SWAP(acceptor[j].field, acceptor[j - 1].field)

inline sort_acceptors() {
  for (i : 1 .. N - 1) {
    j = i;
    do
    :: j > 0 && SORTS_AFTER(j - 1, j) ->
         SWAP_FIELD(bid); SWAP_FIELD(promised); SWAP_FIELD(chain); SWAP_FIELD(locks);
         SWAP_FIELD(accepted); SWAP_FIELD(disowned); SWAP_FIELD(answered);
         SWAP_FIELD(forgetful); SWAP_FIELD(tainted); SWAP_FIELD(dead); SWAP(name[j], name[j - 1]);
#if IN_TURN
         SWAP_FIELD(inherited); SWAP_FIELD(complete_below); SWAP_FIELD(standing);
#endif
#ifdef STATEMENTS_OUTLAST_THEIR_RUN
         SWAP_FIELD(voided);
#endif
#if BACKUP
         SWAP_FIELD(backup.promised); SWAP_FIELD(backup.chain); SWAP_FIELD(backup.locks);
         SWAP_FIELD(backup.inherited); SWAP_FIELD(backup.complete_below);
#endif
         j--
    :: else -> break
    od
  }
  for (i : 1 .. N - 1) { acceptor[i].twin = !SORTS_AFTER(i, i - 1) }
}

/* Ends every step. */
inline settle() {
  derive_commits();
  derive_releases();
  derive_deliveries();
  check_safety();

  /* Once there is a certificate, it no longer matters whose statements made it. */
  for (i : 0 .. N - 1) {
    acceptor[i].accepted = acceptor[i].accepted & ~committed;
    acceptor[i].disowned = acceptor[i].disowned & ~(RELEASES_LAST -> released : 0)
  }
  sort_acceptors();
  skip  /* A d_step may not end with a loop. */
}
